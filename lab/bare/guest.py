"""Directs a guest, and reads its results, through its own memory."""

import contextlib
import enum
import mmap
import os
import subprocess
import time
from pathlib import Path
from types import ModuleType

from qemu.guest import QEMU
from qemu.site import child_of
from rig import RigError, procfs, wait_until
from rig.process import Process

# qboot starts the guest seconds sooner than SeaBIOS where KVM emulates a guest's firmware.
KVM = "-accel kvm -cpu host -nodefaults -display none -no-reboot -bios qboot.rom".split()


def why_no_kvm() -> str | None:
    """Returns None if QEMU can use KVM here, and otherwise what QEMU says."""
    command = [QEMU, *KVM, "-S", "-monitor", "stdio"]
    qemu = subprocess.run(command, input="quit\n", capture_output=True, text=True)
    return f"there is no usable KVM: {qemu.stderr.strip()}" if qemu.returncode else None


def allocated(file: Path | int) -> int:
    """The bytes of a path or a descriptor that are not holes."""
    return os.stat(file).st_blocks * 512


class WrongData(RigError):
    """The guest has found that its data is wrong, or has crashed."""


class Command(enum.IntEnum):
    LOAD, IDLE, RUN, CHECK = range(4)


class Memory:
    """The guest's memory as one QEMU holds it. Do not use it while the guest moves."""

    def __init__(self, file: Path, board: ModuleType, vcpus: int) -> None:
        with open(file, "r+b") as opened:
            self.bytes = mmap.mmap(opened.fileno(), 0)
        self.control = board.Control.from_buffer(self.bytes, board.CONTROL_ADDRESS)
        addresses = (board.ARENAS_ADDRESS + i * board.ARENA_BYTES for i in range(vcpus))
        self.arenas = [board.Arena.from_buffer(self.bytes, address) for address in addresses]

    def close(self) -> None:
        del self.control, self.arenas, self.bytes

    def clock(self) -> tuple[float, int]:
        """Returns a time.time(), and the guest's ticks at that moment."""
        samples: list[tuple[float, float, int]] = []
        deadline, last = time.time() + 0.01, (time.time(), self.arenas[0].ticks)
        while last[0] < deadline or not samples:
            before, ticks = time.time(), self.arenas[0].ticks
            if ticks != last[1]:
                samples.append((time.time() - last[0], before, ticks))
            elif before > deadline + 10:
                raise WrongData("the guest's clock stands still")
            last = before, ticks
        return min(samples)[1:]

    def hertz(self) -> float:
        """Measures the guest's ticks a second."""
        earlier, earlier_ticks = self.clock()
        time.sleep(0.2)
        now, ticks = self.clock()
        return (ticks - earlier_ticks) / (now - earlier)


class BareGuest:
    """A guest whose memory is laid out as the module `board` says.

    Its methods find the guest in the QEMU that was booted, until follow() names another.
    """

    def __init__(self, board: ModuleType, vcpus: int) -> None:
        self._board, self.vcpus = board, vcpus

    def follow(self, pid: int) -> None:
        """The guest now runs in the QEMU `pid`."""
        self.pid = pid

    def await_boot(self, process: Process) -> None:
        try:
            self.await_load(child_of(process))
        except WrongData as error:
            raise WrongData(process.failure(f"did not boot: {error}")) from None

    def await_load(self, pid: int) -> None:
        """Returns once the guest in the QEMU `pid` has filled its memory."""
        self.follow(pid)

        def has_memory() -> bool:
            if not procfs.identity(pid):
                raise WrongData("QEMU has exited")
            with contextlib.suppress(OSError):
                return bool(allocated(self.memory_file()) > self._board.ARENAS_ADDRESS)
            return False

        wait_until(has_memory, "the guest to boot")
        with self.memory() as memory:
            self._order(memory, Command.IDLE)

    def memory_file(self) -> Path:
        for file in procfs.descriptors(self.pid, "qemu_back_mem"):
            return Path(file)
        raise FileNotFoundError("QEMU has no memory")

    def memory(self) -> contextlib.AbstractContextManager[Memory]:
        """Returns the Memory, for use in a `with`."""
        try:
            return contextlib.closing(Memory(self.memory_file(), self._board, self.vcpus))
        except OSError:
            raise WrongData("the guest's QEMU has exited") from None

    def _order(self, memory: Memory, command: Command) -> None:
        """Returns once every vCPU has obeyed."""

        def obeyed() -> bool:
            for index in range(self.vcpus):
                if failure := memory.arenas[index].failure:
                    raise WrongData(f"vCPU {index}: {failure.decode(errors='replace')}")
            if not procfs.identity(self.pid):
                raise WrongData("the guest has crashed")
            return all(arena.obeyed == command for arena in memory.arenas)

        memory.control.command = command
        wait_until(obeyed, f"the guest to {command.name.lower()}")
