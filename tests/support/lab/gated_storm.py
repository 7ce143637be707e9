"""Runs the benchmark of storms, but holds postcopy open until the guest has counted a fault.

A small guest's memory otherwise arrives within a second of the pause. QEMU goes on sending while
libvirt has yet to start the guest, so on a busy machine nothing would be left to fault on.
"""

import contextlib

from libvirt import Move, VirshError
from rig import run_tool, wait_until
from storm import board, run
from storm.__main__ import main
from storm.guest import Storm

# In MiB/s. This caps only the pages that nobody has asked for.
CRAWL, FLAT_OUT = 1, 100_000


class GatedStorm(Storm):
    latest = None

    def watch(self):
        GatedStorm.latest = self
        super().watch()

    def has_faulted_in(self, pid):
        """A mapping would fill the holes that postcopy relies on, and a read does not."""
        self.follow(pid)
        with open(self.memory_file(), "rb", buffering=0) as memory:
            memory.seek(board.CONTROL_ADDRESS + board.Control.faults.offset)
            return any(memory.read(board.Control.faults.size))


class GatedMove(Move):
    def __init__(self, domain, source, destination, *flags):
        super().__init__(domain, source, destination, *flags, f"--postcopy-bandwidth={CRAWL}")
        name = domain.name

        def has_faulted():
            runs = (destination.state(name) or "").startswith("running")
            return runs and GatedStorm.latest.has_faulted_in(destination.qemu(name))

        wait_until(lambda: has_faulted() or not self.process.alive, "a fault", every=0.1)
        with contextlib.suppress(VirshError):  # Faults alone may have ended the move.
            source.virsh("migrate-setspeed", name, FLAT_OUT, "--postcopy")


if __name__ == "__main__":
    run.Storm, run.Move = GatedStorm, GatedMove
    run_tool(main)
