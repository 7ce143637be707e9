"""Adds to an episode what `supervisor` plays: fences, their storage's troubles, boots, and a last
round in which guests power off or are started elsewhere."""

import random
from typing import Any

from rig.storage import TROUBLES

from .schedule import HANDOVER, Episode, Fault, Round, Trip

_BAD_DISKS = ("old", "empty", "damaged")


def add_supervision(episode: Episode) -> Episode:
    rng = random.Random(f"supervised {episode.seed}")
    episode.is_supervised = True
    last = Round([], [])
    for vm, (spec, _) in enumerate(episode.vms):
        spec["fence"] = rng.choice((None, "image", "directory"))
        spec["storage_trouble"] = rng.choice(("failing", *TROUBLES))
        for plan in episode.rounds:
            # It is the manager's job to boot no second copy, and a VM that is lost may be booted.
            may_be_lost = any(fault.do == "destroy" for fault in plan.faults)
            plan.trips[vm].is_restarted = not (plan.trips[vm].orders or may_be_lost)
            if plan.trips[vm].is_restarted:
                plan.faults += _draw_faults(rng, vm, spec, plan)
        _add_last_trip(rng, vm, episode, last)
    episode.rounds.append(last)
    return episode


def _draw_faults(rng: random.Random, vm: int, spec: dict[str, Any], plan: Round) -> list[Fault]:
    def fault(do: str, at: str, **details: object) -> Fault:
        for_ms = rng.choice((20, 100, 400))
        return Fault(do, vm, at, rng.choice((0, 0, 0.005)), {"for_ms": for_ms, **details})

    faults = []
    if spec["fence"]:
        faults.append(fault("trouble_storage", rng.choice(("start", *HANDOVER, "resumed"))))
        faults += [fault("back_up", "paused")] * (rng.random() < 0.5)
        faults += [fault("fail_over", at) for at in ("resumed", "left")]
    if not any(fault.do == "kill_vmm" for fault in plan.faults):
        sides = [rng.choice(("source", "destination"))]
        faults.append(fault("kill", "left", sides=sides, disk=rng.choice(("intact", *_BAD_DISKS))))
        faults.append(fault("restart_vmm", "recovery"))
    return faults


def _add_last_trip(rng: random.Random, vm: int, episode: Episode, last: Round) -> None:
    trip = Trip(rng.choice((0, 1)), {"source": {}, "destination": {}})
    last.trips.append(trip)
    # The source's VMM keeps the tripwires of its earlier moves.
    for plan in episode.rounds:
        for tripwires in plan.trips[vm].tripwires.values():
            trip.tripwires["source"] |= dict.fromkeys(tripwires, "none")
    if orders := episode.rounds[0].trips[vm].orders:
        trip.orders = orders | dict(allow_postcopy=True, start_postcopy=True)
    if trip.orders or rng.random() < 0.3:
        at = rng.choice(("start", "resumed"))
        last.faults.append(Fault("power_off", vm, at, rng.uniform(0, episode.pass_s / 4)))
        trip.passes = 2 if at == "start" else 0
    elif episode.vms[vm][0]["fence"]:
        trip.tripwires["destination"]["loaded"] = "hold"
        details = {"for_ms": rng.choice((100, 400)), "load_fails": rng.random() < 0.5}
        last.faults.append(Fault("usurp", vm, "held", 0, details))
    else:
        trip.reboots_with = rng.choice(_BAD_DISKS)
