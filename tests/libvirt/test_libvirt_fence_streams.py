"""The fence of a suspended domain that QEMU's own stream carries to another QEMU."""

import os
import signal

import pytest
import support.fence.basics
import support.fenced
import support.libvirt.libvirt_11
from libvirt import Cloud, Move, VirshError
from libvirt.host import LibvirtHost
from rig import RigError, wait_until
from support.fence.locks import is_refused
from support.known import known_issue, the_known_issue
from support.libvirt.bare_domain import BareDomain, create_image, file_disk
from support.libvirt.basics import A_MINUTE_MS, CRAWL, FLAT_OUT, booted, moved
from support.qemu.fence_stops import domain_with_a_directory
from support.released import taken_from
from support.staging import SMALL

pytestmark = pytest.mark.heavy
cloud = support.libvirt.libvirt_11.cloud


class Suspended:
    def __init__(self, rig, cloud=None, devices=""):
        self.cloud = cloud or Cloud(rig)
        self.here, self.there = self.cloud.hosts("alpha", "beta")
        self.domain, self.twin = domain_with_a_directory(rig, self.cloud)
        self.domain.fields["devices"] += devices
        self.here.virsh("create", self.domain.xml())
        self.here.virsh("suspend", "db1")

    def carry(self, how):
        if how == "restore":
            self.here.virsh("save", "db1", file := self.cloud.storage / "saved")
            wait_until(lambda: not self.here.agent.vms(), "the agent to notice")
            self.here.virsh("restore", file)
        else:
            moved(self.domain, self.here, self.there, f"--{how}", *["--p2p"] * (how == "tunnelled"))
            self.here, self.there = self.there, self.here
        wait_until(self.here.agent.vms, "the domain to attach")

    def make_stale(self):
        self.domain.fields["disk"] = self.twin
        self.there.agent.forget_departure("db1")  # The boot guard would refuse the boot.
        self.there.virsh("create", self.domain.xml())
        self.there.virsh("destroy", "db1")
        with pytest.raises(VirshError, match="this copy is stale"):
            self.here.virsh("resume", "db1")


@pytest.mark.parametrize("how", ["restore", "compressed"])
def test_a_suspended_domain_is_stale_after_a_later_boot(rig, how):
    (vm := Suspended(rig)).carry(how)
    vm.make_stale()


@pytest.mark.parametrize("libvirt", [9, 11])
def test_without_one_it_resumes(request, rig, libvirt):
    vm = Suspended(rig, request.getfixturevalue("cloud") if libvirt == 11 else None)
    for how in "restore", "compressed":
        vm.carry(how)
    vm.here.virsh("resume", "db1")
    vm.carry("tunnelled")  # It comes by a descriptor, as a restore does, while its source runs.
    assert vm.here.virsh("domstate", "db1") == "running"


def test_so_it_does_after_moves_to_and_from_the_last_release(rig, programs):
    cloud, addresses = Cloud(rig), {"alpha": "10.1.0.1", "beta": "10.1.0.2"}
    for name, age in zip(addresses, ["today", "released"]):
        with taken_from(rig, programs[age]):
            cloud.members.append(LibvirtHost(cloud, name, addresses, None))
            cloud.members[-1].start()
    here, there = cloud.members
    domain = booted(cloud, memory="small", vcpus=1)
    here.virsh("suspend", "db1")
    for flags in ["--compressed"], [], [], ["--compressed"]:
        moved(domain, here, there, *flags)
        here, there = there, here
        wait_until(lambda: here.agent.vms() and not there.agent.vms(), "the domain to attach")
    here.virsh("resume", "db1")


@pytest.mark.parametrize("how", ["restore", "compressed"])
def test_a_stale_domain_stays_so(rig, how):
    (vm := Suspended(rig)).make_stale()
    with pytest.raises((VirshError, RigError), match="this copy is stale"):
        vm.carry(how)
    with pytest.raises(VirshError, match="this copy is stale"):
        vm.here.virsh("resume", "db1")
    assert vm.here.virsh("domstate", "db1") == "paused"
    vm.here.virsh("dump", "--memory-only", "db1", vm.cloud.storage / "memory")


@pytest.mark.parametrize("libvirt", [9, 11])
def test_a_saved_domain_is_stale_after_a_later_boot(request, rig, libvirt):
    vm = Suspended(rig, request.getfixturevalue("cloud") if libvirt == 11 else None)
    vm.here.virsh("save", "db1", file := vm.cloud.storage / "saved")
    vm.there.virsh("create", vm.domain.xml())
    vm.there.virsh("destroy", "db1")
    with pytest.raises(VirshError, match="this copy is stale"):
        vm.here.virsh("restore", "--running", file)
    vm.here.virsh("restore", file)
    with pytest.raises(VirshError, match="this copy is stale"):
        vm.here.virsh("resume", "db1")
    assert vm.here.virsh("domstate", "db1") == "paused"
    (mark,) = vm.cloud.storage.rglob("db1@*")
    mark.unlink()
    os.removexattr(vm.domain.disk, "user.pageferry.fence")
    vm.here.virsh("resume", "db1")


def test_nor_does_a_move_make_it_fresh(rig):
    vm = Suspended(rig)
    vm.here.virsh("save", "db1", file := vm.cloud.storage / "saved")
    vm.there.virsh("create", vm.domain.xml())
    vm.there.virsh("destroy", "db1")
    vm.here.virsh("restore", file)
    with pytest.raises(RigError):
        moved(vm.domain, vm.here, vm.there)
    assert "this copy is stale" in vm.here.domain_log("db1")


