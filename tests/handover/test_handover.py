"""Exactly one side runs the VM, however a cancel races and whatever a disk says."""

import os
import shutil
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from rig import ApiError, procfs, wait_until
from support import assert_healthy, assert_moved, spec
from support.handover.basics import DISKS, copy_disk, put_back, return_with
from support.staging import BEFORE_HANDOVER, SMALL_STORM, Staged, await_pick_up, restart
from support.wire import Stage

AFTER_HANDOVER = ["resume", "postcopy"]


def open_memory(guest):
    """The guest's memory file. This keeps its pages alive, unless they are really freed."""
    return open(procfs.descriptors(guest.process.pid, "guest-memory")[0], "rb")


@pytest.mark.parametrize("side", "ab")
@pytest.mark.parametrize("point", BEFORE_HANDOVER)
@pytest.mark.parametrize("pages", ["4KiB", "2MiB"])
def test_an_accepted_cancel_keeps_the_vm_and_frees_the_destination(rig, a, b, pages, point, side):
    with Staged(rig, a, b, spec("16MiB", pages)) as move, open_memory(move.arriving) as memory:
        move.reach(point)
        # Huge pages are all allocated at the start, and small ones as they arrive.
        least = {"prepare": 0, "precopy": 1} if move.vm.backing != "hugetlb" else {}
        wait_until(
            lambda: os.fstat(memory.fileno()).st_blocks * 512 >= least.get(point, move.vm.memory),
            "the destination to hold memory",
        )
        getattr(move, side).cancel(move.id)

        assert "cancelled by an operator" in move.assert_stays("cancelled").reason
        assert b.wait(move.id).outcome == "cancelled"
        assert move.arriving.ending() == "discarded"
        wait_until(lambda: os.fstat(memory.fileno()).st_blocks == 0, "the memory to be freed")


@pytest.mark.parametrize(
    "point, side",
    [(point, side) for point in AFTER_HANDOVER for side in "ab"]
    + [("given-up", "a"), ("finish", "a")],
)
def test_a_cancel_after_the_handover_is_refused_with_the_reason(rig, a, b, point, side):
    with Staged(rig, a, b) as move:
        host = getattr(move.reach(point), side)
        with pytest.raises(ApiError, match="FAILED_PRECONDITION: .* has been handed over"):
            host.cancel(move.id)
        refusal = host.cli("cancel", move.vm.name)
        assert refusal.returncode != 0 and "handed over" in refusal.stderr
        move.assert_moves()


def try_to_cancel(host, migration):
    try:
        return bool(host.cancel(migration))
    except ApiError as refusal:
        assert refusal.code == "FAILED_PRECONDITION"
        return False


@pytest.mark.parametrize("sides", ["a", "b", "ab"])
def test_the_answer_to_a_cancel_that_races_with_the_handover_is_the_truth(rig, a, b, sides):
    for head_start_us in (0, 200, 500, 1000, 2000, 4000):
        with Staged(rig, a, b, spec("2MiB", "4KiB"), passes=0) as move:
            move.reach("loaded")
            with ThreadPoolExecutor() as pool:
                pool.submit(move.relay.let_hear, source=Stage.LOST)
                time.sleep(head_start_us / 1e6)
                answers = [pool.submit(try_to_cancel, getattr(move, s), move.id) for s in sides]
            if any(answer.result() for answer in answers):
                move.assert_stays("cancelled")
            else:
                move.assert_moves()


def ask_unheard(host, migration):
    with pytest.raises(ApiError, match="DEADLINE_EXCEEDED: .* The request stands"):
        host.cancel(migration)
    assert "to decide on the cancel" in host.status(migration).waiting_for


@pytest.mark.parametrize("side", "ab")
def test_a_cancel_outlives_both_agents_though_nobody_has_heard_it(rig, a, b, side):
    with Staged(rig, a, b) as move:
        move.reach("loaded").cut_off()
        if side == "a":
            a.cancel(move.id)
            a.wait(move.id)
        else:
            ask_unheard(b, move.id)
        for host in (a, b):
            host.kill()
            restart(host)
        move.assert_stays("cancelled")
        assert b.wait(move.id).outcome == "cancelled"
        assert move.arriving.ending() == "discarded"


