"""A source knows where a VM went, however its move has ended."""

import os

import pytest
from rig import RigError, wait_until
from support import assert_runs_on
from support.boot_guard.basics import await_no_notice
from support.boot_guard.boots_after_the_handover import lose_the_ledger
from support.boot_guard.stale_copies import strand_at_the_source
from support.boots import assert_no_boot
from support.fence.basics import moved
from support.handover.second_attempt import kill
from support.relay import nothing
from support.staging import SMALL, Staged
from support.tenant import Tenant

pytestmark = pytest.mark.heavy

STRANGER = 4242


def assert_no_second_copy(rig, vm, source, running):
    """A supervisor starts the VM again, once no open move stands in its way."""
    await_no_notice(source)
    with pytest.raises(RigError, match="would run twice.* and runs there"):
        rig.vm(SMALL, name=vm.name).boot(source)
    assert_runs_on(running)


def test_no_boot_of_a_vm_that_has_arrived_though_it_was_abandoned(rig, a, b):
    with Staged(rig, a, b) as move:
        strand_at_the_source(move)
        wait_until(lambda: a.cli("abandon", move.id, "--yes").returncode == 0, "it", every=0.2)
        move.go_on()
        wait_until(lambda: "b has it" in a.status(move.id).reason, "a to hear that b has the VM")
        wait_until(lambda: not a.vms(), "the source's VMM to exit")
        assert_no_second_copy(rig, move.vm, a, move.arriving)


def test_no_boot_of_a_vm_whose_arrival_has_yet_to_be_recorded(rig, a, b):
    disk = b.config["state_dir"]
    with Staged(rig, a, b) as move:
        move.reach("postcopy")
        wait_until((disk / f"{move.id}.migration").exists, "the move's first record")
        os.mkfifo(disk / "migration.draft")  # The next write of a record hangs.
        try:
            move.relay.hold(nothing)
            b.wait(move.id, lambda now: "the disk here" in now.waiting_for)
            lose_the_ledger(move, "the host reboots")
            move.go_on()
            assert_no_second_copy(rig, move.vm, a, move.arriving)
        finally:
            b.kill()


def test_no_boot_of_a_vm_whose_earlier_move_has_ended_late(rig, a, b):
    c = rig.host("c")
    with Staged(rig, a, b) as move:
        move.reach("finish").cut_off()
        kill(move.leaving, a)
        assert b.wait(move.id).outcome == "completed"
        moved(move.vm, b, a)
        on_c = moved(move.vm, a, c)
        move.go_on()
        assert a.wait(move.id).outcome == "completed"
        assert_no_second_copy(rig, move.vm, a, on_c)


def test_no_boot_of_a_vm_whose_name_a_stranger_has_claimed(rig, b):
    a, vm = rig.host("a", {"local.vmm_users": [STRANGER]}), rig.vm(SMALL)
    vm.boot(a)
    on_b = moved(vm, a, b)
    await_no_notice(a)
    assert b.stop() == 0
    assert not Tenant(rig, STRANGER, vm.memory, name=vm.name).start().attach(a)
    b.start()
    wait_until(lambda: vm.name in b.vms(), "the VM to attach again")
    assert a.stop() == 0
    a.start()
    assert_no_second_copy(rig, vm, a, on_b)


def test_a_vm_that_is_lost_on_its_way_back_still_counts_as_away(rig, a, b):
    """Its source could take it back. The link stands for the VM's earlier move from b."""
    with Staged(rig, a, b) as move:
        went = f"0 {a.endpoint.address}:{a.endpoint.urgent_port} a\nask 0123456789abcdef"
        os.symlink(went, f"{b.vmm_socket}.left/{move.vm.name}")
        move.reach("postcopy").cut_off()
        kill(move.arriving, b)
        assert b.wait(move.id).outcome == "lost"
        assert_no_boot(rig, move, b, "would run twice")
