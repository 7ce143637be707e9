"""A paused VM outlives both its VMM and its source's agent, in the hands of a keeper."""

import os
import shutil
import signal

import pytest
from rig import procfs, wait_until
from rig.api import ApiError
from support import assert_healthy, is_stopped
from support.staging import SMALL_STORM, Staged

pytestmark = pytest.mark.heavy


def kill_source_vmm(move):
    move.leaving.process.kill()
    wait_until(lambda: not move.a.vms(), "the source to notice")


def assert_arrives(move):
    move.go_on()
    assert move.b.wait(move.id).outcome == "completed"
    assert move.a.wait(move.id).outcome == "completed"
    assert_healthy(move.arriving)
    wait_until(lambda: not move.a.keepers(), "the keepers to leave")


@pytest.mark.parametrize("point", ["state", "loaded", "given-up", "postcopy"])
@pytest.mark.parametrize("first", ["vmm", "agent"])
def test_a_paused_vm_outlives_both_its_vmm_and_its_agent(rig, a, b, point, first):
    with Staged(rig, a, b, SMALL_STORM) as move:
        move.reach(point)
        if first == "vmm":
            kill_source_vmm(move)
        a.kill()
        move.leaving.process.kill()
        move.relay.cut()  # What it holds, the state too, is lost.
        a.start()
        assert_arrives(move)


@pytest.mark.parametrize("agent", ["killed", "stalled"])
def test_a_state_that_no_agent_has_read_outlives_its_vmm(rig, a, b, agent):
    with Staged(rig, a, b) as move:
        move.reach("pause")
        a.kill() if agent == "killed" else a.pause()
        wait_until(lambda: agent == "killed" or is_stopped(a.process), "the agent to stop")
        move.release_guest()
        pid = move.leaving.process.pid
        wait_until(lambda: procfs.descriptors(pid, "/memfd:pageferry-state"), "the state")
        move.leaving.process.kill()
        a.kill()
        move.relay.cut()
        a.start()
        assert_arrives(move)


def test_it_outlives_one_agent_after_another_and_their_disks(rig, a, b):
    with Staged(rig, a, b, SMALL_STORM) as move:
        move.reach("state")
        for restart in range(4):
            a.kill()
            if restart == 1:
                move.leaving.process.kill()
            shutil.rmtree(a.config["state_dir"])
            move.relay.cut()
            a.start()
            wait_until(a.migrations, "the migration to be picked up")
            wait_until(lambda: len(a.keepers()) == 1, "the last keeper to make way")
        assert_arrives(move)


def test_a_keeper_that_is_killed_is_replaced(rig, a, b):
    with Staged(rig, a, b, SMALL_STORM) as move:
        kill_source_vmm(move.reach("postcopy"))
        first = a.keepers()
        a.kill_keepers()
        wait_until(lambda: a.keepers() not in ([], first), "another keeper")
        assert a.stop() == 0
        a.start()
        assert_arrives(move)


def test_a_vm_is_not_given_up_while_its_keeper_is_stalled(rig, a, b):
    with Staged(rig, a, b, SMALL_STORM) as move:
        kill_source_vmm(move.reach("postcopy"))
        (keeper,) = a.keepers()
        os.kill(keeper, signal.SIGSTOP)
        a.kill()
        a.start()
        assert a.status(move.id).vmm_may_return
        with pytest.raises(ApiError, match="may still live"):
            a.abandon(move.id)
        os.kill(keeper, signal.SIGCONT)
        assert_arrives(move)


def test_no_keeper_holds_a_vm_that_was_never_paused(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("precopy")
        wait_until(a.keepers, "a keeper")
        a.kill()
        wait_until(lambda: not a.keepers(), "the keeper to leave")


def test_a_vm_that_is_abandoned_is_let_go_of(rig, a, b):
    with Staged(rig, a, b, SMALL_STORM) as move:
        kill_source_vmm(move.reach("postcopy"))
        move.cut_off()
        wait_until(lambda: a.cli("abandon", move.id, "--yes").returncode == 0, "abandon", every=0.2)
        a.wait(move.id)
        assert not a.keepers()
