"""A drain or a rollout hears of a VM that a move by hand has lost."""

import os
import shutil
import signal

import pytest
from rig import wait_until
from support.fleets import ROLLOUT, patch, start_fleet, status

pytestmark = [pytest.mark.heavy, pytest.mark.usefixtures("grpc_over_tls")]


def test_later_endings_do_not_hide_a_loss(rig):
    plane, a, b, c, *_ = start_fleet(rig, dict(a=["db", "web"], b=[], c=[], d=[], e=[]))
    plane.ask("cordon", "c")
    planners, a.host.config["fleet.planners"] = a.host.config["fleet.planners"], [a.place.address]
    a.restart_agent()
    plane.ask("drain", "a", "--detach")
    wait_until(lambda: len(a.host.vms()) == 2, "the VMMs to attach")
    a.host.migrate("db", b.host, precopy_passes=0, max_rate_gbit=0.001)
    vmm = wait_until(b.vmms.needed, "postcopy")["db"]
    b.host.config["fleet.planners"] = [b.place.address]
    b.restart_agent()
    wait_until(b.host.vms, "the VMM to attach")
    os.kill(vmm.pid, signal.SIGKILL)
    assert a.host.wait("db").outcome == "lost"
    for _ in range(65):
        assert a.host.cli("migrate", "web", *c.host.endpoint.cli_flags()).returncode == 10
    a.host.config["fleet.planners"] = planners
    a.restart_agent()
    drain = plane.cli("drain", "a")
    assert drain.returncode == 13 and "db was LOST" in drain.stdout


def test_a_rollout_pauses_for_a_vm_that_has_gone_with_both_its_hosts(rig):
    plane, a, b, *_ = start_fleet(rig, dict(a=["db"], b=["web"], c=[], d=[], e=[]))
    plane.ask(*ROLLOUT, "--detach", "--max-out-per-cell", 1)
    a.host.migrate("db", b.host, precopy_passes=0, max_rate_gbit=0.001)
    wait_until(lambda: "db" in b.vmms.needed(), "postcopy")
    a.host.kill(), b.host.kill()
    plane.await_hosts(3)
    for name in "ab":
        plane.ask("uncordon", name, "--dead")
    assert status(plane)["rollout"]["state"] == "STATE_PAUSED"


def near_a_rollouts_end(rig):
    """A move by hand is under way between two patched hosts. Returns its source."""
    plane, a, b, _ = start_fleet(rig, dict(a=[], b=[], c=[]))
    plane.ask(*ROLLOUT, "--detach", "--max-out-per-cell", 1)
    patch(a), patch(b)
    wait_until(lambda: plane.hosts()["b"]["state"] == "STATE_READY", "its return", every=0.2)
    plane.ask("uncordon", "b")  # This returns once it takes VMs.
    a.vmms.boot("db", "16MiB")
    a.host.migrate("db", b.host, precopy_passes=0, max_rate_gbit=0.001)
    wait_until(b.vmms.needed, "postcopy")
    plane.ask("cordon", "b"), plane.ask("uncordon", "b")  # So it has reported since.
    return plane, a


def final_state(plane):
    plane.cli("rollout", "status", "--watch")
    return status(plane)["rollout"]["state"]


def test_a_rollout_pauses_for_a_vm_whose_source_returns_with_an_empty_disk(rig):
    plane, a = near_a_rollouts_end(rig)
    a.host.kill()
    shutil.rmtree(a.host.config["state_dir"])
    a.reboot()
    plane.ask("cordon", "a"), plane.ask("uncordon", "a")
    plane.ask("cordon", "c")  # So the rollout would end.
    assert final_state(plane) == "STATE_PAUSED"
