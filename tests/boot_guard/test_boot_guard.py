"""No VM boots on a host that has a move of it open, and a refusal costs that move nothing."""

import signal
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import pytest
from fake_vmm import FakeVmm
from support import assert_healthy, assert_runs_on
from support.boot_guard.basics import await_no_notice
from support.boot_guard.stale_copies import power_off
from support.boots import assert_no_boot, boot, boot_on_an_operators_word
from support.fenced import end
from support.handover.last_word import stall
from support.handover.second_attempt import await_the_failure, kill, kill_both
from support.released import taken_from
from support.staging import Staged, restart

pytestmark = pytest.mark.heavy


def assert_arrives(move):
    move.go_on()
    assert move.a.wait(move.id).outcome == move.b.wait(move.id).outcome == "completed"
    assert_healthy(move.arriving)


def without_the_library(move):
    """Only the agent can refuse this one."""
    return FakeVmm(bytes(move.vm.memory), move.vm.name)


@pytest.mark.parametrize("side, point", [("a", "precopy"), ("a", "loaded"), ("b", "postcopy")])
def test_no_boot_beside_a_moving_vmm_that_has_yet_to_attach_again(rig, a, b, side, point):
    with Staged(rig, a, b) as move:
        host, own = (a, move.leaving) if side == "a" else (b, move.arriving)
        move.reach(point)
        stall(own)
        host.kill()
        host.start()
        assert_no_boot(rig, move, host, "still holds")
        assert not without_the_library(move).attach(host)
        own.process.signal(signal.SIGCONT)
        assert_arrives(move)


def test_no_boot_between_two_keepers(rig, a, b):
    """The notice names a holder that is not there, as it does until the next keeper has started."""
    with Staged(rig, a, b) as move:
        kill(move.reach("given-up").leaving, a)
        (notice := Path(f"{a.vmm_socket}.moves/{move.id}")).unlink()
        notice.symlink_to(f"{move.vm.name} 1:0:0")
        assert_no_boot(rig, move, a, "has been handed over to another host")
        assert_arrives(move)


def test_no_boot_slips_in_as_the_move_ends(rig, a, b):
    def keep_calling(vmm, has_ended):
        while not has_ended.is_set():
            assert not vmm.attach(a)

    for _ in range(3):
        with Staged(rig, a, b) as move, ThreadPoolExecutor(8) as supervisors:
            kill(move.reach("finish").leaving, a)
            vmms, has_ended = [without_the_library(move) for _ in range(8)], Event()
            calls = [supervisors.submit(keep_calling, vmm, has_ended) for vmm in vmms]
            try:
                move.go_on()
                assert a.wait(move.id).outcome == "completed"
            finally:
                has_ended.set()
            for call in calls:
                call.result()


@pytest.mark.parametrize("host", ["runs", "has no agent", "shuts down"])
def test_a_supervisors_restart_does_not_cost_a_paused_vm_its_memory(rig, a, b, host):
    with Staged(rig, a, b) as move:
        kill(move.reach("loaded").leaving, a)
        if host == "has no agent":
            a.kill()
        if host == "shuts down":
            boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
            Path(f"{a.vmm_socket}.shutdown").symlink_to(boot_id)
        why = "is shutting down" if host == "shuts down" else f"abandon {move.id}"
        assert_no_boot(rig, move, a, why)
        if host == "has no agent":
            restart(a)
        assert not without_the_library(move).attach(a)
        assert_arrives(move)


@pytest.mark.parametrize("host", ["runs", "shuts down"])
def test_nor_does_one_with_the_released_library(rig, a, b, host, programs):
    with Staged(rig, a, b) as move:
        kill(move.reach("loaded").leaving, a)
        if host == "shuts down":
            boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
            Path(f"{a.vmm_socket}.shutdown").symlink_to(boot_id)
        with taken_from(rig, programs["released"]):
            assert_no_boot(rig, move, a, "is shutting down|would run twice")
        assert_arrives(move)


def test_a_kept_vm_boots_once_it_is_abandoned(rig, a, b):
    with Staged(rig, a, b) as move:
        kill_both(move)
        assert_no_boot(rig, move, a, f"abandon {move.id}")
        a.abandon(move.id)
        assert a.wait(move.id).outcome == "lost"
        assert_runs_on(boot(rig, move, a))


def test_a_vm_that_has_crashed_in_precopy_boots_again(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("precopy").cut_off()
        kill(move.leaving, a)
        assert a.wait(move.id).outcome == "lost"
        a.stop()
        assert_runs_on(boot(rig, move, a))


@pytest.mark.parametrize("until", ["the source has had the last word", "it is abandoned"])
def test_a_destination_whose_vmm_has_died_lets_no_boot_go_unseen(rig, a, b, until):
    with Staged(rig, a, b) as move:
        move.reach("given-up").cut_off()
        kill(move.arriving, b)
        await_the_failure(move)
        b.stop()
        assert_no_boot(rig, move, b, "is still open on this host")
        b.start()
        if until == "it is abandoned":
            b.abandon(move.id)
        else:
            move.assert_stays("failed")
        await_no_notice(b)
        power_off(a, move.leaving)
        b.stop()
        assert_runs_on(boot(rig, move, b))


@pytest.mark.parametrize("point", ["precopy", "loaded"])
def test_the_notice_of_a_move_without_a_ledger_goes_when_that_is_abandoned(rig, a, b, point):
    with Staged(rig, a, b) as move:
        power_off(a, move.reach(point).leaving)
        assert_no_boot(rig, move, a, "is still open on this host")
        a.start()
        a.abandon(move.id)
        await_no_notice(a)
        # The relay keeps that news from b, where a loaded copy could still be taken over.
        start = boot if point == "precopy" else boot_on_an_operators_word
        assert_runs_on(start(rig, move, a))


@pytest.mark.parametrize("agent", ["is killed", "is stopped"])
@pytest.mark.parametrize("ending", ["completed", "cancelled"])
def test_no_boot_beside_a_vm_whose_other_host_has_yet_to_hear_of_the_end(rig, a, b, ending, agent):
    with Staged(rig, a, b) as move:
        if ending == "completed":
            host, own = b, move.reach("finish").arriving
        else:
            host, own = a, move.reach("loaded").leaving
            move.cut_off()
            a.cancel(move.id)
        assert host.wait(move.id).outcome == ending
        host.kill() if agent == "is killed" else host.stop()
        assert_no_boot(rig, move, host, "would run twice")
        end(own)
        assert_runs_on(boot(rig, move, host))


def test_no_boot_at_a_destination_whose_source_may_yet_resume_the_vm(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("loaded").cut_off()
        kill(move.arriving, b)
        assert_no_boot(rig, move, b, "is still open on this host")
        await_the_failure(move)
        assert_no_boot(rig, move, b, f"abandon {move.id}")
        move.assert_stays("failed")
        b.wait(move.id)
        end(move.leaving)
        assert_runs_on(boot(rig, move, b))
