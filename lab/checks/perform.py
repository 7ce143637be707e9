"""python -m checks.perform FOLDER QUEUE: what CTest starts for a job. It tells only of failures."""

import json
import math
import os
import re
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from . import ROOT, steal
from .family import Family
from .job import Job, Lane, Result, read_verdicts

# Tests have limits of their own. This one ends a job that hangs between them. Builds have none.
_LIMIT_S = 1800
_SHOWN_LINES = 100
_SHOWN_CAUSES = 8


def _excerpt(output: str) -> list[str]:
    lines = [line[:400] for line in output.splitlines()]
    if len(lines) <= 2 * _SHOWN_LINES:
        return lines
    return [*lines[:_SHOWN_LINES], "[...]", *lines[-_SHOWN_LINES:]]


def _causes(output: str) -> list[str]:
    """The lines in which pytest, Python, GoogleTest, a sanitizer or the lab says what failed."""
    tells = r"^(?:E  |[\w.]*(?:Error|Exception)\b|\[  FAILED  ]|SUMMARY: |seed \d+ [a-z]|model: ).*"
    return [line[:400] for line in re.findall(tells, output, re.MULTILINE)[:_SHOWN_CAUSES]]


def perform(folder: Path, queue: Path) -> bool:
    job, log = Job(*json.loads((folder / "job.json").read_text())), folder / "log"
    # Sockets go into pytest's folders, so their paths must be short.
    scratch = tempfile.mkdtemp(prefix="pf-")
    variables = os.environ | job.variables | {"PYTEST_DEBUG_TEMPROOT": scratch}

    def start() -> "subprocess.Popen[bytes]":
        command = [word.replace("{folder}", str(folder)) for word in job.command]
        with log.open("w") as to:
            return subprocess.Popen(
                command, cwd=ROOT, env=variables, stdin=subprocess.DEVNULL, stdout=to, stderr=to
            )

    if job.lane != Lane.IDLE:
        steal.await_calm(queue)
    began, clock, ticks = time.time(), time.monotonic(), steal.Ticks.now()
    idle_width = job.width if job.lane == Lane.IDLE else 0
    ending = Family().run(start, math.inf if job.compiles else _LIMIT_S, idle_width)
    seconds, output = time.monotonic() - clock, log.read_text(errors="replace")
    stolen = steal.Ticks.now().stolen_since(ticks)

    verdicts = read_verdicts(folder)
    faults = [f"It exited with {ending.code}."] if ending.code else []
    if ending.code is None:
        faults.append(f"It was killed after {_LIMIT_S} s.")
    if job.forbidden and job.forbidden in output:
        faults.append(f"Its output has {job.forbidden!r}.")
    if unheard := sorted(set(job.tests) - {verdict.test for verdict in verdicts}):
        faults.append(f"These tests have no result: {' '.join(unheard)}")

    repeats = []
    if faults:
        repeats = [verdict.repeat for verdict in verdicts if verdict.outcome == "failed"]
        repeats = repeats or re.findall(r"^To replay: (.*)", output, re.MULTILINE) or [job.repeat]
        used = (
            f"It took {seconds:.0f} s and {ending.cpu_seconds:.0f} s of CPU, at {stolen:.0%} steal."
        )
        print(*_causes(output), *faults, used, *_excerpt(output), f"Logs: {log}", sep="\n")
        print(*(f"To repeat: {command}" for command in repeats), sep="\n")
    if not faults or not os.listdir(scratch):
        shutil.rmtree(scratch, ignore_errors=True)
    result = Result(not faults, began, seconds, ending.cpu_seconds, stolen, ending.strays, repeats)
    (folder / "result.json").write_text(json.dumps(result))
    return result.passed


if __name__ == "__main__":
    sys.exit(not perform(*map(Path, sys.argv[1:])))
