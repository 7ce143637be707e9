"""A VM moves only to a QEMU that has its images open, or copies of them, whatever their names."""

import os
import shutil

import pytest
from qemu.versions import QEMU
from rig import wait_until
from support.counting import Counting
from support.images import drive, holds_the_write, image, move, write
from support.qemu.images import NO_COPY, REPLACED, on_base, overlay, run
from support.qemu.machines import assert_moves, assert_stays, pair

pytestmark = pytest.mark.heavy


def template(rig, name, pattern="0x5A"):
    file = image(rig, name=name)
    run("qemu-io", "-c", f"write -P {pattern} 0 64k", file)
    return file


@pytest.mark.parametrize("update", ["rename", "link"])
def test_a_vm_stays_while_the_name_of_its_base_stands_for_another_file(rig, a, b, qemu, update):
    old, new = template(rig, "old"), template(rig, "new", "0x11")
    base = rig.directory / "base"

    def publish(file):
        (os.link if update == "rename" else os.symlink)(file, f"{base}.next")
        os.replace(f"{base}.next", base)

    publish(old)
    options = drive(overlay(rig, overlay(rig, base, "middle")))
    leaving = Counting(rig, a, qemu, *options)
    publish(new)
    refusing = Counting(rig, b, qemu, *options, incoming=True)
    assert_stays(a, b, leaving, REPLACED)

    refusing.process.kill()
    wait_until(lambda: not b.vms(), "that QEMU to go")
    publish(old)
    arriving = Counting(rig, b, qemu, *options, incoming=True)
    assert move(a, b) == "completed" and holds_the_write(arriving)


@pytest.mark.parametrize("change", ["rebase", "resize"])
def test_it_stays_if_the_destination_has_waited_through_offline_work(rig, a, b, qemu, change):
    top = overlay(rig, template(rig, "old", "0x11"))
    Counting(rig, b, qemu, *drive(top), incoming=True)
    if change == "rebase":
        overlay(rig, template(rig, "new"))
    else:
        run("qemu-img", "resize", top, "3G")
    leaving = Counting(rig, a, qemu, *drive(top))
    what = "new.qcow2" if change == "rebase" else 3 << 30
    assert_stays(a, b, leaving, f"{what} at the source")


def test_it_stays_if_the_destinations_own_base_has_other_data(rig, a, b, qemu):
    top = overlay(rig, template(rig, "base"))
    leaving, _ = pair(rig, a, b, qemu, drive(top), on_base(top, template(rig, "own", "0x11")))
    assert_stays(a, b, leaving, NO_COPY)


@pytest.mark.parametrize("there", ["copied", "renamed", "set-aside", "moved-to-other-storage"])
def test_it_moves_to_the_same_base_in_another_place(rig, a, b, qemu, there):
    base, other = template(rig, "base"), rig.directory / "other"
    top = overlay(rig, base)
    Counting(rig, a, qemu, *drive(top))
    if there == "copied":
        shutil.copy(base, other)
    elif there == "moved-to-other-storage":
        other = shutil.copy2(base, other).replace(base)
    else:
        base.rename(other)
    if there == "set-aside":
        template(rig, "base", "0x11")
    arriving = Counting(rig, b, qemu, *on_base(top, other), incoming=True)
    assert_moves(a, b, arriving)
    assert holds_the_write(arriving)


@pytest.mark.parametrize("is_current", [False, True], ids=["outdated", "current"])
def test_it_moves_to_a_copy_of_its_disk_only_if_that_has_every_write(rig, a, b, qemu, is_current):
    """The write lies where no sample is taken."""
    file, copy = rig.directory / "disk", rig.directory / "copy"
    run("truncate", "-s", "2G", file)

    def start(host, disk):
        options = "-drive", f"file={disk},format=raw,if=virtio,id=disk"
        return Counting(rig, host, qemu, *options, incoming=host is b)

    leaving = start(a, file)
    if is_current:
        write(leaving, "1M")
    run("cp", file, copy)
    arriving = start(b, copy)
    if not is_current:
        write(leaving, "1M")
    assert move(a, b) == ("completed" if is_current else "failed")
    assert is_current or NO_COPY in arriving.log.read_text()
    assert holds_the_write(arriving if is_current else leaving, "1M")


def test_an_update_of_the_firmwares_file_is_no_obstacle(rig, a, b, qemu):
    flash = rig.directory / "flash"
    options = "-drive", f"file={flash},format=raw,if=pflash,readonly=on", "-S"
    for host in (a, b):
        flash.unlink(missing_ok=True)
        flash.write_bytes(host.name.encode().ljust(1 << 16))
        Counting(rig, host, qemu, *options, incoming=host is b)
    assert move(a, b) == "completed"


@pytest.mark.parametrize("older", ["adapter", "agent"])
def test_the_last_release_takes_no_vm_whose_base_was_replaced(rig, a, b, programs, older):
    if older == "agent":
        assert b.stop() == 0
        b.agent = programs["released"] / "pageferry-agent"
        b.start()
    else:
        b.programs = programs["released"]
    base = template(rig, "base")
    options = drive(overlay(rig, base))
    leaving = Counting(rig, a, QEMU, *options)
    template(rig, "new", "0x11").replace(base)
    Counting(rig, b, QEMU, *options, incoming=True)
    assert_stays(a, b, leaving, REPLACED)
    assert holds_the_write(leaving)


def test_a_chain_of_images_moves_to_the_released_adapter_and_back(rig, a, b, qemu, programs):
    b.programs = programs["released"]
    options = drive(overlay(rig, template(rig, "base")))
    pair(rig, a, b, qemu, options, options)
    assert move(a, b) == "completed"
    back = Counting(rig, a, qemu, *options, incoming=True)
    b.wait("db1")
    assert move(b, a) == "completed" and holds_the_write(back)
