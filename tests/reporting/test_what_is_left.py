"""Which bytes precopy leaves for postcopy. All times are the simulator's, and not the host's."""

import json
import subprocess

import pytest

PAGE_MS = 2 * 2**20 * 8 / 25e6
QUERIES = {"name": "queries", "vcpus": 32, "touches": 4, "write_fraction": 0.05, "ops_per_s": 1000}
WRITER = {"name": "writer", "pattern": "sequential", "record": "128KiB", "write_fraction": 1}


def play(rig, tmp_path, groups, orders_after_ms):
    vm = {"memory": "4GiB", "page_size": "2MiB", "dirty_log": True, "groups": groups}
    if orders_after_ms is not None:
        vm["manager"] = {"downtime_ms": 30, "orders_after_ms": orders_after_ms}
    scenario = tmp_path / "scenario.json"
    scenario.write_text(json.dumps({"vms": [vm]}))
    command = [rig.programs / "pageferry-sim", "--scenario", scenario, "--seed", "1"]
    (report,) = json.loads(subprocess.check_output(command))["vms"]
    assert report["outcome"] == "completed" and report["postcopy_s"] > 0
    return report


@pytest.mark.parametrize("orders_after_ms", [None, 1500])
def test_a_writer_that_outruns_the_link_leaves_a_little_of_every_page(
    rig, tmp_path, orders_after_ms
):
    """It writes 4 GB/s, so the link falls short by 22% of the VM, which takes it 0.3 s."""
    loader = WRITER | {"vcpus": 4, "ops_per_s": 7600}
    report = play(rig, tmp_path, [QUERIES, loader], orders_after_ms)
    mean_ms = 1e3 * report["stall_s"] / report["faults"]["count"]
    assert mean_ms < 0.4 * QUERIES["vcpus"] * PAGE_MS
    assert report["postcopy_s"] < 0.4


def test_a_managers_order_finds_the_log_still_aside_and_the_rest_small(rig, tmp_path):
    """The link has room for the log's 2 GB/s or the queries' 1.3, and not for both."""
    queries = QUERIES | {"range": [0, 0.8], "write_fraction": 1, "ops_per_s": 2500}
    log = WRITER | {"vcpus": 2, "range": [0.8, 1], "ops_per_s": 7600}
    assert play(rig, tmp_path, [queries, log], orders_after_ms=500)["stall_s"] < 0.5
