"""A VM moves only onto its own volumes, by whatever path the destination reaches them."""

import json
import os
import shutil
import subprocess

import pytest
from ceph import Ceph
from qemu.versions import QEMU, VERSIONS, program
from rig import wait_until
from rig.process import Process
from rig.units import MiB
from support.counting import Counting
from support.images import finish, holds_the_write, in_precopy, move, write
from support.known import known_issue, the_known_issue
from support.qemu.hanging_reads import HangingReads
from support.qemu.images import NO_COPY, run

pytestmark = pytest.mark.heavy

LACKS_WRITES = "lacks the VM's last writes"
UNSAMPLED = 128 * 1024  # In an image of 16 MiB.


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


def served(rig, name, export, format="raw"):
    run("qemu-img", "create", "-f", format, file := rig.directory / name, "32M")
    os.truncate(file, 32 * MiB)
    socket, ready = file.with_suffix(".sock"), file.with_suffix(".pid")
    server = ["qemu-nbd", "-fraw", "-te4", "-x", export, "-k", socket, "--pid-file", ready, file]
    rig.adopt(Process([*server, "--discard=unmap"], rig.directory / "storage.log"))
    wait_until(ready.exists, "the storage")
    url = f"nbd+unix:///{export}?socket={socket}"
    return "-drive", f"file={url},format={format},if=virtio,id=disk"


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


def test_an_nbd_export_without_a_name_needs_the_last_write_of_an_earlier_host(rig, a, b):
    ours, theirs = (served(rig, name, export="") for name in ("ours", "theirs"))
    write(Counting(rig, b, QEMU, *ours))
    Counting(rig, a, QEMU, *ours, incoming=True)
    assert move(b, a) == "completed"
    refusing = Counting(rig, b, QEMU, *theirs, incoming=True)
    assert move(a, b) == "failed" and LACKS_WRITES in refusing.log.read_text()


@pytest.mark.parametrize("version", VERSIONS)
def test_a_namesake_with_an_older_qcow2_is_refused(rig, a, b, version):
    qemu = program(version, rig.programs)
    ours, theirs = (served(rig, name, "db1", "qcow2") for name in ("ours", "theirs"))
    leaving = Counting(rig, a, qemu, *ours)
    for offset in range(0, 20 * MiB, MiB):
        write(leaving, offset)
    shutil.copyfile(rig.directory / "ours", rig.directory / "theirs")
    assert leaving.human('qemu-io disk "write -P 1 100k 4k"') == ""
    refusing = Counting(rig, b, qemu, *theirs, incoming=True)
    assert move(a, b) == "failed" and LACKS_WRITES in refusing.log.read_text()
    Counting(rig, b, qemu, *ours, incoming=True)
    assert move(a, b) == "completed"


def test_a_newer_copy_of_a_file_needs_a_write_between_the_samples(rig, a, b):
    for file in (ours := rig.directory / "ours"), (theirs := rig.directory / "theirs"):
        file.write_bytes(bytes(16 * MiB))
    write(Counting(rig, a, QEMU, *raw(ours)), UNSAMPLED)
    later = ours.stat().st_mtime + 1
    os.utime(theirs, (later, later))
    refusing = Counting(rig, b, QEMU, *raw(theirs), incoming=True)
    assert move(a, b) == "failed" and LACKS_WRITES in refusing.log.read_text()
    shutil.copyfile(ours, theirs)
    arriving = Counting(rig, b, QEMU, *raw(theirs), incoming=True)
    assert move(a, b) == "completed" and holds_the_write(arriving, UNSAMPLED)


def test_a_volume_is_its_own_after_any_change_and_while_the_sources_reads_hang(rig, a, b):
    own = served(rig, "ours", export="")
    storage = HangingReads(rig.directory / "ours.sock")
    leaving = Counting(rig, a, QEMU, *raw(f"nbd+unix:///?socket={storage.socket},discard=unmap"))
    for offset in range(0, 8 * MiB, MiB):
        write(leaving, offset)
    for change in "write -z 0 4k", "write -zu 1M 1M", "discard 2M 1M", "write 3145738 9", "flush":
        assert leaving.human(f'qemu-io disk "{change}"') == ""
    storage.hang()
    arriving = Counting(rig, b, QEMU, *own, incoming=True)
    assert move(a, b) == "completed" and holds_the_write(arriving, 7 * MiB)


def test_a_volume_that_was_plugged_in_is_told_from_another(rig, a, b):
    def node(name):
        served(rig, name, export="")
        (way := rig.directory / "way").unlink(missing_ok=True)
        way.symlink_to(f"{name}.sock")
        server = {"type": "unix", "path": str(way)}
        return {"driver": "nbd", "node-name": "disk", "server": server}

    device = {"driver": "virtio-blk-pci", "drive": "disk", "id": "plugged", "addr": "5"}
    leaving = Counting(rig, a, QEMU)
    leaving.monitor.execute("blockdev-add", node("ours"))
    write(leaving)
    leaving.monitor.execute("device_add", device)
    options = "-blockdev", json.dumps(node("theirs")), "-device", json.dumps(device)
    refusing = Counting(rig, b, QEMU, *options, incoming=True)
    assert move(a, b) == "failed" and LACKS_WRITES in refusing.log.read_text()


@known_issue("a network volume without an identity passes for another if the VM has not written it")
def test_nbd_exports_without_names_are_told_apart_before_any_write(rig, a, b):
    ours, theirs = (served(rig, name, export="") for name in ("ours", "theirs"))
    with open(rig.directory / "ours", "r+b") as file:
        file.write(b"\x5a" * 65536)
    Counting(rig, a, QEMU, *ours)
    arriving = Counting(rig, b, QEMU, *theirs, incoming=True)
    outcome = move(a, b)
    with the_known_issue():
        assert outcome == "failed" or holds_the_write(arriving)


def test_a_volume_that_was_filled_while_its_vm_waited_to_boot_moves(rig, a, b):
    options = served(rig, "ours", export="")
    vm = Counting(rig, a, QEMU, *options, "-S")
    with open(rig.directory / "ours", "r+b") as file:
        file.write(b"\x5a" * 16 * MiB)
    vm.monitor.execute("cont")
    vm.await_counting()
    Counting(rig, b, QEMU, *options, incoming=True)
    assert move(a, b) == "completed"


def test_a_copy_of_an_image_that_was_cut_short_and_grown_again_is_accepted(rig, a, b):
    (ours := rig.directory / "ours").write_bytes(bytes(16 * MiB))
    vm = Counting(rig, a, QEMU, *raw(ours))
    write(vm, 12 * MiB)
    for size in 8 * MiB, 32 * MiB:
        vm.monitor.execute("block_resize", {"device": "disk", "size": size})
    Counting(rig, b, QEMU, *raw(shutil.copy2(ours, rig.directory / "theirs")), incoming=True)
    assert move(a, b) == "completed"
