"""What the target promises of a fault's wait, and real processes do not always keep.

These are small copies of two scenarios. They depend on the machine, so they may also pass.
"""

import json

import pytest
from known import known_issue, the_known_issue
from test_bench import LAB, bench, report_of  # noqa: F401

pytestmark = pytest.mark.heavy


def play(start, name):
    (vm,) = json.loads((LAB / "scenarios" / f"{name}.json").read_text())["vms"]
    runner = start(vms=[vm | {"memory": "1GiB", "must": {}, "aim": {}}])
    runner.wait()
    return report_of(runner)


@known_issue(
    "a thread that is late between its turn and its write adds to the queue", is_certain=False
)
def test_a_fault_never_finds_more_bulk_ahead_than_the_bound(bench):  # noqa: F811
    report = play(bench, "lone-fault-2m")
    with the_known_issue():
        assert report["link"]["bulk_ahead_max_kib"] <= 512


@known_issue("many vCPUs that fault together wait for cores, locks and copies", is_certain=False)
def test_a_databases_faults_are_served_within_5_ms(bench):  # noqa: F811
    report = play(bench, "database-2m")
    with the_known_issue():
        assert report["vms"][0]["faults"]["p99_ms"] < 5
