"""Draws episodes on a link of 100 Gbit, for which the agents mostly have far too few cores."""

import os
import random

from .plan import _draw_dirty_logs, _draw_round, _draw_vm
from .schedule import Episode, pass_s_of

_GBIT = 100
# About what a core that both agents share carries. The faults are spread over a pass at that rate.
_GBIT_A_CORE = 5


def draw_fast_episode(seed: int) -> Episode:
    rng = random.Random(f"fast {seed}")
    count = rng.choice((1, 2, 2, 4, 16))
    usable = sorted(os.sched_getaffinity(0))
    cores = {usable[(seed + n) % len(usable)] for n in range(count)}
    # The first VM has several windows of huge pages, so faults also land while they are zeroed.
    shapes = [(rng.choice((384, 512)), "2MiB")]
    shapes += [(128, rng.choice(("4KiB", "2MiB"))) for _ in range(rng.choice((0, 1, 3)))]
    vms = [_draw_vm(rng, *shape) for shape in shapes]
    pass_s = pass_s_of(vms, _GBIT_A_CORE * count)
    rounds = [_draw_round(rng, len(vms), pass_s, is_last) for is_last in (False, True)]
    _draw_dirty_logs(rng, vms, rounds, pass_s)
    episode = Episode(seed, rng.random() < 0.8, _GBIT, False, vms, rounds)
    episode.config = {"threads.cpus": ",".join(map(str, sorted(cores)))}
    return episode
