"""Every known way to run a VM twice, on hosts that share storage, and what has to run."""

import contextlib
import os
import shutil
import subprocess
from types import SimpleNamespace

import pytest
import support.fence.basics
from fake_vmm import FakeVmm
from rig import RigError, wait_until
from support import assert_healthy, assert_runs_on
from support.boot_guard.stale_copies import (
    load_all_unheard,
    strand_at_the_destination,
    strand_at_the_source,
)
from support.fence.basics import ATTRIBUTE, assert_never_runs, boot, locked, moved, on_storage
from support.fenced import end, why_no_fence
from support.fleets import happens
from support.handover.second_attempt import assert_another_vmm_takes_it, kill, kill_both, take_back
from support.released import taken_from
from support.staging import SMALL, Staged
from support.wire import Stage

impatient = support.fence.basics.impatient
storage = support.fence.basics.storage

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("then", ["runs on", "stops"])
def test_a_boot_on_a_third_host(rig, storage, a, b, then):
    with Staged(rig, a, b) as move:
        load_all_unheard(move)
        kill(move.leaving, a)
        fresh = boot(rig, move, rig.host("c"))
        if then == "stops":
            end(fresh)
        move.go_on()
        assert_never_runs(move, b, move.arriving)
        b.abandon(move.id)
        assert move.arriving.ending() == "discarded"


def test_a_boot_that_leaves_no_note(rig, storage, a, b):
    (folder := rig.directory / "container").mkdir()
    with Staged(rig, a, b) as move:
        load_all_unheard(move)
        a.kill()
        end(move.leaving)
        end(boot(rig, move, SimpleNamespace(name="a", vmm_socket=folder / "vmm.sock", wrapper=[])))
        a.start()
        move.go_on()
        assert_never_runs(move, b, move.arriving)


@pytest.mark.parametrize("copy", ["source", "destination"])
def test_a_boot_elsewhere_beside_a_paused_vmm(rig, storage, a, b, copy):
    with Staged(rig, a, b) as move:
        load_all_unheard(move)
        end(boot(rig, move, rig.host("c")))
        if copy == "source":
            a.cli("cancel", move.id)
            assert_never_runs(move, a, move.leaving)
        else:
            move.go_on()
            assert_never_runs(move, b, move.arriving)


def test_a_boot_before_the_state_is_saved(rig, storage, a, b):
    with Staged(rig, a, b) as move:
        move.reach("pause")
        with pytest.raises(RigError, match="would run twice"):
            boot(rig, move, rig.host("c"))
        move.assert_moves()


@pytest.mark.parametrize("point", ["postcopy", "the end"])
def test_a_boot_once_the_vm_runs_at_its_destination(rig, storage, a, b, point):
    with Staged(rig, a, b) as move:
        move.reach("postcopy")
        if point == "the end":
            move.assert_moves()
        with pytest.raises(RigError, match="would run twice: another VMM has locked"):
            boot(rig, move, a if point == "the end" else rig.host("c"))
        move.go_on()
        assert b.wait(move.id).outcome == "completed"
        end(move.arriving)
        assert_runs_on(boot(rig, move, rig.host("d")))


def test_a_wrong_take_over(rig, storage, a, b):
    with Staged(rig, a, b) as move:
        strand_at_the_destination(move)
        end(move.leaving)
        words = "take-over", move.id, "--source-is-powered-off"
        wait_until(lambda: b.cli(*words).returncode == 0, "the take-over", every=0.3)
        assert_never_runs(move, b, move.arriving)


@pytest.mark.parametrize("then", ["runs on", "stops"])
def test_a_wrong_take_back(rig, storage, a, b, then):
    with Staged(rig, a, b) as move:
        strand_at_the_source(move)
        if then == "stops":
            end(move.arriving)
        take_back(move)
        assert_never_runs(move, a, move.leaving)


def test_a_wrong_retry(rig, storage, a, b):
    with Staged(rig, a, b) as move:
        kill_both(move)
        end(boot(rig, move, rig.host("c")))
        second = move.vm.expect(b)
        a.retry(move.id)
        assert_never_runs(move, b, second)


def test_a_cancel_in_the_pause_is_not_refused(rig, storage, a, b):
    with Staged(rig, a, b) as move:
        a.cancel(move.reach("loaded").id)
        move.assert_stays("cancelled")
        moved(move.vm, a, rig.host("c"))


def test_nor_a_true_retry(rig, storage, a, b):
    with Staged(rig, a, b) as move:
        kill_both(move)
        assert_another_vmm_takes_it(move)


def test_nor_a_true_take_back(rig, storage, a, b):
    with Staged(rig, a, b) as move:
        move.reach("given-up").cut_off()
        b.kill()
        end(move.arriving)
        take_back(move)
        move.assert_stays("failed")


def test_nor_a_true_take_over(rig, storage, a, b):
    with Staged(rig, a, b) as move:
        load_all_unheard(move)
        a.kill()
        end(move.leaving)
        words = "take-over", move.id, "--source-is-powered-off"
        wait_until(lambda: b.cli(*words).returncode == 0, "the take-over", every=0.3)
        move.arriving.wait("resumed")
        assert_healthy(move.arriving)


def test_an_operator_can_overrule_it(rig, storage, a, b):
    with Staged(rig, a, b) as move:
        load_all_unheard(move)
        end(boot(rig, move, rig.host("c")))
        move.go_on()
        assert_never_runs(move, b, move.arriving)
        (file,) = storage.iterdir()
        os.removexattr(file, ATTRIBUTE) if file.name == "disk" else file.unlink()
        assert b.wait(move.id).outcome == "completed"
        assert_healthy(move.arriving)


