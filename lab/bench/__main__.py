"""Runs a scenario file. Exits 0 if every answer was right and every migration ended as it should
have, 1 if not, and 2 if the file is wrong. Limits do not change the exit code.
For many runs, see the --help of `./dev bench all`, `scorecard` and `--against COMMIT`."""

import argparse
import json
import secrets
import sys
from pathlib import Path

from rig import PROGRAMS, Rig, RigError, run_tool
from rig.tool import add_settings_option

from . import against, display, limits, no_link, suite
from .run import Run
from .scenario import ScenarioError, load


def _parse_arguments():
    parser = argparse.ArgumentParser("./dev bench", description=__doc__)
    add = parser.add_argument
    add("file", type=Path, help="a scenario; see lab/scenarios/README.md")
    add("--report", type=Path, metavar="OUT.json", help="write the report; a list, with --runs")
    add("--seed", type=int, help="in place of the file's seed, or a new one")
    add("--no-tls", action="store_true", help="turn TLS off; no limit then counts as met")
    add("--bare", action="store_true", help="leave the link out, to measure cost on bare loopback")
    add_settings_option(parser)
    add("--runs", type=int, default=1, metavar="N", help="run N times, and sum up each limit")
    add("--brief", action="store_true", help="print one line for each run")
    add("--keep-logs", type=Path, metavar="DIR", help="copy the logs of all processes there")
    add("--bin", type=Path, default=PROGRAMS, metavar="DIR", help="use the programs there")
    add("--pages-held", action="store_true", help="the caller has set the huge pages aside")
    arguments = parser.parse_args()
    if arguments.runs < 1:
        parser.error("--runs must be at least 1")
    return arguments


def _run_once(scenario, arguments, number):
    seed = scenario.get("seed", secrets.randbits(32)) if arguments.seed is None else arguments.seed
    # The agent takes no rate beyond these.
    gbit = min(max(scenario["link"]["gbit"], 0.01), 1000)
    config = {"link.rate": f"{gbit}Gbit", **dict(arguments.set)}
    logs = arguments.keep_logs
    if logs and arguments.runs > 1:
        logs /= f"run{number}"
    with Rig(
        arguments.bin.resolve(), not arguments.no_tls, config, logs, arguments.pages_held
    ) as rig:
        try:
            report = Run(rig, scenario, seed, arguments.bare).execute()
        except RigError as error:
            sys.exit(f"FAILED: {scenario['name']}, seed {seed}: {error}")
        report["limits"] = limits.judge(scenario, report)
        report["disqualified"] = limits.disqualifications(scenario, report)
    return report


def _run_file():
    arguments = _parse_arguments()
    try:
        scenario = load(arguments.file)
        if arguments.bare:
            no_link.check(scenario)
    except ScenarioError as error:
        print(f"{arguments.file}: {error}", file=sys.stderr)
        return 2
    reports = []
    for number in range(1, arguments.runs + 1):
        reports.append(_run_once(scenario, arguments, number))
        lines = display.brief_lines if arguments.brief else display.report_lines
        print(*lines(scenario, reports[-1]), sep="\n", flush=True)
        if arguments.report:
            content = reports if arguments.runs > 1 else reports[0]
            arguments.report.write_text(json.dumps(content, indent=2) + "\n")
    if arguments.runs > 1 and not arguments.brief:
        print("", *display.summary_lines(reports), sep="\n")
    return 1 if any(report["problems"] for report in reports) else 0


def main():
    words = sys.argv[1:]
    if words[:1] == ["all"]:
        return suite.main(words[1:])
    if words[:1] == ["scorecard"]:
        return suite.print_scorecard(words[1:])
    if any(word.partition("=")[0] == "--against" for word in words):
        return against.main(words)
    return _run_file()


if __name__ == "__main__":
    run_tool(main)
