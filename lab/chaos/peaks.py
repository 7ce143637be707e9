"""Draws episodes in which one fault follows another within milliseconds, at a storm's peak."""

import random
from typing import Any

from .plan import DISKS, SIDES
from .schedule import Episode, Fault, Round, Trip

_GBIT = 0.5
# So much is left at the switchover, at most. It takes the link half a second.
_DATA_MIB = 32


def draw_peak_episode(seed: int) -> Episode:
    rng = random.Random(f"peaks {seed}")
    spec, passes = _draw_vm(rng)
    rounds = [Round([Trip(passes, {})], _draw_barrage(rng)) for _ in range(2)]
    episode = Episode(seed, rng.random() < 0.7, _GBIT, False, [(spec, [])], rounds)
    episode.config = {
        "link.urgent_lanes": rng.choice((1, 2, 4, 8, 8, 8)),
        "link.bulk_lanes": rng.choice((1, 3, 8)),
    }
    return episode


def _draw_vm(rng: random.Random) -> tuple[dict[str, Any], int]:
    """On small pages that are all missing, or on huge ones that lack blocks, or parts of blocks."""
    mib, page_size, passes, record = rng.choice(
        ((_DATA_MIB, "4KiB", 0, "4KiB"), (256, "2MiB", 1, "8KiB"), (256, "2MiB", 1, "1KiB"))
    )
    group = {"name": "storm", "vcpus": 300, "record": record, "touches": 4, "ops_per_s": 40}
    group |= {"pattern": rng.choice(("uniform", "zipf")), "write_fraction": 0.4}
    if group["pattern"] == "zipf":
        group["theta"] = 0.6
    spec = {"mib": mib, "memory": f"{mib}MiB", "page_size": page_size, "groups": [group]}
    return spec | {"zero_fraction": 1 - _DATA_MIB / mib, "dirty_log": rng.random() < 0.8}, passes


def _draw_barrage(rng: random.Random) -> list[Fault]:
    """What the urgent lanes lose is sent again on others, and so those are cut just after them."""
    harms: list[tuple[str, dict[str, Any]]] = []
    for _ in range(rng.randint(2, 5)):
        for channel in ("urgent", rng.choice(("bulk", "bulk", "urgent", "all"))):
            do = rng.choice(("reset", "reset", "blackhole", "stall", "stall", "corrupt"))
            for_ms = rng.choice((3, 15) if do == "stall" else (0, 0, 5))
            harms.append((do, {"channel": channel, "for_ms": for_ms}))
    if rng.random() < 0.5:
        stop = {"sides": [rng.choice(SIDES)], "for_ms": rng.choice((3, 15))}
        harms.insert(rng.randint(0, len(harms)), ("stop", stop))
    if rng.random() < 0.6:
        kill = {"sides": rng.sample(SIDES, rng.choice((1, 1, 2))), "disk": rng.choice(DISKS)}
        harms.insert(rng.randint(0, len(harms)), ("kill", kill | {"for_ms": 0}))
    return [
        Fault(do, 0, "recovery" if n else "storm", rng.uniform(0, 0.012), details)
        for n, (do, details) in enumerate(harms)
    ]
