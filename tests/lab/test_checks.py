"""The queue of ./dev test drops no test, hides no failure, and leaves no process behind."""

import json
import os
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
from checks import ROOT, ctest, plan
from checks.costs import Costs, make_table
from checks.job import Cost, Job, Lane, read_result
from checks.machine import Machine, realtime_cores
from checks.report import Report
from checks.steal import Gate
from rig import procfs, wait_until

LARGE, SMALL = Machine(list(range(32)), 120), Machine([0, 1], 22)
# In a process of its own, since the queue adopts and ends all descendants of its process.
RUN = """
import json, pathlib, sys
from checks import ctest, job, machine
jobs = [job.Job(*fields) for fields in json.loads(sys.argv[1])]
jobs = [each._replace(cost=job.Cost(*each.cost)) for each in jobs]
sys.exit(not ctest.run(jobs, machine.Machine([0], 8), pathlib.Path(sys.argv[2])))
"""
TESTS = """
import os, threading, pytest
def test_passes(): pass
@pytest.mark.parametrize("word", ["it's ::[odd]"])
def test_fails(word):
    threading.Thread(target=threading.Event().wait).start()
    assert not word
@pytest.mark.xfail
def test_is_known_to_fail(): assert False
def test_of_another_job(): assert False
def test_ends_pytest(): os._exit(0)
"""


def shell(name, script, seconds=1, **more):
    return Job(name, ["sh", "-c", script], f"repeat {name}", Cost(seconds, 1), **more)


def run(jobs, folder):
    command = [sys.executable, "-c", RUN, json.dumps(jobs), folder]
    variables = os.environ | {"PYTHONPATH": str(ROOT / "lab"), "TMPDIR": str(folder)}
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, env=variables)


def test_the_longest_job_goes_first_and_a_failure_stops_only_what_needs_it(tmp_path):
    jobs = [
        shell("short", "true"),
        shell("long", "true", seconds=9),
        shell("broken", "echo last words; false"),
        shell("needs-it", "true", needs=("broken",)),
        shell("after-it", "true", seconds=5, after=("broken", "absent")),
        shell("skips", "echo SKIPPED", seconds=2, forbidden="SKIPPED"),
    ]
    done = run(jobs, tmp_path)
    assert done.returncode == 1
    assert re.findall("To repeat: repeat (.*)", done.stdout) == ["broken", "skips"]
    assert "last words" in done.stdout and "last words" in (tmp_path / "broken/log").read_text()
    assert read_result(tmp_path / "long").began < read_result(tmp_path / "short").began
    assert Report(jobs, tmp_path).totals() == "2 failed, 3 passed, 1 not run"


def test_a_daemon_is_killed_and_named(tmp_path):
    jobs = [shell("leaves", "setsid sleep 600 & cat /proc/$!/stat > {folder}/stat")]
    assert run(jobs, tmp_path).returncode == 0
    stat = (tmp_path / "leaves/stat").read_text().split()
    pid, started = int(stat[0]), stat[21]
    assert procfs.identity(pid) != [pid, started]
    assert list(Report(jobs, tmp_path).findings()) == ["Killed what outlived leaves: sleep"]


def some_of_a_file(name, file, *tests):
    ids = tuple(f"{file.name}::test_{test}" for test in tests)
    command = [sys.executable, "-m", "pytest", "-p", "checks.plugin", "--job={folder}"]
    job = Job(name, [*command, f"--rootdir={file.parent}", str(file)], "", Cost(1, 1), tests=ids)
    variables = {"PAGEFERRY_REPEAT": "./dev test"}
    return job._replace(files={"tests.json": json.dumps(ids)}, variables=variables)


def test_each_system_test_is_counted_and_one_without_a_result_fails_its_job(tmp_path):
    (file := tmp_path / "test_x.py").write_text(TESTS)
    jobs = [
        some_of_a_file("three", file, "passes", "fails[it's ::[odd]]", "is_known_to_fail"),
        some_of_a_file("cut-short", file, "ends_pytest"),
    ]
    done = run(jobs, tmp_path)
    assert """To repeat: ./dev test 'test_x.py::test_fails[it'"'"'s ::[odd]]'""" in done.stdout
    assert "These tests have no result: test_x.py::test_ends_pytest" in done.stdout
    assert Report(jobs, tmp_path).totals() == "2 failed, 1 passed, 1 xfailed"


def test_every_system_test_is_in_one_job_and_a_quick_run_has_every_file(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(ROOT / "lab"))
    command = [sys.executable, "-m", "pytest", "--collect-only"]
    listed = subprocess.check_output(command, cwd=ROOT, text=True).splitlines()
    everything = sorted(line for line in listed if line.startswith("tests/"))

    def planned(is_quick):
        jobs = list(plan.system_tests(plan.Build(""), [], Costs(""), is_quick))
        assert len({job.name for job in jobs}) == len(jobs)
        return sorted(test for job in jobs for test in job.tests)

    def files(tests):
        return {test.partition("::")[0] for test in tests}

    assert planned(is_quick=False) == everything
    assert files(quick := planned(is_quick=True)) == files(everything)
    assert len(quick) < len(everything) / 2


def test_a_change_is_checked_by_its_own_tests_and_a_sample_of_its_area(monkeypatch):
    monkeypatch.setenv("PYTHONPATH", str(ROOT / "lab"))
    changed = ["src/fleet/cell.cc", "tests/transfer/test_cancel.py", "docs/qemu.md"]
    jobs = list(plan.for_change(plan.Build(""), changed, Costs("")))
    tests = {test for job in jobs for test in job.tests}
    own = plan.system_tests(plan.Build(""), ["tests/transfer/test_cancel.py"], Costs(""))
    assert {test for job in own for test in job.tests} < tests
    files = {test.partition("::")[0] for test in tests}
    assert {"tests/fleet/test_fleet.py", "tests/lab/test_documents.py"} < files
    assert not {"tests/qemu/test_qemu.py", "tests/transfer/test_links.py"} & files
    names = {job.name for job in jobs}
    assert {"format", "lint/cpp", "release/unit/fleet"} < names and "figures" not in names


