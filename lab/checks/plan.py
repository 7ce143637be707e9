"""Which jobs there are."""

import itertools
import json
import os
import re
import shlex
import subprocess
import sys
import tempfile
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from typing import NamedTuple

import changes
import soak
import wire_9

from . import ROOT
from .costs import Costs, total
from .job import Cost, Job, Lane

SANITIZERS = ("address,undefined", "thread")
RELEASED = "released/build"
# A job's start costs about a second, and the last jobs leave the other cores with nothing to do.
_JOB_S = 40
_QUICK_S_PER_FILE = 20
# Both of the time and of the busy cores, for a job that has yet to be measured under a sanitizer.
_SANITIZER_SLOWDOWN = 1.4
_MODEL_SEARCHES = 8  # As many as lab/model/check.sh runs at once.
# A build that tests wait for leaves the other seats of its lane to the cheap checks.
_BUILD_SEATS = 16
_LANES = {"realtime_cores": Lane.REALTIME, "own_cores": Lane.OWN}
_PYTEST = [sys.executable, "-m", "pytest", "-p", "checks.plugin"]
_DEV = str(ROOT / "dev")


class Build(NamedTuple):
    sanitize: str

    @property
    def name(self) -> str:
        return self.sanitize.replace(",", "-") or "release"

    @property
    def folder(self) -> Path:
        return ROOT / "build" / self.name

    @property
    def dev(self) -> str:
        return f"SANITIZE={self.sanitize} ./dev" if self.sanitize else "./dev"

    @property
    def variables(self) -> dict[str, str]:
        return dict(SANITIZE=self.sanitize, PAGEFERRY_BIN=str(self.folder / "bin"))

    def cost_of(self, name: str, costs: Costs, unknown: Cost) -> Cost:
        plain = costs.of(name, unknown)
        if not self.sanitize:
            return plain
        guess = Cost(plain.seconds * _SANITIZER_SLOWDOWN, plain.cores * _SANITIZER_SLOWDOWN)
        return costs.of(f"{self.name}/{name}", guess)

    def job(self, name: str, command: list[str], repeat: str, cost: Cost) -> Job:
        """A job that uses this build's programs."""
        job = Job(f"{self.name}/{name}", command, f"{self.dev} {repeat}", cost)
        return job._replace(variables=self.variables, needs=(f"{self.name}/build",))


def _chore(name: str, words: str, cost: Cost) -> Job:
    job = Job(name, [_DEV, *words.split()], f"./dev {words}", cost, Lane.IDLE)
    return job._replace(variables=Build("").variables)


def _simulated(job: Job, has_long_seeds: bool) -> Job:
    """Its time is virtual, but the simulator takes a seed that lasts five minutes for hung."""
    return job._replace(lane=Lane.IDLE, is_favoured=has_long_seeds, width=soak.CORES_PER_RUN)


def builds(wanted: Sequence[Build]) -> Iterator[Job]:
    """They run one at a time, in this order, which their costs express."""
    for order, build in enumerate(wanted):
        job = _chore(f"{build.name}/build", "build", Cost(600 - order, 1))
        job = job._replace(width=_BUILD_SEATS)
        yield job._replace(repeat=f"{build.dev} build", variables=build.variables, compiles=True)
    # Without git's history there is no release to build, and its tests say so.
    both = '"$0" released && "$0" released "$1" || [ $? = 3 ]'
    command = ["sh", "-c", both, _DEV, wire_9.RELEASE]
    job = _chore(RELEASED, "released", Cost(500, 1))
    yield job._replace(command=command, compiles=True, width=_BUILD_SEATS)


def _quick_chores() -> Iterator[Job]:
    yield _chore("format", "format --check", Cost(300, 1))
    yield _chore("lint/scripts", "lint scripts", Cost(300, 1))._replace(is_favoured=True)


def _figures() -> Job:
    return _chore("figures", "figures", Cost(300, 1))._replace(compiles=True)


