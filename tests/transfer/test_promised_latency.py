"""What the target promises of a fault's wait, and real processes do not always keep.

Each test plays small copies of scenarios that a fast machine may pass, and then a harder case,
which misses by several times on any.
"""

import json
import subprocess

import pytest
from rig import PROGRAMS
from support.known import known_issue, the_known_issue
from support.lab.bench import LAB, bench, report_of  # noqa: F401

pytestmark = pytest.mark.heavy


def play(start, name, **scenario):
    (vm,) = json.loads((LAB / "scenarios" / f"{name}.json").read_text())["vms"]
    runner = start(vms=[vm | {"memory": "1GiB", "must": {}, "aim": {}}], **scenario)
    assert runner.wait() == 0
    return report_of(runner)


@known_issue("a link can stall, and a fall of its rate takes time to find")
def test_a_fault_never_finds_more_bulk_ahead_than_the_bound(bench):  # noqa: F811
    fall = {"at": "switchover", "do": "throttle", "gbit": 0.1, "for_ms": 100}
    falls = [fall | {"after_ms": ms} for ms in range(200, 3000, 300)]
    reports = [
        play(bench, "lone-fault-2m"),
        play(bench, "slow-link", link={"gbit": 2, "delay_us": 5000}, events=falls),
    ]
    with the_known_issue():
        assert max(report["link"]["bulk_ahead_max_kib"] for report in reports) <= 512


def test_the_simulators_first_seeds_on_a_fast_link_keep_every_promise():
    """They are no range of seeds.txt, since the soak would then draw the known issue below."""
    seeds = "--family=fast --seed=1 --seeds=500 --jobs=4".split()
    done = subprocess.run([PROGRAMS / "pageferry-sim", *seeds], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout


@known_issue("no source sees what the others have queued")
def test_nor_does_a_fault_in_the_simulator_beside_several_sources_on_a_fast_link():
    """Seed 3888 is the only one of the first 4,000, and a change of the core's timing moves it."""
    until_one_fails = "--family=fast --seed=3888 --seeds=4000 --failures=1 --jobs=4".split()
    done = subprocess.run([PROGRAMS / "pageferry-sim", *until_one_fails], capture_output=True)
    assert done.returncode == 0 or b'breaks "bulk ahead"' in done.stdout + done.stderr
    with the_known_issue():
        assert done.returncode == 0


@known_issue("many vCPUs that fault together wait for cores, locks and copies")
def test_a_databases_faults_are_served_within_5_ms(bench):  # noqa: F811
    reports = [play(bench, name) for name in ("database-2m", "thin-storm", "crowd")]
    with the_known_issue():
        assert max(report["vms"][0]["faults"]["p99_ms"] for report in reports) < 5
