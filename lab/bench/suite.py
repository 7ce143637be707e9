"""Runs every scenario, or those that are named, and prints one scorecard. Void runs are replaced.
Exits 1 if any run failed. Limits do not change the exit code."""

import argparse
import contextlib
import json
import math
import subprocess
import time
from pathlib import Path

from . import batch, scorecard
from .scenario import load


def _parse_arguments(words):
    parser = argparse.ArgumentParser("./dev bench all", description=__doc__)
    add = parser.add_argument
    add("files", nargs="*", type=batch.scenario_file, metavar="SCENARIO", help="a name or a file")
    batch.add_options(parser, runs=3)
    add("--resume", action="store_true", help="keep the runs in OUT.json, and add those it lacks")
    add("--stop-after", type=float, default=math.inf, metavar="S", help="begin no run after that")
    add("--markdown", action="store_true", help="print the scorecard as Markdown")
    arguments = parser.parse_intermixed_args(words)
    if arguments.runs < 1:
        parser.error("--runs must be at least 1")
    if arguments.resume and not arguments.report:
        parser.error("--resume needs --report")
    return arguments


def _commit_of(programs):
    """That of the checkout in which the programs lie."""
    git = ["git", "-C", programs / "../../..", "--git-dir=.git"]
    with contextlib.suppress(OSError, subprocess.CalledProcessError):
        command = [*git, "describe", "--always", "--dirty", "--exclude=*"]
        return subprocess.check_output(command, text=True, stderr=subprocess.DEVNULL).strip()
    return "unknown"


def main(words):
    arguments = _parse_arguments(words)
    deadline, commit = time.monotonic() + arguments.stop_after, _commit_of(arguments.bin)
    record = {"runs_wanted": {}, "runs": []}
    if arguments.resume and arguments.report.exists():
        record = json.loads(arguments.report.read_text())
    files = {load(f)["name"]: f for f in batch.in_order(arguments.files or batch.our_scenarios())}
    record["runs_wanted"] |= dict.fromkeys(files, arguments.runs)
    batch.save(arguments.report, record)

    with contextlib.closing(batch.Batch(arguments)) as runner:
        for name, file in files.items():
            while time.monotonic() < deadline:
                runs = [run for run in record["runs"] if run["scenario"] == name]
                if batch.counted(runs) >= arguments.runs or batch.is_given_up(runs):
                    break
                report = runner.run(file, arguments.bin, f"{name}-{len(runs) + 1}")
                record["runs"].append({**report, "commit": commit})
                batch.save(arguments.report, record)
    print("", *scorecard.lines(record, arguments.markdown), sep="\n")
    return 1 if any(run["problems"] for run in record["runs"]) else 0


def print_scorecard(words):
    about = "Prints one scorecard of the reports that ./dev bench all has written."
    parser = argparse.ArgumentParser("./dev bench scorecard", description=about)
    parser.add_argument("reports", nargs="+", type=Path, metavar="REPORT.json")
    parser.add_argument("--markdown", action="store_true", help="print it as Markdown")
    arguments = parser.parse_args(words)
    record = {"runs_wanted": {}, "runs": []}
    for file in arguments.reports:
        try:
            part = json.loads(file.read_text())
            record["runs"] += part["runs"]
            for name, runs in part["runs_wanted"].items():
                record["runs_wanted"][name] = record["runs_wanted"].get(name, 0) + runs
        except (OSError, ValueError, KeyError, TypeError) as error:
            parser.error(f"{file} is not a report of ./dev bench all: {error}")
    print(*scorecard.lines(record, arguments.markdown), sep="\n")
    return 0
