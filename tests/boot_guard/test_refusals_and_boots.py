"""A source that has handed a VM over resumes no copy while its destination runs the VM afresh."""

import contextlib
import os
import signal

import pytest
from rig import wait_until
from support import assert_runs_on
from support.boots import assert_no_boot, boot_past_the_guard, lose_the_destinations_notice
from support.fleets import happens
from support.handover.basics import fill
from support.handover.last_word import stall
from support.handover.second_attempt import await_the_failure, kill
from support.relay import Relay, final_memory
from support.released import taken_from
from support.staging import SMALL, Staged

pytestmark = pytest.mark.heavy


def assert_only_one_runs(move, fresh):
    happens(lambda: move.leaving.events("resumed"), 9)
    assert_runs_on(fresh)
    if move.leaving.events("resumed"):
        assert_runs_on(move.leaving)
        pytest.fail(f"both run: {move.a.status(move.id).reason}")


@pytest.mark.parametrize("case", ["link returns last", "link is up", "fresh VMM is stalled"])
def test_a_boot_while_the_destinations_agent_is_away(rig, a, b, case):
    """The first case is the control: the agent has heard of the new VMM before the source calls."""
    with Staged(rig, a, b) as move:
        move.reach("given-up").cut_off()
        kill(move.arriving, b)
        await_the_failure(move)
        b.stop()
        fresh = boot_past_the_guard(rig, move, b)
        if case == "fresh VMM is stalled":
            stall(fresh)
        if case != "link returns last":
            move.go_on()
        b.start()
        if case == "fresh VMM is stalled":
            happens(lambda: move.leaving.events("resumed"), 2)
            fresh.process.signal(signal.SIGCONT)
        wait_until(b.vms, "the new VMM to attach")
        move.go_on()
        assert_only_one_runs(move, fresh)


def restart_beside_a_stalled_vmm(rig, move, name):
    """The destination's next agent waits only a second for it."""
    move.reach("given-up").cut_off()
    kill(move.arriving, move.b)
    await_the_failure(move)
    move.b.stop()
    stall(fresh := boot_past_the_guard(rig, move, move.b, name))
    move.b.config["migration.peer_timeout"] = "1s"
    move.go_on()
    move.b.start()
    return fresh


def test_another_vms_stalled_vmm_keeps_no_source_paused_for_good(rig, a, b):
    with Staged(rig, a, b) as move:
        other = restart_beside_a_stalled_vmm(rig, move, "another")
        move.leaving.wait("resumed")
        other.process.signal(signal.SIGCONT)
        assert_runs_on(move.leaving)


@pytest.mark.parametrize("library", ["today", "released"])
def test_no_boot_gets_in_at_a_destination_whose_vmm_and_agent_have_gone(
    rig, a, b, programs, library
):
    with Staged(rig, a, b) as move:
        move.reach("given-up").cut_off()
        kill(move.arriving, b)
        await_the_failure(move)
        b.stop()
        with taken_from(rig, programs[library]):
            assert_no_boot(rig, move, b, "is still open on this host")
        move.go_on()
        b.start()
        move.leaving.wait("resumed")
        assert_runs_on(move.leaving)


@pytest.mark.parametrize("disk", ["sound", "hangs"])
def test_a_boot_while_the_destinations_disk_holds_its_ending_up(rig, a, b, disk):
    """No agent is ever away, and `b` lists the new VMM as running. A sound disk is the control."""
    with Staged(rig, a, b) as move:
        move.reach("given-up").cut_off()
        draft = b.config["state_dir"] / "migration.draft"
        if disk == "hangs":
            os.mkfifo(draft)  # Opening it waits for a reader.
        try:
            kill(move.arriving, b)
            lose_the_destinations_notice(move)
            fresh = rig.vm(SMALL, name=move.vm.name).boot(b)
            wait_until(lambda: b.vms()[move.vm.name].state == "running", "b to admit it")
            move.go_on()
            assert_only_one_runs(move, fresh)
        finally:
            if disk == "hangs":
                reader = os.open(draft, os.O_RDONLY | os.O_NONBLOCK)
                draft.unlink()
                happens(lambda: "disk" not in b.status(move.id).waiting_for, 5)
                os.close(reader)


@pytest.mark.parametrize("disk", ["sound", "full", "old"])
def test_a_boot_that_the_destination_has_seen_outlasts_its_agent(rig, a, b, disk):
    """The new VMM has run the VM and exited, all while the agent was up."""
    with Staged(rig, a, b) as move:
        move.reach("given-up").cut_off()
        kill(move.arriving, b)
        await_the_failure(move)
        wait_until(lambda: "migration ended" in b.log.read_text(), "the record")
        old = (record := b.config["state_dir"] / f"{move.id}.migration").read_bytes()
        if disk == "full":
            fill(b.config["state_dir"], None)
        lose_the_destinations_notice(move)
        fresh = rig.vm(SMALL, name=move.vm.name).boot(b)
        wait_until(lambda: b.status(move.id).has_namesake, "b to note it")
        kill(fresh, b)
        b.kill()
        if disk == "old":
            record.write_bytes(old)
        b.start()
        move.go_on()
        now = a.wait(move.id, lambda now: now.outcome or "has run" in now.waiting_for)
        assert not now.outcome and not move.leaving.events("resumed")


@pytest.mark.parametrize("until", ["postcopy", "the end"])
def test_a_boot_on_a_third_host_and_a_move_to_the_destination(rig, a, b, until):
    with Staged(rig, a, b) as move, contextlib.closing(Relay(c := rig.host("c"), b)) as path:
        move.reach("given-up").cut_off()
        kill(move.arriving, b)
        await_the_failure(move)
        vm = rig.vm(SMALL, name=move.vm.name)
        vm.boot(c)
        fresh = vm.expect(b)
        if until == "postcopy":
            path.hold(final_memory)
        c.migrate(vm.name, path, 0)
        fresh.wait("resumed")
        move.go_on()
        now = a.wait(move.id, lambda now: now.outcome or "has run" in now.waiting_for)
        assert not now.outcome and not move.leaving.events("resumed")
