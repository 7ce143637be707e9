"""A host's certificate has been copied to a second machine, which is empty."""

import subprocess

import pytest
from fleet.machine import Machine
from rig import wait_until
from support.fleets import CELL, refusal, start_fleet

pytestmark = pytest.mark.heavy


def test_the_empty_machine_does_not_answer_for_the_one_with_a_vm(rig):
    plane, a, _, _ = start_fleet(rig, {"a": ["db"], "b": [], "c": []})
    for other in "bc":
        plane.ask("cordon", other)
    keys = {key: value for key, value in a.host.config.items() if key.startswith("tls.")}
    Machine(rig, "twin", CELL, a.rack, plane.addresses(CELL), "1MiB", keys)

    def is_named():
        shown = plane.hosts()["a"]
        assert shown["vms"] == 1
        return "another machine" in shown["unaccounted"]

    wait_until(is_named, "the remark", every=0.1)
    assert "another machine" in refusal(a)

    a.host.kill()
    wait_until(lambda: plane.hosts()["a"]["vms"] == 0, "the twin's report", every=0.1)
    command = [rig.programs / "ask-planner", "--config", a.host.config_file, "pre-reboot"]

    def is_refused():
        asked = subprocess.run(command, capture_output=True, text=True)
        assert asked.returncode != 0
        return "another boot id" in asked.stderr

    wait_until(is_refused, "the refusal", every=0.1)
