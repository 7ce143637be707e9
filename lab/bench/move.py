"""One VM's migration, as the runner sees it from outside the agents."""

import contextlib
import threading
import time

from rig import ApiError, RigError
from rig.process import wait_until

_AGENT_IS_DOWN = ("UNAVAILABLE", "DEADLINE_EXCEEDED")


def _at(events):
    return events[0]["at_ns"] if events else None


class Move:
    def __init__(self, vm, source, destination):
        self.vm, self.source, self.destination = vm, source, destination
        self.leaving, self.arriving = vm.spawn(source), vm.spawn(destination, "--incoming")
        self.started_ns = None
        self.cancel_accepted = False
        # The source agent's latest account of the migration.
        self.status = None
        # The most that the destination's agents have said of lending.
        self.lending = dict(peak_bytes=0, over_budget=0, take_back_stall_s=0.0)
        self._started, self._accepted = threading.Event(), threading.Event()
        self._seen_ended_ns = None

    def wait_until_ready(self):
        self.leaving.wait("ready")
        self.arriving.wait("ready")

    def start(self, link):
        self.leaving.ask("start")
        self.started_ns = time.monotonic_ns()
        self._started.set()
        spec = self.vm.spec
        options = dict(precopy_passes=spec.get("precopy_passes"), lend_pages=spec["lend_pages"])
        if "max_postcopy_ms" in spec:
            options["cap"] = dict(max_postcopy_s=spec["max_postcopy_ms"] / 1e3)

        def migrate():
            # An event may have killed the agent, which then needs a moment to know its VMs again.
            try:
                return self.source.migrate(self.vm.name, link, **options)
            except ApiError as error:
                if error.code not in (*_AGENT_IS_DOWN, "NOT_FOUND"):
                    self.poll()
                    # An earlier call may have got through, and the agent be down again by now.
                    if self.status is None and "already being migrated" not in error.message:
                        raise
                return self.status

        self.status = wait_until(migrate, f"the source to start moving {self.vm.name}")
        self._accepted.set()

    def cancel(self):
        """Asks until the agent answers, and returns the reason if it refuses."""
        self._accepted.wait()
        while True:
            try:
                self.source.cancel(self.vm.name)
                self.cancel_accepted = True
                return None
            except ApiError as error:
                if error.code not in _AGENT_IS_DOWN or self.ended_ns:
                    return error.message
            time.sleep(0.005)

    def await_moment(self, at, timeout):
        """The time of the "start" or the "switchover", or None if it has not come by `timeout`."""
        if at == "start":
            return self.started_ns if self._started.wait(timeout) else None
        resumed = self.arriving.await_event("resumed", timeout=timeout)
        return resumed and resumed["at_ns"]

    def poll(self):
        """Asks the source how far it is. Returns something that changes whenever memory moves."""
        with contextlib.suppress(ApiError):
            self.status = self.source.status(self.vm.name, timeout=0.2)
        status = self.status
        if status:
            self.lending = {k: max(v, getattr(status.lending, k)) for k, v in self.lending.items()}
        if status and status.outcome and not self._seen_ended_ns:
            self._seen_ended_ns = time.monotonic_ns()
        return status and (status.phase, status.passes, status.progress, status.remaining_bytes)

    @property
    def pause_began_ns(self):
        """When the guest first set about stopping its vCPUs, or None if it never has."""
        pauses = self.leaving.events("paused")
        return pauses[0]["began_ns"] if pauses else None

    @property
    def resumed_ns(self):
        return _at(self.arriving.events("resumed"))

    @property
    def ended_ns(self):
        """When the guest that keeps the VM learned of the end, or None while it is under way."""
        if self.resumed_ns:
            return _at(self.arriving.events("ended"))
        return _at(self.leaving.events("ended")) if self._seen_ended_ns else None

    @property
    def is_settled(self):
        """Whether the source agent and the VM both know how it ended."""
        return bool(self._seen_ended_ns and (self.ended_ns or self.status.outcome != "completed"))

    @property
    def outcome(self):
        if self.is_settled:
            return self.status.outcome
        return "lost" if self.resumed_ns or self.is_paused_at_source else "failed"

    @property
    def is_paused_at_source(self):
        return len(self.leaving.events("paused")) > len(self.leaving.events("resumed"))

    def durations(self, now):
        """The seconds of each phase, by the guests' events, so that no agent times itself."""
        start, end = self.started_ns or now, self.ended_ns or self._seen_ended_ns or now
        switchover = self.resumed_ns or end
        paused = self.leaving.events("paused")[-1]["at_ns"] if self.resumed_ns else end
        spans = dict(precopy_s=paused - start, postcopy_s=end - switchover, total_s=end - start)
        return {name: span / 1e9 for name, span in spans.items()}

    def guest_report(self):
        """The report of the guest that has the VM, after a comparison if it can be made."""
        guest = self.arriving if self.resumed_ns else self.leaving
        if self.outcome != "lost":
            return guest.verify()
        for witness in (guest, self.leaving, self.arriving):
            with contextlib.suppress(RigError):
                return {**witness.report(), "identical": False}
        raise guest.process.failure("has exited, and the VM is lost")
