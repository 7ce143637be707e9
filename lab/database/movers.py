"""The movers that take turns, by their names in the report. See qemu/movers.py."""

from qemu.movers import Pageferry, Qemu


class QemuAutoConverge(Qemu):
    """QEMU's precopy, which throttles the vCPUs until what is dirty fits in a pause of 300 ms.

    One channel cannot fill the link, so it has as many as an agent has bulk lanes.
    """

    capabilities = ("events", "auto-converge", "multifd")
    limits = {"max-bandwidth": 1 << 40, "multifd-channels": 8}

    def move(self, _):
        self.begin()
        self.destination.time_of("RESUME")


MOVERS = {"pageferry": Pageferry, "qemu_postcopy": Qemu, "qemu_auto_converge": QemuAutoConverge}
# In these two controls the database stays where it is.
NO_MOVE, IDLE_NEIGHBOUR = "no_move", "idle_neighbour"
ALL = (*MOVERS, IDLE_NEIGHBOUR, NO_MOVE)
