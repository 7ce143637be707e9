"""Whether two builds differ, by a permutation test over all of a scenario's figures at once.

If the builds are alike, the runs could have been dealt out between them in any other way. So a
figure's p is the share of those deals in which some figure differs as clearly as this one did. That
is Westfall and Young's step-down test. The chance of even one false verdict is then at most
SIGNIFICANT, however many figures there are. See journal/decisions/how-we-measure.md.
"""

import itertools
import math
import random
import statistics
from typing import NamedTuple

# Both are Firecracker's. Five runs against five can reach p = 2/252, and four against four cannot.
SIGNIFICANT, LEAST_CHANGE = 0.01, 0.05
FEWEST_RUNS = 5

# Beyond eight runs against eight, this many deals are drawn, in place of trying them all.
_MOST_DEALS = 20_000
# Added to each value before its logarithm is taken, since many figures can be 0.
_FLOOR = 1e-3
# Sums of the same numbers in another order must count as equal.
_ROUNDING = 1e-9


class Difference(NamedTuple):
    """`sign` is 1 or -1 if the figure is shown to have risen or fallen, and otherwise 0."""

    change: float
    p: float
    sign: int


def _scores(values):
    """Logarithms, so that one bad run does not drown the rest, on a scale common to all figures."""
    logs = [math.log(value + _FLOOR) for value in values]
    mean, spread = statistics.fmean(logs), statistics.pstdev(logs)
    return [(log - mean) / spread if spread > _ROUNDING else 0 for log in logs]


def _deals(runs, size):
    """Ways to pick `size` of the runs. The first is the true one."""
    if math.comb(runs, size) <= _MOST_DEALS:
        return list(itertools.combinations(range(runs), size))
    dice = random.Random(0)
    return [range(size), *(dice.sample(range(runs), size) for _ in range(_MOST_DEALS - 1))]


def _p_values(scores, deals):
    gaps = {
        name: [abs(sum(values[run] for run in deal)) for deal in deals]
        for name, values in scores.items()
    }
    # A figure competes only with those that differed less clearly, and is no surer than the others.
    names = sorted(gaps, key=lambda name: gaps[name][0])
    widest, shares = [0] * len(deals), []
    for name in names:
        widest = list(map(max, widest, gaps[name]))
        shares.append(sum(gap >= gaps[name][0] - _ROUNDING for gap in widest) / len(deals))
    return dict(zip(reversed(names), itertools.accumulate(reversed(shares), max)))


def compare(before, after):
    """Returns a Difference for each figure. Each argument has every run's figures, by name."""
    scores = {name: _scores([run[name] for run in (*after, *before)]) for name in before[0]}
    p_values = _p_values(scores, _deals(len(before) + len(after), len(after)))
    differences = {}
    for name in scores:
        old, new = (statistics.median(run[name] for run in runs) for runs in (before, after))
        change = new / old - 1 if old else math.inf if new else 0
        agree = change * sum(scores[name][: len(after)]) > 0
        shown = agree and p_values[name] < SIGNIFICANT and abs(change) > LEAST_CHANGE
        sign = (1 if change > 0 else -1) if shown else 0
        differences[name] = Difference(change, p_values[name], sign)
    return differences
