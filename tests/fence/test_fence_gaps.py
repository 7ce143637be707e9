"""The corners of the fence, and what it is known to miss."""

import contextlib
import fcntl
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

import pytest
import support.fence.gaps
import support.qemu.fence_stops
from qemu.versions import QEMU
from rig import wait_until
from support.boot_guard.basics import await_no_notice
from support.counting import Counting
from support.fence.basics import moved, on_storage
from support.fence.gaps import leave_to_the_keeper
from support.fence.locks import boot_while_the_lock_is_gone, is_refused, lock_all
from support.fence.waits import await_hang
from support.fenced import end, loaded, why_no_fence
from support.handover.second_attempt import await_the_news, kill, take_back
from support.known import known_issue, the_known_issue
from support.qemu.fence import move_on
from support.qemu.fence_boots import create
from support.qemu.fence_stops import stopped
from support.relay import Relay
from support.released import taken_from
from support.shims import c_vmm
from support.staging import SMALL
from support.wire import Stage

overlay = support.fence.gaps.overlay

pytestmark = pytest.mark.heavy
directory = support.qemu.fence_stops.directory


def test_a_stale_state_is_not_taken_for_a_later_one_with_the_same_bytes(rig, a, b, directory):
    c, d, start = rig.host("c"), rig.host("d"), c_vmm(rig, "small_vmm.c")

    def attached(host, role):
        (vmm := start(host.vmm_socket, role)).wait("ready")
        wait_until(host.vms, "the VMM to attach")
        return vmm

    @contextlib.contextmanager
    def paused(source, to):
        leaving, arriving = attached(source, "boot"), attached(to, "incoming")
        with contextlib.closing(Relay(source, to)) as relay:
            relay.let_hear(source=Stage.COPYING)
            move = source.migrate("small", relay, 1).id
            wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the load")
            yield leaving, arriving, move, relay

    with paused(a, b) as first:
        move = leave_to_the_keeper(a, b, *first)
        with paused(c, d):
            stale = attached(b, "incoming")
            a.retry(move)
            b.wait(move, lambda now: stale.events("resumed") or "would run twice" in str(now))
            assert not stale.events("resumed")


def test_a_stale_state_is_refused_after_more_moves_than_the_mark_holds(rig, a, b, directory):
    start, hosts = c_vmm(rig, "small_vmm.c"), [rig.host("c"), rig.host("d")]
    leaving, arriving = start(a.vmm_socket, "boot"), start(b.vmm_socket, "incoming")
    leaving.wait("ready"), arriving.wait("ready")
    wait_until(lambda: a.vms() and b.vms(), "the VMMs to attach")
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.COPYING)
        move = a.migrate("small", relay, 1).id
        wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the load")
        leave_to_the_keeper(a, b, leaving, arriving, move, relay)
        (afresh := rig.vm(SMALL, name="small")).boot(hosts[0])
        for _ in range(33):
            last = moved(afresh, *hosts)
            hosts.reverse()
        end(last)
        (stale := start(b.vmm_socket, "incoming")).wait("ready")
        wait_until(b.vms, "the VMM to attach")
        a.retry(move)
        b.wait(move, lambda now: stale.events("resumed") or "would run twice" in str(now))
        assert not stale.events("resumed")


def test_but_a_full_mark_refuses_none_that_was_saved_without_it(rig, a, b):
    for host in a, b:
        (own := host.directory / "fence").mkdir()
        host.wrapper = ["env", f"PAGEFERRY_FENCE={own}"]
    (vm := rig.vm(SMALL)).boot(a)
    for _ in range(13):
        moved(vm, a, b), moved(vm, b, a)
    assert any((own / vm.name).read_bytes()[-24:]), "the mark is not full"
    wait_until(lambda: "shares no mark" in why_no_fence(a, vm.name), "the VM to be called unfenced")


@known_issue("only a move shows whether the hosts share the fence's storage")
def test_a_vm_that_has_not_moved_is_listed_as_unfenced_if_its_directory_is_not_shared(rig, a):
    (own := a.directory / "fence").mkdir()
    a.wrapper = ["env", f"PAGEFERRY_FENCE={own}"]
    (vm := rig.vm(SMALL)).boot(a)
    why = why_no_fence(a, vm.name)
    with the_known_issue():
        assert why


def test_a_boot_below_a_snapshot_counts_with_the_released_adapter(rig, a, disk, overlay, programs):
    with taken_from(rig, programs["released"]):
        old = rig.host("old")
    vm = stopped(rig, a, QEMU, overlay[0], overlay[1] + ",backing.file.locking=off")
    end(stopped(rig, old, QEMU, *disk))
    assert is_refused(lambda: vm.monitor.execute("cont"))


def test_a_qemu_that_is_killed_between_two_marks_leaves_its_source_fresh(rig, a, b):
    images = [create(rig.directory / f"{name}.qcow2") for name in ("first", "second")]
    options = [word for image in images for word in ("-drive", f"file={image},if=virtio")]
    switch = on_storage(rig, images[0], b, "slow to flush")
    with loaded(rig, a, b, QEMU, options) as (leaving, arriving, _, relay):
        before = leaving.count()
        switch.touch()
        relay.release()
        await_hang(switch)
        end(arriving)
        wait_until(
            lambda: "is stale" in leaving.log.read_text() or leaving.count() != before, "a try"
        )
        assert leaving.count() != before


