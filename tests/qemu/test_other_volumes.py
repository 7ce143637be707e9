"""A VM moves only onto its own volumes, by whatever path the destination reaches them."""

import os
import subprocess

import pytest
from ceph import Ceph
from qemu.versions import QEMU
from rig import wait_until
from rig.process import Process
from support.counting import Counting
from support.images import holds_the_write, move, write
from support.known import known_issue, the_known_issue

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


def test_nbd_exports_are_told_apart(rig, a, b):
    def served(name):
        (file := rig.directory / name).write_bytes(bytes(1 << 20))
        socket, ready = file.with_suffix(".sock"), file.with_suffix(".pid")
        server = ["qemu-nbd", "-fraw", "-te4", "-x", name, "-k", socket, "--pid-file", ready, file]
        rig.adopt(Process(server, rig.directory / "storage.log"))
        wait_until(ready.exists, "the storage")
        return raw(f"nbd+unix:///{name}?socket={socket}")

    here, other = served("ours"), served("theirs")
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


@known_issue("a volume without an identity passes for any other of its size")
def test_loop_devices_of_one_size_are_told_apart(rig, a, b, loop_devices):
    here, other = map(raw, loop_devices)
    write(Counting(rig, a, QEMU, *here))
    arriving = Counting(rig, b, QEMU, *other, incoming=True)
    outcome = a.wait(a.migrate("db1", b).id).outcome
    with the_known_issue():
        assert outcome == "failed" or holds_the_write(arriving)