@pytest.mark.parametrize("point", ["precopy", "loaded"])
def test_storage_that_goes_costs_only_the_fence(rig, storage, a, b, point):
    with Staged(rig, a, b) as move:
        move.reach(point)
        shutil.rmtree(storage)
        move.assert_moves()
        wait_until(lambda: "No such file" in why_no_fence(b, move.vm.name), "the listing")
        end(move.arriving)
        assert_runs_on(boot(rig, move, rig.host("c")))


@pytest.mark.parametrize(
    "trouble, since",
    [
        ("full", "the boot"),
        ("read-only", "the boot"),
        ("without locks", "the boot"),
        ("without locks", "the pause"),
    ],
)
def test_nor_does_storage_that_keeps_no_mark_or_lock_cost_more(rig, storage, a, b, trouble, since):
    switches = [on_storage(rig, storage, host, trouble) for host in (a, b)]
    for switch in switches if since == "the boot" else []:
        switch.touch()
    with Staged(rig, a, b) as move:
        move.reach("loaded")
        for switch in switches:
            switch.touch()
        move.assert_moves()
        wait_until(lambda: why_no_fence(b, move.vm.name), "the listing")
        wait_until(lambda: not a.vms(), "the source's VMM to exit")
    moved(move.vm, b, a)


@pytest.mark.parametrize("trouble", ["full", "read-only", "without locks"])
def test_storage_that_can_be_read_still_shows_a_later_run(rig, storage, a, b, trouble):
    switch = on_storage(rig, storage, b, trouble)
    with Staged(rig, a, b) as move:
        load_all_unheard(move)
        end(boot(rig, move, rig.host("c")))
        switch.touch()
        move.go_on()
        assert_never_runs(move, b, move.arriving)


def test_storage_that_hangs_is_waited_for(rig, storage, a, b):
    switch = on_storage(rig, storage, b, "hanging")
    with Staged(rig, a, b) as move:
        move.reach("loaded")
        switch.touch()
        move.go_on()
        assert not happens(lambda: move.arriving.events("resumed"), 3)
        switch.unlink()
        move.assert_moves()


def test_a_destination_whose_storage_hangs_does_not_hold_the_source_up(rig, storage, a, b):
    switch = on_storage(rig, storage, b, "hanging")
    with Staged(rig, a, b) as move:
        move.reach("state")
        switch.touch()
        move.go_on()
        assert not happens(lambda: move.arriving.events("loaded"), 1)
        a.cli("cancel", move.id)
        move.assert_stays("cancelled")
        assert move.arriving.ending() == "discarded"


@pytest.mark.parametrize("copy", ["source", "destination"])
def test_a_lock_that_passes_costs_only_time(rig, storage, a, b, copy):
    with Staged(rig, a, b) as move:
        move.reach("loaded")
        with locked(storage):
            a.cli("cancel", move.id) if copy == "source" else move.go_on()
            assert not happens(
                lambda: move.leaving.events("resumed") + move.arriving.events("resumed"), 5
            )
        move.assert_stays("cancelled") if copy == "source" else move.assert_moves()


@pytest.mark.parametrize("held_by", ["the storage", "a lock"])
def test_a_destination_that_is_killed_at_the_fence_never_ran_the_vm(rig, storage, a, b, held_by):
    switch = on_storage(rig, storage, b, "hanging")
    with Staged(rig, a, b) as move:
        move.reach("given-up")
        with locked(storage) if held_by == "a lock" else contextlib.nullcontext():
            if held_by == "the storage":
                switch.touch()
            move.relay.let_hear(source=Stage.HANDED_OVER, destination=Stage.LOST)
            assert not happens(lambda: move.arriving.events("resumed"), 2)
            end(move.arriving)
        move.assert_stays("failed")


def test_a_copy_of_the_storage_refuses_nothing(rig, storage, a, b):
    """As a backup that is restored, or a template that VMs are cloned from."""
    vm = rig.vm(SMALL)
    vm.boot(a)
    moved(vm, a, b)
    subprocess.run(["cp", "-a", storage, rig.directory / "backup"], check=True)
    end(moved(vm, b, a))
    shutil.rmtree(storage)
    (rig.directory / "backup").rename(storage)
    wait_until(lambda: not a.vms(), "the agent to notice")
    (fresh := rig.vm(SMALL, name=vm.name)).boot(a)
    moved(fresh, a, b)


def test_a_vm_goes_through_hosts_and_vmms_of_the_last_release(rig, storage, programs, a, b):
    vm = rig.vm(SMALL)
    with taken_from(rig, programs["released"]):
        old_host, old_command = rig.host("c"), rig.vm(SMALL).command
    at = next(i for i, word in enumerate(vm.command) if str(word).endswith("pageferry-guest"))
    guests = {"today": vm.command[at], "released": old_command[at]}
    vm.boot(here := a)
    for there, library in [
        (b, "released"),
        (old_host, "today"),
        (a, "today"),
        (old_host, "released"),
        (b, "today"),
    ]:
        vm.command[at] = guests[library]
        moved(vm, here, there)
        here = there
        assert why_no_fence(here, vm.name) == ""


def test_a_fence_is_listed(rig, storage, a):
    (vm := rig.vm(SMALL)).boot(a)
    assert why_no_fence(a, vm.name) == ""
    assert "no fence" not in a.cli("list", "--vms").stdout + a.cli("check").stdout


def test_and_so_is_the_lack_of_one(rig, a):
    (vm := rig.vm(SMALL)).boot(a)
    assert "no disk image" in why_no_fence(a, vm.name)
    assert f"{vm.name} has no fence" in a.cli("list", "--vms").stdout
    assert f"{vm.name} has no fence" in a.cli("check").stdout


def test_or_a_vmm_that_tells_of_none(a):
    assert FakeVmm(bytes(4096)).attach(a)
    assert "has not told of one" in why_no_fence(a, "fake")
