"""What is said of a move that has ended stays true, also on a disk that is full or put back."""

import shutil
import subprocess

import pytest
from rig import wait_until
from rig.disk import on_a_full_disk
from support import ENDLESS, assert_runs_on
from support.boot_guard.stale_copies import load_all_unheard
from support.handover.second_attempt import kill
from support.handover.take_over import assert_taken_over
from support.reporting.outdated_words import await_vmm, leave_paused
from support.staging import SMALL, Staged

pytestmark = pytest.mark.heavy


def back_up(host):
    file = host.directory / "backup.tar"
    command = ["tar", "-C", host.config["state_dir"], "-cf", file, "."]
    wait_until(lambda: subprocess.run(command).returncode == 0, "a backup of files that lie still")
    return file


def restart_from(host, backup):
    """Without one, the disk is empty."""
    assert host.stop() == 0
    shutil.rmtree(folder := host.config["state_dir"])
    folder.mkdir(0o700)
    if backup:
        subprocess.run(["tar", "-C", folder, "-xf", backup], check=True)
    host.start()


def await_record_of_ending(host):
    wait_until(lambda: "migration ended" in host.log.read_text(), "the ending to be recorded")


def test_a_move_that_ended_after_a_slow_resume_waits_for_no_disk(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("loaded").leaving.ask("on", point="resume", action="5100ms")  # link.silence
        a.cancel(move.id)
        move.assert_stays("cancelled")
        await_record_of_ending(a)
        assert "disk" not in a.status(move.id).waiting_for


def test_a_name_means_the_latest_move_though_the_vmm_has_exited(rig, a, b):
    with Staged(rig, a, b) as move:
        a.cancel(move.reach("precopy").id)
        move.assert_stays("cancelled")
        kill(move.leaving, a)
        said = a.cli("status", move.vm.name)
        assert said.returncode == 0, said.stderr
        assert "EARLIER move" in said.stdout and "it has stopped here" in said.stdout


def test_the_ending_of_a_move_that_began_on_a_full_disk_outlasts_a_restart(rig, b):
    a, vm = rig.host("a", start=False), rig.vm(SMALL)
    a.agent_wrapper = on_a_full_disk(a.config["state_dir"])
    a.start()
    vm.boot(a), vm.expect(b)
    move = a.migrate(vm.name, b).id
    assert a.wait(move).outcome == "completed"
    wait_until(lambda: not a.vms() and not a.keepers(), "the VMM and its keeper to exit")
    assert a.stop() == 0
    a.start()
    said = a.cli("status", move)
    assert said.returncode == 0, said.stderr


def test_an_ending_outlasts_an_empty_disk_and_then_an_old_one(rig, a, b):
    vm = rig.vm(SMALL)
    vm.boot(a), vm.expect(b)
    move = a.migrate(vm.name, b, ENDLESS).id
    a.wait(move, lambda now: now.passes > 0)
    wait_until((a.config["state_dir"] / f"{move}.migration").exists, "the first record")
    backup = back_up(a)
    a.switch_over(move)
    assert a.wait(move).outcome == b.wait(move).outcome == "completed"
    wait_until(lambda: not a.vms() and not a.keepers(), "the VMM and its keeper to exit")
    assert b.stop() == 0
    restart_from(a, None)
    restart_from(a, backup)
    assert a.status(move).outcome == "completed"


def test_what_is_added_to_an_ending_outlasts_a_disk_that_has_missed_it(rig, a, b):
    with Staged(rig, a, b) as move:
        load_all_unheard(move)
        assert_taken_over(move)
        a.cancel(move.id)
        await_record_of_ending(a)
        backup = back_up(a)
        move.go_on()
        wait_until(lambda: a.status(move.id).runs_twice, "the hosts to talk")
        move.cut_off()
        restart_from(a, backup)
        assert a.status(move.id).runs_twice


def test_an_abandoned_move_stays_closed_on_an_old_disk(rig, a, b):
    """An open one holds up the host's drain and its reboot."""
    with Staged(rig, a, b) as move:
        move.reach("loaded")
        a.kill(), a.kill_keepers(), move.leaving.process.kill()
        kill(move.arriving, b)
        await_record_of_ending(b)
        b.wait(move.id, lambda now: "retry or abandon on" in now.waiting_for)
        backup = back_up(b)
        wait_until(lambda: b.cli("abandon", move.id, "--yes").returncode == 0, "the abandon")
        assert b.wait(move.id).outcome == "unknown"
    restart_from(b, backup)
    assert b.status(move.id).outcome == "unknown"


def test_an_old_disk_calls_no_vm_paused_that_has_been_resumed(rig, a, b):
    with Staged(rig, a, b) as move:
        leave_paused(move)
        await_record_of_ending(a)
        backup = back_up(a)
        wait_until(lambda: a.cli("cancel", move.id).returncode == 0, "the VM to run again")
        move.go_on()
        await_vmm(a)
        assert not a.status(move.id).still_paused

        # The VMM then has another ledger than the one which knows of the resume.
        move.vm.expect(c := rig.host("c"))
        second = a.migrate(move.vm.name, c, ENDLESS).id
        a.wait(second, lambda now: now.passes > 0)
        a.cancel(second)
        assert a.wait(second).outcome == "cancelled"

        restart_from(a, backup)
        await_vmm(a)
        assert_runs_on(move.leaving)
        assert not a.status(move.id).still_paused
