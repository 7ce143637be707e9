"""The fence under QEMU and libvirt, where it needs no setting if the images are shared."""

import os
import signal
import subprocess

import pytest
import support.qemu.fence
from libvirt import Cloud, VirshError
from qemu.versions import QEMU
from rig import RigError, wait_until
from support.counting import Counting
from support.fence.basics import ATTRIBUTE, locked
from support.fenced import drop_reservations, end, loaded, why_no_fence
from support.fleets import happens
from support.known import known_issue, the_known_issue
from support.libvirt.basics import booted, held_at_the_offer, moved
from support.qemu.fence import boot_and_shut_down, move_on
from support.released import taken_from

fenced = support.qemu.fence.fenced

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("copy", ["source", "destination"])
def test_no_copy_runs_after_a_boot_on_a_third_host(rig, a, b, qemu, fenced, copy):
    with loaded(rig, a, b, qemu, fenced) as (leaving, arriving, move, relay):
        boot_and_shut_down(rig, qemu, fenced)
        stale = leaving if copy == "source" else arriving
        before = stale.count()
        a.cli("cancel", move) if copy == "source" else relay.release()
        wait_until(lambda: "this copy is stale" in stale.log.read_text(), "the refusal")
        with pytest.raises(RigError, match="this copy is stale"):
            stale.monitor.execute("cont")
        stale.human("cont")
        assert not happens(lambda: stale.count() != before, 1) and stale.status() != "running"
        # It has left the disks alone.
        Counting(rig, rig.host("d"), qemu, *fenced).await_counting()


@pytest.mark.parametrize("monitor", ["QMP", "human"])
@pytest.mark.parametrize("guest", ["runs", "is stopped for it", "never runs again"])
def test_a_disk_that_is_plugged_in_is_marked_once_the_guest_runs(rig, a, b, disk, monitor, guest):
    with loaded(rig, a, b, QEMU, disk) as (leaving, _, move, _):
        (fresh := Counting(rig, rig.host("c"), QEMU)).await_counting()
        if guest != "runs":
            fresh.monitor.execute("stop")
        fresh.human(f"drive_add 0 file={rig.directory}/disk.qcow2,if=none,id=d")
        if monitor == "QMP":
            fresh.monitor.execute("device_add", {"driver": "virtio-blk-pci", "drive": "d"})
        else:
            assert fresh.human("device_add virtio-blk-pci,drive=d") == ""
        if guest == "is stopped for it":
            fresh.monitor.execute("cont")
        end(fresh)
        before = leaving.count()
        a.cli("cancel", move)
        if guest == "never runs again":
            leaving.await_counting()
        else:
            wait_until(lambda: "this copy is stale" in leaving.log.read_text(), "the refusal")
            assert leaving.count() == before


def test_a_qemu_that_never_started_the_vm_makes_nothing_stale(rig, a, b, qemu, fenced):
    with loaded(rig, a, b, qemu, fenced) as (_, arriving, move, relay):
        drop_reservations()
        end(Counting(rig, rig.host("c"), qemu, *fenced, "-S"))
        relay.release()
        assert b.wait(move).outcome == "completed"
        arriving.await_counting()


def test_a_cancel_in_the_pause_is_not_refused(rig, a, b, qemu, fenced):
    with loaded(rig, a, b, qemu, fenced) as (leaving, _, move, _):
        a.cancel(move)
        leaving.await_counting()


def test_a_vm_moves_running_and_paused_again_and_again(rig, a, b, qemu, fenced):
    vm = Counting(rig, a, qemu, *fenced)
    assert why_no_fence(a, "db1") == ""
    for command in ["cont", "stop", "stop", "stop", "cont"]:
        vm.monitor.execute(command)
        vm, a, b = move_on(rig, a, b, qemu, fenced), b, a
    vm.await_counting()
    assert why_no_fence(a, "db1") == ""


@pytest.mark.parametrize("then", ["it passes", "QEMU is killed"])
def test_a_destination_that_waits_for_the_lock_loses_nothing(rig, a, b, monkeypatch, then):
    (folder := rig.directory / "fence").mkdir()
    monkeypatch.setenv("PAGEFERRY_FENCE", str(folder))
    with loaded(rig, a, b, QEMU, []) as (leaving, arriving, move, relay):
        with locked(folder):
            relay.release()
            assert not happens(lambda: arriving.status() == "running", 3)
            if then == "QEMU is killed":
                end(arriving)
        assert a.wait(move).outcome == ("completed" if then == "it passes" else "failed")
        (arriving if then == "it passes" else leaving).await_counting()


@known_issue("only a start under today's library leaves a mark")
def test_no_copy_runs_after_a_boot_without_the_adapter(rig, a, b, disk):
    with loaded(rig, a, b, QEMU, disk) as (leaving, _, move, _):
        fresh = Counting(rig, rig.host("c"), QEMU, *disk, alone=True)
        fresh.await_counting()
        end(fresh)
        before = leaving.count()
        a.cli("cancel", move)
        with the_known_issue():
            assert not happens(lambda: leaving.count() != before, 10)


