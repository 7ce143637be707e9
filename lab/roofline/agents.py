"""Moves by two agents on cores of their own, under TLS, over bare loopback."""

import contextlib
import secrets
from collections.abc import Callable
from pathlib import Path
from typing import Any, NamedTuple

from rig import Rig, RigError
from rig.units import KiB, format_size

from .stages import Profiler
from .window import Window, watch

_BLOCK_BYTES = 4 * KiB
# The rows of the scenario small-updates, written all over memory.
_ROWS = dict(vcpus=4, record="256B", write_fraction=1, touches=32, ops_per_s=4000)


class Bench(NamedTuple):
    """What all runs have in common. `cores` are the source's, and then the destination's."""

    memory: int
    cores: list[list[int]]
    settings: dict[str, Any]


def _host(rig: Rig, name: str, cores: list[int]) -> Any:
    host = rig.host(name, start=False)
    host.confine(cores)
    host.start()
    return host


def _move(
    bench: Bench,
    programs: Path,
    spec: dict[str, Any],
    passes: int,
    amount: Callable[[Any], float],
    profiler: Profiler | None = None,
) -> Window:
    with Rig(programs, config={"link.rate": "100Gbit", **bench.settings}, pages_held=True) as rig:
        source, destination = hosts = [
            _host(rig, *each) for each in zip(("source", "destination"), bench.cores)
        ]
        seed = secrets.randbits(32)
        vm = rig.vm(dict(spec, memory=format_size(bench.memory), page_size="2MiB"), seed=seed)
        vm.boot(source)
        arriving = vm.expect(destination)
        pids = [host.process.pid for host in hosts]

        def progress() -> tuple[float, bool]:
            status = source.status(vm.name)
            return amount(status), bool(status.outcome)

        with profiler.record(rig, pids) if profiler else contextlib.nullcontext():
            source.migrate(vm.name, destination, passes)
            window = watch(pids, progress)
        report = source.wait(vm.name).outcome == "completed" and arriving.verify()
        if not report or not report["identical"] or report["bad_reads"]:
            raise RigError(f"the VM of seed {seed} did not arrive whole")
        return window


def first_pass(bench: Bench, programs: Path, profiler: Profiler | None = None) -> Window:
    """Of an idle VM that is full of random data. The amount is in bytes."""
    return _move(bench, programs, {}, 1, lambda status: status.transferred_bytes, profiler)


def patches(bench: Bench, programs: Path) -> Window:
    """Of what a first pass leaves of a VM that updates rows. The amount is in blocks."""

    def blocks(status: Any) -> float:
        """A block's size is what its patch has saved and taken together."""
        taken = max(0, status.transferred_bytes - bench.memory) if status.saved_bytes else 0
        return float((status.saved_bytes + taken) / _BLOCK_BYTES)

    groups = [dict(_ROWS, phase="before_switchover")]
    return _move(bench, programs, dict(dirty_log=True, trap_us=0, groups=groups), 2, blocks)
