"""Draws throughput over time: a column for each case, and a row for each mover."""

from matplotlib import figure, rcParams

from .board import WINDOW_S
from .figures import BEFORE_S

_COLORS = dict(pageferry="#1f5fa8", qemu_postcopy="#c0392b", qemu_auto_converge="#c77c0e")


def draw(runs, file):
    """`runs` are by case and then by mover. Of each list, it draws the one of median `lost_s`."""
    rcParams.update({"font.size": 9, "svg.fonttype": "none", "svg.hashsalt": "pageferry"})
    rows = max(map(len, runs.values()))
    drawing = figure.Figure(figsize=(1 + 4.5 * len(runs), 0.6 + 1.5 * rows), layout="constrained")
    grid = drawing.subplots(rows, len(runs), sharex="col", sharey=True, squeeze=False)
    for column, (case, movers) in zip(grid.T, runs.items()):
        for axes, (mover, candidates) in zip(column, movers.items()):
            axes.set_title(f"{case}: {mover}", loc="left", fontsize=9, fontweight="bold")
            good = [run for run in candidates if run.curve]
            good.sort(key=lambda run: run.figures["lost_s"])
            if good:
                _draw_run(axes, good[len(good) // 2], _COLORS.get(mover, "#666666"))
    drawing.supxlabel("seconds from the move's start; shaded from the pause to its end", fontsize=9)
    drawing.supylabel("share of normal throughput", fontsize=9)
    drawing.savefig(file, dpi=110, metadata={"Date": None})


def _draw_run(axes, run, color):
    times = [index * WINDOW_S - BEFORE_S for index in range(len(run.curve))]
    axes.plot(times, run.curve, color=color, linewidth=0.7)
    axes.axvline(0, color="#8a8a8a", linewidth=0.7, linestyle=":")
    if "precopy_s" in run.figures:
        axes.axvspan(run.figures["precopy_s"], run.figures["total_s"], color="#e4e4e4")
    axes.set_ylim(0, 1.5)
    axes.spines[["top", "right"]].set_visible(False)
