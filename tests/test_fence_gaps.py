"""What the fence is known to miss, or to refuse wrongly."""

import contextlib
import os
import signal
import subprocess

import pytest
import test_qemu_fence_stops
from counting import Counting
from fleets import happens
from known import known_issue, the_known_issue
from qemu.versions import QEMU
from relay import Relay
from released import taken_from
from rig import RigError, wait_until
from shims import c_vmm
from staging import SMALL
from test_fence import end, on_storage
from test_fence_locks import drop_lock
from test_fence_waits import await_hang
from test_qemu_fence import boot_and_shut_down, loaded
from test_qemu_fence_boots import create
from test_qemu_fence_stops import stopped
from test_second_attempt import await_the_news, kill
from wire import Stage

pytestmark = pytest.mark.heavy
directory = test_qemu_fence_stops.directory


def is_refused(start):
    try:
        start()
    except RigError as error:
        if "would run twice" not in str(error):
            raise
        return True
    return False


def leave_to_the_keeper(a, b, leaving, arriving, move, relay):
    kill(leaving, a)
    await_the_news(relay)
    kill(arriving, b)
    relay.release()
    a.wait(move, lambda now: now.waiting_for.startswith("retry or abandon"))
    return move


@known_issue("a state that is first loaded in a later pause with the same bytes passes the fence")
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
            with the_known_issue():
                assert not stale.events("resumed")


@pytest.fixture
def overlay(rig, disk):
    """QEMU's options for an image on top of `disk`."""
    top, base = rig.directory / "overlay.qcow2", rig.directory / "disk.qcow2"
    subprocess.run(["qemu-img", "create", "-qfqcow2", "-Fqcow2", "-b", base, top], check=True)
    return ["-drive", f"file={top},if=virtio"]


@known_issue("a QEMU that starts after a boot below a snapshot misses that boot")
def test_a_boot_below_a_snapshot_counts_for_a_qemu_that_starts_later(rig, a, b, disk, overlay):
    with loaded(rig, a, b, QEMU, overlay) as first:
        move = leave_to_the_keeper(a, b, *first)
        boot_and_shut_down(rig, QEMU, disk)
        stale = Counting(rig, b, QEMU, *overlay, incoming=True)
        a.retry(move)
        now = a.wait(move, lambda now: now.outcome or "is stale" in stale.log.read_text())
        with the_known_issue():
            assert now.outcome != "completed"


@known_issue("a boot below a snapshot with the adapter of 17adea34 is missed")
def test_a_boot_below_a_snapshot_counts_with_the_released_adapter(rig, a, disk, overlay, programs):
    with taken_from(rig, programs["released"]):
        old = rig.host("old")
    vm = stopped(rig, a, QEMU, overlay[0], overlay[1] + ",backing.file.locking=off")
    end(stopped(rig, old, QEMU, *disk))
    with the_known_issue():
        assert is_refused(lambda: vm.monitor.execute("cont"))


@known_issue("a destination that dies between two marks has the only copy refused")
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
        with the_known_issue():
            assert leaving.count() != before


@known_issue("a VMM that locks less than its source did resumes without the lock")
def test_a_vmm_keeps_the_lock_though_its_source_locked_the_whole_image(rig, a, b, monkeypatch):
    for variable, name in ("PAGEFERRY_GUEST_DISK", "disk"), ("HELD_WHILE", "hold"):
        (rig.directory / name).touch()
        monkeypatch.setenv(variable, str(rig.directory / name))
    image, start = rig.directory / "disk", c_vmm(rig, "locking_vmm.c")
    start(a.vmm_socket, "boot", image, "0").wait("ready")
    (arriving := start(b.vmm_socket, "incoming", image, "-1")).wait("ready")  # No such lock exists.
    wait_until(lambda: a.vms() and b.vms(), "the VMMs to attach")
    a.migrate("small", b, 1)
    arriving.wait("held")
    with the_known_issue():
        assert is_refused(lambda: rig.vm(SMALL, name="small").boot(rig.host("c")))


def boot_while_the_lock_is_gone(rig, a, b, directory):
    """Returns the first VMM, and whether the second was refused."""
    first = (vm := rig.vm(SMALL)).boot(a)
    first.process.signal(signal.SIGSTOP)
    os.waitid(os.P_PID, first.process.pid, os.WSTOPPED | os.WNOWAIT)
    drop_lock(first, directory / vm.name)
    refused = is_refused(lambda: rig.vm(SMALL, name=vm.name).boot(b))
    first.process.signal(signal.SIGCONT)
    return first, refused


@known_issue("a boot gets in while the storage has dropped the VM's lock")
def test_no_boot_gets_in_while_the_lock_is_gone(rig, a, b, directory):
    _, refused = boot_while_the_lock_is_gone(rig, a, b, directory)
    with the_known_issue():
        assert refused


@known_issue("only QEMU stops a guest whose lock another VMM has taken")
def test_a_vmm_on_the_c_api_stops_its_guest_after_such_a_boot(rig, a, b, directory):
    first, refused = boot_while_the_lock_is_gone(rig, a, b, directory)

    def stands_still():
        before = first.report()["ops_done"]
        return not happens(lambda: first.report()["ops_done"] > before, 20)

    with the_known_issue():
        assert refused or happens(stands_still, 5)  # Two renewals.
