"""A boot that the fence refuses has not opened the disks, which QEMU might have "repaired"."""

import re
import subprocess

import pytest
import test_qemu_fence_stops
from counting import Counting
from images import unfenced_drive
from libvirt import Cloud, VirshError
from qemu.versions import QEMU
from test_qemu_fence import move_on
from test_qemu_fence_stops import domain_with_a_directory

pytestmark = pytest.mark.heavy
directory = test_qemu_fence_stops.directory
DIRTY_BYTE = 79  # Of a qcow2's header. With lazy refcounts it is set while the image is in use.


def make_look_in_use(image):
    with open(image, "r+b") as file:
        file.seek(DIRTY_BYTE)
        file.write(b"\1")
    return image.read_bytes()


def create(image):
    subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", image, "1M"], check=True)
    return image


def test_under_pageferry_run(rig, a, b, qemu, directory):
    image = create(rig.directory / "disk.qcow2")
    options = "-drive", f"file={image},if=virtio,file.locking=off"
    standing_by = Counting(rig, b, qemu, *options, "-S")
    (vm := Counting(rig, a, qemu, *options)).await_counting()
    standing_by.process.kill()
    standing_by.process.wait()
    before = make_look_in_use(image)
    assert standing_by.start_again().wait() == 5
    assert "would run twice" in standing_by.log.read_text()
    assert image.read_bytes() == before
    vm.await_counting()


@pytest.mark.parametrize("agent", ["runs", "is down"])
def test_nor_has_one_that_only_the_agent_refuses(rig, a, b, agent):
    image = create(rig.directory / "disk.qcow2")
    options = unfenced_drive(image)
    first = Counting(rig, a, QEMU, *options)
    (vm := move_on(rig, a, b, QEMU, options)).await_counting()
    assert vm.human("drive_del virtio0") == ""  # As if the storage had no locks.
    before = make_look_in_use(image)
    if agent == "is down":
        a.kill()
    assert first.start_again().wait() == 5
    assert image.read_bytes() == before


WAYS = {
    "drive": "-drive file={},format=qcow2,if=virtio,file.locking=off",
    "as libvirt does": "-blockdev file,node-name=f,filename={},locking=off,auto-read-only=on "
    "-blockdev qcow2,node-name=d,file=f -device virtio-blk-pci,drive=d",
}


@pytest.mark.parametrize("way", WAYS)
def test_nor_has_one_that_only_the_mark_on_its_image_refuses(rig, a, b, qemu, way):
    image = create(rig.directory / "disk.qcow2")
    options = [word.format(image) for word in WAYS[way].split()]
    first = Counting(rig, a, qemu, *options)
    move_on(rig, a, b, qemu, options).await_counting()
    before = make_look_in_use(image)
    a.kill()
    assert first.start_again().wait() == 5
    assert image.read_bytes() == before


def test_nor_has_a_second_one_on_the_same_host(rig, a):
    image = create(rig.directory / "disk.qcow2")
    vm = Counting(rig, a, QEMU, *unfenced_drive(image))
    vm.await_counting()
    assert vm.human("drive_del virtio0") == ""
    before = make_look_in_use(image)
    assert vm.start_again().wait() == 5
    assert "has already attached" in vm.log.read_text() and image.read_bytes() == before


def test_under_libvirt(rig):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    domain, twin = domain_with_a_directory(rig, cloud)
    domain.boot(alpha)
    domain.fields["disk"] = create(twin)
    domain.template.write_text(re.sub("type=.raw.", "type='qcow2'", domain.template.read_text()))
    before = make_look_in_use(twin)
    with pytest.raises(VirshError, match="would run twice"):
        beta.virsh("create", domain.xml())
    assert twin.read_bytes() == before
