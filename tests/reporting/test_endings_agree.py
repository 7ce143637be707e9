"""What a host works out of an ending later agrees with what the other host, or it, has said."""

import shutil

import pytest
from rig import wait_until
from support import ENDLESS
from support.boot_guard.stale_copies import send, strand_at_the_source
from support.fleets import happens
from support.handover.basics import fill
from support.handover.orders import await_rest
from support.handover.other_destination import strand_a_loaded_copy
from support.handover.second_attempt import (
    await_the_failure,
    await_the_question,
    kill_both,
    take_back,
)
from support.relay import final_memory
from support.reporting.unknown_endings import assert_knows_nothing, reboot
from support.staging import SMALL_STORM, Staged

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("note", ["kept", "lost"])
def test_a_cancel_that_the_disk_has_missed_stays_one_though_the_link_is_down(rig, a, b, note):
    c = rig.host("c")
    with Staged(rig, a, b) as move:
        move.reach("loaded")
        wait_until(lambda: list(a.config["state_dir"].glob("*.migration")), "the first record")
        fill(a.config["state_dir"], None)
        a.cancel(move.id)
        move.go_on()
        assert a.wait(move.id).outcome == b.wait(move.id).outcome == "cancelled"
        await_rest(a, move.vm)
        move.vm.expect(c)
        a.wait(a.migrate(move.vm.name, c, ENDLESS).id, lambda now: now.phase == "precopy")
        move.cut_off()
        a.kill()
        if note == "lost":
            shutil.rmtree(f"{a.config['local.vmm_socket']}.shown")
        a.start()
        assert a.wait(move.id).outcome == "cancelled"


def cancel_on_a_full_disk(move):
    move.reach("precopy")
    wait_until(lambda: list(move.a.config["state_dir"].glob("*.migration")), "the first record")
    fill(move.a.config["state_dir"], None)
    move.a.cancel(move.id)
    move.assert_stays("cancelled")
    assert move.b.wait(move.id).outcome == "cancelled"
    await_rest(move.a, move.vm)


def test_a_missed_cancel_stands_while_the_vm_moves_on_and_the_peer_is_silent(rig, a, b):
    c = rig.host("c")
    with Staged(rig, a, b) as move:
        cancel_on_a_full_disk(move)
        move.vm.expect(c)
        a.wait(a.migrate(move.vm.name, c, ENDLESS).id, lambda now: now.phase == "precopy")
        move.relay.answers_after_s = 60
        a.kill()
        a.start()
        wait_until(lambda: move.vm.name in a.vms(), "the VMM")
        assert a.wait(move.id, lambda now: not now.vmm_may_return).outcome == "cancelled"
        assert a.cli("abandon", move.id, "--yes").returncode == 5
        assert a.status(move.id).outcome == "cancelled"


@pytest.mark.parametrize("note", ["kept", "lost"])
def test_a_missed_cancel_outlasts_a_restart_in_the_pause_of_the_next_move(rig, a, b, note):
    c = rig.host("c")
    with Staged(rig, a, b) as move:
        cancel_on_a_full_disk(move)
        arriving = move.vm.expect(c)
        arriving.hold("load")
        second = a.migrate(move.vm.name, c, 1).id
        arriving.wait("held")
        a.kill()
        if note == "lost":
            shutil.rmtree(f"{a.config['local.vmm_socket']}.shown")
        a.start()
        wait_until(lambda: move.vm.name in a.vms(), "the VMM")
        # This only gives a the time to ask b first. The ending is the same if it has not.
        happens(lambda: not a.status(move.id).ask_at, 3)
        a.cancel(second)
        assert a.wait(second).outcome == "cancelled"
        assert a.wait(move.id).outcome == "cancelled"


def test_a_source_learns_that_a_former_destination_has_taken_over_what_it_gave_up(rig, a, b):
    c = rig.host("c")
    with Staged(rig, a, b) as move:
        strand_a_loaded_copy(move)
        take_back(move)
        a.retry(move.id, c)
        await_the_question(move, "no VMM is waiting")
        a.abandon(move.id)
        a.wait(move.id)
        move.go_on()
        b.wait(move.id, lambda now: "take-over or abandon" in now.waiting_for)
        b.take_over(move.id)
        assert b.wait(move.id).outcome == "completed"
        wait_until(lambda: not a.status(move.id).untold_former_destinations, "a to hear")
        ended = a.status(move.id)
        assert (ended.outcome, ended.peer) == ("completed", "b")


def test_an_old_disk_does_not_answer_for_a_later_attempt_that_has_run_the_vm(rig, b):
    a = rig.host("a", {"migration.peer_timeout": "3s"})
    with Staged(rig, a, b, SMALL_STORM) as move:
        kill_both(move)
        await_the_failure(move)
        disk, old = b.config["state_dir"], rig.directory / "old"
        b.stop()
        shutil.copytree(disk, old)
        b.start()
        second = move.vm.expect(b)
        move.relay.hold(final_memory)
        a.retry(move.id)
        second.wait("resumed")
        move.cut_off()
        b.kill()
        second.process.kill()
        shutil.rmtree(disk)
        shutil.copytree(old, disk)
        b.start()
        wait_until(lambda: a.cli("abandon", move.id, "--yes").returncode == 0, "abandon", every=0.3)
        a.wait(move.id)
        a.kill()  # The next agent has no lanes, and calls only to tell the ending.
        a.start()
        move.go_on()
        assert b.wait(move.id).outcome == "unknown"


