"""Answers that outlive their truth. Each test has its control."""

import shutil

import pytest
from rig import wait_until
from support.fleet.answers import drain_into_postcopy
from support.fleets import happens
from support.reporting.outdated_words import assert_is_said_to_run, await_vmm, leave_paused
from support.staging import Staged, restart

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("vmm", ["prompt", "slow"])
def test_a_vm_that_a_cancel_has_resumed_is_not_called_paused(rig, a, b, vmm):
    with Staged(rig, a, b) as move:
        leave_paused(move)
        if vmm == "slow":
            move.leaving.hold("resume")
            wait_until(lambda: a.cli("cancel", move.id).returncode == 15, "the cancel to stand")
            move.leaving.release()
        else:
            wait_until(lambda: a.cli("cancel", move.id).returncode == 0, "the VMM to answer")
        assert_is_said_to_run(move)


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_vm_that_a_cancel_has_resumed_is_not_called_paused_after_a_restart(rig, a, b, disk):
    with Staged(rig, a, b) as move:
        leave_paused(move)
        wait_until(lambda: a.cli("cancel", move.id).returncode == 0, "the VMM to answer")
        a.kill()
        if disk == "empty":
            shutil.rmtree(a.config["state_dir"])
        restart(a)
        await_vmm(a)
        assert_is_said_to_run(move)


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_a_drain_does_not_succeed_when_both_hosts_of_a_vm_in_postcopy_have_crashed(rig, disk):
    plane, a, b = drain_into_postcopy(rig)
    b.host.kill()
    a.host.kill()
    if disk == "empty":
        shutil.rmtree(a.host.config["state_dir"])
    a.reboot()
    wait_until(lambda: not (h := plane.hosts()["a"])["silent"] and not h["vms"], "a", every=0.2)
    b.reboot()
    happens(lambda: plane.hosts()["a"]["losses"], 5)
    said = plane.cli("drain", "a", "--deadline", "3s")
    assert said.returncode == 13, said.stdout
