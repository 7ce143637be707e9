"""A VM on an RBD image has a fence without any setting. These run on a real Ceph."""

import signal

import pytest
from ceph import POOL, USER, Ceph
from qemu.versions import QEMU, modules_of
from rig import RigError, wait_until
from support.counting import Counting
from support.fenced import loaded, refusal_of_a_boot, why_no_fence
from support.fleets import happens
from support.known import known_issue, the_known_issue
from support.released import BOTH_WAYS, taken_from

pytestmark = pytest.mark.heavy


@pytest.fixture
def ceph(rig):
    (cluster := Ceph(rig)).create_image("disk")
    return cluster


@pytest.fixture
def rbd_qemu(qemu, monkeypatch):
    monkeypatch.setenv("QEMU_MODULE_DIR", modules_of(qemu))
    return qemu


def shut_down(vm):
    vm.process.signal(signal.SIGTERM)
    vm.process.wait()


def move(source, to):
    number = source.migrate("db1", to).id
    assert source.wait(number).outcome == to.wait(number).outcome == "completed"
    wait_until(lambda: not source.vms(), "the source's QEMU to exit")


def test_a_vm_that_has_moved_boots_nowhere_else_until_it_ends(rig, a, b, ceph, rbd_qemu):
    disk = ceph.drive("disk")
    Counting(rig, a, rbd_qemu, *disk).await_counting()
    there = Counting(rig, b, rbd_qemu, *disk, incoming=True)
    move(a, b)
    assert why_no_fence(b, "db1") == ""
    said = refusal_of_a_boot(rig, c := rig.host("c"), rbd_qemu, *disk)
    assert f"db1 would run twice: another VMM has locked rbd:{POOL}/disk" in said
    there.await_counting()
    shut_down(there)
    Counting(rig, c, rbd_qemu, *disk).await_counting()
    assert ceph.run("ceph", "osd", "blocklist", "ls") == ""


@pytest.mark.parametrize("copy", ["source", "destination"])
def test_no_copy_of_a_move_runs_after_a_boot_on_a_third_host(rig, a, b, copy):
    """The boot gets in only once the source has been silent for its lease."""
    (ceph := Ceph(rig, watch_timeout_s=5)).create_image("disk")
    with loaded(rig, a, b, QEMU, ceph.drive("disk")) as (leaving, arriving, number, relay):
        said = refusal_of_a_boot(rig, c := rig.host("c"), QEMU, *ceph.drive("disk"))
        assert "has it stopped or paused" in said
        leaving.process.signal(signal.SIGSTOP)
        (fresh := Counting(rig, c, QEMU, *ceph.drive("disk"))).await_counting()
        shut_down(fresh)
        leaving.process.signal(signal.SIGCONT)
        stale = leaving if copy == "source" else arriving
        before = stale.count()
        a.cli("cancel", number) if copy == "source" else relay.release()
        wait_until(lambda: "this copy is stale" in stale.log.read_text(), "the refusal")
        with pytest.raises(RigError, match="this copy is stale"):
            stale.monitor.execute("cont")
        assert stale.count() == before


def test_a_lost_host_is_replaced_after_the_lease_and_never_writes_again(rig, a, b):
    """The image lacks RBD's exclusive lock, so only the fence keeps the old copy off it."""
    (ceph := Ceph(rig, watch_timeout_s=5)).create_image("disk", "--image-feature=layering")
    disk = ceph.drive("disk", "cache=none")
    (lost := Counting(rig, a, QEMU, *disk)).await_counting()
    lost.process.signal(signal.SIGSTOP)
    (new := Counting(rig, b, QEMU, *disk)).await_counting()
    new.human('qemu-io virtio0 "write -P 66 0 512"')
    lost.process.signal(signal.SIGCONT)
    lost.human('qemu-io virtio0 "write -P 65 0 512"')
    wait_until(lambda: lost.status() == "paused", "the old copy to stop")
    assert "this copy is stale" in lost.log.read_text()
    assert ceph.run("rbd", "export", f"{POOL}/disk", "-")[:512] == "B" * 512
    new.await_counting()


