"""What an agent's restart takes from a seen boot, an untold cancel and a blackout."""

import functools
import signal
import time

import pytest
from rig import shortage, wait_until
from support import assert_runs_on
from support.boots import boot_past_the_guard, lose_the_destinations_notice
from support.fleets import happens
from support.handover.basics import DISKS, copy_disk, fill, return_with
from support.handover.last_word import stall
from support.handover.second_attempt import await_the_failure, kill, kill_both
from support.staging import SMALL, Staged

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("disk", ["old", "empty", "damaged"])
def test_no_retry_runs_a_copy_after_a_boot_that_the_destination_has_seen(rig, a, b, disk):
    with Staged(rig, a, b) as move:
        move.reach("precopy")
        wait_until(lambda: list(b.config["state_dir"].glob("*.migration")), "the first record")
        old = copy_disk(b)
        kill_both(move)
        await_the_failure(move)
        lose_the_destinations_notice(move)
        fresh = rig.vm(SMALL, name=move.vm.name).boot(b)
        wait_until(lambda: b.status(move.id).has_namesake, "b to note it")
        kill(fresh, b)
        return_with(DISKS[disk], b, old)
        second = move.vm.expect(b)
        a.cli("retry", move.id, "--not-started-elsewhere")
        now = a.wait(move.id, lambda now: now.outcome or "has run" in now.waiting_for)
        assert not now.outcome and not second.events("resumed")


@pytest.mark.parametrize("fresh_vmm", ["attaches", "stalls"])
def test_nor_while_a_restarted_destination_has_yet_to_hear_of_the_boot(rig, a, b, fresh_vmm):
    with Staged(rig, a, b) as move:
        kill_both(move)
        await_the_failure(move)
        b.stop()
        fresh = boot_past_the_guard(rig, move, b)
        if fresh_vmm == "stalls":
            stall(fresh)
        b.start()
        if fresh_vmm == "attaches":
            wait_until(b.vms, "the new VMM to attach")
            kill(fresh, b)
        second = move.vm.expect(b)
        a.cli("retry", move.id, "--not-started-elsewhere")
        has_resumed = happens(lambda: second.events("resumed"), 3)
        if fresh_vmm == "stalls":
            fresh.process.signal(signal.SIGCONT)
            assert_runs_on(fresh)
        assert not has_resumed


@pytest.mark.parametrize("disk", ["sound", "full"])
def test_a_cancel_that_outlasts_the_sources_agent_frees_the_destination(rig, a, b, disk):
    with Staged(rig, a, b) as move:
        move.reach("precopy")
        wait_until(lambda: list(a.config["state_dir"].glob("*.migration")), "the first record")
        if disk == "full":
            fill(a.config["state_dir"], None)
        move.reach("loaded").cut_off()
        a.cancel(move.id)
        a.wait(move.id)
        kill(move.leaving, a)
        a.kill(), a.kill_keepers()
        a.start()
        move.go_on()
        assert a.wait(move.id).outcome == "cancelled"
        assert happens(lambda: b.status(move.id).outcome == "cancelled", 20)


@pytest.mark.parametrize("dies", ["after the answer", "before it"])
def test_a_blackout_does_not_count_the_time_that_a_vm_ran_without_its_agent(rig, a, b, dies):
    away_s = 4
    with Staged(rig, a, b) as move:
        move.reach("precopy")
        before_the_pause = time.monotonic()
        move.reach("loaded")
        if dies == "before it":
            stall(move.leaving)
        unread = functools.partial(shortage.unread_bytes, move.leaving.process, a.vmm_socket)
        before = unread()[0]
        a.cancel(move.id)
        if dies == "after the answer":
            a.wait(move.id)
        else:
            wait_until(lambda: unread()[0] > before, "the resume to be sent")
        a.kill()
        move.leaving.process.signal(signal.SIGCONT)
        move.leaving.wait("resumed")
        at_most_ms = 1000 * (time.monotonic() - before_the_pause)
        time.sleep(away_s)
        a.start()
        assert a.wait(move.id).blackout_ms <= at_most_ms


@pytest.mark.parametrize("restarts", [1, 2])
def test_a_source_that_has_missed_the_resume_says_that_it_does_not_know(rig, a, b, restarts):
    with Staged(rig, a, b) as move:
        move.reach("loaded").leaving.hold("resume")
        a.cancel(move.id)
        wait_until(lambda: move.leaving.events("held")[-1]["point"] == "resume", "the resume")
        a.kill()
        move.leaving.release()
        move.leaving.wait("resumed")
        for _ in range(restarts - 1):
            a.start()
            a.wait(move.id)
            a.kill()
        a.start()
        ended = move.assert_stays("cancelled")
        assert ended.blackout_is_unknown and not ended.blackout_ms
