"""Disks that are hard to compare."""

import os
import shutil

import pytest
from counting import Counting
from known import known_issue, the_known_issue
from qemu.versions import QEMU
from test_qemu_disks import drive, holds_the_write, image
from test_qemu_images import on_base, overlay, run
from test_qemu_machines import assert_moves, pair

pytestmark = pytest.mark.heavy


def test_disks_without_ids_are_not_told_apart_by_the_order_of_the_options(rig, a, b, qemu):
    disks, other = [], ["-device", "virtio-rng-pci,addr=9"]
    for n in range(2):
        file = image(rig, name=f"disk{n}")
        disks += ["-blockdev", f"qcow2,node-name=n{n},file.driver=file,file.filename={file}"]
        disks += ["-device", f"ide-hd,drive=n{n},bus=ide.{n}"]
    _, arriving = pair(rig, a, b, qemu, disks + other, other + disks)
    assert_moves(a, b, arriving)


@known_issue("images are compared as files, and not by what the guest reads")
@pytest.mark.parametrize("case", ["published again", "converted"])
def test_a_vm_moves_onto_a_base_with_the_same_data(rig, a, b, case):
    run(
        "qemu-io", "-c", "write 512k 64k", "-c", "write -P 1 0 64k", base := image(rig, name="base")
    )
    top, other = overlay(rig, base), rig.directory / "other"
    Counting(rig, a, QEMU, *drive(top))
    if case == "converted":
        run("qemu-img", "convert", "-O", "qcow2", base, other)
    else:
        os.utime(shutil.copy(base, other), (1, 1))
        other = other.replace(base)
    Counting(rig, b, QEMU, *on_base(top, other), incoming=True)
    ended = a.wait(a.migrate("db1", b).id)
    with the_known_issue():
        assert ended.outcome == "completed"


@known_issue("a qcow2's external data file is not compared")
def test_a_guest_keeps_its_base_though_the_data_file_was_replaced(rig, a, b):
    def with_data(name, pattern):
        data = rig.directory / f"{name}.raw"
        file = image(rig, "-o", f"data_file={data},data_file_raw=on", name=name)
        run("qemu-io", "-c", f"write -P {pattern} 0 64k", file)
        return file, data

    (base, old), (_, new) = with_data("base", "0x5A"), with_data("new", "0x11")
    leaving = Counting(rig, a, QEMU, *(options := drive(overlay(rig, base))))
    new.replace(old)
    arriving = Counting(rig, b, QEMU, *options, incoming=True)
    has_moved = a.wait(a.migrate("db1", b).id).outcome == "completed"
    with the_known_issue():
        assert holds_the_write(arriving if has_moved else leaving)
