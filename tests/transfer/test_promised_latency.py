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
    """These follow the range in seeds.txt, whose length every round of the soak draws afresh."""
    seeds = "--family=fast --seed=101 --seeds=400 --jobs=4".split()
    done = subprocess.run([PROGRAMS / "pageferry-sim", *seeds], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout


@known_issue("many vCPUs that fault together wait for cores, locks and copies")
def test_a_databases_faults_are_served_within_5_ms(bench):  # noqa: F811
    reports = [play(bench, name) for name in ("database-2m", "thin-storm", "crowd")]
    with the_known_issue():
        assert max(report["vms"][0]["faults"]["p99_ms"] for report in reports) < 5
