"""Histories and intents of any age open whole. Each folder in `stored` is from that commit."""

import json
import shutil
import subprocess

import pytest
from fleet.control_plane import ControlPlane
from fleet.machine import Machine
from rig import wait_until
from stored.record import as_json
from support import ROOT
from support.fleets import CELL, status
from support.released import assert_holds

STORED = sorted(file.parent for file in ROOT.glob("tests/stored/*/shown.json"))
pytestmark = pytest.mark.parametrize("folder", STORED, ids=lambda folder: folder.name)


def shown_then(folder):
    return json.loads((folder / "shown.json").read_text())


def test_a_history_is_shown_as_it_was(rig, folder):
    host = rig.host("a", start=False)
    shutil.copytree(folder / "state", host.config["state_dir"])
    host.start()
    report = json.loads(as_json(host.api.call("GetReport", id_or_vm="db")))
    then = shown_then(folder)["report"]
    then["migration"].pop("started_steady_ms", None)  # It holds only until the host reboots.
    assert_holds(report, then)
    assert report["migration"]["outcome"] == "completed" and report["recording"]["complete"]
    has_traces = any((folder / "state").glob("*.traces"))
    assert bool(host.api.call("GetTraces", id_or_vm="db").source.threads) == has_traces
    host.cli("explain", "db").check_returncode()
    host.cli("report", "db", "-o", rig.directory / "report.html").check_returncode()


def test_an_intent_keeps_its_rollout_and_its_cordon(rig, folder, grpc_over_tls):
    plane = ControlPlane(rig, [CELL], 1, etcd_folder=rig.truths)
    for planner in plane.planners[CELL]:
        planner.kill()
    put = plane.etcd[0].ctl_command("put", f"/pageferry/{CELL}/intent")
    subprocess.run(put, input=(folder / "intent").read_bytes(), check=True)
    for planner in plane.planners[CELL]:
        planner.start()
    for name in "ab":
        Machine(rig, name, CELL, name, plane.addresses(CELL), "64MiB")

    def states():
        return {name: host["state"] for name, host in plane.hosts().items() if not host["silent"]}

    wait_until(lambda: len(states()) == 2, "the hosts to report", every=0.2)
    assert states()["b"] == "STATE_CORDONED"
    assert_holds(status(plane)["rollout"], shown_then(folder)["rollout"])
