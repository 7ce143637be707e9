"""A full XFS refuses to rewrite an attribute, although the guest's image needs no more room."""

import errno
import os
import shutil
import subprocess

import pytest
from libvirt import Cloud, Move, VirshError
from qemu.versions import QEMU
from rig import RigError, wait_until
from rig.units import MiB
from support.bare_domains import firmware_only
from support.counting import Counting
from support.fenced import end, loaded, refusal_of_a_boot, why_no_fence

pytestmark = pytest.mark.heavy
ATTRIBUTE = "user.pageferry.fence"


@pytest.fixture
def image(rig):
    if not shutil.which("mkfs.xfs") or not os.path.exists("/dev/loop-control"):
        pytest.skip("this machine has no mkfs.xfs, or no loop devices")
    (folder := rig.directory / "images").mkdir()
    (volume := rig.directory / "volume").touch()
    os.truncate(volume, 300 * MiB)
    subprocess.run(["mkfs.xfs", "-q", volume], check=True)
    subprocess.run(["mount", "-o", "loop", volume, folder], check=True)
    (folder / "disk").write_bytes(b"\1" * MiB)
    yield folder / "disk"
    subprocess.run(["umount", "--lazy", folder], check=True)


def drive(image, more=""):
    return ["-drive", f"file={image},format=raw,if=virtio{more}"]


def fill_the_storage_of(image):
    """Returns the file that has taken all the room."""
    with open(neighbour := image.with_name("neighbour"), "ab", 0) as file:
        for step in 16 * MiB, MiB, 64 << 10, 4 << 10:
            with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
                while True:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, step)
    return neighbour


def test_a_vm_boots_and_moves_and_is_marked_once_there_is_room(rig, a, b, image):
    (earlier := Counting(rig, a, QEMU, *drive(image))).await_counting()
    end(earlier), wait_until(lambda: not a.vms(), "its exit")
    neighbour, old_mark = fill_the_storage_of(image), os.getxattr(image, ATTRIBUTE)
    Counting(rig, a, QEMU, *drive(image)).await_counting()
    arriving = Counting(rig, b, QEMU, *drive(image), incoming=True)
    assert a.wait(a.migrate("db1", b).id).outcome == "completed"
    arriving.await_counting()
    wait_until(lambda: os.strerror(errno.ENOSPC) in why_no_fence(b, "db1"), "the listing")
    assert os.getxattr(image, ATTRIBUTE) == old_mark
    neighbour.unlink()
    wait_until(lambda: os.getxattr(image, ATTRIBUTE) != old_mark, "the mark of its run")


def test_a_move_completes_if_the_storage_fills_in_its_pause(rig, a, b, image):
    with loaded(rig, a, b, QEMU, drive(image)) as (_, arriving, move, relay):
        fill_the_storage_of(image)
        relay.release()
        assert a.wait(move).outcome == "completed"
    arriving.await_counting()
    assert "another VMM has locked" in refusal_of_a_boot(rig, rig.host("c"), QEMU, *drive(image))


def test_a_boot_is_refused_if_it_would_leave_a_saved_state_fresh(rig, a, b, image):
    with loaded(rig, a, b, QEMU, drive(image)) as (leaving, *_):
        end(leaving)
        fill_the_storage_of(image)
        assert "No space left" in refusal_of_a_boot(rig, rig.host("c"), QEMU, *drive(image))


def test_a_boot_is_refused_if_it_would_leave_a_stopped_guest_fresh(rig, a, b, image):
    options = drive(image, ",file.locking=off")
    (stopped := Counting(rig, a, QEMU, *options)).await_counting()
    stopped.monitor.execute("stop")
    second = Counting(rig, b, QEMU, *options, "-S")
    fill_the_storage_of(image)
    with pytest.raises(RigError, match="No space left"):
        second.monitor.execute("cont")
    stopped.monitor.execute("cont")
    stopped.await_counting()


def domain_on(cloud, image):
    """Private memory makes its moves QEMU's."""
    source = f"<source file='{image}'><seclabel model='dac' relabel='no'/></source>"
    disk = f"<disk type='file'><driver type='raw'/>{source}<target dev='vda'/></disk>"
    return firmware_only(cloud, mib=64, memory="private", devices=disk)


def test_qemus_own_migration_of_a_domain_completes(rig, image):
    cloud = Cloud(rig, qemu_user="root")
    alpha, beta = cloud.hosts("alpha", "beta")
    domain = domain_on(cloud, image)
    fill_the_storage_of(image)
    Move(domain, alpha, beta).succeed()
    assert beta.state("db1") == "running (migrated)"


@pytest.mark.parametrize("qemu_user, mount_option", [("root", "strictatime"), (None, "relatime")])
def test_a_saved_domain_is_restored_only_once_its_run_can_be_marked(
    rig, image, qemu_user, mount_option
):
    subprocess.run(["mount", "-o", f"remount,{mount_option}", image.parent], check=True)
    image.chmod(0o666)
    cloud = Cloud(rig, qemu_user=qemu_user) if qemu_user else Cloud(rig)
    alpha, _ = cloud.hosts("alpha", "beta")
    domain_on(cloud, image)
    alpha.virsh("save", "db1", saved := cloud.storage / "saved")
    neighbour, refusals = fill_the_storage_of(image), []
    for _ in range(3):
        try:
            alpha.virsh("restore", saved)
            alpha.virsh("destroy", "db1")
        except VirshError as error:
            refusals.append(str(error))
        neighbour.unlink(missing_ok=True)
        image.read_bytes()  # As a backup does.
    assert len(refusals) == 2, "the saved state has to run exactly once"
    assert "No space left" in refusals[0] and "this copy is stale" in refusals[1]


def test_a_domain_that_was_restored_paused_runs_only_once_that_can_be_marked(rig, image):
    cloud = Cloud(rig, qemu_user="root")
    alpha, beta = cloud.hosts("alpha", "beta")
    domain = domain_on(cloud, image)
    alpha.virsh("save", "db1", saved := cloud.storage / "saved")
    alpha.virsh("restore", "--paused", saved)
    neighbour = fill_the_storage_of(image)
    with pytest.raises(VirshError, match="No space left"):
        alpha.virsh("resume", "db1")
    Move(domain, alpha, beta).fail()
    neighbour.unlink()
    alpha.virsh("resume", "db1")
    alpha.virsh("destroy", "db1")
    with pytest.raises(VirshError, match="this copy is stale"):
        alpha.virsh("restore", saved)


def test_a_domain_is_saved_only_once_its_state_can_be_marked(rig, image):
    cloud = Cloud(rig, qemu_user="root")
    alpha, _ = cloud.hosts("alpha", "beta")
    domain_on(cloud, image)
    neighbour = fill_the_storage_of(image)
    with pytest.raises(VirshError, match="No space left"):
        alpha.virsh("save", "db1", saved := cloud.storage / "saved")
    assert alpha.state("db1").startswith("running")
    neighbour.unlink()
    alpha.virsh("save", "db1", saved)
    alpha.virsh("restore", saved)
    alpha.virsh("destroy", "db1")
    with pytest.raises(VirshError, match="this copy is stale"):
        alpha.virsh("restore", saved)
