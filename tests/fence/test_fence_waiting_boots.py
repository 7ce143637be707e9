"""A QEMU that was started with -S has read its images' tables, which a run elsewhere outdates."""

import subprocess

import pytest
import support.qemu.fence_stops
from qemu.versions import QEMU
from support.counting import Counting
from support.fence.locks import is_refused
from support.fence.waiting_boots import unlocked
from support.fenced import end
from support.qemu.fence import move_on
from support.qemu.fence_boots import create
from support.qemu.fence_stops import assert_is_stale, stopped

pytestmark = pytest.mark.heavy
directory = support.qemu.fence_stops.directory


@pytest.fixture(params=["image", "directory"])
def image(request, rig):
    if request.param == "directory":
        request.getfixturevalue("directory")
    return create(rig.directory / "disk.qcow2")


def test_it_loses_nothing_that_was_flushed_meanwhile(rig, a, b, qemu, image):
    vm, other = stopped(rig, a, qemu, *unlocked(image)), Counting(
        rig, b, qemu, *unlocked(image), "-S"
    )
    vm.monitor.execute("cont")
    for command in "write -P 1 0 512", "flush":
        vm.human(f'qemu-io virtio0 "{command}"')
    end(vm)
    if not is_refused(lambda: other.monitor.execute("cont")):
        for command in "write -P 2 512 512", "flush":  # It fills the cluster with what it reads.
            other.human(f'qemu-io virtio0 "{command}"')
    other.process.signal(15)
    other.process.wait()
    assert subprocess.run(["qemu-io", "-r", "-c", "read -P 1 0 512", image]).returncode == 0
    Counting(rig, rig.host("c"), qemu, *unlocked(image)).await_counting()


def test_an_image_that_is_plugged_in_as_it_waits_counts_too(rig, a, b, image):
    vm, other = stopped(rig, a, QEMU, *unlocked(image)), Counting(rig, b, QEMU, "-S")
    other.human(f"drive_add 0 file={image},if=none,id=d,file.locking=off")
    other.monitor.execute("device_add", {"driver": "virtio-blk-pci", "drive": "d"})
    vm.monitor.execute("cont")
    end(vm)
    assert_is_stale(other)


def test_a_standby_on_raw_disks_may_follow_the_vm(rig, a, b, image):
    standby = Counting(rig, b, QEMU, *unlocked(image, "raw"), "-S")
    end(stopped(rig, a, QEMU, *unlocked(image, "raw")))
    standby.monitor.execute("cont")
    standby.await_counting()


def test_without_a_run_it_moves_and_starts(rig, a, b, image):
    Counting(rig, a, QEMU, *unlocked(image), "-S")
    end(Counting(rig, rig.host("c"), QEMU, *unlocked(image), "-S"))
    (vm := move_on(rig, a, b, QEMU, unlocked(image))).monitor.execute("cont")
    vm.await_counting()


def test_one_that_never_runs_below_a_snapshot_makes_nothing_stale(rig, a, b):
    base, top = create(rig.directory / "base.qcow2"), rig.directory / "top.qcow2"
    subprocess.run(["qemu-img", "create", "-qfqcow2", "-Fqcow2", "-b", base, top], check=True)
    vm = stopped(rig, a, QEMU, "-drive", f"file={top},if=virtio")
    end(Counting(rig, b, QEMU, *unlocked(base), "-S"))
    vm.monitor.execute("cont")
    vm.await_counting()
