"""Sums runs up, and holds pageferry's against QEMU's."""

import statistics
from collections.abc import Iterator

from .run import Figures

# The figures that are printed, and their decimals.
_DECIMALS = dict(p99_ms=1, faults=0, slowest_ms=1, late_s=2, pause_ms=1, whole_pause_ms=1)
_DECIMALS |= dict(still_ms=0, clock_lost_ms=1, kvmclock_lost_ms=1)
_DECIMALS |= dict(postcopy_s=2, total_s=1, source_cores=1, destination_cores=1)
# The most that pageferry's median may be, as a share of QEMU's.
MUSTS = dict(p99_ms=0.2, late_s=0.5, pause_ms=1.0)


def run_line(run: Figures) -> str:
    if "problem" in run:
        return f"FAILED, seed {run['seed']}: {run['problem']}"
    cells = ", ".join(f"{name} {run[name]:.{decimals}f}" for name, decimals in _DECIMALS.items())
    cells += f"; VOID: {run['void']}" if run["void"] else ""
    steps = ", ".join(f"{name} {ms:.1f}" for name, ms in run["pause_steps_ms"].items())
    return f"{cells}\n    the pause: {steps}"


def _counted(runs: list[Figures]) -> list[Figures]:
    return [run for run in runs if "problem" not in run and not run["void"]]


def _median(runs: list[Figures], name: str) -> float:
    return float(statistics.median(run[name] for run in runs))


def _row(mover: str, runs: list[Figures]) -> list[str]:
    counted = _counted(runs)
    cells = [
        f"{_median(counted, name):.{decimals}f}/{max(run[name] for run in counted):.{decimals}f}"
        if counted
        else "-"
        for name, decimals in _DECIMALS.items()
    ]
    return [mover, *cells, f"{len(counted)} of {len(runs)}"]


def table(movers: dict[str, list[Figures]]) -> Iterator[str]:
    """The median and the worst of each mover's runs that were right and not void."""
    rows = [["median/worst", *_DECIMALS, "runs"], *(_row(*each) for each in movers.items())]
    widths = [max(map(len, column)) for column in zip(*rows)]
    return ("  ".join(map(str.ljust, row, widths)).rstrip() for row in rows)


def verdicts(movers: dict[str, list[Figures]]) -> list[Figures]:
    """One for each of MUSTS. Its `met` is None unless both movers have a run that counts."""
    ours, theirs = (_counted(movers.get(mover, [])) for mover in ("pageferry", "qemu"))
    found: list[Figures] = []
    for name, share in MUSTS.items():
        found.append(dict(figure=name, share=share, met=None))
        if ours and theirs:
            value, limit = _median(ours, name), share * _median(theirs, name)
            found[-1] |= dict(value=value, limit=limit, met=value <= limit)
    return found


def verdict_line(verdict: Figures) -> str:
    must = f"{verdict['figure']} <= {verdict['share']:g} of QEMU's"
    if verdict["met"] is None:
        return f"must not shown {must}"
    word = "met" if verdict["met"] else "missed"
    return f"must {word:9} {must}: {verdict['value']:.2f} against {verdict['limit']:.2f}"
