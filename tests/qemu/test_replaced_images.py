"""A guest stays on its writable image when another file takes that image's name. QEMU opens an
image again by its name as it lets go of it, and as it takes it back."""

import shutil

import pytest
from support.counting import Counting
from support.images import drive, finish, holds_the_write, image, in_precopy, move, write

pytestmark = pytest.mark.heavy


def test_a_vm_that_is_refused_in_the_pause_keeps_its_image(rig, a, b, qemu):
    backup = shutil.copy(file := image(rig), rig.directory / "backup")
    write(leaving := Counting(rig, a, qemu, *drive(file)))
    Counting(rig, b, qemu, *drive(file), incoming=True)
    in_precopy(a, b)
    backup.replace(file)
    a.switch_over("db1")
    assert finish(a, b) == "failed"
    leaving.await_counting()
    write(leaving, "1M")
    assert holds_the_write(leaving) and holds_the_write(leaving, "1M")


def test_a_replaced_image_is_found_in_the_pause_if_the_description_has_no_room(rig, a, b, qemu):
    (folder := rig.directory.joinpath(*["long" * 50] * 10)).mkdir(parents=True)
    options = []
    for number in range(10):
        (file := folder / f"disk{number}").write_bytes(bytes(1 << 20))
        name = "disk" if number == 9 else file.name
        options += ["-drive", f"file={file},format=raw,if=virtio,id={name}"]
    backup = shutil.copy(file, rig.directory / "backup")
    write(leaving := Counting(rig, a, qemu, *options))
    backup.replace(file)
    refusing = Counting(rig, b, qemu, *options, incoming=True)
    assert move(a, b) == "failed"
    assert "was replaced after the VM had opened it" in refusing.log.read_text()
    assert holds_the_write(leaving)


def test_a_replaced_image_can_be_inserted_anew(rig, a, qemu):
    (old := rig.directory / "cd").write_bytes(bytes(1 << 20))
    (new := rig.directory / "new").write_bytes(b"\x5A" * (1 << 20))
    vm = Counting(rig, a, qemu, "-drive", f"file={old},format=raw,media=cdrom,id=disk")
    new.replace(old)
    assert not holds_the_write(vm)
    assert vm.human(f"change disk {old} raw") == ""
    assert holds_the_write(vm)
