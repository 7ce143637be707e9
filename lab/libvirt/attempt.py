"""One try at a move, with its fault and its changes, each of which comes at its own moment."""

import contextlib
import re
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import RigError, wait_until

from .domain import NATIVE
from .host import VirshError
from .move import Move
from .trouble import DOWNTIME_MS, NO_FAULT, PHASES

# What a libvirtd hears from its QEMU, or tells it, as each phase begins. The vCPUs are no sign once
# a change may stop them. A domain that stays paused is claimed by a reset of QEMU's capabilities.
_SIGNS = {
    "pass 2": ("source", r'"pass": ?2|"pre-switchover"'),
    "handover": ("source", r'"pre-switchover"'),
    "offer": ("source", r'(?s)"pre-switchover".*"status": ?"(completed|postcopy-active)"'),
    "resumed": ("destination", r'(?s)"RESUME"|"completed".*migrate-set-capabilities'),
}


class Attempt:
    """`silence_s` is enough for an agent to notice that its peer is silent.

    The changes leave here what the referee has to know: that the domain `may_be_paused`, or has
    been since `paused_at`; that it `may_reboot` or `will_reboot`; the `intruder`; a `copy`, as the
    number of writes that it must hold and a function that reverts a host's domain to it; and
    `notes` to print. `succeeded_at` is when `virsh migrate` exited with 0, if it has.
    """

    def __init__(self, domain, source, destination, client, trouble, changes=(), silence_s=0):
        self.domain, self.source, self.destination = domain, source, destination
        self._client, self.trouble, self.changes = client, trouble, changes
        self.silence_s = silence_s
        self.flags = ["--postcopy"] * trouble.postcopy + ["--p2p"] * trouble.p2p
        self.may_be_paused = self.may_reboot = self.will_reboot = False
        self.move = self.succeeded_at = self.paused_at = self.intruder = self.copy = None
        self.notes = []
        self._has_begun, self._is_over = threading.Event(), threading.Event()
        self._operator = threading.Thread(target=self._switch_over_soon)
        self._watcher = threading.Thread(target=self._note_success, daemon=True)

    def __str__(self):
        return "; ".join(map(str, [self.trouble, *self.changes]))

    @property
    def writes(self):
        return self._client.writes

    @property
    def must_move(self):
        return self.trouble.fault == NO_FAULT and not any(c.kind.may_stay for c in self.changes)

    @property
    def arrives_paused(self):
        """One that is paused in mid-move does not: libvirt runs it at the destination."""
        return bool(self.paused_at) or "--suspend" in self.flags

    def owner(self):
        """The host to which an operator would turn now."""
        if self.succeeded_at:
            return self.destination
        with contextlib.suppress(VirshError):
            if self.source.state(self.domain.name) not in (None, "paused (post-copy)"):
                return self.source
        return self.destination

    @contextlib.contextmanager
    def made(self, vcpus):
        """Enters once virsh has exited, and the fault and all changes are over."""
        for change in self.changes:
            if change.kind.prepare:
                change.kind.prepare(self, change.value)
        try:
            with ThreadPoolExecutor(len(self.changes) + 1) as threads:
                try:
                    ends = [threads.submit(self._make, *started) for started in self._start_early()]
                    self._begin_move(vcpus)
                finally:
                    self._has_begun.set()
                self._await_phase(self.trouble.phase, None if self.changes else vcpus)
                time.sleep(self.trouble.delay_s)
                self.trouble.strike(self.move)
                self._await_virsh()
            for end in ends:
                end.result()
            yield
        finally:
            self._is_over.set()
            if self._operator.is_alive():
                self._operator.join()

    def _start_early(self):
        """Returns each change with its steps, of which the first is done if it comes before."""
        started = [(change, change.kind.do(self, change.value)) for change in self.changes]
        for change, steps in started:
            if change.phase == "before":
                next(steps)
        time.sleep(max((c.delay_s for c in self.changes if c.phase == "before"), default=0))
        return started

    def _make(self, change, steps):
        self._has_begun.wait()
        if change.phase != "before":
            self._await_phase(change.phase)
            time.sleep(change.delay_s)
            next(steps)
        time.sleep(change.length_s)
        next(steps, None)

    def _begin_move(self, vcpus):
        downtime_ms = 1 if self.trouble.postcopy else DOWNTIME_MS
        self.source.virsh("migrate-setmaxdowntime", self.domain.name, downtime_ms)
        self._vcpu_changes = len(vcpus.changes())
        self.move = Move(self.domain, self.source, self.destination, *self.flags)
        self._watcher.start()
        if self.trouble.postcopy:
            self._operator.start()

    def _note_success(self):
        if self.move.process.wait(timeout=None) == 0:
            self.succeeded_at = time.time()

    def _switch_over_soon(self):
        """Keeps trying, since the fault may hit this too, and a move can outlive its virsh."""
        source, name = self.source, self.domain.name
        while not self._is_over.wait(0.02):
            with contextlib.suppress(VirshError):
                if source.job(name).get("memory_processed") and not self._is_over.wait(0.5):
                    return source.virsh("migrate-postcopy", name)

    def _await_phase(self, phase, vcpus=None):
        """Returns early if the move ends, or skips that phase."""
        move = self.move

        def has_begun():
            if phase == "prepare":
                return move.destination.qemu(self.domain.name)
            if vcpus:
                changes = len(vcpus.changes()) - self._vcpu_changes
                return changes > PHASES.index(phase) - PHASES.index("handover")
            if phase == "offer" and self.domain.fields["emulator"] != NATIVE:
                return move.was_offered()  # libvirt hears "completed" before that.
            end, sign = _SIGNS[phase]
            return re.search(sign, move.dialogue(getattr(move, end)))

        if phase == "precopy":
            with contextlib.suppress(RigError):
                move.await_progress()
        elif phase == "after":
            move.process.wait(timeout=None)
        elif phase != "start":
            with contextlib.suppress(RigError):  # _await_virsh() says more about a move that hangs.
                wait_until(lambda: has_begun() or not move.process.alive, phase, every=0.001)

    def _await_virsh(self):
        try:
            self.move.process.wait()
        except subprocess.TimeoutExpired:
            self.move.process.kill()
            says = [f"{m.phase} after {m.passes} passes" for m in self.move.migrations(self.source)]
            raise RigError(f"the move does not end; the source's agent is in {says}") from None
        self._watcher.join()
