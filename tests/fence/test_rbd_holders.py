"""Whom the lock on RBD counts, whom it blocklists, and that no guest waits for it. The tests share
one real Ceph, and each has images of its own."""

import contextlib
import datetime
import signal
import subprocess
import uuid

import pytest
from ceph import POOL, USER, Ceph
from qemu.versions import QEMU, modules_of
from rig import Rig, wait_until
from support.counting import Counting
from support.fenced import loaded, refusal_of_a_boot, why_no_fence
from support.qemu.run_state import power_off
from support.known import known_issue, the_known_issue
from support.relay import Relay
from support.released import BOTH_WAYS, taken_from
from support.wire import Stage

pytestmark = pytest.mark.heavy

WITHOUT_EXCLUSIVE_LOCK = "--image-feature=layering"


@pytest.fixture(scope="module")
def ceph():
    with Rig() as rig:
        yield Ceph(rig, watch_timeout_s=5)


def new_image(ceph, *options):
    ceph.create_image(name := uuid.uuid4().hex[:12], *options)
    return name


def booted(rig, host, *options, qemu=QEMU):
    (vm := Counting(rig, host, qemu, *options)).await_counting()
    return vm


def write(vm, letter):
    vm.human(f'qemu-io virtio0 "write -P {ord(letter)} 0 512"')


def first_letter(ceph, image):
    return ceph.run("rbd", "export", f"{POOL}/{image}", "-")[0]


def move(source, to):
    number = source.migrate("db1", to).id
    assert source.wait(number).outcome == to.wait(number).outcome == "completed"
    wait_until(lambda: not source.vms(), "the source's QEMU to exit")


def is_for_years(last_year):
    return last_year > datetime.date.today().year + 5


def is_locked(rig, ceph, image):
    """Whether the record names a holder, whose id follows the 776 bytes of the mark."""
    header, file = ceph.header_of(image), rig.directory / "record"
    keys = ceph.run("rados", "-p", POOL, "listomapkeys", header).split()
    (key,) = (key for key in keys if key.startswith("pageferry.fence."))
    ceph.run("rados", "-p", POOL, "getomapval", header, key, file)
    return any(file.read_bytes()[776:784])


@contextlib.contextmanager
def stopped(process):
    process.signal(signal.SIGSTOP)
    try:
        yield
    finally:
        process.signal(signal.SIGCONT)


def test_a_lost_host_is_blocklisted_for_years_even_after_a_start_that_failed(rig, a, b, ceph):
    disk = ceph.drive(image := new_image(ceph), "cache=none")
    write(lost := booted(rig, a, *disk), "A")
    (address,), before = ceph.watchers(image), ceph.blocklist()
    lost.process.signal(signal.SIGSTOP)
    assert "missing" in refusal_of_a_boot(rig, b, QEMU, *disk, *ceph.drive("missing"))
    write(booted(rig, b, *disk), "B")
    assert first_letter(ceph, image) == "B"
    listed = ceph.blocklist()
    assert listed.keys() - before.keys() == {address}
    assert is_for_years(listed[address])


def test_an_entry_that_somebody_else_has_made_is_replaced_as_it_ends(rig, a, b, ceph):
    """Ceph does not lengthen an entry."""
    disk = ceph.drive(image := new_image(ceph, WITHOUT_EXCLUSIVE_LOCK))
    lost = booted(rig, a, *disk)
    (address,) = ceph.watchers(image)
    lost.process.signal(signal.SIGSTOP)
    ceph.run("ceph", "osd", "blocklist", "add", address, 10)
    booted(rig, b, *disk)
    wait_until(lambda: is_for_years(ceph.blocklist().get(address, 0)), "a new entry", every=0.5)


@known_issue("only a QEMU that has the VM can replace an entry of the blocklist as it ends")
def test_a_lost_host_stays_blocklisted_if_another_entry_ends_after_the_next_qemu(rig, a, b, ceph):
    disk = ceph.drive(image := new_image(ceph, WITHOUT_EXCLUSIVE_LOCK))
    lost = booted(rig, a, *disk)
    (address,) = ceph.watchers(image)
    lost.process.signal(signal.SIGSTOP)
    ceph.run("ceph", "osd", "blocklist", "add", address, 3600)
    (new := booted(rig, b, *disk)).process.signal(signal.SIGTERM)
    assert new.process.wait() == 0
    with the_known_issue():
        assert is_for_years(ceph.blocklist()[address])


