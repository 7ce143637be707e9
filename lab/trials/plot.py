"""Draws a table of runs: a panel for each figure, a row for each version, a dot for each run."""

import csv
import sys
from collections import defaultdict
from pathlib import Path

_COLUMNS = ("scenario", "figure", "floor", "limit", "version", "value")
_MARKS = {"floor": dict(color="#2a7f3f", linestyle=":"), "limit": dict(color="#c0392b")}
_NEWEST, _OLDER = "#1f5fa8", "#8a8a8a"


def add_arguments(add):
    add("table", type=Path, help="a CSV file with the header " + ",".join(_COLUMNS))
    add("output", type=Path, help="an .svg or .png file")


def run(arguments):
    # Only this trial needs matplotlib.
    from matplotlib import figure, rcParams

    rcParams.update({"font.size": 9, "svg.fonttype": "none", "svg.hashsalt": "pageferry"})
    panels = _read(arguments.table)
    columns = min(2, len(panels))
    rows = -(-len(panels) // columns)
    drawing = figure.Figure(figsize=(4.5 * columns, 1.35 * rows), layout="constrained")
    for number, (title, runs) in enumerate(panels.items(), 1):
        _draw(drawing.add_subplot(rows, columns, number), title, runs)
    drawing.savefig(arguments.output, dpi=110, metadata={"Date": None})


def _read(table):
    """Returns the rows by panel, in the table's order."""
    panels = defaultdict(list)
    with open(table, newline="") as file:
        reader = csv.DictReader(file, skipinitialspace=True)
        if set(_COLUMNS) - set(reader.fieldnames or ()):
            sys.exit(f"{table}: the first line must be {','.join(_COLUMNS)}")
        for row in reader:
            panels[f"{row['scenario']}: {row['figure']}"].append(row)
    return panels or sys.exit(f"{table}: has no runs")


def _draw(axes, title, runs):
    versions = list(dict.fromkeys(run["version"] for run in runs))
    for line, version in enumerate(versions):
        values = [float(run["value"]) for run in runs if run["version"] == version]
        color = _NEWEST if version == versions[-1] else _OLDER
        axes.plot(values, [line] * len(values), "o", color=color, alpha=0.6, clip_on=False)
    marks = {name: float(runs[0][name]) for name in _MARKS if runs[0][name]}
    for (name, value), side in zip(sorted(marks.items(), key=lambda m: m[1]), ("top", "bottom")):
        axes.axvline(value, linewidth=1, **_MARKS[name])
        height = -0.95 if side == "top" else len(versions) - 0.05
        style = dict(color=_MARKS[name]["color"], bbox=dict(color="white", pad=0))
        axes.annotate(
            f"{name} {value:g}",
            (value, height),
            (3, 0),
            textcoords="offset points",
            va=side,
            **style,
        )
    axes.set_xlim(0, 1.2 * max(*marks.values(), *(float(run["value"]) for run in runs), 1e-9))
    axes.set_ylim(len(versions), -1)
    axes.set_yticks(range(len(versions)), versions)
    axes.tick_params(axis="y", length=0)
    axes.spines[["top", "right", "left"]].set_visible(False)
    axes.set_title(title, loc="left", fontsize=9, fontweight="bold")
