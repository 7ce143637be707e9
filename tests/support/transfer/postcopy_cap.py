"""What test_postcopy_cap.py shares with other tests."""

import contextlib
import itertools
import threading

from rig import RigError, wait_until
from rig.units import parse_size
from support import assert_moved, assert_runs_on, slow_link, spec

# The loader writes flat out, and the link takes 0.67 s for the VM's 8 MiB.
GBIT = 0.1
LOADER = dict(name="loader", vcpus=1, pattern="sequential", record="64KiB", write_fraction=1)
READERS = dict(name="readers", vcpus=2, record="4KiB", write_fraction=0.01, ops_per_s=200)


class Move:
    def __init__(self, rig, a, b, groups=(LOADER, READERS), **more):
        self.a, self.b, self.link = a, b, slow_link(rig, a, b, GBIT)
        self.vm = rig.vm(spec("8MiB", "4KiB", groups, dirty_log=True, **more))
        self.leaving, self.arriving = self.vm.boot(a), self.vm.expect(b)
        self.name = self.vm.name

    def start(self, cap, **options):
        self.leaving.ask("start")
        self.a.migrate(self.name, self.link, cap=cap, **options)

    def outrun_the_link(self):
        """Holds each collection of the log until the loader, alone, has rewritten all memory.

        Call it before start(). The thread that does so ends with the guest.
        """
        guest, lap = self.leaving, self.vm.memory // parse_size(LOADER["record"])

        def gate():
            with contextlib.suppress(RigError, OSError):
                for nth in itertools.count(1):
                    guest.wait("held", nth)
                    enough = guest.report()["ops_done"] + lap + 1
                    wait_until(
                        lambda: guest.events("paused") or guest.report()["ops_done"] >= enough,
                        "a lap",
                    )
                    guest.release()

        guest.hold("collect")
        threading.Thread(target=gate, daemon=True).start()

    def cli(self, *options):
        to = self.link.endpoint
        where = ["--to", f"{to.address}:{to.urgent_port}", "--bulk-port", str(to.bulk_port)]
        return self.a.cli("migrate", self.name, *where, "--destination-name", to.name, *options)

    def assert_moved(self):
        report = assert_moved(self.vm, self.a, self.b, self.leaving, self.arriving)
        assert not report["throttled"]
        return self.a.status(self.name)

    def assert_stayed(self, outcome):
        migration = self.a.wait(self.name)
        assert (migration.outcome, migration.throttle.active) == (outcome, False)
        assert self.leaving.ending() == "stayed"
        assert not self.leaving.report()["throttled"]
        assert_runs_on(self.leaving)
        return migration


def held(rig, a, b, **more):
    """A move that stays throttled: its cap is 0, and no pass fits into a pause of 0 either."""
    a.config["migration.max_blackout"] = "0ms"
    move = Move(rig, a, b, **more)
    move.start(dict(max_postcopy_s=0, deadline_s=3600))
    a.wait(move.name, lambda migration: migration.throttle.active)
    return move
