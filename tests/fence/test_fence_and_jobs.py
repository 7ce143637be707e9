"""A backup or a mirror writes a disk that copies on read, so it has to pass the fence."""

import subprocess

import pytest
from qemu.versions import QEMU
from rig import RigError, wait_until
from support.counting import Counting
from support.fenced import end, refusal_of_a_boot

pytestmark = pytest.mark.heavy


@pytest.fixture
def top(rig):
    base, top = rig.directory / "base", rig.directory / "top"
    base.write_bytes(b"\7" * (8 << 20))
    subprocess.run(["qemu-img", "create", "-qfqcow2", "-Fraw", "-b", base, top], check=True)
    return top


def drive(top):
    unlocked = "file.locking=off,backing.file.locking=off"
    return "-drive", f"file={top},format=qcow2,if=virtio,copy-on-read=on,{unlocked}"


def stopped(rig, host, qemu, top):
    (vm := Counting(rig, host, qemu, *drive(top))).await_counting()
    vm.monitor.execute("stop")
    return vm


def test_a_stale_copy_starts_no_backup_or_mirror(rig, a, b, qemu, top):
    stale = stopped(rig, a, qemu, top)
    end(stopped(rig, b, qemu, top))
    before, copy = top.read_bytes(), str(rig.directory / "copy")
    stale.monitor.execute("blockdev-add", {"driver": "null-co", "node-name": "n", "size": 8 << 20})
    for job in "backup", "mirror":
        for command, target in (f"drive-{job}", copy), (f"blockdev-{job}", "n"):
            with pytest.raises(RigError, match="this copy is stale"):
                stale.monitor.execute(
                    command, {"device": "virtio0", "sync": "full", "target": target}
                )
        assert "this copy is stale" in stale.human(f"drive_{job} -f virtio0 {copy}")
    assert top.read_bytes() == before


def test_a_stopped_guests_backup_keeps_boots_off_until_it_ends(rig, a, b, top):
    vm = stopped(rig, a, QEMU, top)
    slow = {"device": "virtio0", "sync": "full", "target": str(rig.directory / "copy"), "speed": 1}
    vm.monitor.execute("drive-backup", slow)
    assert "would run twice" in refusal_of_a_boot(rig, b, QEMU, *drive(top))
    vm.monitor.execute("block-job-set-speed", {"device": "virtio0", "speed": 0})
    wait_until(lambda: not vm.monitor.execute("query-block-jobs"), "the backup to end")
    assert (rig.directory / "copy").stat().st_size >= 8 << 20
    vm.monitor.execute("cont")
    vm.await_counting()