def test_a_job_that_is_chosen_brings_what_it_needs():
    jobs = [shell("build", ""), shell("a", "", needs=("build",)), shell("c", "")]
    assert [job.name for job in ctest.select(jobs, "^a$")] == ["build", "a"]


def test_a_test_that_needs_its_own_cores_waits_for_all_other_lanes():
    jobs = [shell(lane.value, "", lane=lane) for lane in Lane] + [shell("twin", "", lane=Lane.OWN)]
    awaited = {job.name: LARGE.awaited_by(job, jobs) for job in jobs}
    others = ["shared", "realtime", "idle"]
    assert awaited == dict(shared=[], idle=[], realtime=["shared"], own=others, twin=others)
    assert LARGE.seats()[Lane.OWN] == 10


def test_realtime_tests_that_run_at_once_share_no_cores(monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: LARGE.cores)
    taken = []
    for seat in range(LARGE.seats()[Lane.REALTIME]):
        monkeypatch.setenv("CTEST_RESOURCE_GROUP_0_REALTIME", f"id:{seat},slots:1")
        taken += realtime_cores()
    assert sorted(taken) == list(range(8, 32))


def test_idle_jobs_take_seats_for_their_threads():
    seats = {job.name: LARGE.seats_of(job)[1] for job in plan.chores()}
    assert (seats["model"], seats["lint/cpp"]) == (8, LARGE.seats()[Lane.IDLE])
    build = next(plan.builds([plan.Build("thread")]))
    cheap = seats["model"] + seats["format"] + seats["lint/scripts"]
    assert LARGE.seats_of(build)[1] + cheap <= LARGE.seats()[Lane.IDLE]


@pytest.mark.parametrize(
    "script, width, code",
    [
        ("while :; do :; done", 1, None),
        ("sleep 600", 1, None),
        ("while :; do sleep 0.2; done", 8, None),
        ("timeout 4 sh -c 'while :; do :; done'; exit 7", 100, 7),
    ],
    ids=["spins", "sleeps", "polls", "gets a hundredth of its cores"],
)
def test_idle_work_is_ended_by_its_own_time(script, width, code):
    program = "import subprocess, sys; from checks.family import Family; "
    program += f"print(Family().run(lambda: subprocess.Popen(sys.argv[1:]), 2, {width}, 0).code)"
    command = [sys.executable, "-c", program, "sh", "-c", script]
    assert subprocess.check_output(command, cwd=ROOT / "lab", text=True) == f"{code}\n"


def test_no_test_begins_while_cores_are_stolen_until_the_run_has_waited_enough(tmp_path):
    def holds_tests(steal, seconds, age_s=0):
        gate.hear_of(steal, seconds, age_s)
        return subprocess.call(["flock", "--nonblock", "--shared", tmp_path, "true"]) != 0

    gate = Gate(tmp_path)
    assert not holds_tests(0.05, 1)
    assert holds_tests(0.5, 1) and holds_tests(0.5, 1000)
    assert not holds_tests(0.05, 1)
    assert not holds_tests(0.5, 1, age_s=3600)
    assert holds_tests(0.5, 1) and not holds_tests(0.5, 1000)


def test_a_job_waits_at_that_gate_and_its_failure_begins_with_the_cause(tmp_path):
    (gate := Gate(tmp_path)).hear_of(0.5, 1, 0)
    jobs = [shell("test", "seq 500; echo 'E   Boom'; seq 500; false")]
    with ThreadPoolExecutor() as threads:
        done = threads.submit(run, jobs, tmp_path)
        try:
            waiter = rf"-> FLOCK .*:{tmp_path.stat().st_ino} "
            wait_until(lambda: re.search(waiter, Path("/proc/locks").read_text()), "it to wait")
            assert not (tmp_path / "test/log").exists()
        finally:
            gate.hear_of(0, 1, 0)
    first = r"sec\nE   Boom\nIt exited with 1.\nIt took \d+ s and \d+ s of CPU, at \d+% steal.\n1\n"
    assert re.search(first, done.result().stdout)


def test_only_idle_work_gives_way():
    prefixes = {lane: LARGE.prefix(shell("", "", lane=lane)) for lane in Lane}
    assert prefixes == dict(shared=[], own=[], realtime=[], idle=["chrt", "--idle", "0"])


@pytest.mark.parametrize("machine", [LARGE, SMALL, Machine([0], 1), LARGE._replace(gib=4)])
def test_every_job_fits_on_every_machine(machine):
    for lane in Lane:
        for cores in (0, 1, 30):
            taken, seats = machine.seats_of(Job("", [], "", Cost(1, cores), lane))
            assert 0 < seats <= machine.seats()[taken]


def test_on_two_cores_a_test_that_needs_its_own_runs_alone():
    assert SMALL.seats_of(shell("", "", lane=Lane.OWN)) == next(iter(SMALL.seats().items()))


def test_a_new_test_costs_what_its_file_does():
    measured = [(f"f.py::quick[{case}]", Cost(1, 1)) for case in range(9)]
    costs, unknown = Costs(make_table([*measured, ("f.py::slow", Cost(21, 1))])), Cost(7, 7)
    names = ("f.py::slow[new case]", "f.py::new", "new.py::new")
    assert [costs.of(name, unknown) for name in names] == [(21, 1), (3, 1), unknown]
