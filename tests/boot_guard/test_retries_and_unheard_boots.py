"""A retry waits for a VMM that was booted while the destination's agent was down."""

import contextlib
import shutil
import signal
import time

import pytest
from rig import wait_until
from rig.api import ApiError
from support import ENDLESS, assert_healthy, assert_runs_on
from support.boots import boot_past_the_guard, lose_the_destinations_notice
from support.fleets import happens
from support.handover.basics import DISKS, copy_disk, return_with
from support.handover.last_word import stall
from support.handover.other_destination import strand_a_loaded_copy
from support.handover.second_attempt import await_the_failure, await_the_question, kill, kill_both
from support.staging import SMALL, Staged

pytestmark = pytest.mark.heavy


def restart_beside_a_stalled_vmm(rig, move, disk, name):
    b = move.b
    move.reach("precopy")
    wait_until(lambda: list(b.config["state_dir"].glob("*.migration")), "the first record")
    old = copy_disk(b)
    kill_both(move)
    await_the_failure(move)
    b.stop()
    if disk != "sound":
        DISKS[disk](b.config["state_dir"], old)
    stall(fresh := boot_past_the_guard(rig, move, b, name))
    b.start()
    return fresh


@pytest.mark.parametrize("disk, to", [("sound", "b"), ("old", "b"), ("empty", "b"), ("sound", "c")])
def test_no_retry_runs_the_old_copy_beside_a_vmm_that_has_yet_to_attach(rig, a, b, disk, to):
    host = b if to == "b" else rig.host("c")
    with Staged(rig, a, b) as move:
        fresh = restart_beside_a_stalled_vmm(rig, move, disk, move.vm.name)
        second = move.vm.expect(host)
        if host is b:
            a.cli("retry", move.id, "--not-started-elsewhere")
        else:
            with contextlib.suppress(ApiError):
                a.retry(move.id, host)
        has_resumed = happens(lambda: second.events("resumed"), 4)
        fresh.process.signal(signal.SIGCONT)
        assert_runs_on(fresh)
        assert not has_resumed


@pytest.mark.parametrize("disk", ["sound", "old", "empty"])
@pytest.mark.parametrize("name", ["the same", "another"])
def test_a_retry_elsewhere_is_refused_until_that_vmm_has_shown_another_vm(rig, a, b, disk, name):
    b.config["migration.peer_timeout"] = "1h"
    c = rig.host("c")
    with Staged(rig, a, b) as move:
        is_same = name == "the same"
        fresh = restart_beside_a_stalled_vmm(rig, move, disk, move.vm.name if is_same else name)
        second = move.vm.expect(c)
        with pytest.raises(ApiError, match="has yet to attach"):
            a.retry(move.id, c)
        fresh.process.signal(signal.SIGCONT)
        wait_until(b.vms, "that VMM to attach")
        if is_same:
            with pytest.raises(ApiError, match="has run on that host"):
                a.retry(move.id, c)
            assert not second.events("resumed")
        else:
            a.retry(move.id, c)
            assert a.wait(move.id).outcome == "completed"


@pytest.mark.parametrize("disk", ["sound", "empty"])
def test_another_vms_stalled_vmm_only_delays_a_retry(rig, a, b, disk):
    b.config["migration.peer_timeout"] = "3s"
    with Staged(rig, a, b) as move:
        other = restart_beside_a_stalled_vmm(rig, move, disk, "another")
        second = move.vm.expect(b)
        assert a.cli("retry", move.id, "--not-started-elsewhere").returncode == 0
        assert a.wait(move.id).outcome == "completed"
        assert_healthy(second)
        other.process.signal(signal.SIGCONT)


def test_the_moves_own_stalled_vmm_does_not_delay_a_retry_on_an_empty_disk(rig, a, b):
    b.config["migration.peer_timeout"] = "1h"
    with Staged(rig, a, b) as move:
        strand_a_loaded_copy(move)
        wait_until(lambda: list(b.config["state_dir"].glob("*.migration")), "the first record")
        stall(move.arriving)
        return_with(DISKS["empty"], b, None)
        move.go_on()
        a.retry(move.id)
        await_the_question(move, "no VMM is waiting")


