"""QEMU 10's own migration of a stopped VM that is full of random data, over bare loopback."""

import mmap
import os
from pathlib import Path

from qemu import versions
from qemu.monitor import Monitor, monitor_options
from qemu.movers import use_tls
from rig import Rig, RigError, procfs
from rig.network import loopback_address
from rig.process import Process
from rig.units import MiB

from .agents import Bench
from .window import Window, watch

_PIECE_BYTES = 2 * MiB
_SIDES = (("alpha", "client"), ("beta", "server"))


def _start(rig: Rig, name: str, memory: int, cores: list[int]) -> Process:
    backend = f"memory-backend-memfd,id=ram,size={memory},hugetlb=on,prealloc=on,share=on"
    command = ["taskset", "-c", ",".join(map(str, cores)), versions.program("10", rig.programs)]
    command += "-L /usr/share/seabios -nodefaults -display none -S".split()
    command += ["-machine", "q35,memory-backend=ram,accel=tcg", "-m", f"{memory // MiB}M"]
    command += ["-object", f"{backend},prealloc-threads={len(cores)}"]
    command += monitor_options(rig.directory / f"{name}.qmp")
    command += ["-incoming", "defer"] * (name == "beta")
    process: Process = rig.adopt(Process(command, rig.directory / f"{name}.log"))
    return process


def _memory_of(qemu: Process) -> mmap.mmap:
    with open(procfs.descriptors(qemu.pid, "memory-backend-memfd")[0], "r+b") as file:
        return mmap.mmap(file.fileno(), 0)


def _pieces(size: int) -> dict[int, memoryview]:
    """Random data by its offset, no two pieces alike."""
    noise, offsets = memoryview(os.urandom(2 * _PIECE_BYTES)), range(0, size, _PIECE_BYTES)
    return {at: noise[number:][:_PIECE_BYTES] for number, at in enumerate(offsets)}


def measure(bench: Bench, programs: Path, tls: bool) -> Window:
    """There is a channel for each core. The amount is in bytes."""
    with Rig(programs, pages_held=True) as rig:
        qemus = [_start(rig, side[0], bench.memory, own) for side, own in zip(_SIDES, bench.cores)]
        source, destination = monitors = [Monitor(rig.directory / f"{n}.qmp") for n, _ in _SIDES]
        multifd = [{"capability": name, "state": True} for name in ("multifd", "events")]
        limits = {"max-bandwidth": 1 << 40, "multifd-channels": len(bench.cores[0])}
        for monitor, side in zip(monitors, _SIDES):
            monitor.execute("migrate-set-capabilities", {"capabilities": multifd})
            monitor.execute("migrate-set-parameters", limits)
            if tls:
                use_tls(rig, monitor, *side)
        pieces = _pieces(bench.memory)
        with _memory_of(qemus[0]) as memory:
            for at, piece in pieces.items():
                memory[at : at + _PIECE_BYTES] = piece

        def progress() -> tuple[float, bool]:
            status = source.execute("query-migrate")
            if status["status"] == "failed":
                raise RigError(f"QEMU's migration failed: {status}")
            return status.get("ram", {}).get("transferred", 0), status["status"] == "completed"

        uri = {"uri": f"tcp:{loopback_address()}:7420"}
        destination.execute("migrate-incoming", uri)
        source.execute("migrate", uri)
        window = watch([qemu.pid for qemu in qemus], progress)
        destination.time_of("MIGRATION", {"status": "completed"})
        with _memory_of(qemus[1]) as memory:
            if any(memory[at : at + _PIECE_BYTES] != bytes(p) for at, p in pieces.items()):
                raise RigError("QEMU's copy differs")
        return window