def test_a_clone_a_copy_and_a_read_only_image_bar_nothing(rig, a, ceph):
    ceph.create_image("tools")
    tools = ceph.drive("tools", "readonly=on")
    (original := Counting(rig, a, QEMU, *ceph.drive("disk"), *tools)).await_counting()
    ceph.run("rbd", "snap", "create", f"{POOL}/disk@now")
    ceph.run("rbd", "snap", "protect", f"{POOL}/disk@now")
    ceph.run("rbd", "clone", f"{POOL}/disk@now", f"{POOL}/clone")
    ceph.run("rbd", "deep", "cp", f"{POOL}/disk", f"{POOL}/copy")
    snapshot = ceph.drive("disk@now", "readonly=on")
    for image in "clone", "copy":
        host = rig.host(image)
        Counting(rig, host, QEMU, *ceph.drive(image), *tools, *snapshot).await_counting()
        assert why_no_fence(host, "db1") == ""
    original.await_counting()
    assert "pageferry" not in ceph.run("rados", "-p", POOL, "listomapkeys", ceph.header_of("tools"))


def test_a_ceph_that_hangs_holds_up_neither_the_guest_nor_its_monitor(rig, a, ceph):
    """The top node is RBD's, where QEMU reads the image to answer `query-block`."""
    node = f"rbd,node-name=d,pool={POOL},image=disk,user={USER},conf={ceph.conf}"
    vm = Counting(rig, a, QEMU, "-blockdev", node, "-device", "virtio-blk,drive=d")
    vm.await_counting()
    ceph.osd.signal(signal.SIGSTOP)
    assert not happens(lambda: vm.status() != "running", 5)  # That is two renewals.
    vm.await_counting()
    vm.monitor.execute("stop")
    assert vm.status() == "paused"
    ceph.osd.signal(signal.SIGCONT)
    vm.monitor.execute("cont")
    vm.await_counting()


@known_issue("only the storage can tell a stopped guest whether the VM has run elsewhere")
def test_a_stopped_guest_is_resumed_while_ceph_hangs(rig, a, ceph):
    (vm := Counting(rig, a, QEMU, *ceph.drive("disk"))).await_counting()
    vm.monitor.execute("stop")
    before = vm.count()
    ceph.osd.signal(signal.SIGSTOP)
    vm.monitor.send("cont")
    has_resumed = happens(lambda: vm.count() != before, 3)
    ceph.osd.signal(signal.SIGCONT)
    vm.await_counting()
    with the_known_issue():
        assert has_resumed


def test_a_move_that_begins_while_ceph_hangs_leaves_the_guest_running(rig, a, b, ceph, rbd_qemu):
    (vm := Counting(rig, a, rbd_qemu, *ceph.drive("disk"))).await_counting()
    there = Counting(rig, b, rbd_qemu, *ceph.drive("disk"), incoming=True)
    ceph.osd.signal(signal.SIGSTOP)
    number = a.migrate("db1", b).id
    assert not happens(lambda: vm.status() != "running", 3)
    vm.await_counting()
    ceph.osd.signal(signal.SIGCONT)
    assert a.wait(number).outcome == "completed"
    there.await_counting()


@BOTH_WAYS
def test_a_vm_moves_to_the_last_release_and_back(rig, ceph, programs, ages):
    hosts = []
    for name, age in zip("ab", ages):
        with taken_from(rig, programs[age]):
            hosts.append(rig.host(name))
    vm = Counting(rig, hosts[0], QEMU, *ceph.drive("disk"))
    for _ in range(3):
        vm.await_counting()
        vm = Counting(rig, hosts[1], QEMU, *ceph.drive("disk"), incoming=True)
        move(*hosts)
        hosts.reverse()
    vm.await_counting()
