"""What the link carried and the agents used while data moved.

A move also prepares, pauses and ends, so an average over all of it makes full cores look free."""

import bisect
from collections.abc import Callable
from typing import NamedTuple


class Sample(NamedTuple):
    """`cpu_s` has the destination's time, and then each source's. `sent` is by their own count."""

    at_ns: int
    sent: int
    cpu_s: tuple[float, ...]


class Flow(NamedTuple):
    gbit: float
    source_cores: float
    destination_cores: float


def measure(samples: list[Sample], bytes_by: Callable[[Sample], int]) -> Flow:
    """Over the shortest run of `samples` that reaches from a tenth of all bytes to nine tenths."""
    total = bytes_by(samples[-1])
    last = max(1, bisect.bisect_left(samples, 0.9 * total, key=bytes_by))
    first = bisect.bisect_right(samples, 0.1 * total, hi=last, key=bytes_by) - 1
    began, ended = samples[max(first, 0)], samples[last]
    span_ns = ended.at_ns - began.at_ns
    destination, *sources = ((b - a) * 1e9 / span_ns for a, b in zip(began.cpu_s, ended.cpu_s))
    return Flow(8 * (bytes_by(ended) - bytes_by(began)) / span_ns, max(sources), destination)
