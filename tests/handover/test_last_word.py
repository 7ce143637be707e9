"""A destination says that a paused VM has stayed only once no other attempt can follow."""

import signal

import pytest
from rig import wait_until
from rig.api import ApiError
from support import assert_runs_on
from support.boots import lose_the_destinations_notice
from support.fleets import happens
from support.handover.last_word import stall
from support.handover.second_attempt import (
    assert_another_vmm_takes_it,
    await_the_failure,
    await_the_question,
    kill,
    kill_both,
)
from support.service.packaging import shut_down
from support.shims import preloading
from support.staging import SMALL, Staged, restart
from support.wire import Stage

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("cause", ["the other VMM dies", "a cancel"])
@pytest.mark.parametrize("vmm", ["dies", "goes on"])
def test_no_ending_is_told_before_the_source_has_resumed_the_vm(rig, a, b, cause, vmm):
    with Staged(rig, a, b) as move:
        stall(move.reach("loaded").leaving)
        a.cancel(move.id) if cause == "a cancel" else kill(move.arriving, b)
        move.go_on()
        await_the_failure(move)
        assert b.cli("cancel", move.id).returncode == 15
        if vmm == "dies":
            move.leaving.process.kill()
            return assert_another_vmm_takes_it(move)
        move.leaving.process.signal(signal.SIGCONT)
        truth = "cancelled" if cause == "a cancel" else "failed"
        assert a.wait(move.id).outcome == b.wait(move.id).outcome == truth
        assert_runs_on(move.leaving)


def test_nor_if_its_state_has_yet_to_be_saved(rig, a, b):
    """It may still come, and the VM be kept with it."""
    with Staged(rig, a, b) as move:
        move.reach("pause")
        a.cancel(move.id)
        move.relay.release()
        await_the_failure(move)
        move.assert_stays("cancelled")
        assert b.wait(move.id).outcome == "cancelled"


def test_a_vm_that_was_to_stay_and_is_lost_is_not_said_to_stay(rig, a, b):
    with Staged(rig, a, b) as move:
        stall(move.reach("loaded").leaving)
        a.cancel(move.id)
        move.go_on()
        await_the_failure(move)
        move.leaving.process.kill()
        await_the_question(move)
        a.abandon(move.id)
        assert b.wait(move.id).outcome == "failed"
        assert b.cli("cancel", move.id).returncode == 5


