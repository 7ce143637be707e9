"""A writer that keeps no mark makes a paused copy stale, by the image's time of modification."""

import os
import subprocess
import time

import pytest
from qemu.versions import QEMU
from rig import wait_until
from support.fenced import loaded

pytestmark = pytest.mark.heavy


@pytest.fixture
def image(rig):
    subprocess.run(
        ["qemu-img", "create", "-qfqcow2", file := rig.directory / "disk", "8M"], check=True
    )
    return file


def drive(image):
    return ["-drive", f"file={image},format=qcow2,if=virtio"]


def write_later(image):
    time.sleep(1.3)  # The storage may date the VM's own last write a second late.
    subprocess.run(["qemu-io", "-c", "write -q 0 64k", image], check=True)


def assert_is_refused(vm):
    def is_refused():
        return "has been written" in vm.log.read_text()

    wait_until(lambda: is_refused() or vm.status() == "running", "the fence's answer")
    assert is_refused() and vm.status() != "running"


def test_a_source_does_not_resume(rig, a, b, image):
    with loaded(rig, a, b, QEMU, drive(image)) as (leaving, _, move, _):
        write_later(image)
        a.cli("cancel", move)
        assert_is_refused(leaving)


def test_a_destination_resumes_only_once_the_mark_is_removed(rig, a, b, image):
    with loaded(rig, a, b, QEMU, drive(image)) as (_, arriving, _, relay):
        write_later(image)
        relay.release()
        assert_is_refused(arriving)
        os.removexattr(image, "user.pageferry.fence")
        arriving.await_counting()


def test_a_shareable_image_may_be_written(rig, a, b):
    (image := rig.directory / "raw").write_bytes(bytes(1 << 20))
    options = "-drive", f"file={image},format=raw,if=virtio"
    options += "-global", "virtio-blk-device.share-rw=on"
    with loaded(rig, a, b, QEMU, options) as (_, arriving, _, relay):
        write_later(image)
        relay.release()
        arriving.await_counting()


@pytest.mark.parametrize("ending", ["completed", "cancelled"])
def test_a_stopped_guests_qemu_may_write_after_a_long_pause(rig, a, b, image, ending):
    with loaded(rig, a, b, QEMU, drive(image), is_stopped=True) as (*vms, move, relay):
        time.sleep(1.3)
        image.chmod(0o640)  # As libvirt does, which changes only the file's ctime.
        relay.release() if ending == "completed" else a.cli("cancel", move)
        host, vm = (b, vms[1]) if ending == "completed" else (a, vms[0])
        assert host.wait(move).outcome == ending
    assert vm.human("savevm s") == ""
    vm.monitor.execute("cont")
    vm.await_counting()
