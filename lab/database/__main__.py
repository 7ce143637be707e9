"""Moves SQLite on real vCPUs by pageferry, by QEMU's postcopy and by QEMU's auto-converge, in turn,
and measures what its customers would see. Exits 1 if a row was wrong or pageferry did not finish.
See lab/database/README.md."""

import argparse
import contextlib
import json
import os
import time
from pathlib import Path

import suites
from bench.clock import set_link_cores_aside
from qemu import versions
from rig import PROGRAMS, RigError, hugepages, run_tool
from rig.janitor import Janitor
from rig.tool import add_settings_option
from rig.units import GiB, MiB, SMALL_PAGE, format_size, parse_size

from . import Shape, plot, report, why_no_kvm
from .movers import ALL, IDLE_NEIGHBOUR, NO_MOVE
from .run import Setup, run_once

_THIN = "thin"
_USUAL = Shape(memory=12 * GiB, page_bytes=2 * MiB, data=8 * GiB, vcpus=12)
_CASES = {
    "uniform-2m": _USUAL,
    "skewed-2m": _USUAL._replace(skewed=True),
    "skewed-1g": _USUAL._replace(skewed=True, page_bytes=GiB),
    _THIN: _USUAL._replace(memory=768 * GiB, page_bytes=SMALL_PAGE, rate=100_000),
}
_THIN_LIMITS = dict(blackout_ms=100, postcopy_s=0.5, total_s=60, source_gib=12, destination_gib=12)


def _parse_arguments():
    parser = argparse.ArgumentParser("./dev bench database", description=__doc__)
    add = parser.add_argument
    add("--report", type=Path, metavar="OUT.json", help="write all figures there")
    add(
        "--plot", type=Path, metavar="FILE", help="an .svg or .png [OUT.svg, or build/database.svg]"
    )
    add("--case", action="append", choices=_CASES, help="may be repeated [all but thin]")
    add("--mover", action="append", choices=ALL, help="may be repeated [all]")
    add("--runs", type=int, metavar="N", help="of each mover in each case [5, and no_move once]")
    add("--thin", action="store_true", help="short for --case thin --mover pageferry --runs 1")
    add("--memory", type=parse_size, metavar="SIZE", help="of the guest [12GiB; thin: 768GiB]")
    add("--data", type=parse_size, metavar="SIZE", help="of rows [2/3 of memory; thin: 8GiB]")
    add("--vcpus", type=int, metavar="N", help="[12]")
    add("--rate", type=float, metavar="N", help="transactions a second [flat out; thin: 100000]")
    add("--passes", type=int, metavar="N", help="of pageferry's precopy [the agent decides]")
    add("--qemu", choices=("7.2", "10"), default=suites.OWN.qemu, help="[this Debian's own]")
    add_settings_option(parser)
    add("--give-up", type=float, default=90, metavar="S", help="on a move after so long [90]")
    add("--keep-logs", type=Path, metavar="DIR", help="copy the logs of all processes there")
    add("--bin", type=Path, default=PROGRAMS, metavar="DIR", help="use the programs there")
    arguments = parser.parse_args()
    if any(count is not None and count < 1 for count in (arguments.runs, arguments.vcpus)):
        parser.error("--runs and --vcpus must be at least 1")
    thin = arguments.thin
    arguments.case = arguments.case or [name for name in _CASES if (name == _THIN) == thin]
    arguments.mover = arguments.mover or (["pageferry"] if thin else ALL)
    arguments.runs = arguments.runs or (1 if thin else 5)
    beside = arguments.report or PROGRAMS.parents[1] / "database"
    arguments.plot = arguments.plot or beside.with_suffix(".svg")
    return arguments


def _shape(case, arguments):
    given = {name: getattr(arguments, name) for name in ("memory", "data", "vcpus", "rate")}
    if arguments.memory and not arguments.data and case != _THIN:
        given["data"] = arguments.memory * 2 // 3
    return _CASES[case]._replace(**{name: value for name, value in given.items() if value})


@contextlib.contextmanager
def _huge_pages(shape, copies):
    """Sets pages aside once for all runs of a case, since that takes as long as a move."""
    with contextlib.closing(Janitor()) as janitor:
        if shape.page_bytes > SMALL_PAGE:
            size, page = copies * shape.memory, shape.page_bytes
            if not janitor.claim(page, size // page):
                raise RigError(
                    f"this machine lacks {format_size(size)} of {format_size(page)} pages"
                )
            with contextlib.suppress(OSError):
                hugepages.warm(page, size)
        else:
            hugepages.warm(SMALL_PAGE, min(3 * shape.data, hugepages.available_memory() // 2))
        yield


def _turns(arguments):
    movers = list(dict.fromkeys(arguments.mover))
    once = [NO_MOVE] if len(movers) > 1 else []
    for number in range(1, arguments.runs + 1):
        yield from ((mover, number) for mover in movers if number == 1 or mover not in once)


def _run_case(case, shape, setup, arguments):
    """Returns the runs by mover."""
    runs = {}
    with _huge_pages(shape, 3 if IDLE_NEIGHBOUR in arguments.mover else 2):
        for mover, number in _turns(arguments):
            logs = arguments.keep_logs and arguments.keep_logs / f"{case}-{mover}-{number}"
            began, run = time.monotonic(), run_once(shape, mover, setup, logs)
            runs.setdefault(mover, []).append(run)
            line = f"{case} {mover} {number}: {report.run_line(run.figures)}"
            print(f"{line} ({time.monotonic() - began:.0f} s)", flush=True)
    return runs


def _passed(case):
    runs = [run for mover in ALL for run in case.get(mover, {}).get("runs", [])]
    wrong = any(run["correct"] is False for run in runs)
    ours = (case.get(mover, {}) for mover in ("pageferry", IDLE_NEIGHBOUR))
    return not wrong and not any(mover.get("unfinished") for mover in ours)


def main():
    arguments = _parse_arguments()
    if reason := why_no_kvm():
        raise RigError(reason)
    link = dict(gbit=25, delay_us=200)
    common = dict(link, tls=False, cores=len(os.sched_getaffinity(0)), passes=arguments.passes)
    common["settings"] = settings = dict(arguments.set)
    link["cores"] = set_link_cores_aside()
    common["qemu"], qemu = arguments.qemu, versions.program(arguments.qemu, PROGRAMS)
    limits = arguments.passes, arguments.give_up
    setup = Setup(arguments.bin.resolve(), link, settings, *limits, qemu)

    runs, cases = {}, []
    for name in arguments.case:
        shape = _shape(name, arguments)
        runs[name] = _run_case(name, shape, setup, arguments)
        movers = {
            mover: report.sum_up([run.figures for run in its]) for mover, its in runs[name].items()
        }
        cases.append(dict(name=name, guest=shape._asdict(), **movers))
        if arguments.report:
            content = dict(setup=common, cases=cases)
            arguments.report.write_text(json.dumps(content, indent=2) + "\n")
    plot.draw(runs, arguments.plot)

    print(f"\nThroughput over time is drawn in {arguments.plot}", *report.table(cases), sep="\n")
    for case in cases:
        if case["name"] == _THIN and "pageferry" in case:
            print(*report.against_limits(case["pageferry"], _THIN_LIMITS), sep="\n")
    return 0 if all(map(_passed, cases)) else 1


if __name__ == "__main__":
    run_tool(main)
