"""The SQLite guest, which is directed and read through its own memory."""

from typing import NamedTuple

from bare import KVM, BareGuest, Command
from qemu.guest import Machine
from rig.units import GiB, MiB

from . import board, image
from .board import WINDOW_S


class Timeline(NamedTuple):
    """The guest's transactions in each window of WINDOW_S, from the time.time() `start` on.

    `hidden_s` is the time that the guest's clock has missed: most KVMs stop it during a pause.
    """

    start: float
    counts: list
    slowest_s: list
    hidden_s: float


class Database(BareGuest, Machine):
    """A guest of that Shape. The caller sets its huge pages aside."""

    def __init__(self, site, shape):
        BareGuest.__init__(self, board, shape.vcpus)
        Machine.__init__(self, site)
        self.shape = shape
        # On small pages the guest may be far larger than this machine. Should a mover fill its
        # holes, the move fails and the machine lives.
        room = 2 * min(shape.memory, shape.data * 3 // 2 + GiB)
        folder = site.memory_folder(shape.page_bytes, room)
        backend = f"memory-backend-file,id=ram,size={shape.memory},mem-path={folder},share=on"
        self.image = image.build(shape, self._rig.directory / "database.bin")
        self.command = [
            *(site.qemu, *KVM, "-smp", str(shape.vcpus), "-m", f"{shape.memory // MiB}M"),
            *("-object", backend, "-machine", "q35,smm=off,memory-backend=ram"),
            *("-kernel", str(self.image)),
        ]
        self.install()

    def run(self):
        """Returns once every vCPU runs transactions."""
        with self.memory() as memory:
            if not memory.control.window_ticks:
                self._set_clock(memory)
            self._order(memory, Command.RUN)

    def _set_clock(self, memory):
        self._hertz = memory.hertz()
        self._start, ticks = memory.clock()
        memory.control.start_ticks = ticks
        memory.control.window_ticks = round(WINDOW_S * self._hertz)
        if rate := self.shape.rate:
            memory.control.interval_ticks = round(self._hertz * self.shape.vcpus / rate)

    def check(self):
        """Stops the transactions, and raises WrongData unless every row is right.

        Returns the guest's `rows`, `transactions` and `database_bytes`.
        """
        with self.memory() as memory:
            self._order(memory, Command.IDLE)
            self._order(memory, Command.CHECK)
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
