"""Runs the unit tests and the system tests, on fixed seeds. Other arguments go to pytest, and then
only the system tests that they select are run."""

import argparse
import os
import shutil
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import changes
from rig import hugepages, run_tool
from rig.units import GiB, MiB

from . import ROOT, ctest, plan, steal
from .costs import TABLE, Costs, make_table
from .job import Job
from .machine import Machine
from .report import Report

# What the tests on a machine with lanes mostly use at once, by the size of a page.
_HUGE_BYTES = {GiB: 8 * GiB, 2 * MiB: 12 * GiB}
_RUNS_KEPT = 5


def _parse() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser("./dev test", description=__doc__, allow_abbrev=False)
    extent = parser.add_mutually_exclusive_group().add_argument
    extent("--quick", action="store_true", help="the unit tests, and a few tests of each file")
    about = "also lint, the model, the fuzzers, both sanitizers and a round of the soak"
    extent("--everything", action="store_true", help=about)
    about = "lint, the unit tests, and the system tests nearest to what differs from COMMIT [main]"
    extent("--changed", nargs="?", const="main", metavar="COMMIT", help=about)
    add = parser.add_argument
    add("--only", default="", metavar="REGEX", help="only the jobs with such names")
    add("--list", action="store_true", help="print the jobs, and run none")
    return parser.parse_known_args()


def _plan(options: argparse.Namespace, words: list[str]) -> Iterator[Job]:
    costs, built = Costs(TABLE.read_text()), plan.Build(os.getenv("SANITIZE", ""))
    others = [plan.Build(each) for each in plan.SANITIZERS if options.everything]

    def tests(build: plan.Build) -> list[Job]:
        if options.changed:
            return list(plan.for_change(build, changes.since(options.changed), costs))
        light = ["-m", "not heavy"] if build in others else []
        jobs = list(plan.system_tests(build, [*light, *words], costs, options.quick))
        if not words:
            jobs += plan.unit_tests(build, costs, options.quick)
        return [*jobs, *(plan.soaks(build, costs) if options.everything else [])]

    with ThreadPoolExecutor() as threads:
        jobs = [job for some in threads.map(tests, [built, *others]) for job in some]
    needed = {name for job in jobs for name in job.needs}
    yield from (job for job in plan.builds(others) if job.name in needed)
    yield from plan.chores() if options.everything else []
    yield from jobs


def _new_folder() -> Path:
    (runs := ROOT / "build/checks").mkdir(parents=True, exist_ok=True)
    for old in sorted(runs.iterdir())[: 1 - _RUNS_KEPT]:
        shutil.rmtree(old, ignore_errors=True)
    folder = Path(tempfile.mkdtemp(prefix=time.strftime("%Y%m%d-%H%M%S-"), dir=runs))
    folder.chmod(0o755)
    return folder


def main() -> bool:
    began, (options, words) = time.monotonic(), _parse()
    jobs = ctest.select(list(_plan(options, words)), options.only)
    if not jobs:
        sys.exit(f"dev: no job's name matches {options.only}. --list shows them.")
    machine = Machine.this_one(hugepages.available_memory())
    if options.list:
        for job in jobs:
            lane, seats = machine.seats_of(job)
            print(f"{job.cost.seconds:5.0f} s  {seats:2} {lane:6}  {job.name}")
        return False

    folder = _new_folder()
    try:
        if machine.has_lanes and not words and not options.only and not options.changed:
            for page_bytes, size in _HUGE_BYTES.items():
                hugepages.stock(page_bytes, size // page_bytes)
        with steal.Gate(folder) as gate:
            has_passed = ctest.run(jobs, machine, folder)
    finally:
        hugepages.release()

    report = Report(jobs, folder)
    print("", *report.times(), f"Each job's times are in {report.write_times()}", "", sep="\n")
    if gate.closed_s:
        print(f"No test began for {gate.closed_s:.0f} s, while the machine's host took its cores.")
    for line in report.findings():
        print(line)
    (folder / TABLE.name).write_text(make_table(report.costs()))
    print(f"==== {report.totals()} in {time.monotonic() - began:.2f}s ====")
    return not has_passed


if __name__ == "__main__":
    run_tool(main)
