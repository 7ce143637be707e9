"""A migration that a test leads from one exact point to the next."""

import re
from pathlib import Path

from rig import RigError, wait_until
from support import QUERIES, assert_moved, assert_runs_on, spec
from support.relay import Relay, all_but, final_memory, nothing
from support.wire import Borrow, Chunk, Patches, Stage, StatePart

STORM = dict(
    vcpus=64, pattern="distinct", record="4KiB", write_fraction=1, phase="after_switchover"
)
SMALL = spec("16MiB", "4KiB")
# Over 50 vCPUs fault on different pages as soon as these two VMs resume.
SMALL_STORM = spec("16MiB", "4KiB", (QUERIES, STORM))
HUGE_STORM = spec("128MiB", "2MiB", (QUERIES, STORM), zero_fraction=0.8)

# A VM that is mostly zeros may send all of its first pass as Patches.
MEMORY = (Chunk, Patches)

# In order. A migration stays at each until the test lets it go on.
POINTS = {
    "prepare": "the destination is ready, and the source has not heard so",
    "precopy": "part of the first pass has arrived",
    "pause": "the source's VMM has stopped its vCPUs, and has not saved its state",
    "state": "the state is on its way",
    "load": "the destination's VMM is loading the state",
    "loaded": "the destination has loaded the VM, and the source has not heard so",
    "given-up": "the source has handed the VM over, and the destination has not heard so",
    "resume": "the destination owns the VM, and its VMM is about to resume it",
    "postcopy": "the VM runs at the destination, and waits for pages",
    "finish": "the destination has all memory, and the source has not heard so",
}
BEFORE_HANDOVER = list(POINTS)[: list(POINTS).index("given-up")]


class Staged:
    """Moves a VM from `a` to `b` through a relay. Use it in a `with`."""

    def __init__(self, rig, a, b, vm_spec=SMALL, over=None, passes=1):
        self.a, self.b, self.vm = a, b, rig.vm(vm_spec)
        self.leaving, self.arriving = self.vm.boot(a), self.vm.expect(b)
        self.relay = Relay(a, b, over)
        self.id = self.point = None
        self._points = self._walk(passes)
        self._held = None

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.relay.close()

    def reach(self, point):
        while self.point != point:
            self.point = next(self._points)
        return self

    def _walk(self, passes):
        relay = self.relay
        relay.let_hear(source=Stage.PREPARING)
        relay.hold(all_but(16, lambda frame: isinstance(frame, MEMORY)))
        self.id = self.a.migrate(self.vm.name, relay, passes, self.vm.spec.get("lend_pages")).id
        wait_until(lambda: relay.destination_stage == Stage.COPYING, "the destination to be ready")
        yield "prepare"

        if passes:
            relay.let_hear(source=Stage.COPYING)
            relay.wait_for_held(MEMORY)
            yield "precopy"

        self.leaving.hold("save")
        relay.hold(lambda frame: final_memory(frame) or isinstance(frame, StatePart))
        relay.let_hear(source=Stage.COPYING)
        self._wait_for_hold(self.leaving, "save")
        yield "pause"

        self.release_guest()
        relay.wait_for_held(StatePart)
        yield "state"

        self.arriving.hold("load")
        relay.hold(final_memory)
        self._wait_for_hold(self.arriving, "load")
        yield "load"

        self.release_guest()
        wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the VM to be loaded")
        yield "loaded"

        # With a later limit, an ending that is held back would be told as "handed over".
        relay.let_hear(source=Stage.PAUSED, destination=Stage.PAUSED)
        wait_until(lambda: relay.source_stage == Stage.HANDED_OVER, "the source to hand over")
        yield "given-up"

        self.arriving.hold("resume")
        relay.let_hear(source=Stage.HANDED_OVER, destination=Stage.LOST)
        self._wait_for_hold(self.arriving, "resume")
        yield "resume"

        self.release_guest()
        self.arriving.wait("resumed")
        wait_until(lambda: relay.requested() or relay.answered(Borrow), "a vCPU to ask for a page")
        yield "postcopy"

        relay.hold(nothing)
        self.arriving.wait("ended")
        yield "finish"

    def _wait_for_hold(self, guest, point):
        def is_held():
            return any(event["point"] == point for event in guest.events("held"))

        wait_until(is_held, f"the guest to wait at {point}")
        guest.ask("on", point=point, action="none")
        self._held = guest

    def release_guest(self):
        guest, self._held = self._held, None
        try:
            if guest:
                guest.release()
        except RigError:
            guest.process.wait()  # It was killed, or is discarded and exits before it answers.

    def cut_off(self):
        """Takes the link down until go_on()."""
        self.relay.closed_channels = ["urgent", "bulk"]
        self.relay.cut()
        wait_until(lambda: not self.relay.lanes(), "the link to go down")

    def go_on(self):
        """Holds nothing back any more."""
        self.release_guest()
        self.relay.release()

    def assert_moves(self):
        self.go_on()
        report = assert_moved(self.vm, self.a, self.b, self.leaving, self.arriving)
        assert not self.leaving.events("resumed") and len(self.arriving.events("resumed")) == 1
        return report

    def assert_stays(self, outcome):
        """The VM runs on at the source as if nothing had happened, and never ran elsewhere."""
        self.go_on()
        migration = self.a.wait(self.id)
        assert migration.outcome == outcome
        assert self.leaving.ending() == "stayed"
        assert_runs_on(self.leaving)
        assert not self.tracks_writes()
        assert not self.arriving.events("resumed")
        return migration

    def tracks_writes(self):
        smaps = Path(f"/proc/{self.leaving.process.pid}/smaps").read_text()
        return bool(re.search(r"^VmFlags:.* uw\b", smaps, re.MULTILINE))


def restart(host):
    """Starts a killed agent, and waits until it has picked up what its VMM remembers."""
    host.start()
    await_pick_up(host)


def await_pick_up(host):
    def has_picked_up():
        return any("attach again" not in known.waiting_for for known in host.migrations())

    wait_until(has_picked_up, f"a VMM to attach to {host.name}")
