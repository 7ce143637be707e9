"""Measures a transfer in its steady middle, from outside the processes that make it."""

import time
from collections.abc import Callable
from typing import NamedTuple

from rig import RigError
from rig.process import PATIENCE_S

# Asking costs the source about a hundredth of a core.
_EVERY_S = 0.02


class Pair(NamedTuple):
    source: float
    destination: float


class Window(NamedTuple):
    """Times are time.monotonic(). `amount` is what got done, and `cpu_s` what that took."""

    began: float
    ended: float
    amount: float
    cpu_s: Pair

    @property
    def per_s(self) -> float:
        return self.amount / (self.ended - self.began)

    @property
    def cores(self) -> Pair:
        return Pair(*(each / (self.ended - self.began) for each in self.cpu_s))


def cpu_seconds(pid: int) -> float:
    """By the clock of a whole process, as clock_getcpuclockid() makes it. /proc counts in ticks."""
    return time.clock_gettime(~pid << 3 | 2)


def watch(pids: list[int], progress: Callable[[], tuple[float, bool]]) -> Window:
    """`progress` gives an amount, and whether it is final. Its first and last tenth go unseen."""
    samples, deadline = [
        (time.monotonic(), 0.0, *map(cpu_seconds, pids))
    ], time.monotonic() + PATIENCE_S
    is_final = False
    while not is_final:
        if time.monotonic() > deadline:
            raise RigError(f"a transfer did not end within {PATIENCE_S} s")
        time.sleep(_EVERY_S)
        amount, is_final = progress()
        samples.append((time.monotonic(), amount, *map(cpu_seconds, pids)))
    if not amount:
        raise RigError("a transfer had nothing to measure; give it more --memory")
    first, last = (next(s for s in samples if s[1] >= share * amount) for share in (0.1, 0.9))
    if first is last:
        first = samples[samples.index(last) - 1]
    cpu_s = Pair(last[2] - first[2], last[3] - first[3])
    return Window(first[0], last[0], last[1] - first[1], cpu_s)
