"""A VM moves only onto its own volumes, by whatever path the destination reaches them."""

import os
import subprocess

import pytest
from ceph import Ceph
from qemu.versions import QEMU
from rig import wait_until
from rig.process import Process
from support.counting import Counting
from support.images import finish, holds_the_write, in_precopy, move, write
from support.known import known_issue, the_known_issue
from support.qemu.images import NO_COPY

pytestmark = pytest.mark.heavy


def assert_moves_only_to_its_own(rig, a, b, here, other, own, why):
    write(leaving := Counting(rig, a, QEMU, *here))
    refusing = Counting(rig, b, QEMU, *other, incoming=True)
    refused = a.wait(a.migrate("db1", b).id)
    assert refused.outcome == "failed" and why in refused.reason + refusing.log.read_text()
    leaving.await_counting()

    refusing.process.kill()
    wait_until(lambda: not b.vms(), "that QEMU to go")
    arriving = Counting(rig, b, QEMU, *own, incoming=True)
    assert move(a, b) == "completed" and holds_the_write(arriving)


def raw(file):
    return "-drive", f"file={file},format=raw,if=virtio,id=disk"


def served(rig, name, export):
    (file := rig.directory / name).write_bytes(bytes(1 << 20))
    socket, ready = file.with_suffix(".sock"), file.with_suffix(".pid")
    server = ["qemu-nbd", "-fraw", "-te4", "-x", export, "-k", socket, "--pid-file", ready, file]
    rig.adopt(Process(server, rig.directory / "storage.log"))
    wait_until(ready.exists, "the storage")
    return raw(f"nbd+unix:///{export}?socket={socket}")


def test_nbd_exports_are_told_apart(rig, a, b):
    here, other = served(rig, "ours", "ours"), served(rig, "theirs", "theirs")
    (link := rig.directory / "link").symlink_to("ours.sock")
    own = raw(f"nbd+unix:///ours?socket={link}")
    assert_moves_only_to_its_own(rig, a, b, here, other, own, "nbd:theirs instead of nbd:ours")


def test_rbd_images_are_told_apart_by_their_ids(rig, a, b):
    ceph = Ceph(rig)
    for name in "ours", "theirs":
        ceph.create_image(name)
    here, other = ceph.drive("ours", "id=disk"), ceph.drive("theirs", "id=disk")
    (link := rig.directory / "link").symlink_to(ceph.conf)
    own = [word.replace(str(ceph.conf), str(link)) for word in here]
    assert_moves_only_to_its_own(rig, a, b, here, other, own, "another volume than the VM: rbd-id:")


@pytest.fixture
def twins(tmp_path):
    """Two files with one inode number, as on two hosts that were installed alike."""
    files = [tmp_path / name / "disk" for name in ("one", "other")]
    for file in files:
        file.parent.mkdir()
        subprocess.run(["mount", "-ttmpfs", "none", file.parent], check=True)
        file.write_bytes(bytes(1 << 20))
    assert os.stat(files[0]).st_ino == os.stat(files[1]).st_ino
    yield files
    subprocess.run(["umount", "--lazy", *(file.parent for file in files)], check=True)


def test_files_with_one_inode_number_on_two_file_systems_are_told_apart(rig, a, b, twins):
    here, other = map(raw, twins)
    assert_moves_only_to_its_own(rig, a, b, here, other, here, "nor an exact copy")


@pytest.fixture
def loop_devices(tmp_path):
    if not os.path.exists("/dev/loop-control"):
        pytest.skip("this machine has no loop devices")
    devices = []
    for file in tmp_path / "ours", tmp_path / "theirs":
        file.write_bytes(bytes(1 << 20))
        devices.append(
            subprocess.check_output(["losetup", "-f", "--show", file], text=True).strip()
        )
    yield devices
    subprocess.run(["losetup", "--detach", *devices], check=True)


def test_loop_devices_of_one_size_are_told_apart(rig, a, b, loop_devices):
    here, other = map(raw, loop_devices)
    assert_moves_only_to_its_own(rig, a, b, here, other, here, "has other data than the source's")


def test_a_device_without_an_identity_may_be_reached_as_its_file(rig, a, b, loop_devices, tmp_path):
    here, other, own = map(raw, [loop_devices[0], tmp_path / "theirs", tmp_path / "ours"])
    assert_moves_only_to_its_own(rig, a, b, here, other, own, "has other data than the source's")


def test_a_newer_file_is_no_copy_of_one_that_was_written_in_precopy(rig, a, b):
    for file in (ours := rig.directory / "ours"), (theirs := rig.directory / "theirs"):
        file.write_bytes(bytes(1 << 20))
    leaving = Counting(rig, a, QEMU, *raw(ours))
    arriving = Counting(rig, b, QEMU, *raw(theirs), incoming=True)
    in_precopy(a, b)
    write(leaving)
    later = ours.stat().st_mtime + 1  # A touch may come within the same tick of the clock.
    os.utime(theirs, (later, later))
    a.switch_over("db1")
    assert finish(a, b) == "failed" and NO_COPY in arriving.log.read_text()
    leaving.await_counting()


@known_issue("a network volume without an identity passes for any other of its size")
def test_nbd_exports_without_names_are_told_apart(rig, a, b):
    write(Counting(rig, a, QEMU, *served(rig, "ours", export="")))
    arriving = Counting(rig, b, QEMU, *served(rig, "theirs", export=""), incoming=True)
    outcome = a.wait(a.migrate("db1", b).id).outcome
    with the_known_issue():
        assert outcome == "failed" or holds_the_write(arriving)
