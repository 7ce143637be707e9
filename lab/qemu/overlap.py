"""QEMU's own migration or snapshot, which overlaps a move, and the copy that it makes."""

import contextlib
import time
from typing import NamedTuple

from rig import ApiError, RigError, wait_until
from rig.units import MiB

from .monitor import Monitor

# Each of our moves then keeps its dirty log on for a while, before it would pause the VM.
_PASSES = 4
_A_MINUTE_MS = 60_000


class Overlap(NamedTuple):
    """QEMU's `command` begins `gap_s` before or after our move, which is cancelled `length_s` after
    both have begun. Either may be refused. QEMU's `migrate` makes one pass, at `mib_per_s`."""

    command: str
    qemu_is_first: bool
    gap_s: float
    length_s: float
    mib_per_s: int

    @classmethod
    def draw(cls, dice):
        command = dice.choice(("migrate", "migrate", "savevm"))
        times = dice.uniform(0, 1.5), dice.uniform(0, 1.5)
        return cls(command, dice.random() < 0.5, *times, dice.choice((150, 300)))

    def __str__(self):
        order = "before" if self.qemu_is_first else "into"
        return f"QEMU's {self.command} {self.gap_s:.1f} s {order} a move"

    def play(self, shuttle, client):
        """Returns our migration, and whether QEMU has made a copy, which has then been checked."""
        copy = _Stream if self.command == "migrate" else _Snapshot
        copy = copy(shuttle.guest, client, Monitor(shuttle.guest.monitor_socket(shuttle.source)))
        steps = [lambda: shuttle.begin(_PASSES), lambda: copy.begin(self.mib_per_s)]
        for step, then_s in zip(steps[:: -1 if self.qemu_is_first else 1], self[2:4]):
            step()
            time.sleep(then_s)
        with contextlib.suppress(ApiError):
            shuttle.source.cancel(shuttle.guest.name)
        # Ours cannot pause a QEMU that is busy with its own.
        migration = shuttle.finish("cancelled", "completed", *["failed"] * copy.was_begun)
        if copy.was_begun:
            copy.check(shuttle.source)
        copy.monitor.close()
        return migration, copy.was_begun


class _Copy:
    def __init__(self, guest, client, monitor):
        self.guest, self.client, self.monitor, self.was_begun = guest, client, monitor, False

    def _audit(self, writes):
        try:
            self.guest.audit()
            self.client.check_first(writes)
        except (RigError, OSError, ValueError) as error:
            raise RigError(f"QEMU's own copy of the VM is wrong: {error}") from None


class _Stream(_Copy):
    """A live migration to a file, as a live snapshot is."""

    def begin(self, mib_per_s):
        self._file = self.guest.log.with_name("copy")
        limits = {"max-bandwidth": mib_per_s * MiB, "downtime-limit": _A_MINUTE_MS}
        with contextlib.suppress(RigError, OSError):
            self.monitor.execute("migrate-set-parameters", limits)
            self.monitor.execute("migrate", {"uri": f"exec:cat >{self._file}"})
            self.was_begun = True

    def check(self, _):
        def status():
            status = self.monitor.execute("query-migrate")["status"]
            return status not in ("setup", "active", "device") and status

        if (ending := wait_until(status, "QEMU's own migration", every=0.05)) != "completed":
            raise RigError(f"QEMU's own migration has {ending}")
        self.client.drop()
        reader = self.guest.start_alone("-incoming", f"exec:cat {self._file}")
        try:
            self.guest.await_boot(reader)
        except RigError as error:
            raise RigError(f"QEMU's own copy of the VM does not run: {error}") from None
        self._audit(self.client.writes)
        self.guest.end(reader)
        self.monitor.execute("cont")
        self.client.check_first(self.client.writes)
        self.client.start_over()


class _Snapshot(_Copy):
    """`savevm`. The VM goes back to it, on whichever host it is by then."""

    def begin(self, _):
        self._writes = self.client.writes
        with contextlib.suppress(RigError, OSError):
            self.was_begun = not self._human("savevm copy")

    def check(self, host):
        self.client.stop()
        self.monitor.close()
        self.monitor = Monitor(self.guest.monitor_socket(host))
        if said := self._human("loadvm copy"):
            raise RigError(f"QEMU cannot read its own snapshot: {said}")
        self._audit(self._writes)
        self.client.start_over()

    def _human(self, line):
        return self.monitor.execute("human-monitor-command", {"command-line": line})
