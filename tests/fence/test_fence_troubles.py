"""Storage that is in trouble since before a move leaves the VM running."""

import subprocess

import pytest
import support.fence.basics
from support import own_tmpfs
from support.fence.basics import moved, on_storage
from support.fence.waits import await_hang
from support.fenced import end, why_no_fence
from support.fleets import happens
from support.staging import SMALL, Staged

pytestmark = pytest.mark.heavy
storage = support.fence.basics.storage


def test_a_move_waits_for_writes_that_hang_before_it_pauses_the_vm(rig, storage, a, b):
    switch = on_storage(rig, storage, a, "frozen")
    with Staged(rig, a, b) as move:
        move.reach("precopy")
        switch.touch()
        move.go_on()
        await_hang(switch)
        assert not happens(lambda: move.leaving.events("paused"), 0.5)
        switch.unlink()
        move.assert_moves()


def test_a_directory_with_room_for_no_data_costs_only_the_fence(rig, a, b, monkeypatch):
    monkeypatch.setenv("PAGEFERRY_FENCE", str(folder := own_tmpfs(rig, 1 << 16)))
    subprocess.run(["cp", "/dev/zero", folder / "filler"], capture_output=True)
    (vm := rig.vm(SMALL)).boot(a)
    assert "No space left" in why_no_fence(a, vm.name)
    end(moved(vm, a, b))
    rig.vm(SMALL, name=vm.name).boot(rig.host("c"))