def test_the_directory_refuses_a_boot_while_the_vm_runs(rig, a, b, monkeypatch):
    monkeypatch.setenv("PAGEFERRY_FENCE", str(rig.directory))
    first = Counting(rig, a, QEMU)
    moved_on = move_on(rig, a, b, QEMU, [])
    assert first.start_again().wait() == 5 and "would run twice" in first.log.read_text()
    end(moved_on)
    Counting(rig, a, QEMU).await_counting()


def test_a_vm_that_arrived_paused_and_is_stale_cannot_move_on(rig, a, b, monkeypatch):
    monkeypatch.setenv("PAGEFERRY_FENCE", str(rig.directory))
    Counting(rig, a, QEMU).monitor.execute("stop")
    paused = move_on(rig, a, b, QEMU, [])
    boot_and_shut_down(rig, QEMU, [])
    Counting(rig, a, QEMU, incoming=True)
    assert b.wait(b.migrate("db1", a).id).outcome == "failed"
    with pytest.raises(RigError, match="this copy is stale"):
        paused.monitor.execute("cont")


def test_the_mark_follows_a_snapshot_to_the_new_image(rig, a, b, disk):
    overlay = rig.directory / "overlay.qcow2"
    leaving = Counting(rig, a, QEMU, *disk)
    leaving.monitor.execute(
        "blockdev-snapshot-sync", {"device": "virtio0", "snapshot-file": str(overlay)}
    )
    of_the_boot = os.getxattr(rig.directory / "disk.qcow2", ATTRIBUTE)
    move_on(rig, a, b, QEMU, ["-drive", f"file={overlay},if=virtio"]).await_counting()
    assert ATTRIBUTE in os.listxattr(overlay)
    assert os.getxattr(rig.directory / "disk.qcow2", ATTRIBUTE) == of_the_boot


@pytest.mark.parametrize("copy", ["source", "destination"])
def test_no_copy_runs_after_a_boot_on_the_image_below_a_snapshot(rig, a, b, disk, copy):
    overlay, base = rig.directory / "overlay.qcow2", rig.directory / "disk.qcow2"
    subprocess.run(["qemu-img", "create", "-qfqcow2", "-Fqcow2", "-b", base, overlay], check=True)
    options = ["-drive", f"file={overlay},if=virtio"]
    with loaded(rig, a, b, QEMU, options) as (leaving, arriving, move, relay):
        boot_and_shut_down(rig, QEMU, disk)
        stale = leaving if copy == "source" else arriving
        before = stale.count()
        a.cli("cancel", move) if copy == "source" else relay.release()
        wait_until(lambda: "is stale" in stale.log.read_text() or stale.count() != before, "a try")
        assert stale.count() == before


def test_an_image_that_is_only_read_gets_no_mark(rig, a, b, disk):
    options = [disk[0], disk[1] + ",readonly=on"]
    Counting(rig, a, QEMU, *options)
    assert "no disk image" in why_no_fence(a, "db1")
    move_on(rig, a, b, QEMU, options).await_counting()
    assert ATTRIBUTE not in os.listxattr(rig.directory / "disk.qcow2")


def test_a_disk_that_is_no_file_has_no_fence(rig, a, disk):
    Counting(rig, a, QEMU, *disk, "-drive", "file=null-co://,format=raw,if=virtio")
    assert "null-co" in why_no_fence(a, "db1")


def test_a_vm_goes_through_a_qemu_with_the_released_adapter(rig, a, b, fenced, programs):
    with taken_from(rig, programs["released"]):
        old = rig.host("old")
    Counting(rig, here := a, QEMU, *fenced)
    for there in [b, old, a, old, b]:
        move_on(rig, here, there, QEMU, fenced).await_counting()
        here = there


def test_a_domain_has_a_fence_though_qemu_is_unprivileged(rig):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    domain = booted(cloud)
    assert why_no_fence(alpha.agent, "db1") == ""
    moved(domain, alpha, beta)
    moved(domain, beta, alpha, "--suspend")
    alpha.virsh("resume", "db1")
    domain.audit()
    assert ATTRIBUTE in os.listxattr(domain.disk)


def test_an_offered_domain_does_not_run_after_a_boot_on_a_third_host(rig):
    alpha, beta, gamma = (cloud := Cloud(rig)).hosts("alpha", "beta", "gamma")
    domain = booted(cloud)
    move = held_at_the_offer(domain, alpha, beta, "--suspend")
    wait_until(lambda: '"status":"completed"' in move.dialogue(alpha), "libvirt to go on")
    gamma.agent.kill()
    drop_reservations(alpha.qemu("db1"))
    gamma.virsh("create", domain.xml())
    gamma.virsh("destroy", "db1")
    beta.signal_libvirtd(signal.SIGCONT)
    move.succeed()
    wait_until(lambda: "this copy is stale" in beta.domain_log("db1"), "the refusal")
    with pytest.raises(VirshError):
        beta.virsh("resume", "db1")
    assert beta.virsh("domstate", "db1") == "paused"
    domain.boot(gamma)
