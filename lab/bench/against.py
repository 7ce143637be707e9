"""Runs scenarios on another commit and on this tree in turn, and says for each figure whether this
tree is better, worse, or not shown to differ. It exits 1 only if a run failed."""

import argparse
import contextlib
import json
import shlex
import statistics
import tempfile
from pathlib import Path

from rig import RigError

from . import batch, limits, significance
from .scenario import load
from .tables import number, table

_SIDES = ("other", "this")
# Less is better in all of these. Cores are left out, since a slower move uses fewer.
_VM_FIGURES = (
    *("faults.p99_ms", "late_s", "blackout_ms", "faults.p50_ms", "faults.max_ms"),
    *("local_faults.p99_ms", "stall_s", "postcopy_s", "total_s"),
)
_FIGURES = (
    *("link.bytes", "link.bulk_ahead_p99_kib"),
    *("agents.source_cpu_s", "agents.destination_cpu_s", "agents.extra_memory_mib"),
)
# It only shows whether a lab and a mover can work together.
_HANDSHAKE = {"vms": [{"memory": "16MiB", "page_size": "4KiB", "dirty_log": True}]}


def _parse_arguments(words):
    parser = argparse.ArgumentParser("./dev bench", description=__doc__)
    add = parser.add_argument
    add("--against", required=True, type=Path, metavar="COMMIT", help="or another checkout, built")
    add("files", nargs="+", type=batch.scenario_file, metavar="SCENARIO", help="a name or a file")
    # With five, one figure that takes two values by chance can hide a change in any other.
    batch.add_options(parser, runs=7)
    arguments = parser.parse_intermixed_args(words)
    if arguments.runs < significance.FEWEST_RUNS:
        parser.error(f"--runs must be at least {significance.FEWEST_RUNS}, or nothing can be shown")
    # ./dev has built the commit, and passes its checkout.
    arguments.other = arguments.against.resolve() / "build/release/bin"
    if not (arguments.other / "pageferry-agent").exists():
        parser.error(f"there is no agent in {arguments.other}; run ./dev build in that checkout")
    return arguments


def _combine(folder, mover, lab):
    """Fills `folder` with the agent, the CLI and libpageferry of `mover`, and the rest of `lab`."""
    folder.mkdir()
    for name in ("pageferry-agent", "pageferry", "ballast"):
        (folder / name).symlink_to(mover / name)
    (folder / "pageferry-link").symlink_to(lab / "pageferry-link")
    library, guest = (shlex.quote(str(p)) for p in (mover.parent / "lib", lab / "pageferry-guest"))
    # The library for ballast, if the rig has named it, must come first.
    path = f"${{LD_LIBRARY_PATH:+$LD_LIBRARY_PATH:}}{library}"
    (folder / "pageferry-guest").write_text(
        f'#!/bin/sh\nLD_LIBRARY_PATH={path} exec {guest} "$@"\n'
    )
    (folder / "pageferry-guest").chmod(0o755)
    return folder


def _choose_programs(runner, arguments, folder):
    """Returns the programs of each side, and a sentence on the lab that they run on."""
    this, other, file = arguments.bin.resolve(), arguments.other, folder / "handshake.json"
    file.write_text(json.dumps(_HANDSHAKE))
    programs = {"this": _combine(folder / "this", this, this)}
    for lab, words in (
        (this, "Both ran with this tree's guest, link and runner."),
        (other, "NOT THE SAME LAB: the other commit ran only with its own guest and link."),
    ):
        programs["other"] = _combine(Path(tempfile.mkdtemp(dir=folder), "other"), other, lab)
        print("Trying the other commit with a tiny VM: ", end="", flush=True)
        if not runner.run(file, programs["other"], "handshake")["problems"]:
            return programs, words
    raise RigError("this tree's runner cannot move a VM with the other commit's programs")