def test_the_source_repeats_its_last_word_until_that_is_on_the_disk(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("loaded").cut_off()
        kill(move.arriving, b)
        wait_until(lambda: "migration ended" in b.log.read_text(), "the record to be saved")
        disk = b.config["state_dir"]
        aside = disk.rename(rig.directory / "aside")
        disk.touch()
        a.cancel(move.id)
        move.go_on()
        assert b.wait(move.id).outcome == "failed"
        assert not happens(lambda: not a.status(move.id).untold_destination, 1.5)
        b.kill()
        disk.unlink()
        aside.rename(disk)
        b.start()
        assert b.wait(move.id).outcome == "failed"


def test_a_cancel_is_not_confirmed_while_a_retry_could_undo_it(rig, a, b):
    with Staged(rig, a, b) as move:
        stall(move.reach("loaded").leaving)
        assert a.cli("cancel", move.id).returncode == 15


def test_nor_is_one_at_the_destination(rig, a, b):
    with Staged(rig, a, b) as move:
        stall(move.reach("loaded").leaving)
        move.relay.let_hear(source=Stage.COPYING)
        assert b.cli("cancel", move.id).returncode == 15
        move.go_on()
        move.leaving.process.signal(signal.SIGCONT)
        assert b.wait(move.id).outcome == "cancelled"
        assert b.cli("cancel", move.id).returncode == 0


@pytest.mark.parametrize("side", ["a", "b"])
def test_nor_is_one_through_the_api(rig, a, b, side):
    host = a if side == "a" else b
    with Staged(rig, a, b) as move:
        stall(move.reach("loaded").leaving)
        move.relay.let_hear(source=Stage.COPYING)
        with pytest.raises(ApiError, match="DEADLINE_EXCEEDED"):
            host.api.call("Cancel", id_or_vm=move.id)
        a.wait(move.id, lambda now: "to resume the VM" in now.waiting_for)
        move.go_on()
        move.leaving.process.signal(signal.SIGCONT)
        host.wait(move.id)
        assert host.api.call("Cancel", id_or_vm=move.id).outcome == "cancelled"


def test_nor_is_one_through_the_api_whose_vm_is_left_paused(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("loaded").cut_off()
        move.leaving.ask("on", point="resume", action="fail")
        with pytest.raises(ApiError, match="DEADLINE_EXCEEDED"):
            a.api.call("Cancel", id_or_vm=move.id)
        assert a.wait(move.id).still_paused and not move.leaving.events("resumed")
        move.leaving.ask("on", point="resume", action="none")
        ended = a.api.call("Cancel", id_or_vm=move.id)
        assert ended.outcome == "cancelled" and not ended.still_paused
        move.leaving.wait("resumed")


def test_nor_does_its_refusal_say_that_the_migration_has_failed(rig, a, b):
    with Staged(rig, a, b) as move:
        stall(move.reach("loaded").leaving)
        kill(move.arriving, b)
        move.go_on()
        a.wait(move.id, lambda now: "to resume the VM" in now.waiting_for)
        said = a.cli("cancel", move.id)
        assert said.returncode == 5 and "has yet to be resumed" in said.stderr


def test_a_destination_that_is_restarted_in_the_pause_awaits_the_last_word_too(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("loaded").cut_off()
        b.kill()
        restart(b)
        kill(move.arriving, b)
        await_the_failure(move)


@pytest.mark.parametrize("restarts", [None, "a", "b"])
def test_a_failure_is_told_once_the_source_can_be_heard_again(rig, a, b, restarts):
    with Staged(rig, a, b) as move:
        move.reach("loaded").cut_off()
        kill(move.arriving, b)
        await_the_failure(move)
        a.cancel(move.id)
        a.wait(move.id)
        if restarts:
            host = a if restarts == "a" else b
            host.kill()
            host.start()
        move.go_on()
        assert b.wait(move.id).outcome == "failed"


def test_a_destination_that_is_abandoned_in_the_pause_claims_nothing(rig, a):
    b = rig.host("b", {"migration.peer_timeout": "1s"})
    with Staged(rig, a, b) as move:
        move.reach("loaded").cut_off()
        kill(move.leaving, a)
        wait_until(lambda: b.cli("abandon", move.id, "--yes").returncode == 0, "it", every=0.2)
        assert b.wait(move.id).outcome == "unknown"
        move.go_on()
        await_the_question(move)
        a.abandon(move.id)
        assert not happens(lambda: b.status(move.id).outcome != "unknown", 1)


@pytest.mark.parametrize("record", ["open", "closed", "closed before a restart"])
def test_a_destination_stops_waiting_for_a_source_that_has_rebooted(rig, a, b, record):
    with Staged(rig, a, b) as move:
        kill_both(move)
        await_the_failure(move)
        move.cut_off()
        a.kill()
        a.kill_keepers()
        a.start()
        if record != "open":
            assert a.abandon(move.id).outcome == "unknown"
        if record == "closed before a restart":
            a.kill()
            a.start()
        move.go_on()
        assert b.wait(move.id).outcome == "failed"


def test_but_not_for_one_whose_keeper_is_only_slow_to_start(rig, b):
    a, hold = rig.host("a", {"local.reattach_time": "200ms"}, start=False), rig.directory / "hold"
    a.agent_wrapper = preloading(rig, "hold_a_keeper.c", HOLD_KEEPER_WHILE=hold)
    a.start()
    with Staged(rig, a, b) as move:
        hold.touch()
        kill_both(move)
        await_the_failure(move)
        a.kill()
        a.start()
        assert a.status(move.id).vmm_may_return
        assert not happens(lambda: b.status(move.id).outcome, 2)
        hold.unlink()
        assert_another_vmm_takes_it(move)


def test_a_destination_that_only_waits_for_that_word_holds_no_shutdown_up(rig, a, b):
    with Staged(rig, a, b) as move:
        kill_both(move)
        await_the_failure(move)
        assert shut_down(rig, b).wait() == 0


@pytest.mark.parametrize("restarts", [False, True])
def test_no_attempt_begins_where_the_vm_was_booted_and_shut_down(rig, a, b, restarts):
    with Staged(rig, a, b) as move:
        kill_both(move)
        lose_the_destinations_notice(move)
        fresh = rig.vm(SMALL, name=move.vm.name).boot(b)
        wait_until(b.vms, "the VMM to attach")
        kill(fresh, b)
        if restarts:
            b.kill()
            b.start()
        waiting = move.vm.expect(b)
        a.retry(move.id)
        said = a.wait(move.id, lambda now: now.outcome or "host since" in now.waiting_for)
        assert not said.outcome and not waiting.events("loaded")
