"""A host that a fenced VM has left boots it after another host's loss, on its present image."""

import contextlib
import os
from pathlib import Path

import pytest
from qemu.versions import QEMU
from rig import wait_until
from support.counting import Counting
from support.fenced import end, refusal_of_a_boot
from support.images import drive, image, move
from support.known import known_issue, the_known_issue

pytestmark = pytest.mark.heavy


def snapshot(vm, device, new):
    vm.monitor.execute("blockdev-snapshot-sync", {"device": device, "snapshot-file": str(new)})


def mirror(vm, device, new):
    vm.monitor.execute("drive-mirror", {"device": device, "target": str(new), "sync": "full"})
    wait_until(lambda: vm.monitor.execute("query-block-jobs")[0]["ready"], "the job")
    vm.monitor.execute("block-job-complete", {"device": device})
    wait_until(lambda: not vm.monitor.execute("query-block-jobs"), "the pivot")


def list_disks(vm):
    """The fence does that at each `cont`."""
    vm.monitor.execute("stop"), vm.monitor.execute("cont")


def changed(rig, vm, change):
    """Returns the new image, once it has a mark."""
    change(vm, vm.monitor.execute("query-block")[0]["device"], new := rig.directory / "new")
    wait_until(lambda: "user.pageferry.fence" in os.listxattr(new), "the new image's mark")
    return new


def moved(rig, source, destination, disk):
    vm = Counting(rig, destination, QEMU, *drive(disk), incoming=True)
    assert move(source, destination) == "completed"
    wait_until(lambda: not source.vms(), "the source's QEMU to exit")
    wait_until(lambda: not list(source.directory.glob("*.moves/*")), "the notice to go")
    vm.await_counting()
    return vm


@pytest.mark.parametrize("change", [snapshot, mirror])
def test_a_failover_on_an_image_that_has_seen_no_move(rig, a, b, change):
    Counting(rig, a, QEMU, *drive(first := image(rig))).await_counting()
    new = changed(rig, vm := moved(rig, a, b, first), change)
    b.kill(), end(vm)
    Counting(rig, a, QEMU, *drive(new)).await_counting()


def test_no_boot_on_an_image_that_the_vm_had_left_before_its_departure(rig, a, b):
    Counting(rig, b, QEMU, *drive(first := image(rig))).await_counting()
    moved(rig, a, b, changed(rig, moved(rig, b, a, first), mirror))
    b.kill()
    assert "has not ruled that out" in refusal_of_a_boot(rig, a, QEMU, *drive(first))


def test_no_boot_on_an_image_that_the_vm_has_left_since_its_departure(rig, a, b):
    Counting(rig, a, QEMU, *drive(first := image(rig))).await_counting()
    vm = moved(rig, a, b, first)
    in_use = os.getxattr(first, "user.pageferry.fence")
    changed(rig, vm, mirror)
    wait_until(lambda: os.getxattr(first, "user.pageferry.fence") != in_use, "the old image's mark")
    b.kill()
    assert "has not ruled that out" in refusal_of_a_boot(rig, a, QEMU, *drive(first))


def left_while_out_of_reach(rig, a, b):
    """Returns the VM on `b`, its first image, and where that is meanwhile."""

    def has_tried():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # A thread has ended.
            threads = Path(f"/proc/{vm.process.pid}/task").iterdir()
            writers = (one for one in threads if (one / "comm").read_text() == "pf-left\n")
            return all("nanosleep" in (one / "wchan").read_text() for one in writers)

    Counting(rig, a, QEMU, *drive(first := image(rig))).await_counting()
    vm = moved(rig, a, b, first)
    os.rename(first, away := rig.directory / "away")  # As if its storage had failed.
    changed(rig, vm, mirror)
    wait_until(has_tried, "the try at the old image's mark")
    return vm, first, away


def test_no_boot_on_an_image_that_was_out_of_reach_as_the_vm_left_it(rig, a, b):
    _, first, away = left_while_out_of_reach(rig, a, b)
    in_use = os.getxattr(away, "user.pageferry.fence")
    os.rename(away, first)
    wait_until(lambda: os.getxattr(first, "user.pageferry.fence") != in_use, "the old image's mark")
    b.kill()
    assert "has not ruled that out" in refusal_of_a_boot(rig, a, QEMU, *drive(first))


@known_issue("only the QEMU that has left an image marks it as left")
def test_no_boot_on_an_image_that_was_out_of_reach_until_the_vm_had_moved_on(rig, a, b):
    _, first, away = left_while_out_of_reach(rig, a, b)
    moved(rig, b, c := rig.host("c"), rig.directory / "new")
    os.rename(away, first)
    c.kill()
    with the_known_issue():
        assert "would run twice" in refusal_of_a_boot(rig, a, QEMU, *drive(first))


def test_a_failover_on_an_image_that_a_stopped_guest_has_come_back_to(rig, a, b):
    def mirror_until_marked(new):
        before = os.getxattr(first, "user.pageferry.fence")
        mirror(vm, vm.monitor.execute("query-block")[0]["device"], new)
        wait_until(lambda: os.getxattr(first, "user.pageferry.fence") != before, "a new entry")

    Counting(rig, a, QEMU, *drive(first := image(rig))).await_counting()
    vm = moved(rig, a, b, first)
    mirror_until_marked(rig.directory / "new")
    vm.monitor.execute("stop")
    mirror_until_marked(first)
    b.kill(), end(vm)
    Counting(rig, a, QEMU, *drive(first)).await_counting()


def test_a_failover_on_the_image_that_a_cancelled_mirror_was_to_leave(rig, a, b):
    Counting(rig, a, QEMU, *drive(first := image(rig))).await_counting()
    vm = moved(rig, a, b, first)
    device = vm.monitor.execute("query-block")[0]["device"]
    job = {"device": device, "target": str(rig.directory / "new"), "sync": "full"}
    vm.monitor.execute("drive-mirror", job)
    wait_until(lambda: vm.monitor.execute("query-block-jobs")[0]["ready"], "the job")
    list_disks(vm)
    vm.monitor.execute("block-job-cancel", {"device": device})
    wait_until(lambda: not vm.monitor.execute("query-block-jobs"), "the job's end")
    list_disks(vm)
    b.kill(), end(vm)
    Counting(rig, a, QEMU, *drive(first)).await_counting()