def _take_turns(runner, file, programs, wanted):
    """Yields a side and a report for each run. The order is ABBA, so a drift favours neither."""
    runs, order = {side: [] for side in _SIDES}, list(_SIDES)
    while sides := [side for side in order if batch.counted(runs[side]) < wanted]:
        for side in sides:
            if batch.is_given_up(runs["other"] + runs["this"]):
                return
            print(f"{side:5} ", end="", flush=True)
            label = f"{file.stem}-{side}-{len(runs[side]) + 1}"
            runs[side].append(runner.run(file, programs[side], label))
            yield side, runs[side][-1]
        order.reverse()


def _directions(report):
    """The figures to compare, each with the sign of a change for the better."""
    fields = [f"vms[{n}].{field}" for n in range(len(report["vms"])) for field in _VM_FIGURES]
    directions = dict.fromkeys([*fields, *_FIGURES], -1)
    for limit in report["limits"]:
        if type(limit["value"]) in (int, float) and not limit["field"].endswith(".count"):
            directions.setdefault(limit["field"], 1 if limits.wants_more(limit["limit"]) else -1)
    return directions


def _spread(runs, field):
    values = [limits.look_up(run, field) for run in runs]
    return "{} ({} to {})".format(
        *map(number, (statistics.median(values), min(values), max(values)))
    )


def comparison_lines(name, runs):
    """`runs` has the reports of one scenario, by side."""
    timed = [
        [run for run in runs[side] if not run["void"] and not run["problems"]] for side in _SIDES
    ]
    every = runs["other"] + runs["this"]
    yield (
        f"{name}: {len(timed[0])} runs of the other commit and {len(timed[1])} of this tree, "
        f"beside {sum(bool(run['void']) for run in every)} void and "
        f"{sum(bool(run['problems']) for run in every)} failed"
    )
    for reason in sorted({reason for run in every for reason in run.get("disqualified", ())}):
        yield f"in some runs {reason}"
    if min(map(len, timed)) < significance.FEWEST_RUNS:
        yield f"not shown: that takes {significance.FEWEST_RUNS} runs of each"
        return
    directions = _directions(timed[1][0])
    figures = ([{f: limits.look_up(run, f) for f in directions} for run in side] for side in timed)
    rows = [["figure", "other: median (range)", "this tree", "change", "p", ""]]
    for field, (change, p, sign) in significance.compare(*figures).items():
        word = ("worse", "not shown", "better")[1 + sign * directions[field]]
        rows.append(
            [field, *(_spread(side, field) for side in timed), f"{change:+.1%}", f"{p:.3f}", word]
        )
        if field.endswith("].faults.p99_ms"):
            count = field.replace("p99_ms", "count")
            rows.append([count, *(_spread(side, count) for side in timed), "", "", ""])
    yield from table(rows)


def main(words):
    arguments = _parse_arguments(words)
    record, lines = {"against": str(arguments.against), "scenarios": {}}, []
    with contextlib.closing(batch.Batch(arguments)) as runner:
        with tempfile.TemporaryDirectory(prefix="pageferry-") as folder:
            programs, record["lab"] = _choose_programs(runner, arguments, Path(folder))
            batch.save(arguments.report, record)
            for file in batch.in_order(arguments.files):
                scenario = load(file)
                has_ballast = any("ballast" in vm for vm in scenario["vms"])
                if has_ballast and not (arguments.other / "ballast").exists():
                    lines += ["", f"{scenario['name']}: not shown: the other commit has no ballast"]
                    continue
                runs = record["scenarios"][scenario["name"]] = {side: [] for side in _SIDES}
                for side, report in _take_turns(runner, file, programs, arguments.runs):
                    runs[side].append(report)
                    batch.save(arguments.report, record)
                lines += ["", *comparison_lines(scenario["name"], runs)]
    print(*lines, "", record["lab"], sep="\n")
    print(
        f"A verdict takes a change of over {significance.LEAST_CHANGE:.0%}, and p < "
        f"{significance.SIGNIFICANT}, which allows for all of that scenario's figures."
    )
    every = (run for runs in record["scenarios"].values() for side in _SIDES for run in runs[side])
    return 1 if any(run["problems"] for run in every) else 0