def test_a_vm_whose_lost_host_cannot_be_blocklisted_is_listed_as_unfenced(rig, a, b, ceph):
    ceph.add_user("reader", mon="allow r", osd="allow rwx")
    disk = ceph.drive(image := new_image(ceph, WITHOUT_EXCLUSIVE_LOCK), user="reader")
    lost = booted(rig, a, *disk)
    (address,) = ceph.watchers(image)
    lost.process.signal(signal.SIGSTOP)
    new = booted(rig, b, *disk)
    assert address in wait_until(lambda: why_no_fence(b, "db1"), "the reason")
    assert "Give this user mon 'profile rbd'" in new.log.read_text()

    there = Counting(rig, c := rig.host("c"), QEMU, *ceph.drive(image), incoming=True)
    move(b, c)
    there.await_counting()
    assert address in ceph.blocklist()


def test_the_lock_counts_again_once_a_blocklist_is_lifted(rig, a, b, ceph):
    disk = ceph.drive(image := new_image(ceph, WITHOUT_EXCLUSIVE_LOCK), "cache=none")
    vm = booted(rig, a, *disk)
    (address,) = ceph.watchers(image)
    ceph.run("ceph", "osd", "blocklist", "add", address)
    wait_until(lambda: "blocklisted" in why_no_fence(a, "db1"), "the VM to be listed as unfenced")
    ceph.run("ceph", "osd", "blocklist", "rm", address)
    wait_until(lambda: why_no_fence(a, "db1") == "", "the VM to be listed as fenced")
    assert "another VMM has locked" in refusal_of_a_boot(rig, b, QEMU, *disk)
    write(vm, "A")
    assert first_letter(ceph, image) == "A"
    vm.process.signal(signal.SIGTERM)
    assert vm.process.wait() == 0 and not is_locked(rig, ceph, image)


def test_a_boot_on_a_copy_of_the_pool_leaves_the_original_alone(rig, a, b, ceph):
    original = booted(rig, a, *ceph.drive(image := new_image(ceph), "cache=none"))
    ceph.run("ceph", "osd", "pool", "create", image, 1)
    for name in f"rbd_id.{image}", ceph.header_of(image):
        ceph.run("rados", "-p", POOL, "cp", name, name, "--target-pool", image)
    before = ceph.blocklist()
    booted(rig, b, *ceph.drive(image, pool=image, user="admin"))
    assert ceph.blocklist() == before
    write(original, "A")
    assert first_letter(ceph, image) == "A"


def test_no_boot_writes_the_base_of_a_vm_that_has_a_snapshot(rig, a, b, ceph):
    base = ceph.drive(image := new_image(ceph))

    def overlay(name):
        file = rig.directory / name
        subprocess.run(["qemu-img", "create", "-qf", "qcow2", file, "4M"], check=True)
        below = f"driver=rbd,pool={POOL},image={image},user={USER},conf={ceph.conf}".split(",")
        options = "format=qcow2,if=virtio,backing.driver=raw", *(f"backing.file.{o}" for o in below)
        return file, ["-drive", ",".join([f"file={file}", *options])]

    def assert_is_refused():
        assert "has it on an overlay above" in refusal_of_a_boot(rig, c, QEMU, *base)
        (rig.directory / "qemu-on-c.log").unlink()

    vm, c, top = booted(rig, a, *base), rig.host("c"), rig.directory / "top"
    snapshot = dict(device="virtio0", format="qcow2") | {"snapshot-file": str(top)}
    vm.monitor.execute("blockdev-snapshot-sync", snapshot)
    wait_until(lambda: not is_locked(rig, ceph, image), "the base's lock to go")
    assert_is_refused()
    there = Counting(rig, b, QEMU, "-drive", f"file={top},format=qcow2,if=virtio", incoming=True)
    move(a, b)
    assert_is_refused()
    booted(rig, c, *overlay("clone")[1])
    there.await_counting()


def test_no_boot_writes_a_base_that_the_vm_has_never_run_on(rig, a, b, ceph):
    def keys():
        return ceph.run("rados", "-p", POOL, "listomapkeys", ceph.header_of(image))

    image, top = new_image(ceph), rig.directory / "top"
    before = keys()
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", top, "4M"], check=True)
    below = f"driver=rbd,pool={POOL},image={image},user={USER},conf={ceph.conf}".split(",")
    options = "format=qcow2,if=virtio,backing.driver=raw", *(f"backing.file.{o}" for o in below)
    vm = booted(rig, a, "-drive", ",".join([f"file={top}", *options]))
    wait_until(lambda: keys() != before, "the reservation")
    assert "has it on an overlay above" in refusal_of_a_boot(rig, b, QEMU, *ceph.drive(image))
    vm.await_counting()
    vm.process.signal(signal.SIGTERM)
    assert vm.process.wait() == 0 and keys() == before
    booted(rig, b, *ceph.drive(image))


