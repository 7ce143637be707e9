"""The stand-in guest; see lab/guest/README.md."""

import json
import math
import queue
import threading

from .process import PATIENCE_S, JsonProcess
from .units import parse_size

_ANSWERS = ("ok", "report", "error")
# As in guest/memory.cc. They all map one file.
_BALLAST_PARTS = 97


def real_bytes(spec):
    """How much of the machine's memory one guest of this VM takes."""
    page_bytes = parse_size(spec["page_size"])
    ballast_pages = parse_size(spec["ballast"]) // page_bytes if "ballast" in spec else 0
    return parse_size(spec["memory"]) + math.ceil(ballast_pages / _BALLAST_PARTS) * page_bytes


class Guest:
    """One VMM process. Events and reports are the guest's own JSON objects."""

    def __init__(self, command, log):
        self.process = JsonProcess(command, log)
        self._events = []
        self._exited = False
        self._changed = threading.Condition()
        self._answers = queue.SimpleQueue()
        self._asking = threading.Lock()
        self._listener = threading.Thread(target=self._listen, daemon=True)
        self._listener.start()

    def _listen(self):
        while event := self.process.receive():
            if event["event"] in _ANSWERS:
                self._answers.put(event)
                continue
            with self._changed:
                self._events.append(event)
                self._changed.notify_all()
        self._answers.put(None)
        with self._changed:
            self._exited = True
            self._changed.notify_all()

    def events(self, name):
        """The events of that name so far, oldest first: all of them, once the guest has exited."""
        if not self.process.alive:
            self._listener.join()
        return self._heard(name)

    def _heard(self, name):
        return [event for event in self._events if event["event"] == name]

    def await_event(self, name, nth=1, timeout=None):
        """Returns the `nth` event of that name, or None if the guest exits or time runs out."""
        with self._changed:
            self._changed.wait_for(lambda: len(self._heard(name)) >= nth or self._exited, timeout)
        return next(iter(self._heard(name)[nth - 1 :]), None)

    def wait(self, name, nth=1):
        """Returns the `nth` event of that name, which must come, and may have come already."""
        event = self.await_event(name, nth, PATIENCE_S)
        if event is None:
            raise self.process.failure(f"never sent {name!r}, only {self._events}")
        return event

    def ending(self, nth=1):
        """How its `nth` migration ended: "moved", "stayed", "arrived" or "discarded"."""
        return self.wait("ended", nth)["ending"]

    def ask(self, do, **details):
        with self._asking:
            self.process.send({"do": do, **details})
            try:
                answer = self._answers.get(timeout=PATIENCE_S)
            except queue.Empty:
                answer = None
        if answer is None or answer["event"] == "error":
            raise self.process.failure(f"answered {do!r} with {answer}")
        return answer

    def report(self):
        return self.ask("report")

    def verify(self, resume=False):
        """Stops the vCPUs, compares every byte, and returns the report."""
        return self.ask("verify", resume=resume)

    def hold(self, point):
        """Makes a callback wait at `point` until release(). wait("held") tells when it does."""
        self.ask("on", point=point, action="hold")

    def release(self):
        self.ask("release")


class Vm:
    """A VM, which outlives the guests that run it. `spec` is a VM's object of a scenario file."""

    def __init__(self, rig, name, spec, seed, backing, flags, shared_truth):
        self.name, self.spec, self.backing = name, spec, backing
        self.memory, self.page_bytes = parse_size(spec["memory"]), parse_size(spec["page_size"])
        self.guests = []
        self._rig = rig
        truth = rig.truths / str(len(rig.vms))
        # What starts a guest of this VM, once it is told its name and its agent.
        self.command = [
            *("env", f"LD_LIBRARY_PATH={rig.ballast_programs}") * ("ballast" in spec),
            rig.programs / "pageferry-guest",
            *("--vm", json.dumps(spec), "--seed", str(seed)),
            *("--truth", truth) * shared_truth,
            *("--backing", backing, *flags),
        ]

    def spawn(self, host, *flags):
        """Starts a guest, and does not wait for it."""
        command = [*self.command, "--name", self.name, "--socket", host.vmm_socket, *flags]
        guest = Guest(
            host.wrapper + command, self._rig.directory / f"{self.name}-on-{host.name}.log"
        )
        self.guests.append(guest)
        return guest

    def boot(self, host, *flags):
        """Runs the VM on `host`."""
        guest = self.spawn(host, *flags)
        guest.wait("ready")
        return guest

    def expect(self, host, *flags):
        """Starts a guest on `host` that waits for the VM."""
        return self.boot(host, "--incoming", *flags)
