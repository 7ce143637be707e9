"""Moves a guest back and forth between two hosts, and makes trouble on the way."""

import contextlib
import time

from rig import ApiError, RigError, wait_until

_PHASES = [None, "prepare", "precopy", "handover", "postcopy", "ended"]


def _link_fault(do, channel):
    def strike(shuttle):
        shuttle.link.fault(do, channel=channel, for_ms=200)

    return strike


def _kill(*sides):
    def kill(shuttle):
        hosts = [getattr(shuttle, side) for side in sides]
        for host in hosts:
            host.kill()
        time.sleep(0.1)
        for host in hosts:
            host.start()

    return kill


def _freeze(shuttle):
    shuttle.destination.pause()
    time.sleep(0.5)
    shuttle.destination.resume()


def _cancel(shuttle):
    try:
        shuttle.source.cancel(shuttle.guest.name)
        return "cancelled"
    except ApiError as error:
        if error.code != "FAILED_PRECONDITION":
            raise


# Each returns the outcome that it calls for, unless that is "completed".
FAULTS = {
    "cut the urgent channel": _link_fault("reset", "urgent"),
    "cut the bulk channel": _link_fault("reset", "bulk"),
    "cut both channels": _link_fault("reset", "all"),
    "darken the link": _link_fault("blackhole", "all"),
    "corrupt the link": _link_fault("corrupt", "all"),
    "kill the source's agent": _kill("source"),
    "kill the destination's agent": _kill("destination"),
    "kill both agents": _kill("source", "destination"),
    "freeze the destination's agent": _freeze,
    "cancel": _cancel,
}


class Shuttle:
    """Two hosts, and a link to each. The guest is on `source`, and `link` leads away from it."""

    def __init__(self, site, guest, gbit):
        site.rig.config["link.rate"] = f"{gbit}Gbit"
        self.guest, self.source, self.destination = guest, site.host("alpha"), site.host("beta")
        self.link = site.link(self.destination, gbit=gbit)
        self._link_back = site.link(self.source, gbit=gbit)
        self._id = None

    def begin(self, passes=1, **options):
        self._id = self.source.migrate(self.guest.name, self.link, passes, **options).id

    def await_phase(self, phase):
        """Returns the phase that the move is in, once that is `phase` or a later one."""

        def reached():
            now = self.source.status(self._id).phase
            return _PHASES.index(now) >= _PHASES.index(phase) and now

        return wait_until(reached, phase, every=0.001)

    def finish(self, *outcomes):
        """Returns the migration, once it has ended in one of those ways, by default as
        completed, and just one QEMU has the VM."""

        def ending():
            # A restarted agent knows of a migration only once its VMM is back.
            with contextlib.suppress(ApiError):
                migration = self.source.status(self._id)
                return migration.outcome and migration

        migration, outcomes = wait_until(ending, "the move to end"), outcomes or ("completed",)
        if migration.outcome not in outcomes:
            raise self.source.process.failure(f"ended a move as {migration}, not as {outcomes}")
        if migration.missed_blocks:
            raise RigError(f"the dirty log missed {migration.missed_blocks} blocks")
        if migration.outcome == "completed":
            if self.destination.wait(migration.id).placed_twice:
                raise RigError("a page was placed twice")
            self.source, self.destination = self.destination, self.source
            self.link, self._link_back = self._link_back, self.link

        def states():
            return [[vm.state for vm in h.vms().values()] for h in (self.source, self.destination)]

        wait_until(lambda: states() == [["running"], []], "the other QEMU to exit")
        return migration
