"""A QEMU that may not run the VM writes nothing to its disks."""

import fcntl
import shutil
import struct
import subprocess

import pytest
import support.qemu.fence_stops
from libvirt import Cloud, VirshError
from qemu.versions import QEMU
from rig import RigError, wait_until
from support.counting import Counting
from support.fence.basics import on_storage
from support.fence.changes import assert_boot_is_refused, drive
from support.fence.exits import SHARED, export, shut_down, write
from support.fence.waiting_boots import unlocked
from support.fenced import loaded
from support.qemu.fence import move_on
from support.qemu.fence_boots import create, make_look_in_use
from support.qemu.fence_stops import assert_is_stale, domain_with_a_directory, stopped

pytestmark = pytest.mark.heavy
directory = support.qemu.fence_stops.directory


@pytest.fixture
def image(rig):
    """With a bitmap, which QEMU stores as it closes it."""
    file = create(rig.directory / "disk.qcow2")
    subprocess.run(["qemu-img", "bitmap", "--add", file, "backup"], check=True)
    return file


def stale_copy(rig, a, b, qemu, image):
    """Returns it, and what the true VM has made of the image since."""
    write(stale := stopped(rig, a, qemu, *unlocked(create(image))), 1, "0 64k")
    bitmap = {"node": "virtio0", "name": "backup", "persistent": True}
    stale.monitor.execute("block-dirty-bitmap-add", bitmap)  # A stored one would keep the boot off.
    write(stopped(rig, b, qemu, *unlocked(image)), 2, "64k 512k")
    return stale, image.read_bytes()


def test_a_stale_copy_does_not_close_them(rig, a, b, qemu, image):
    stale, before = stale_copy(rig, a, b, qemu, image)
    shut_down(stale)
    assert image.read_bytes() == before


def test_nor_write_them_at_a_command(rig, a, b, qemu, image):
    stale, before = stale_copy(rig, a, b, qemu, image)
    with pytest.raises(RigError, match="this copy is stale"):
        stale.monitor.execute("blockdev-snapshot-internal-sync", {"device": "virtio0", "name": "s"})
    for command in "savevm", "drive_del virtio0":
        assert "this copy is stale" in stale.human(command)
    assert image.read_bytes() == before


def test_nor_at_a_resize_or_for_an_export(rig, a, b, qemu, image):
    stale, before = stale_copy(rig, a, b, qemu, image)
    assert "this copy is stale" in stale.human("block_resize virtio0 2M")
    with pytest.raises(RigError, match="this copy is stale"):
        stale.monitor.execute("block_resize", {"device": "virtio0", "size": 2 << 20})
    with pytest.raises(RigError, match="this copy is stale"):
        export(rig, stale)
    assert image.read_bytes() == before


ENDLESS_STREAM = {"device": "virtio0", "speed": 1}


def overlay(rig):
    base, top = create(rig.directory / "base"), rig.directory / "top"
    # A stop wakes a job for one more chunk of 512 KiB, whatever its speed.
    subprocess.run(["qemu-io", "-ctruncate 8M", "-cwrite -q 0 8M", base], check=True)
    subprocess.run(["qemu-img", "create", "-qfqcow2", "-Fqcow2", "-b", base, top], check=True)
    return top


@pytest.mark.parametrize("writer", ["a job from before the stop", "an export from after it"])
def test_no_boot_comes_beside_a_stopped_guest_whose_qemu_writes(rig, a, b, qemu, writer):
    top = overlay(rig)
    (vm := Counting(rig, a, qemu, *unlocked(top), *SHARED)).await_counting()
    if "job" in writer:
        vm.monitor.execute("block-stream", ENDLESS_STREAM)
    vm.monitor.execute("stop")
    if "export" in writer:
        export(rig, vm)
    assert_boot_is_refused(rig, b, *unlocked(top))
    vm.human("block_job_cancel virtio0" if "job" in writer else "nbd_server_stop")
    wait_until(lambda: not is_reserved(top), "the reservation to end")
    stopped(rig, b, qemu, *unlocked(top))


def is_reserved(image):
    with open(image) as file:
        asked = struct.pack("hhqqq", fcntl.F_WRLCK, 0, 0, 0, 0)
        return fcntl.fcntl(file, fcntl.F_OFD_GETLK, asked)[0] != fcntl.F_UNLCK