@pytest.mark.parametrize("restarts", ["agent", "host"])
def test_a_destination_keeps_an_ending_that_its_disk_lacks(rig, a, b, restarts):
    with Staged(rig, a, b) as move:
        move.reach("loaded")
        disk, old = b.config["state_dir"], rig.directory / "old"
        (record,) = wait_until(lambda: list(disk.glob("*.migration")), "the first record")
        shutil.copy(record, old)
        a.cancel(move.id)
        move.go_on()
        ending = b.wait(move.id).outcome
        a.wait(move.id)
        wait_until(lambda: not a.status(move.id).untold_destination, "a to have told b")
        b.kill()
        move.arriving.process.kill()
        shutil.copy(old, record)
        if restarts == "host":
            reboot(rig, b, move.arriving)
        b.start()
        if restarts == "host":  # Nothing is left that has it.
            return assert_knows_nothing(b, move)
        assert happens(lambda: b.status(move.id).outcome == ending, 3)


@pytest.mark.parametrize("since", ["exited", "moved on", "exited, and the host has rebooted"])
def test_a_source_hears_of_an_arrival_that_the_destinations_disk_has_lost(rig, a, b, since):
    with Staged(rig, a, b) as move:
        strand_at_the_source(move)
        if since == "moved on":
            send(move.vm, b, rig.host("c"))
        b.kill()
        move.arriving.process.kill()
        move.arriving.process.wait()
        shutil.rmtree(b.config["state_dir"])
        if "rebooted" in since:
            shutil.rmtree(f"{b.config['local.vmm_socket']}.shown")
        b.start()
        move.go_on()
        if "rebooted" not in since:
            assert a.wait(move.id).outcome == "completed"
        else:  # Nothing is left that knows.
            a.wait(move.id, lambda now: "no record" in now.waiting_for)
            wait_until(lambda: a.cli("abandon", move.id, "--yes").returncode == 0, "it", every=0.3)
            assert a.wait(move.id).outcome == "unknown"
        assert move.leaving.ending() and not move.leaving.events("resumed")


MISSED = [("b", "completed"), ("b", "lost"), ("a", "lost"), ("a", "cancelled"), ("a", "failed")]


def restart_after_an_ending_that_a_full_disk_has_missed(move, host, other, ending, rig=None):
    """With `rig`, the whole host reboots."""
    move.reach("precopy")
    wait_until(lambda: list(host.config["state_dir"].glob("*.migration")), "the first record")
    fill(host.config["state_dir"], None)
    if ending == "cancelled":
        host.cancel(move.id)
    elif ending == "failed":
        move.arriving.process.kill()
    elif ending == "lost":
        move.reach("postcopy").arriving.process.kill()
    move.go_on()
    assert host.wait(move.id).outcome == ending
    other.kill()  # So that it cannot be asked.
    for vmm in (move.leaving, move.arriving):
        vmm.process.kill()
        vmm.process.wait()
    host.kill(), host.kill_keepers()
    if rig:
        reboot(rig, host)
    host.start()


@pytest.mark.parametrize("side, ending", MISSED)
def test_an_ending_that_a_full_disk_has_missed_outlasts_the_agent(rig, a, b, side, ending):
    host, other = (a, b) if side == "a" else (b, a)
    with Staged(rig, a, b) as move:
        restart_after_an_ending_that_a_full_disk_has_missed(move, host, other, ending)
        assert host.status(move.id).outcome == ending
        assert host.cli("abandon", move.id, "--yes").returncode == 5
        assert host.status(move.id).outcome == ending


@pytest.mark.parametrize("side, ending", MISSED)
def test_after_a_reboot_such_an_ending_is_unknown_and_not_awaited(rig, a, b, side, ending):
    host, other = (a, b) if side == "a" else (b, a)
    with Staged(rig, a, b) as move:
        restart_after_an_ending_that_a_full_disk_has_missed(move, host, other, ending, rig)
        assert_knows_nothing(host, move)


def test_an_arrival_at_the_second_attempt_that_a_full_disk_has_missed_outlasts_the_agent(rig, a, b):
    with Staged(rig, a, b) as move:
        kill_both(move)
        await_the_failure(move)
        second = move.vm.expect(b)
        fill(b.config["state_dir"], None)
        a.retry(move.id)
        assert a.wait(move.id).outcome == b.wait(move.id).outcome == "completed"
        a.kill()
        second.process.kill()
        second.process.wait()
        b.kill()
        b.start()
        assert b.status(move.id).outcome == "completed"


@pytest.mark.parametrize("ending", ["completed", "lost", "failed"])
def test_a_second_attempts_ending_outlasts_a_disk_that_has_only_the_first(rig, a, b, ending):
    with Staged(rig, a, b, SMALL_STORM) as move:
        kill_both(move)
        await_the_failure(move)
        disk, old = b.config["state_dir"], rig.directory / "old"
        b.stop()
        shutil.copytree(disk, old)
        b.start()
        second = move.vm.expect(b)
        if ending == "lost":
            move.relay.hold(final_memory)
        elif ending == "failed":
            second.hold("load")
        a.retry(move.id)
        if ending == "lost":
            second.wait("resumed")
            second.process.kill()
            move.go_on()
        elif ending == "failed":
            second.wait("held")
            second.process.kill()
            await_the_failure(move)
            await_the_question(move)
            a.abandon(move.id)
        ended = b.wait(move.id)
        assert ended.outcome == ending
        a.kill()
        second.process.kill()
        second.process.wait()
        b.kill()
        shutil.rmtree(disk)
        shutil.copytree(old, disk)
        for _ in range(2):
            b.start()
            assert b.cli("abandon", move.id, "--yes").returncode == 5
            shown = b.status(move.id)
            assert (shown.outcome, shown.berth) == (ending, ended.berth)
            b.kill()
