"""What each check has cost on 32 cores. It only orders the queue, so it may be out of date."""

import collections
import statistics
from collections.abc import Iterable
from pathlib import Path

from .job import Cost

TABLE = Path(__file__).with_name("costs.txt")
_HEADING = """\
# Seconds, busy cores and name. A test without a line costs what the line of its file says.
# Each run leaves such a table in its folder. Copy that of a whole .ci/run over this one.
"""


class Costs:
    def __init__(self, table: str) -> None:
        rows = (line.split() for line in table.splitlines() if not line.startswith("#"))
        self._costs = {name: Cost(float(seconds), float(cores)) for seconds, cores, name in rows}

    def of(self, name: str, unknown: Cost) -> Cost:
        """`name` is a job's or a system test's. Only a sanitizer's build stands before it."""
        function = name.partition("[")[0]
        return self._costs.get(function) or self._costs.get(_file(name)) or unknown


def _file(name: str) -> str:
    return name.partition("::")[0]


def total(costs: list[Cost]) -> Cost:
    """Of one after the other."""
    seconds = [max(cost.seconds, 0.1) for cost in costs]
    return Cost(sum(seconds), statistics.fmean([cost.cores for cost in costs], seconds))


def _mean(costs: list[Cost]) -> Cost:
    seconds, cores = total(costs)
    return Cost(seconds / len(costs), cores)


def make_table(measured: Iterable[tuple[str, Cost]]) -> str:
    groups = collections.defaultdict(list)
    for name, cost in measured:
        for group in {name.partition("[")[0], _file(name)}:
            groups[group].append(cost)
    means = {name: _mean(costs) for name, costs in sorted(groups.items())}

    def is_news(name: str) -> bool:
        own, file = means[name], means[_file(name)]
        is_slower_or_faster = abs(own.seconds - file.seconds) > max(3, file.seconds / 2)
        is_busier_or_calmer = own.seconds > 5 and abs(own.cores - file.cores) > 0.7
        return name == _file(name) or is_slower_or_faster or is_busier_or_calmer

    rows = ((name, cost) for name, cost in means.items() if is_news(name))
    return _HEADING + "".join(f"{c.seconds:6.1f} {c.cores:4.1f} {name}\n" for name, c in rows)
