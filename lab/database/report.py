"""Sums runs up, for the report's file and for the terminal."""

import itertools
import statistics

from .movers import ALL

# The figures that are printed, and their decimals.
_DECIMALS = dict(outage_s=2, slow_s=2, lost_s=1, slowest_ms=0, blackout_ms=0, postcopy_s=2)
_DECIMALS |= dict(total_s=1, link_gb=1, precopy_share=2, fault_p99_ms=1)
_LABELS = dict(zip(ALL, ["pageferry", "postcopy", "converge", "neighbour", "no move"]))


def sum_up(runs):
    """Returns the medians of one mover's good runs, and the figures of all."""
    good = [run for run in runs if run["correct"]]
    names = [name for name in (good[0] if good else ()) if name not in ("finished", "correct")]
    return dict(
        correct=len(good) == len(runs),
        unfinished=sum(not run["finished"] for run in runs),
        **{name: statistics.median(run[name] for run in good) for name in names},
        runs=runs,
    )


def run_line(run):
    cells = (f"{name} {run[name]:.{_DECIMALS[name]}f}" for name in _DECIMALS if name in run)
    return run.get("problem") or f"{run['normal_tps'] / 1e3:.0f}k tx/s, {', '.join(cells)}"


def _cell(mover, name):
    if name not in mover:
        return "-"
    decimals = _DECIMALS[name]
    worst = min if name == "precopy_share" else max
    values = mover[name], worst(run[name] for run in mover["runs"] if run["correct"])
    return "/".join(f"{value:.{decimals}f}" for value in values)


def _verdict(mover):
    wrong = sum(run["correct"] is False for run in mover["runs"])
    troubles = {"WRONG": wrong, "unfinished": mover["unfinished"]}
    words = [f"{count} {trouble}" for trouble, count in troubles.items() if count]
    return ", ".join(words) or f"{len(mover['runs'])} ok"


def table(cases):
    """Returns lines with a row for each case and mover. Three full cases take 2,000 characters."""
    rows = [["", *(name.partition("_")[0] for name in _DECIMALS), "runs"]]
    for case in cases:
        rows.append([case["name"]])
        for name, label in _LABELS.items():
            if mover := case.get(name):
                rows.append(
                    [label, *(_cell(mover, figure) for figure in _DECIMALS), _verdict(mover)]
                )
    widths = [max(map(len, column)) for column in itertools.zip_longest(*rows, fillvalue="")]
    lines = (" ".join(map(str.ljust, row, widths)).rstrip() for row in rows)
    return [
        "Median/worst. Slowest, blackout and fault p99 in ms, link in GB, precopy as a share.",
        *lines,
    ]


def against_limits(mover, limits):
    """Returns a line for each limit, which every run must meet."""
    lines = []
    for name, limit in limits.items():
        worst = max(run.get(name, float("inf")) for run in mover["runs"])
        lines.append(
            f"{name:16}{worst:8.2f}  limit {limit:<4g} {'met' if worst <= limit else 'MISSED'}"
        )
    return lines
