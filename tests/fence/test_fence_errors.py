"""Storage that has a mark, and fails. Nothing starts that could not make the other copies stale."""

import pytest
import support.fence.basics
from qemu.versions import QEMU
from rig import RigError, wait_until
from support.counting import Counting
from support.fence.basics import moved, on_storage
from support.fenced import end, why_no_fence
from support.staging import SMALL, Staged

pytestmark = pytest.mark.heavy
storage = support.fence.basics.storage
troubles = pytest.mark.parametrize("trouble", ["full", "read-only", "failing"])


@troubles
def test_a_resume_waits_for_it_and_says_so(rig, storage, a, b, trouble):
    switch = on_storage(rig, storage, b, trouble)
    with Staged(rig, a, b) as move:
        move.reach("loaded")
        switch.touch()
        move.go_on()
        b.wait(move.id, lambda now: now.outcome or "cannot be used" in now.waiting_for)
        assert not move.arriving.events("resumed")
        switch.unlink()
        move.assert_moves()
        wait_until(lambda: not a.vms(), "the source's VMM to exit")
    moved(move.vm, b, a)


def test_a_source_resumes_once_it_is_back(rig, storage, a, b):
    switch = on_storage(rig, storage, a, "failing")
    with Staged(rig, a, b) as move:
        move.reach("loaded")
        switch.touch()
        end(move.arriving)
        a.wait(move.id, lambda now: now.outcome or "to resume the VM" in now.waiting_for)
        assert not move.leaving.await_event("resumed", timeout=1)
        switch.unlink()
        move.assert_stays("failed")


@troubles
def test_a_vm_whose_pause_cannot_be_marked_runs_on(rig, storage, a, b, trouble):
    switch = on_storage(rig, storage, a, trouble)
    with Staged(rig, a, b) as move:
        move.reach("precopy")
        switch.touch()
        assert "cannot be used" in move.assert_stays("failed").reason


@pytest.mark.parametrize(
    "trouble, has_mark",
    [("full", True), ("read-only", True), ("failing", True), ("failing", False)],
)
def test_a_boot_fails_until_it_is_back(rig, storage, a, b, trouble, has_mark):
    vm = rig.vm(SMALL)
    if has_mark:
        end(vm.boot(a))
    (switch := on_storage(rig, storage, b, trouble)).touch()
    with pytest.raises(RigError, match="cannot be used"):
        rig.vm(SMALL, name=vm.name).boot(b)
    switch.unlink()
    rig.vm(SMALL, name=vm.name).boot(b)
    assert why_no_fence(b, vm.name) == ""


def test_a_stopped_guest_needs_only_to_read_it(rig, a, disk):
    switch = on_storage(rig, rig.directory / "disk.qcow2", a, "full")
    (vm := Counting(rig, a, QEMU, *disk)).await_counting()
    vm.monitor.execute("stop")
    switch.touch()
    vm.monitor.execute("cont")
    vm.await_counting()


def test_a_guest_runs_only_once_the_mark_on_its_image_is_flushed(rig, a, b, monkeypatch):
    (image := rig.directory / "disk").touch()
    monkeypatch.setenv("PAGEFERRY_GUEST_DISK", str(image))
    (switch := on_storage(rig, image, b, "slow to flush")).touch()
    with Staged(rig, a, b) as move:
        move.reach("loaded").go_on()
        b.wait(move.id, lambda now: now.outcome or switch.with_suffix(".met").exists())
        assert not move.arriving.events("resumed")
        switch.unlink()
        move.assert_moves()


def test_a_vm_that_resumed_on_read_only_storage_moves_once_that_is_mended(rig, storage, a, b):
    switch = on_storage(rig, storage, a, "read-only")
    with Staged(rig, a, b) as move:
        move.reach("pause")
        switch.touch()
        move.go_on()
        assert "cannot be used" in move.assert_stays("failed").reason
    switch.unlink()
    moved(move.vm, a, rig.host("c"))
