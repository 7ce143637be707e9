"""What can go wrong in a move, and when."""

import contextlib
import itertools
import signal
import time
from typing import NamedTuple

from .host import VirshError

# Slow enough that precopy, the pause without postcopy, and postcopy each last for a while.
MBIT = 1000
DOWNTIME_MS = 2000
# Longer than the patience of libvirt and of the agents, as chaos.py sets them.
_LONG_S = 8


def _kill_libvirtds(*hosts):
    for host in hosts:
        host.kill_libvirtd()
    yield
    for host in hosts:
        host.start_libvirtd()


def _stop_libvirtd(host):
    host.signal_libvirtd(signal.SIGSTOP)
    yield
    host.signal_libvirtd(signal.SIGCONT)


def _kill_agents(*hosts):
    for host in hosts:
        host.agent.kill()
    yield
    for host in hosts:
        host.agent.start()


def _stop_agent(host):
    host.agent.pause()
    yield
    host.agent.resume()


def _cut(host):
    host.cut()
    yield
    host.mend()


def _abort(move):
    with contextlib.suppress(VirshError):
        move.abort()


# A fault that lasts is a generator, which yields between its start and its end.
_BRIEF = {
    "kill the source's libvirtd": lambda move: _kill_libvirtds(move.source),
    "kill the destination's libvirtd": lambda move: _kill_libvirtds(move.destination),
    "kill both libvirtds": lambda move: _kill_libvirtds(move.source, move.destination),
    "kill the source's agent": lambda move: _kill_agents(move.source),
    "kill the destination's agent": lambda move: _kill_agents(move.destination),
    "kill both agents": lambda move: _kill_agents(move.source, move.destination),
    "reset all connections": lambda move: move.source.reset_connections(),
    "domjobabort": _abort,
    "kill virsh": lambda move: move.process.kill(),
    "kill the destination's QEMU": lambda move: move.destination.kill_qemu(move.domain.name),
}
_BRIEF_OR_LONG = {
    "stop the source's libvirtd": lambda move: _stop_libvirtd(move.source),
    "stop the destination's libvirtd": lambda move: _stop_libvirtd(move.destination),
    "stop the source's agent": lambda move: _stop_agent(move.source),
    "stop the destination's agent": lambda move: _stop_agent(move.destination),
    "cut the link": lambda move: _cut(move.source),
}
_FAULTS = _BRIEF | _BRIEF_OR_LONG
NO_FAULT = "no fault"

# Each begins with what the one before ends with: the command, the destination's QEMU, the first
# memory on its way, the source's vCPUs stopping, and the destination's starting.
PHASES = ("start", "prepare", "precopy", "handover", "resumed")


class Trouble(NamedTuple):
    """One move and its fault, which comes `delay_s` into a phase and lasts for `length_s`."""

    postcopy: bool
    phase: str
    fault: str
    p2p: bool = False
    delay_s: float = 0
    length_s: float = 0

    def __str__(self):
        mode = ("postcopy" if self.postcopy else "plain") + " p2p" * self.p2p
        if self.fault == NO_FAULT:
            return f"{mode}, {NO_FAULT}"
        length = " for long" * (self.length_s == _LONG_S)
        return f"{mode}, {self.fault}{length} in {self.phase} +{1e3 * self.delay_s:.0f} ms"

    def kills_libvirtd(self, end):
        return self.fault in (f"kill the {end}'s libvirtd", "kill both libvirtds")

    @property
    def orphans_source(self):
        """The source's libvirtd loses whoever was to tell it how the move has ended."""
        loses_virsh = self.fault == "kill virsh" or self._lasts("stop the source's libvirtd")
        return self.kills_libvirtd("source") or (loses_virsh and not self.p2p)

    @property
    def severs_libvirt(self):
        """A connection over which libvirt runs the move is lost. No brief stop or cut does that."""
        stops = (f"stop the {end}'s libvirtd" for end in ("source", "destination"))
        is_reset = self.fault == "reset all connections" or self.kills_libvirtd("destination")
        return self.orphans_source or is_reset or any(map(self._lasts, ("cut the link", *stops)))

    def _lasts(self, fault):
        return self.fault == fault and self.length_s >= _LONG_S

    def strike(self, move):
        for _ in self.fault != NO_FAULT and _FAULTS[self.fault](move) or ():
            time.sleep(self.length_s)


def draw(dice):
    """Yields every fault in every phase of both modes before any comes again. Those that race the
    handover come twice as often."""
    all_of_them = [
        Trouble(*parts)
        for parts in itertools.product((False, True), PHASES, _FAULTS)
        # From the handover on, that QEMU may be the only one that has the VM.
        if "QEMU" not in parts[2] or parts[1] in ("prepare", "precopy")
    ]
    all_of_them += [
        trouble
        for trouble in all_of_them
        if trouble.phase == "handover" and ("libvirtd" in trouble.fault or "abort" in trouble.fault)
    ]
    while True:
        for trouble in dice.sample(all_of_them, len(all_of_them)):
            is_long = trouble.fault in _BRIEF_OR_LONG and dice.random() < 0.3
            yield trouble._replace(
                p2p=dice.random() < 0.5,
                delay_s=dice.uniform(0, dice.choice((0.005, 0.05, 0.3))),
                length_s=_LONG_S if is_long else dice.uniform(0.05, 1),
            )
