"""A boot that the fence refuses has not opened the disks, which QEMU might have "repaired"."""

import re

import pytest
import support.qemu.fence_stops
from libvirt import Cloud, VirshError
from qemu.versions import QEMU
from support.counting import Counting
from support.images import unfenced_drive
from support.qemu.fence import move_on
from support.qemu.fence_boots import WAYS, create, make_look_in_use
from support.qemu.fence_stops import domain_with_a_directory

pytestmark = pytest.mark.heavy
directory = support.qemu.fence_stops.directory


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
