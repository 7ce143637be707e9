"""The SQLite guest, which is directed and read through its own memory."""

import contextlib
import mmap
import os
import subprocess
import time
from typing import NamedTuple

from qemu.guest import QEMU, Machine
from qemu.site import child_of
from rig import RigError, procfs, wait_until
from rig.units import GiB, MiB

from . import board, image
from .board import WINDOW_S, Command

# qboot starts the guest seconds sooner than SeaBIOS where KVM emulates a guest's firmware.
_KVM = "-accel kvm -cpu host -nodefaults -display none -no-reboot -bios qboot.rom".split()


def why_no_kvm():
    """Returns None if QEMU can use KVM here, and otherwise what QEMU says."""
    command = [QEMU, *_KVM, "-S", "-monitor", "stdio"]
    qemu = subprocess.run(command, input="quit\n", capture_output=True, text=True)
    return f"there is no usable KVM: {qemu.stderr.strip()}" if qemu.returncode else None


def allocated(file):
    """The bytes of a path or a descriptor that are not holes."""
    return os.stat(file).st_blocks * 512


class WrongData(RigError):
    """The guest has found that its database is wrong, or has crashed."""


class Timeline(NamedTuple):
    """The guest's transactions in each window of WINDOW_S, from the time.time() `start` on.

    `hidden_s` is the time that the guest's clock has missed: most KVMs stop it during a pause.
    """

    start: float
    counts: list
    slowest_s: list
    hidden_s: float


class Memory:
    """The guest's memory as one QEMU holds it. Do not use it while the guest moves."""

    def __init__(self, file, vcpus):
        with open(file, "r+b") as opened:
            self.bytes = mmap.mmap(opened.fileno(), 0)
        self.control = board.Control.from_buffer(self.bytes, board.CONTROL_ADDRESS)
        addresses = (board.ARENAS_ADDRESS + i * board.ARENA_BYTES for i in range(vcpus))
        self.arenas = [board.Arena.from_buffer(self.bytes, address) for address in addresses]

    def close(self):
        del self.control, self.arenas, self.bytes

    def clock(self):
        """Returns a time.time(), and the guest's ticks at that moment."""
        samples, deadline = [], time.time() + 0.01
        while (before := time.time()) < deadline or not samples:
            if self.arenas[0].ticks != (ticks := self.arenas[0].ticks):
                samples.append((time.time() - before, before, ticks))
            elif before > deadline + 10:
                raise WrongData("the guest's clock stands still")
        return min(samples)[1:]


class Database(Machine):
    """A guest of that Shape. The caller sets its huge pages aside.

    Its methods find the guest in the QEMU that was booted, until follow() names another.
    """

    def __init__(self, site, shape):
        super().__init__(site)
        self.shape = shape
        # On small pages the guest may be far larger than this machine. Should a mover fill its
        # holes, the move fails and the machine lives.
        room = 2 * min(shape.memory, shape.data * 3 // 2 + GiB)
        folder = site.memory_folder(shape.page_bytes, room)
        backend = f"memory-backend-file,id=ram,size={shape.memory},mem-path={folder},share=on"
        self.image = image.build(shape, self._rig.directory / "database.bin")
        self.command = [
            *(site.qemu, *_KVM, "-smp", str(shape.vcpus), "-m", f"{shape.memory // MiB}M"),
            *("-object", backend, "-machine", "q35,smm=off,memory-backend=ram"),
            *("-kernel", str(self.image)),
        ]
        self.install()

    def follow(self, pid):
        """The guest now runs in the QEMU `pid`."""
        self._pid = pid

    def await_boot(self, process):
        try:
            self.await_load(child_of(process))
        except WrongData as error:
            raise WrongData(process.failure(f"did not boot: {error}")) from None

    def await_load(self, pid):
        """Returns once the guest in the QEMU `pid` has loaded its databases."""
        self.follow(pid)

        def has_memory():
            if not procfs.identity(pid):
                raise WrongData("QEMU has exited")
            with contextlib.suppress(OSError):
                return allocated(self.memory_file()) > board.ARENAS_ADDRESS

        wait_until(has_memory, "the guest to boot")
        with self.memory() as memory:
            self._await(memory, Command.IDLE)

    def memory_file(self):
        for file in procfs.descriptors(self._pid, "qemu_back_mem"):
            return file
        raise FileNotFoundError("QEMU has no memory")

    def memory(self):
        """Returns the Memory, for use in a `with`."""
        try:
            return contextlib.closing(Memory(self.memory_file(), self.shape.vcpus))
        except OSError:
            raise WrongData("the guest's QEMU has exited") from None

    def _await(self, memory, command):
        def obeyed():
            for index in range(self.shape.vcpus):
                if failure := memory.arenas[index].failure:
                    raise WrongData(f"vCPU {index}: {failure.decode(errors='replace')}")
            if not procfs.identity(self._pid):
                raise WrongData("the guest has crashed")
            return all(arena.obeyed == command for arena in memory.arenas)

        memory.control.command = command
        wait_until(obeyed, f"the guest to {command.name.lower()}")

    def run(self):
        """Returns once every vCPU runs transactions."""
        with self.memory() as memory:
            if not memory.control.window_ticks:
                self._set_clock(memory)
            self._await(memory, Command.RUN)

    def _set_clock(self, memory):
        earlier, earlier_ticks = memory.clock()
        time.sleep(0.2)
        self._start, ticks = memory.clock()
        self._hertz = (ticks - earlier_ticks) / (self._start - earlier)
        memory.control.start_ticks = ticks
        memory.control.window_ticks = round(WINDOW_S * self._hertz)
        if rate := self.shape.rate:
            memory.control.interval_ticks = round(self._hertz * self.shape.vcpus / rate)

    def check(self):
        """Stops the transactions, and raises WrongData unless every row is right.

        Returns the guest's `rows`, `transactions` and `database_bytes`.
        """
        with self.memory() as memory:
            self._await(memory, Command.IDLE)
            self._await(memory, Command.CHECK)
            names = ("rows", "transactions", "database_bytes")
            return {name: sum(getattr(arena, name) for arena in memory.arenas) for name in names}

    def timeline(self):
        """Returns the Timeline from the first run() until now."""
        with self.memory() as memory:
            now, ticks = memory.clock()
            elapsed = (ticks - memory.control.start_ticks) / self._hertz
            length = int(elapsed / WINDOW_S)
            vcpus = [
                board.Arena.from_buffer_copy(arena).windows[:length] for arena in memory.arenas
            ]
        windows = list(zip(*vcpus))
        counts = [sum(each.count for each in window) for window in windows]
        slowest = [max(each.slowest_ticks for each in window) / self._hertz for window in windows]
        return Timeline(self._start, counts, slowest, now - self._start - elapsed)
