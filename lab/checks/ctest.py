"""Hands jobs to CTest, which starts the costliest whose lane has seats free."""

import json
import os
import re
import subprocess
import sys
import threading
from pathlib import Path

from .family import Family
from .job import Job, Lane
from .machine import Machine


def select(jobs: list[Job], pattern: str) -> list[Job]:
    """The jobs whose names match, and those that they need."""
    names = {job.name for job in jobs if re.search(pattern, job.name)}
    names |= {need for job in jobs if job.name in names for need in job.needs}
    return [job for job in jobs if job.name in names]


def _declare(job: Job, machine: Machine, names: set[str], folder: Path) -> str:
    lane, seats = machine.seats_of(job)
    properties = dict(
        # A job of several seats is overtaken by any that needs fewer, unless it follows its like.
        COST=job.cost.seconds * seats,
        RESOURCE_GROUPS=f"{lane}:{seats}",
        RESOURCE_LOCK="compiler" * job.compiles,
        FIXTURES_SETUP=job.name,
        FIXTURES_REQUIRED=";".join(name for name in job.needs if name in names),
        DEPENDS=";".join(name for name in job.after if name in names),
    )
    command = [sys.executable, "-S", "-m", "checks.perform", folder / job.name, folder]
    words = " ".join(f"[==[{word}]==]" for word in [job.name, *command])
    pairs = " ".join(f'{key} "{value}"' for key, value in properties.items() if value)
    return f"add_test({words})\nset_tests_properties([==[{job.name}]==] PROPERTIES {pairs})\n"


def _write(jobs: list[Job], machine: Machine, folder: Path) -> None:
    names, declarations = {job.name for job in jobs}, []
    user = os.getenv("SUDO_USER")
    for job in jobs:
        own = folder / job.name
        own.mkdir(parents=True)
        # What is built stays the property of whoever called sudo.
        as_user = ["runuser", "-u", user, "--"] if user and job.compiles else []
        placed = job._replace(command=[*machine.prefix(job), *as_user, *job.command])
        for name, text in {"job.json": json.dumps(placed), **job.files}.items():
            (own / name).write_text(text)
        ordered = job._replace(after=tuple(machine.awaited_by(job, jobs)))
        declarations.append(_declare(ordered, machine, names, folder))
    (folder / "CTestTestfile.cmake").write_text("".join(declarations))
    lanes = {lane: [dict(id="0", slots=seats)] for lane, seats in machine.seats().items()}
    if seats := machine.seats().get(Lane.REALTIME):  # Each stands for other cores.
        lanes[Lane.REALTIME] = [dict(id=str(seat), slots=1) for seat in range(seats)]
    spec = dict(version=dict(major=1, minor=0), local=[lanes])
    (folder / "lanes.json").write_text(json.dumps(spec))


def run(jobs: list[Job], machine: Machine, folder: Path) -> bool:
    """Each job gets the folder of its name in `folder`. Returns whether all have passed."""
    _write(jobs, machine, folder)
    command = ["ctest", "--test-dir", str(folder), "--output-on-failure", "--no-tests=error"]
    command += ["--resource-spec-file", str(folder / "lanes.json")]
    command += ["--parallel", str(max(2, sum(machine.seats().values())))]
    ours, theirs = os.pipe()

    def show() -> None:
        with open(ours, errors="replace") as lines:
            for line in lines:
                if not re.match(r" +Start +\d+: |Internal ctest ", line):
                    print(line, end="", flush=True)

    def start() -> "subprocess.Popen[bytes]":
        with open(theirs, "wb") as pipe:
            return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=pipe)

    shower = threading.Thread(target=show, daemon=True)
    shower.start()
    ending = Family().run(start, limit_s=float("inf"))
    shower.join()
    return ending.code == 0
