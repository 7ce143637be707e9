"""A host says that the VM runs on at the source only if it does."""

import contextlib
import subprocess
import time

import pytest
from qemu.versions import QEMU
from rig import wait_until
from support import assert_runs_on, is_stopped
from support.counting import Counting
from support.relay import Relay, nothing
from support.reporting.metrics import scrape, scraped_host
from support.staging import SMALL, Staged, restart
from support.wire import Stage


@pytest.mark.parametrize("fails", [True, False])
def test_a_resume_that_fails_at_the_source_is_tried_again(rig, a, b, fails):
    with Staged(rig, a, b) as move:
        move.reach("loaded").leaving.hold("resume")
        a.cancel(move.id)
        move.leaving.wait("held", 2)
        move.leaving.ask("on", point="resume", action="none")
        move.leaving.ask("release", fail=fails)
        said = a.cli("status", "--watch", move.id)
        assert said.returncode == 11 and "runs on at the source" in said.stdout
        move.leaving.wait("resumed")
        move.assert_stays("cancelled")


def test_a_vm_that_will_not_resume_is_said_to_be_paused_until_a_cancel_resumes_it(rig, b):
    def stuck():
        series = scrape(a.endpoint.address).items()
        return sum(n for it, n in series if "_waiting{" in it and 'phase="handover"' in it)

    a = scraped_host(rig, "a")
    with Staged(rig, a, b) as move:
        move.reach("loaded").cut_off()
        move.leaving.ask("on", point="resume", action="fail")
        a.cancel(move.id)
        said = a.cli("status", "--watch", move.id)
        assert said.returncode == 17 and "STILL PAUSED" in said.stdout
        wait_until(lambda: a.vms()[move.vm.name].state == "running", "the move to let go")
        said = a.cli("cancel", move.id)
        assert said.returncode != 0 and not said.stdout

        # It may be a stale copy, so it does not start by itself any more.
        move.leaving.ask("on", point="resume", action="none")
        a.kill()
        restart(a)
        wait_until(lambda: [v for v in a.vms().values() if v.state == "running"], "the VMM")
        assert a.status(move.id).still_paused and not move.leaving.events("resumed")
        assert stuck() == 1

        wait_until(lambda: a.cli("cancel", move.vm.name).returncode == 0, "the VMM to answer")
        assert a.cli("status", "--watch", move.id).returncode == 11
        move.assert_stays("cancelled")
        assert not stuck()


@pytest.mark.heavy
def test_qemu_runs_on_though_its_disk_was_locked_for_a_while(rig, a, b, disk):
    """QEMU lets go of its disks in the pause. A tool opens one just then, as a backup might."""
    leaving = Counting(rig, a, QEMU, *disk)
    arriving = Counting(rig, b, QEMU, *disk, incoming=True)
    leaving.await_counting()
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.COPYING)
        id = a.migrate("db1", relay, precopy_passes=1).id
        wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the VM to be loaded")
        command = ["stdbuf", "-oL", "qemu-io", "-r", "-c", "length", "-c", "sleep 200000"]
        with subprocess.Popen([*command, rig.directory / "disk.qcow2"], stdout=-1) as tool:
            try:
                assert tool.stdout.readline()
                arriving.process.kill()
                b.wait(id, lambda now: now.kept_in)
                relay.release()
                a.wait(id, lambda now: now.outcome or "keeps failing" in now.waiting_for)
            finally:
                tool.kill()
        said = a.cli("status", "--watch", id)
    assert (said.returncode, leaving.status()) == (10, "running"), said.stdout


@pytest.mark.heavy
def test_a_stale_copy_that_the_disks_lock_held_back_does_not_start_later(rig, a, disk):
    """The operator's word was false: only the source's agent was down."""
    b = rig.host("b", {"migration.peer_timeout": "1s"})
    leaving = Counting(rig, a, QEMU, *disk)
    arriving = Counting(rig, b, QEMU, *disk, incoming=True)
    leaving.await_counting()
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.COPYING)
        id = a.migrate("db1", relay, precopy_passes=1).id
        wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the VM to be loaded")
        b.wait(id, lambda now: now.remaining_bytes == 0)
        a.kill()
    take_over = ("take-over", id, "--source-is-powered-off")
    wait_until(lambda: b.cli(*take_over).returncode == 0, "the take-over")
    arriving.await_counting()
    a.config["migration.pause_timeout"] = "1s"
    a.start()
    assert a.wait(id).still_paused
    arriving.process.kill()  # The VM is shut down, or lets go of its disks for its next move.
    time.sleep(2)
    assert leaving.status() != "running"


def test_a_vm_whose_vmm_dies_before_it_is_resumed_is_lost(rig, a, b):
    vm = rig.vm(SMALL)
    leaving, arriving = vm.boot(a, "--on", "save=hold"), vm.expect(b)
    id = a.migrate(vm.name, b).id
    leaving.wait("held")
    a.cancel(id)
    leaving.process.kill()
    said = a.cli("status", "--watch", id)
    assert said.returncode == 12 and "before it had resumed" in said.stdout
    assert a.cli("cancel", id).returncode == 5
    assert arriving.ending() == "discarded"
    assert "runs on" not in b.cli("status", "--watch", id).stdout


@pytest.mark.parametrize("answers", [True, False])
def test_the_destination_of_a_cancelled_move_keeps_no_copy_whatever_the_source_shows(
    rig, a, b, answers
):
    """The VM may have run again, so a take-over would run a stale copy."""
    with Staged(rig, a, b) as move:
        move.reach("loaded").relay.hold(nothing)
        b.wait(move.id, lambda now: now.remaining_bytes == 0)
        move.cut_off()
        move.leaving.hold("resume")
        a.cancel(move.id)
        move.leaving.wait("held", 2)
        a.pause()
        wait_until(lambda: is_stopped(a.process), "the agent to stop")
        if answers:
            move.leaving.release()
            assert_runs_on(move.leaving)
        move.leaving.process.kill()
        a.resume()
        assert answers or a.wait(move.id).outcome == "lost"
        a.wait(move.id)
        assert a.stop() == 0
        a.start()  # Only its disk can tell the destination now.
        move.go_on()
        b.wait(move.id, lambda now: now.outcome or "take-over" in now.waiting_for)
        assert b.status(move.id).outcome == "cancelled"
        assert move.arriving.ending() == "discarded"


def test_a_vm_that_is_still_paused_is_not_moved_until_it_has_been_resumed(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("loaded").cut_off()
        move.leaving.ask("on", point="resume", action="fail")
        a.cancel(move.id)
        wait_until(lambda: a.vms()[move.vm.name].state == "running", "the move to let go")
        c = rig.host("c")
        said = a.cli("migrate", move.vm.name, *c.endpoint.cli_flags())
        assert said.returncode == 5 and "still paused" in said.stderr
        said = a.cli("migrate", move.vm.name, *c.endpoint.cli_flags(), "--dry-run")
        assert said.returncode == 5 and "still paused" in said.stderr
        assert a.cli("status", "--watch", move.vm.name).returncode == 17

        move.leaving.ask("on", point="resume", action="none")
        wait_until(lambda: a.cli("cancel", move.id).returncode == 0, "the VMM to answer")
        move.assert_stays("cancelled")
        move.vm.expect(c)
        assert a.wait(a.migrate(move.vm.name, c).id).outcome == "completed"