def test_a_cancel_at_the_destination_outlives_its_agent_and_its_disk(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("loaded").cut_off()
        ask_unheard(b, move.id)
        b.kill()
        shutil.rmtree(b.config["state_dir"])
        b.start()
        move.assert_stays("cancelled")
        assert move.arriving.ending() == "discarded"


def test_a_cancel_that_crosses_the_handover_is_never_said_to_hold(rig, a, b):
    with Staged(rig, a, b) as move:
        said = move.reach("given-up").b.cli("cancel", move.id)
        assert (said.returncode, said.stdout) == (15, "") and "has not answered" in said.stderr
        move.assert_moves()


@pytest.mark.parametrize("point", ["state", "loaded", "given-up"])
def test_a_cancel_at_the_destination_never_destroys_the_only_copy(rig, a, b, point):
    with Staged(rig, a, b) as move:
        move.reach(point).leaving.process.kill()
        wait_until(lambda: not a.vms(), "the source to notice")
        said = b.cli("cancel", move.id)
        assert said.returncode != 0 and not said.stdout
        move.go_on()
        assert a.wait(move.id).outcome == b.wait(move.id).outcome == "completed"
        assert_healthy(move.arriving)


def test_a_destination_hears_of_a_cancel_though_the_vm_has_gone_elsewhere(rig, a, b):
    c = rig.host("c")
    with Staged(rig, a, b) as move, open_memory(move.arriving) as memory:
        move.reach("loaded").cut_off()
        a.cancel(move.id)
        a.wait(move.id)
        elsewhere = move.vm.expect(c)
        wait_until(lambda: a.vms()[move.vm.name].state == "running", "the VM to be free")
        a.migrate(move.vm.name, c)
        assert_moved(move.vm, a, c, move.leaving, elsewhere)
        a.kill()
        a.start()

        move.go_on()
        assert b.wait(move.id).outcome == "cancelled"
        wait_until(lambda: os.fstat(memory.fileno()).st_blocks == 0, "the memory to be freed")
        wait_until(lambda: not a.status(move.id).untold_destination, "the source to stop calling")


def test_a_resume_that_fails_at_the_destination_loses_nothing(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("loaded").arriving.ask("on", point="resume", action="fail")
        move.go_on()
        b.wait(move.id, lambda now: "keeps failing" in now.waiting_for)
        move.arriving.ask("on", point="resume", action="none")
        move.assert_moves()


def test_while_the_handover_is_unheard_neither_side_runs_the_vm(rig, a, b):
    with Staged(rig, a, b) as move:
        relay = move.reach("given-up").relay
        relay.closed_channels = ["urgent", "bulk"]
        timeouts = ("link.silence", "migration.peer_timeout", "migration.pause_timeout")
        for host in (a, b):
            host.kill()
        for host in (a, b):
            host.config |= dict(zip(timeouts, ("500ms", "100ms", "100ms")))
            restart(host)
        a.wait(move.id, lambda now: "out of reach" in now.waiting_for)
        b.wait(move.id, lambda now: "which host runs the VM" in now.waiting_for)
        assert not move.leaving.events("resumed") and not move.arriving.events("resumed")
        move.assert_moves()


@pytest.mark.parametrize(
    "guest, point", [("leaving", "pause"), ("leaving", "save"), ("arriving", "load")]
)
def test_a_vmm_that_fails_its_part_before_the_handover_leaves_the_vm_running(
    rig, a, b, guest, point
):
    with Staged(rig, a, b) as move:
        move.reach("precopy")
        getattr(move, guest).ask("on", point=point, action="fail")
        assert point in move.assert_stays("failed").reason
        assert move.arriving.ending() == "discarded"


@pytest.mark.parametrize("disk", DISKS)
@pytest.mark.parametrize("point", ["loaded", "given-up", "postcopy"])
def test_agents_that_return_with_bad_disks_find_out_the_truth(rig, a, b, point, disk):
    with Staged(rig, a, b, SMALL_STORM) as move:
        move.reach("precopy")
        old = {host: copy_disk(host) for host in (a, b)}
        move.reach(point)
        for host in (a, b):
            return_with(DISKS[disk], host, old[host])
        for host in (a, b):
            await_pick_up(host)
        move.assert_moves()
        assert a.stop() == 0  # Only then is its log whole.
        assert ("cannot save a migration" in a.log.read_text()) == (disk == "full")


@pytest.mark.parametrize("disk", DISKS)
def test_a_destination_with_a_bad_disk_still_knows_that_it_has_the_vm(rig, a, b, disk):
    with Staged(rig, a, b) as move:
        move.reach("precopy")
        old = copy_disk(b)
        move.reach("finish")
        return_with(DISKS[disk], b, old)
        move.assert_moves()


@pytest.mark.parametrize("disk", ["old", "empty", "damaged"])
def test_a_destination_that_has_forgotten_the_vm_never_sends_it_back(rig, a, b, disk):
    with Staged(rig, a, b) as move:
        move.reach("precopy")
        old = copy_disk(b)
        move.reach("postcopy")
        b.pause()
        move.arriving.process.kill()
        return_with(DISKS[disk], b, old)
        bystander = move.vm.expect(b)
        move.go_on()

        a.wait(move.id, lambda now: "no record" in now.waiting_for)
        assert not move.leaving.events("resumed")
        assert b.vms()[move.vm.name].state == "waiting" and not bystander.events("loaded")


def test_a_source_with_an_old_disk_does_not_take_up_a_migration_that_was_cancelled(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("loaded")
        old = copy_disk(a)
        a.cancel(move.id)
        move.assert_stays("cancelled")
        move.arriving.process.wait()
        return_with(put_back, a, old)
        assert a.wait(move.id).outcome == "cancelled"

        arriving = move.vm.expect(b)
        wait_until(lambda: a.vms()[move.vm.name].state == "running", "the VM to be free")
        a.migrate(move.vm.name, b)
        assert_moved(move.vm, a, b, move.leaving, arriving)
