"""./dev bench fleet, on as few hosts as it takes."""

import argparse
import json

import pytest
from fleet import bench


@pytest.mark.heavy
def test_the_benchmark_patches_every_host_across_its_failovers(rig, tmp_path):
    report = tmp_path / "report.json"
    bench.run(rig, argparse.Namespace(hosts=100, speedup=500, seed=315810024, report=report))
    found = json.loads(report.read_text())
    assert (found["hosts_drained"], found["first_violations"]) == (100, [])
    assert found["moves"] >= found["vms"] == 2000
    assert len(found["failovers"]) == 3