@pytest.mark.parametrize("phase", ["precopy", "ended"])
def test_no_retry_goes_elsewhere_once_the_boot_is_being_moved_on(rig, a, b, phase):
    c, d = rig.host("c"), rig.host("d")
    with Staged(rig, a, b) as move:
        fresh = restart_beside_a_stalled_vmm(rig, move, "empty", move.vm.name)
        fresh.process.signal(signal.SIGCONT)
        wait_until(b.vms, "that VMM to attach")
        rig.vm(SMALL, name=move.vm.name).expect(d)
        onward = b.migrate(move.vm.name, d, ENDLESS if phase == "precopy" else 1).id
        b.wait(onward, lambda now: now.phase == phase)
        second = move.vm.expect(c)
        with contextlib.suppress(ApiError):
            a.retry(move.id, c)
        assert not happens(lambda: second.events("resumed"), 3)


@pytest.mark.parametrize("later_disk", ["sound", "empty"])
def test_a_boot_in_precopy_bars_no_retry_on_an_empty_disk(rig, a, b, later_disk):
    with Staged(rig, a, b) as move:
        move.reach("precopy")
        wait_until(lambda: list(b.config["state_dir"].glob("*.migration")), "the first record")
        stall(move.arriving)
        a.pause()
        b.kill()
        shutil.rmtree(b.config["state_dir"])
        b.start()
        twin = boot_past_the_guard(rig, move, b)
        wait_until(b.vms, "the twin to attach")
        kill(twin, b)
        move.arriving.process.signal(signal.SIGCONT)
        wait_until(b.migrations, "the move's own VMM to be picked up")
        a.resume()
        b.wait(move.id, lambda now: now.phase == "precopy")
        kill_both(move)
        await_the_failure(move)
        b.stop()
        if later_disk == "empty":
            shutil.rmtree(b.config["state_dir"])
        b.start()
        second = move.vm.expect(b)
        a.retry(move.id)
        said = a.wait(move.id, lambda now: now.outcome or "host since" in now.waiting_for)
        assert said.outcome == "completed", said.waiting_for
        assert_healthy(second)


def restart(host, disk):
    host.kill()
    if disk == "empty":
        shutil.rmtree(host.config["state_dir"])
    host.start()


def fail_a_second_attempt_beside_the_first(move):
    """Returns the first attempt's VMM, which is stalled."""
    a, b = move.a, move.b
    move.reach("prepare")
    stall(first := move.arriving)
    a.pause()
    restart(b, "empty")
    move.arriving = move.vm.expect(b)
    a.resume()
    wait_until(lambda: any(known.presence_id for known in b.migrations()), "another attempt")
    kill_both(move)
    await_the_failure(move)
    return first


@pytest.mark.parametrize("last_disk", [None, "sound", "empty"])
def test_the_vmm_of_an_earlier_attempt_takes_no_boot_back(rig, a, b, last_disk):
    b.config["migration.peer_timeout"] = "3s"
    with Staged(rig, a, b) as move:
        first = fail_a_second_attempt_beside_the_first(move)
        lose_the_destinations_notice(move)
        fresh = rig.vm(SMALL, name=move.vm.name).boot(b)
        wait_until(lambda: b.status(move.id).has_namesake, "b to note it")
        kill(fresh, b)
        if last_disk:
            b.config["migration.peer_timeout"] = "15s"
            restart(b, "empty")
        first.process.signal(signal.SIGCONT)
        wait_until(b.vms, "the first VMM to attach")
        if last_disk:
            wait_until(b.migrations, "its attempt")
            restart(b, last_disk)
            wait_until(b.vms, "the first VMM to attach again")
        third = move.vm.expect(b)
        with contextlib.suppress(ApiError):
            a.retry(move.id)
        assert not happens(lambda: third.events("resumed") or first.events("resumed"), 6)


def test_one_retry_is_enough_after_an_earlier_attempts_vmm_has_come_and_gone(rig, a, b):
    with Staged(rig, a, b) as move:
        first = fail_a_second_attempt_beside_the_first(move)
        first.process.signal(signal.SIGCONT)
        wait_until(b.vms, "the first VMM to attach")
        kill(first, b)
        time.sleep(1)
        third = move.vm.expect(b)
        a.retry(move.id)
        assert happens(lambda: third.events("resumed"), 4)