def test_a_boot_that_is_refused_or_fails_leaves_no_lock(rig, a, b, ceph):
    """The paused VM, or the next boot, would otherwise wait for a lease to end."""
    disk, c = ceph.drive(image := new_image(ceph)), rig.host("c")
    with loaded(rig, a, b, QEMU, disk) as (leaving, _, number, relay):
        assert "has it stopped or paused" in refusal_of_a_boot(rig, c, QEMU, *disk)
        assert not is_locked(rig, ceph, image)
        a.cancel(number), relay.release()
        leaving.await_counting()
    leaving.process.signal(signal.SIGTERM)
    leaving.process.wait()
    assert "missing" in refusal_of_a_boot(rig, c, QEMU, *disk, *ceph.drive("missing"))
    assert not is_locked(rig, ceph, image)


def test_a_stop_keeps_the_lock_until_the_guests_writes_have_landed(rig, a, b, ceph):
    """The write is to a second disk, which takes an hour for it."""
    disk = ceph.drive(new_image(ceph))
    slow = "-drive", f"driver=null-co,latency-ns={3600 * 10**9},if=none,id=slow"
    vm = booted(rig, a, *disk, *slow)
    vm.human('qemu-io slow "aio_write 0 512"')
    vm.monitor.send("stop")
    assert "another VMM has locked" in refusal_of_a_boot(rig, b, QEMU, *disk)


def test_a_destination_leaves_the_lock_of_a_journaled_image_to_its_source(rig, a, b, ceph):
    """With a journal, a read takes RBD's exclusive lock."""
    image = new_image(ceph, "--image-feature=layering,exclusive-lock,journaling")
    disk = ceph.drive(image, "cache=none")
    leaving = booted(rig, a, *disk)
    (address,) = ceph.watchers(image)
    Counting(rig, b, QEMU, *disk, incoming=True)
    write(leaving, "A")
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.COPYING, destination=Stage.PAUSED)
        number = a.migrate("db1", relay, precopy_passes=1).id
        wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the VM to be loaded")
        a.wait(number, lambda now: now.remaining_bytes == 0)
        assert address in ceph.run("rbd", "lock", "ls", f"{POOL}/{image}")


def test_a_guest_with_an_idle_volume_does_not_wait_for_ceph(rig, a, ceph, qemu, disk, monkeypatch):
    """Its root is a qcow2, and no format node lies above RBD's."""
    monkeypatch.setenv("QEMU_MODULE_DIR", modules_of(qemu))
    node = f"rbd,node-name=d,pool={POOL},image={new_image(ceph)},user={USER},conf={ceph.conf}"
    volume = "-blockdev", node, "-device", "virtio-blk,drive=d"
    vm = booted(rig, a, *disk, *volume, "-no-shutdown", qemu=qemu)
    with stopped(ceph.osd):
        vm.monitor.execute("device_add", {"driver": "virtio-rng-pci"})
        power_off(vm)
        wait_until(lambda: vm.status() == "shutdown", "the guest to power off")
        vm.monitor.execute("system_reset")
        wait_until(lambda: vm.status() == "prelaunch", "the reset")
        vm.monitor.execute("cont")
        vm.await_counting()
        vm.monitor.execute("stop")
    vm.monitor.execute("cont")
    vm.await_counting()


@BOTH_WAYS
def test_the_lock_counts_between_the_last_release_and_this(rig, ceph, programs, ages):
    hosts = []
    for name, age in zip("ab", ages):
        with taken_from(rig, programs[age]):
            hosts.append(rig.host(name))
    disk = ceph.drive(image := new_image(ceph))
    lost = booted(rig, hosts[0], *disk)
    (address,) = ceph.watchers(image)
    assert "another VMM has locked" in refusal_of_a_boot(rig, hosts[1], QEMU, *disk)
    with stopped(lost.process):
        booted(rig, hosts[1], *disk)
    assert address in ceph.blocklist()
    wait_until(lambda: lost.status() == "paused", "the old copy to stop")