def test_one_that_comes_all_the_same_ends_the_writing(rig, a, b, qemu):
    """The boot meets no lock, since it runs on a copy of the image. Its mark is copied back."""
    options = *unlocked(top := overlay(rig)), *SHARED
    writing = export(rig, vm := stopped(rig, a, qemu, *options))
    subprocess.run(writing, check=True)
    vm.monitor.execute("block-stream", ENDLESS_STREAM)
    stopped(rig, b, QEMU, *unlocked(copy := shutil.copy2(top, rig.directory / "copy")), *SHARED)
    shutil.copystat(copy, top)
    wait_until(lambda: not vm.monitor.execute("query-block-exports"), "the export to close")
    assert subprocess.run(writing).returncode != 0
    wait_until(lambda: vm.monitor.execute("query-jobs")[0]["status"] == "paused", "the pause")


@pytest.mark.parametrize("has_moved", [False, True], ids=["stopped", "arrived so"])
def test_a_resize_outdates_the_tables_of_a_boot_that_waits(rig, a, b, qemu, has_moved):
    options = unlocked(create(rig.directory / "disk.qcow2"))
    vm = stopped(rig, a, qemu, *options)
    if has_moved:
        vm = move_on(rig, a, rig.host("c"), qemu, options)
    waiting = Counting(rig, b, qemu, *options, "-S")
    vm.monitor.execute("block_resize", {"device": "virtio0", "size": 2 << 30})
    assert_is_stale(waiting)
    vm.monitor.execute("cont")
    vm.await_counting()


def test_a_fresh_one_does(rig, a, qemu, directory, image):
    vm = stopped(rig, a, qemu, *unlocked(image))
    for command in "block_resize virtio0 2M", "savevm s", "delvm s":
        assert vm.human(command) == ""
    shut_down(vm)
    assert b"in-use" not in subprocess.check_output(["qemu-img", "info", image])


@pytest.mark.parametrize("trouble", ["failing", "hanging"])
def test_one_that_has_locked_them_needs_no_directory_for_that(rig, a, directory, image, trouble):
    switch = on_storage(rig, directory, a, trouble)
    vm = stopped(rig, a, QEMU, *drive(image))
    switch.touch()
    assert vm.human("savevm s") == ""
    shut_down(vm)
    assert b"in-use" not in subprocess.check_output(["qemu-img", "info", image])


@pytest.mark.parametrize("kind", ["bitmap", "lazy refcounts"])
def test_no_boot_opens_them_beside_a_stopped_guest(rig, a, b, qemu, directory, image, kind):
    if kind == "lazy refcounts":
        command = ["qemu-img", "create", "-qfqcow2", "-olazy_refcounts=on", image, "1M"]
        subprocess.run(command, check=True)
    write(vm := stopped(rig, a, qemu, *unlocked(image)), 1, "0 64k")
    before = image.read_bytes()
    assert_boot_is_refused(rig, b, *unlocked(image), "-S")
    assert image.read_bytes() == before
    shut_down(vm)
    stopped(rig, b, qemu, *unlocked(image))


def test_nor_in_a_blackout(rig, a, b, directory, image):
    with loaded(rig, a, b, QEMU, drive(image)) as (_, arriving, move, relay):
        assert_boot_is_refused(rig, rig.host("c"), *drive(image), "-S")
        relay.release()
        assert b.wait(move).outcome == "completed"
    (bitmap,) = arriving.monitor.execute("query-block")[0]["inserted"]["dirty-bitmaps"]
    assert not bitmap.get("inconsistent")


def test_a_restore_is_refused_before_it_takes_them(rig):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    domain, twin = domain_with_a_directory(rig, cloud)
    alpha.virsh("create", domain.xml())
    alpha.virsh("save", "db1", saved := cloud.storage / "saved")
    before = make_look_in_use(own := domain.disk)
    domain.fields["disk"] = twin
    beta.virsh("create", domain.xml())
    with pytest.raises(VirshError, match="would run twice"):
        alpha.virsh("restore", saved)
    assert own.read_bytes() == before
