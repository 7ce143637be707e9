"""Fires a scenario's events."""

import threading
import time

from .scenario import CHANNEL_FAULTS

_NS_PER_MS = 1_000_000


class Saboteur:
    """Kills and pauses one host's agent. Where faults overlap, it is back after the last."""

    def __init__(self, host):
        self.host = host
        self._lock = threading.Lock()
        self._faults = {"kill_agent": 0, "pause_agent": 0}

    def begin(self, fault):
        with self._lock:
            if not self._faults["kill_agent"]:
                (self.host.kill if fault == "kill_agent" else self.host.pause)()
            self._faults[fault] += 1

    def end(self, fault):
        with self._lock:
            self._faults[fault] -= 1
            if self._faults["kill_agent"]:
                return
            if fault == "kill_agent":
                self.host.spawn()
            (self.host.pause if self._faults["pause_agent"] else self.host.resume)()

    def has_crashed(self):
        """Whether the agent is dead, and not by our hand."""
        with self._lock:
            return not self._faults["kill_agent"] and not self.host.process.alive


class Event:
    """One entry of `events`, with all of its repeats. run() is its thread."""

    def __init__(self, spec, timeline, moves, link, saboteurs):
        self._spec, self._timeline = spec, timeline
        self._moves, self._link, self._saboteurs = moves, link, saboteurs
        self._move = moves[spec["vm"]]
        self._late_ns = []
        self._refusal = None

    def run(self):
        spec = self._spec
        while (origin := self._move.await_moment(spec["at"], timeout=0.2)) is None:
            if not self._timeline.sleep(0 if self._move.arriving.process.alive else 0.2):
                return
        for repeat in range(spec["times"]):
            due = origin + int((spec["after_ms"] + repeat * spec.get("every_ms", 0)) * _NS_PER_MS)
            if not self._timeline.sleep_until(due) or all(move.ended_ns for move in self._moves):
                return
            self._late_ns.append(self._fire() - due)

    def _fire(self):
        """Returns when the fault began."""
        spec, now = self._spec, time.monotonic_ns()
        do, for_ms = spec["do"], spec["for_ms"]
        if do in CHANNEL_FAULTS:
            return self._link.fault(do, channel=spec["channel"], for_ms=for_ms)
        if do == "throttle":
            return self._link.fault(do, gbit=spec["gbit"], for_ms=for_ms)
        if do == "cancel":
            self._refusal = self._move.cancel()
        else:
            self._saboteurs[spec["host"]].begin(do)
            self._timeline.launch(self._undo, now + int(for_ms * _NS_PER_MS))
        return now

    def _undo(self, when):
        self._timeline.sleep_until(when)
        self._saboteurs[self._spec["host"]].end(self._spec["do"])

    def report(self):
        return {
            **self._spec,
            "fired": len(self._late_ns) == self._spec["times"],
            "times_fired": len(self._late_ns),
            "late_max_ms": max(self._late_ns, default=0) / _NS_PER_MS,
            **({"refused": self._refusal} if self._refusal else {}),
        }