def restored_and_kept_by_a_failed_move(rig):
    (shared := (cloud := Cloud(rig)).storage / "shared").write_bytes(bytes(1 << 20))
    shared.chmod(0o666)
    disk = f"<disk><driver type='raw' cache='none'/><source file='{shared}'/>"
    vm = Suspended(rig, cloud, disk + "<target dev='vdb' bus='virtio'/><shareable/></disk>")
    vm.carry("restore")
    vm.here.virsh("migrate-setmaxdowntime", "db1", A_MINUTE_MS)
    (move := Move(vm.domain, vm.here, vm.there, *CRAWL)).await_progress()
    vm.there.signal_libvirtd(signal.SIGSTOP)
    vm.here.virsh("migrate-setspeed", "db1", FLAT_OUT)
    wait_until(move.was_offered, "the offer")
    vm.there.kill_qemu("db1")
    vm.there.signal_libvirtd(signal.SIGCONT)
    move.fail()
    wait_until(lambda: "the domain stays here" in vm.here.domain_log("db1"), "the ending")
    return vm


def test_a_restored_domain_does_not_outdate_itself_by_a_write(rig):
    vm = restored_and_kept_by_a_failed_move(rig)
    vm.here.virsh("blockresize", "db1", "vda", "1G")
    vm.here.virsh("resume", "db1")


def test_but_its_run_outdates_the_file_that_it_came_from(rig):
    vm = restored_and_kept_by_a_failed_move(rig)
    vm.here.virsh("resume", "db1")
    vm.here.virsh("destroy", "db1")
    assert is_refused(lambda: vm.here.virsh("restore", "--running", vm.cloud.storage / "saved"))


def test_a_snapshot_of_a_suspended_domain_outlasts_a_boot_on_its_overlay(rig):
    vm = Suspended(rig)
    file, disk = vm.cloud.storage / "memory", f"vda,file={vm.cloud.storage}/top"
    vm.here.virsh(
        "snapshot-create-as", "db1", "--no-metadata", "--memspec", file, "--diskspec", disk
    )
    vm.here.virsh("destroy", "db1")
    vm.domain.fields["disk"] = vm.twin
    vm.there.virsh("create", vm.domain.xml())
    vm.there.virsh("destroy", "db1")
    vm.here.virsh("restore", "--running", file)


def test_a_snapshot_with_memory_can_be_restored_though_the_domain_has_run_on(rig):
    vm = Suspended(rig)
    vm.here.virsh("resume", "db1")
    file, disk = vm.cloud.storage / "memory", "vda,snapshot=no"
    vm.here.virsh(
        "snapshot-create-as", "db1", "--no-metadata", "--memspec", file, "--diskspec", disk
    )
    vm.here.virsh("destroy", "db1")
    vm.there.virsh("restore", file)
    assert vm.there.virsh("domstate", "db1") == "running"


@known_issue("the fence cannot tell that the disks were put back")
def test_a_saved_domain_can_be_restored_again_on_its_disks_of_then(rig):
    vm = Suspended(rig)
    vm.here.virsh("save", "db1", file := vm.cloud.storage / "saved")
    backup = vm.domain.disk.read_bytes()
    vm.here.virsh("restore", "--running", file)
    vm.here.virsh("destroy", "db1")
    vm.domain.disk.write_bytes(backup)
    refused = is_refused(lambda: vm.here.virsh("restore", "--running", file))
    with the_known_issue():
        assert not refused


def test_a_saved_domain_is_stale_after_more_moves_than_the_mark_holds(rig, a, b, monkeypatch):
    vm = Suspended(rig)
    vm.here.virsh("save", "db1", file := vm.cloud.storage / "saved")
    monkeypatch.setenv("PAGEFERRY_GUEST_DISK", str(vm.domain.disk))
    last = (afresh := rig.vm(SMALL, name="db1")).boot(a)
    for _ in range(33):
        last, a, b = support.fence.basics.moved(afresh, a, b), b, a
    support.fenced.end(last)
    with pytest.raises(VirshError, match="this copy is stale"):
        vm.here.virsh("restore", "--running", file)


@known_issue("a saved state that the mark no longer names does not say how old it is")
def test_a_saved_domain_is_stale_after_more_saves_than_the_mark_holds(rig):
    vm = Suspended(rig)
    vm.here.virsh("save", "db1", file := vm.cloud.storage / "saved")
    vm.here.virsh("restore", "--running", file)
    for _ in range(31):
        vm.here.virsh("save", "db1", later := vm.cloud.storage / "later")
        vm.here.virsh("restore", later)
    vm.here.virsh("destroy", "db1")
    refused = is_refused(lambda: vm.here.virsh("restore", "--running", file))
    with the_known_issue():
        assert refused


@known_issue("a saved state gets no entry while the fence's storage is out of reach")
def test_a_domain_that_was_saved_without_its_fence_is_stale_after_a_later_boot(rig):
    (host,) = (cloud := Cloud(rig)).hosts("alpha")
    image = create_image(cloud.storage / "disk")
    domain = BareDomain(cloud, file_disk(image)).start(host)
    away = image.rename(cloud.storage / "away")
    host.virsh("save", "db1", file := cloud.storage / "saved")
    away.rename(image)
    domain.start(host)
    host.virsh("destroy", "db1")
    refused = is_refused(lambda: host.virsh("restore", "--running", file))
    with the_known_issue():
        assert refused
