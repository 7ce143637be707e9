"""Draws what changes while an episode's VMs move: rates, caps, a manager's orders and dirty logs.

It has a generator of its own and only adds to an episode, so a seed keeps its other faults.
"""

import random

from .schedule import HANDOVER, Fault, Trip

# The source scans two windows of 128 MiB before it has sent anything. Only in a larger VM does it
# look at the rate again in the middle of the first pass.
LARGE_MIB = 272
# As shares of the link's nominal rate.
_CAPS = (0.1, 0.2, 0.4, 2, None)
_LINK_RATES = (0.1, 0.25, 0.5, 2, 8)
# Nothing fits into the first, and comparing all of a large VM does not fit into the next two.
_DOWNTIMES_MS = (0, 0, 0, 2, 5, 30, 300)
# A manager's last word, which lets the VM move however busy the machine is.
_AMPLE_DOWNTIME_MS = 60_000


def add_changes(episode):
    rng = random.Random(f"changes {episode.seed}")
    pass_s = episode.pass_s
    has_quiet_vm = not episode.is_heavy and rng.random() < 0.7
    if has_quiet_vm:
        _add_quiet_vm(rng, episode, pass_s)
    for plan in episode.rounds:
        draw = _Changes(rng, plan, pass_s, episode.gbit)
        if has_quiet_vm and not plan.trips[-1].tripwires:
            draw.for_vm(len(episode.vms) - 1, episode.vms[-1][0], cap_chance=0.9)
        # Some rounds are left to their faults alone.
        if rng.random() < 0.3:
            continue
        for vm, (spec, _) in enumerate(episode.vms[: len(episode.vms) - has_quiet_vm]):
            draw.for_vm(vm, spec, cap_chance=0.4)
        draw.for_link(rng.randrange(len(episode.vms)))
    return episode


def _add_quiet_vm(rng, episode, pass_s):
    """Most blocks that this VM writes are never written again, so a write that is missed shows."""
    group = {"name": "load", "vcpus": 4, "record": "4KiB", "range": [0, 0.75], "write_fraction": 1}
    # Together they dirty a twentieth of what the link carries.
    group["ops_per_s"] = episode.gbit * 400
    data_mib = sum(spec["mib"] for spec, _ in episode.vms) / 2
    # Where every first pass counts as long anyway, a large VM would only cost time.
    if episode.long_first_pass_s == 0:
        spec = {"mib": 16, "page_size": rng.choice(("4KiB", "2MiB"))}
    else:
        spec = {"mib": LARGE_MIB, "page_size": "2MiB", "zero_fraction": 1 - data_mib / LARGE_MIB}
        # Its first pass is long at under half of the link's rate, and short otherwise.
        episode.long_first_pass_s = 2 * pass_s * LARGE_MIB / (2 * data_mib)
    spec |= {"memory": f"{spec['mib']}MiB", "groups": [group], "dirty_log": True}
    spec["log_starts_empty"] = rng.random() < 0.8
    spec["throttle"] = rng.choice(("writers", "all_vcpus", "none"))
    is_managed = rng.random() < 0.5
    episode.vms.append((spec, ["--ticket", rng.randrange(1, 2**63)] * is_managed))
    for plan in episode.rounds:
        trip = Trip(None, {}, verify=not is_managed and rng.random() < 0.3)
        if is_managed:
            trip.orders = {"max_downtime_ms": rng.choice(_DOWNTIMES_MS)}
            trip.orders |= {key: rng.random() < 0.5 for key in ("allow_postcopy", "allow_throttle")}
        plan.trips.append(trip)
    # The source tries for many seconds before it gives up, so this is rare.
    if is_managed and spec["mib"] == LARGE_MIB and episode.seed % 16 == 0:
        lose_the_log(trip)


def lose_the_log(trip):
    """The log never works, and the manager never allows the time that comparing would take."""
    trip.tripwires = {"source": {"collect": "fail"}}
    trip.orders = {"max_downtime_ms": 1, "allow_postcopy": False, "allow_throttle": False}


class _Changes:
    """Adds chains of changes to one round. Each chain ends in a state that lets a move end."""

    def __init__(self, rng, plan, pass_s, gbit):
        self._rng, self._plan, self._pass_s, self._gbit = rng, plan, pass_s, gbit

    def for_vm(self, vm, spec, cap_chance):
        rng, trip = self._rng, self._plan.trips[vm]
        if rng.random() < cap_chance:
            self._cap_move(vm, trip)
        # A log that fails has all memory compared, which would hide what else went wrong with it.
        if spec["dirty_log"] and rng.random() < 0.4:
            at = rng.choice(("before", "start", "log_started", "log_started", "paused"))
            self._chain(vm, at, [self._log_failure() for _ in range(rng.choice((1, 1, 2, 3)))])
        if trip.orders:
            self._manage(vm, trip.orders)

    def for_link(self, vm):
        rng = self._rng
        if rng.random() < 0.5:
            self._chain(vm, self._moment("before"), self._caps("host_cap"))
        if rng.random() < 0.5:
            steps = [self._link_rate() for _ in range(rng.randint(1, 3))]
            self._chain(vm, self._moment("before"), steps)

    def _cap_move(self, vm, trip):
        if self._rng.random() < 0.7:
            trip.max_rate_gbit = self._gbit * self._rng.choice(_CAPS[:3])
            self._chain(vm, "start", self._caps("move_cap", least=0), spread=0.5)
        else:
            self._chain(vm, self._moment("start"), self._caps("move_cap"))

    def _manage(self, vm, orders):
        rng = self._rng
        steps = [{"max_downtime_ms": rng.choice(_DOWNTIMES_MS)} for _ in range(rng.randint(0, 3))]
        # It holds out until the log is in use, so a move whose log stays off does not end.
        last = {"max_downtime_ms": _AMPLE_DOWNTIME_MS, "needs_log": True}
        if orders["allow_postcopy"] and rng.random() < 0.6:
            last = {"start_postcopy": True}
        # They are spread out, so that some come after the first pass.
        self._chain(vm, "start", [("orders", step) for step in (*steps, last)], spread=4)
        if rng.random() < 0.15:
            self._chain(vm, self._moment("start"), [("orders", {"want_vm": True})])

    def _moment(self, first):
        return self._rng.choice((first, first, "start", "start", *HANDOVER, "resumed"))

    def _caps(self, do, least=1):
        shares = [self._rng.choice(_CAPS) for _ in range(self._rng.randint(least, least + 2))]
        return [(do, {"gbit": (share or 0) * self._gbit}) for share in (*shares, None)]

    def _link_rate(self):
        gbit = self._gbit * self._rng.choice(_LINK_RATES)
        return "link_rate", {"gbit": gbit, "for_ms": self._rng.choice((20, 100, 400))}

    def _log_failure(self):
        details = {"how": self._rng.choice(("miss", "miss", "drop")), "place": self._rng.random()}
        return "fail_log", details | {"for_ms": self._rng.choice((20, 20, 100, 400))}

    def _chain(self, vm, at, steps, spread=1):
        for do, details in steps:
            longest = {"before": 0, **dict.fromkeys(HANDOVER, 0.03)}.get(at, spread * self._pass_s)
            self._plan.faults.append(Fault(do, vm, at, self._rng.uniform(0, longest), details))
            at = "next"