def chores() -> Iterator[Job]:
    yield _chore("model", "model", Cost(400, 1))._replace(is_favoured=True, width=_MODEL_SEARCHES)
    yield from _quick_chores()
    yield _figures()
    yield _chore("fuzz/build", "fuzz --build", Cost(400, 1))._replace(compiles=True)
    yield _chore("lint/cpp", "lint cpp", Cost(300, 1))._replace(compiles=True)
    # The clock ends a fuzzer, so a starved one would try less.
    fuzz = _chore("fuzz/run", "fuzz --seconds 10", Cost(60, 6))
    yield fuzz._replace(lane=Lane.OWN, needs=("fuzz/build",))


def unit_tests(build: Build, costs: Costs, is_quick: bool = False) -> Iterator[Job]:
    """Each test that the build has declared to CTest. It must have been configured."""
    listing = subprocess.check_output(["ctest", "--test-dir", build.folder, "-N"], text=True)
    for name in re.findall(r"^ *Test +#\d+: (\S+)", listing, re.MULTILINE):
        cost = build.cost_of(f"unit/{name}", costs, Cost(30 if name.startswith("sim") else 10, 1))
        if is_quick and name.startswith("sim") and cost.seconds * cost.cores > _QUICK_S_PER_FILE:
            continue
        # Runs of CTest in one folder would overwrite each other's logs.
        command = ["ctest", "--test-dir", "{folder}", "-V", "--no-tests=error"]
        command += ["-R", f"^{re.escape(name)}$"]
        repeat = f"test --only '^{build.name}/unit/{name}$'"
        job = build.job(f"unit/{name}", command, repeat, cost)._replace(
            files={"CTestTestfile.cmake": f"subdirs([==[{build.folder}]==])\n"},
            forbidden="[  SKIPPED ]" if os.getenv("NO_SKIPS") else "",
        )
        if name.startswith("sim"):
            yield _simulated(job, has_long_seeds=bool(build.sanitize) or name == "sim_full_size")
        else:
            yield job._replace(command=[*command, "--timeout", "600"])


class _Test(NamedTuple):
    id: str
    cost: Cost
    lane: Lane
    needs_release: bool

    @property
    def file(self) -> str:
        return self.id.partition("::")[0]

    @property
    def kind(self) -> tuple[str, Lane, bool, int]:
        """Tests of one kind can share a job."""
        return self.file, self.lane, self.needs_release, max(1, round(self.cost.cores))


def _list_tests(build: Build, words: list[str], costs: Costs) -> tuple[list[_Test], list[str]]:
    """Returns the tests that pytest finds for those words, and the files that it cannot read."""
    with tempfile.NamedTemporaryFile() as file:
        command = [*_PYTEST, "--collect-only", f"--list-to={file.name}", *words]
        done = subprocess.run(
            command, cwd=ROOT, env=os.environ | build.variables, capture_output=True, text=True
        )
        listed = json.loads(file.read() or "null")
    if not listed or not (listed["tests"] or listed["broken"]):
        sys.exit(f"{done.stdout}{done.stderr}dev: no test is selected by: {shlex.join(words)}")
    tests = [
        _Test(
            test,
            build.cost_of(test, costs, Cost(20, 1) if "heavy" in traits else Cost(6, 0.5)),
            next((lane for trait, lane in _LANES.items() if trait in traits), Lane.SHARED),
            "released" in traits or "wire_9_programs" in traits,
        )
        for test, traits in listed["tests"].items()
    ]
    return tests, listed["broken"]


def _runs_of(tests: Sequence[_Test], seconds: float) -> Iterator[list[_Test]]:
    """Cuts them into runs that take up to that long, or have one test."""
    run: list[_Test] = []
    for test in tests:
        if run and sum(each.cost.seconds for each in [*run, test]) > seconds:
            yield run
            run = []
        run.append(test)
    yield run


def _all(tests: list[_Test]) -> Iterator[_Test]:
    yield from tests