def retry_after_a_death_at_the_mark(rig, a, b, to, is_booted=False, first_lacks_a_device=False):
    """Returns whether that completes."""
    options = "-drive", f"file={create(image := rig.directory / 'disk')},if=virtio"
    options += "-device", "virtio-rng-pci,addr=7"
    switch = on_storage(rig, image, b, "slow to flush")
    with loaded(rig, a, b, QEMU, options) as (leaving, arriving, move, relay):
        kill(leaving, a)
        await_the_news(relay)
        switch.touch()
        relay.release()
        await_hang(switch)
        kill(arriving, b)
        switch.unlink()
        a.wait(move, lambda now: now.waiting_for.startswith("retry or abandon"))
        if is_booted:
            end(stopped(rig, rig.host("d"), QEMU, *options))
        if first_lacks_a_device:
            unfit = Counting(rig, to, QEMU, *options[:2], incoming=True)
            a.retry(move, None if to is b else to)
            unfit.process.wait()
            a.wait(move, lambda now: now.waiting_for.startswith("retry or abandon"))
            wait_until(lambda: not to.vms(), "that QEMU to be forgotten")
        second = Counting(rig, to, QEMU, *options, incoming=True)
        a.retry(move, None if to is b else to)
        now = a.wait(move, lambda now: now.outcome or "is stale" in second.log.read_text())
        return now.outcome == "completed"


@pytest.mark.parametrize("is_booted", [False, True])
def test_nor_does_it_bar_a_retry_there(rig, a, b, is_booted):
    assert retry_after_a_death_at_the_mark(rig, a, b, b, is_booted) != is_booted


@pytest.mark.parametrize("is_booted", [False, True])
def test_a_death_at_the_mark_bars_no_retry_on_another_host(rig, a, b, is_booted):
    assert retry_after_a_death_at_the_mark(rig, a, b, rig.host("c"), is_booted) != is_booted


def test_the_proof_of_a_death_at_the_mark_outlasts_a_retry_that_fails_at_its_load(rig, a, b):
    assert retry_after_a_death_at_the_mark(rig, a, b, b, first_lacks_a_device=True)


@known_issue("a host that loses power between its mark and the guest's start leaves no proof")
def test_nor_does_a_host_that_loses_power_there_bar_a_take_back(rig):
    rig.config |= {"migration.peer_timeout": "8s"}
    a, b = rig.host("a"), rig.host("b")
    options = "-drive", f"file={create(image := rig.directory / 'disk')},if=virtio"
    switch = on_storage(rig, image, b, "slow to flush")
    with loaded(rig, a, b, QEMU, options) as (leaving, arriving, move, relay):
        before = leaving.count()
        switch.touch()
        relay.let_hear(source=Stage.PAUSED, destination=Stage.LOST)
        await_hang(switch)
        b.kill(), end(arriving)
        take_back(SimpleNamespace(a=a, id=move))
        wait_until(
            lambda: "is stale" in leaving.log.read_text() or leaving.count() != before, "a try"
        )
        with the_known_issue():
            assert leaving.count() != before


@known_issue("a VMM with a manager attaches only once its guest runs")
def test_no_second_boot_of_a_vm_with_a_manager(rig, a, b, directory):
    (vm := rig.vm(SMALL)).boot(a, "--ticket", "7")
    refused = is_refused(lambda: rig.vm(SMALL, name=vm.name).boot(b, "--ticket", "7"))
    with the_known_issue():
        assert refused


@known_issue("a boot gets in while the storage has dropped the VM's lock")
def test_no_boot_gets_in_while_the_lock_is_gone(rig, a, b, directory):
    _, refused = boot_while_the_lock_is_gone(rig, a, b, directory)
    with the_known_issue():
        assert refused


def test_of_two_copies_beside_a_reader_only_one_starts(rig, a, b, directory):
    options = "-drive", f"file={create(rig.directory / 'disk')},if=virtio,file.locking=off"
    switch = on_storage(rig, directory, a, "frozen")
    first = stopped(rig, a, QEMU)
    second = Counting(rig, b, QEMU, *options, "-S")
    with open(directory / "db1") as backup, ThreadPoolExecutor() as pool:
        lock_all(backup, fcntl.F_RDLCK)
        switch.touch()
        slow = pool.submit(is_refused, lambda: first.monitor.execute("cont"))
        await_hang(switch)
        refused = is_refused(lambda: second.monitor.execute("cont"))
        switch.unlink()
        assert refused or slow.result()


def test_a_vm_that_came_without_a_mark_is_fenced_by_a_disk_that_it_gets(rig, a, b):
    bus, image = ("-device", "virtio-scsi-pci"), create(rig.directory / "disk")
    disk = *bus, "-drive", f"file={image},if=none,id=d", "-device", "scsi-hd,drive=d,id=data"
    Counting(rig, a, QEMU, *bus).await_counting()
    (vm := move_on(rig, a, b, QEMU, bus)).await_counting()
    wait_until(lambda: "OK" in vm.human(f"drive_add 0 file={image},if=none,id=d"), "the monitor")
    vm.monitor.execute("device_add", {"driver": "scsi-hd", "drive": "d", "id": "data"})
    (vm := move_on(rig, b, c := rig.host("c"), QEMU, disk)).await_counting()
    await_no_notice(b)
    c.kill(), end(vm)
    Counting(rig, b, QEMU, *disk).await_counting()