def _sample(tests: list[_Test]) -> Iterator[_Test]:
    """Of each file, one case of each of its quickest tests."""
    for _, of_file in itertools.groupby(sorted(tests, key=lambda t: t.file), lambda t: t.file):
        cases = {test.id.partition("[")[0]: test for test in reversed(list(of_file))}
        yield from next(_runs_of(sorted(cases.values(), key=lambda t: t.cost), _QUICK_S_PER_FILE))


def system_tests(
    build: Build, words: list[str], costs: Costs, is_quick: bool = False
) -> Iterator[Job]:
    """`words` are for pytest."""
    return _system_jobs(build, words, costs, _sample if is_quick else _all)


def _system_jobs(
    build: Build, words: list[str], costs: Costs, choose: Callable[[list[_Test]], Iterator[_Test]]
) -> Iterator[Job]:
    tests, broken = _list_tests(build, words, costs)
    options = [word for word in words if not re.search(r"\.py(::|$)|^tests/?$", word)]
    seed = "".join(re.findall(r" --seed[ =]\d+", " " + " ".join(words)))
    numbers = itertools.count(1)

    def job(file: str, ids: tuple[str, ...], cost: Cost) -> Job:
        command = [*_PYTEST, "--tb=short", "--job={folder}", *options, file]
        name = f"system/{Path(file).stem.removeprefix('test_')}-{next(numbers)}"
        made = build.job(name, command, f"test{seed} {file}", cost)
        variables = made.variables | {"PAGEFERRY_REPEAT": f"{build.dev} test{seed}"}
        return made._replace(variables=variables, tests=ids, files={"tests.json": json.dumps(ids)})

    for file in broken:  # It may only lack a program that is yet to be built.
        yield job(file, (), Cost(10 * _JOB_S, 1))
    tests = sorted(choose(tests), key=lambda test: test.kind)
    for (file, lane, needs_release, _), alike in itertools.groupby(tests, lambda t: t.kind):
        for run in _runs_of(list(alike), _JOB_S):
            cost = total([test.cost for test in run])
            made = job(file, tuple(test.id for test in run), cost)
            yield made._replace(lane=lane, needs=made.needs + (RELEASED,) * needs_release)


def for_change(build: Build, changed: list[str], costs: Costs) -> Iterator[Job]:
    """Lint, the unit tests, all of the changed test files, and a sample of the nearest others."""

    def choose(tests: list[_Test]) -> Iterator[_Test]:
        near = changes.nearest_tests(changed, {test.file for test in tests}) - set(changed)
        yield from (test for test in tests if test.file in changed)
        yield from _sample([test for test in tests if test.file in near])

    yield from _quick_chores()
    if sources := [file for file in changed if file.endswith(".cc") and (ROOT / file).exists()]:
        yield _chore("lint/cpp", f"lint cpp {' '.join(sources)}", Cost(60, 1))._replace(
            compiles=True
        )
    if any(map(changes.moves_figures, changed)):
        yield _figures()
    yield from unit_tests(build, costs, is_quick=not any(map(changes.is_simulated, changed)))
    yield from _system_jobs(build, [], costs, choose)


def soaks(build: Build, costs: Costs) -> Iterator[Job]:
    """One round, with the seeds of these sources. Under a sanitizer, only the simulator's."""
    yield from _soaks(build, costs, is_simulated=True)
    yield from [] if build.sanitize else _soaks(build, costs, is_simulated=False)


def _soaks(build: Build, costs: Costs, is_simulated: bool) -> Iterator[Job]:
    seed = soak.seed_of_sources(build.sanitize, of_simulator=is_simulated)
    for run in soak.first_round(seed, bool(build.sanitize)):
        if run.name.startswith("sim") != is_simulated:
            continue
        words = [f"--seed={seed}", run.label]
        command = [sys.executable, "-m", "soak", "--keep={folder}", *words]
        cost = build.cost_of(f"soak/{run.name}", costs, Cost(60, 2))
        job = build.job(f"soak/{run.label}", command, shlex.join(["soak", *words]), cost)
        if run.name == "chaos-packets":  # As the tests with such a link are.
            job = job._replace(lane=Lane.OWN)
        yield _simulated(job, has_long_seeds=bool(build.sanitize)) if is_simulated else job
