"""The fence beside other locks on its files, and other VMs on its images."""

import fcntl
import os
import signal

import pytest
import support.fence.basics
from rig import RigError, procfs, wait_until
from support.boot_guard.stale_copies import load_all_unheard
from support.counting import Counting
from support.fence.basics import assert_never_runs, boot, locked, on_storage
from support.fence.locks import await_lock, boot_while_the_lock_is_gone, is_refused, lock_all
from support.fence.waits import await_hang
from support.fenced import drop_lock, drop_reservations, end, why_no_fence
from support.fleets import happens
from support.known import known_issue, the_known_issue
from support.qemu.fence import move_on
from support.qemu.fence_boots import create
from support.shims import c_vmm
from support.staging import SMALL, Staged
from support.wire import Stage

pytestmark = pytest.mark.heavy
storage = support.fence.basics.storage


def load_with_locking_vmms(rig, a, b, relay):
    (image := rig.directory / "disk").touch()
    start = c_vmm(rig, "locking_vmm.c")
    (leaving := start(a.vmm_socket, "boot", image, "0")).wait("ready")
    (arriving := start(b.vmm_socket, "incoming", image, "0")).wait("ready")
    relay.let_hear(source=Stage.COPYING)
    move = a.migrate("small", relay, 1).id
    wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the VM to be loaded")
    return leaving, arriving, move


@pytest.mark.parametrize("outcome", ["completed", "cancelled"])
@pytest.mark.parametrize("habit", ["USES_FCNTL", "USES_LOCKF", "WAITS_FOR_LOCK"])
def test_a_vmm_may_lock_its_whole_image_as_it_resumes(
    rig, a, b, relay, monkeypatch, habit, outcome
):
    monkeypatch.setenv(habit, "1")
    leaving, arriving, move = load_with_locking_vmms(rig, a, b, relay)
    relay.release() if outcome == "completed" else a.cancel(move)
    owner = arriving if outcome == "completed" else leaving
    wait_until(lambda: owner.events("resumed") or owner.events("locked out"), "the resume")
    assert owner.events("resumed") and a.wait(move).outcome == outcome
    with pytest.raises(RigError, match="would run twice"):
        boot_one_that_locks_nothing(rig, c := rig.host("c"), monkeypatch)
    owner.wait("ended")
    end(owner)
    boot_one_that_locks_nothing(rig, c, monkeypatch)


def boot_one_that_locks_nothing(rig, host, monkeypatch):
    monkeypatch.setenv("PAGEFERRY_GUEST_DISK", str(rig.directory / "disk"))
    return rig.vm(SMALL, name="small").boot(host)


def test_so_may_a_process_that_serves_the_disk(rig, a, b, monkeypatch):
    with open(rig.directory / "disk", "w") as served:
        lock_all(served, fcntl.F_WRLCK)
        for host in a, b:
            end(boot_one_that_locks_nothing(rig, host, monkeypatch))


def test_a_vmm_that_locks_nothing_keeps_the_lock_when_its_resume_fails(rig, storage, a, b):
    c = rig.host("c")
    with Staged(rig, a, b) as move:
        (vmm := move.reach("loaded").arriving).hold("resume")
        held = len(vmm.events("held"))
        move.go_on()
        vmm.wait("held", held + 1)
        vmm.ask("release", fail=True)
        vmm.wait("held", held + 2)
        with pytest.raises(RigError, match="would run twice"):
            boot(rig, move, c)
        vmm.release()
        assert b.wait(move.id).outcome == "completed"


def test_a_vmm_that_tells_of_no_run_makes_nothing_stale(rig, a, b, relay, monkeypatch):
    _, arriving, move = load_with_locking_vmms(rig, a, b, relay)
    monkeypatch.setenv("NEVER_RUNS", "1")
    start, image = c_vmm(rig, "locking_vmm.c"), rig.directory / "disk"
    (standby := start(rig.host("c").vmm_socket, "boot", image, "1")).wait("ready")
    end(standby)
    relay.release()
    b.wait(move, lambda now: now.outcome or "would run twice" in now.waiting_for)
    assert arriving.await_event("resumed", timeout=5)


def hold_in_its_resume(rig, a, b, monkeypatch, locked_bytes):
    """Returns the destination's VMM, and the file that holds it up. The source locks all."""
    for file in (hold := rig.directory / "hold"), (image := rig.directory / "disk"):
        file.touch()
    monkeypatch.setenv("HELD_WHILE", str(hold))
    start = c_vmm(rig, "locking_vmm.c")
    start(a.vmm_socket, "boot", image, "0").wait("ready")
    (arriving := start(b.vmm_socket, "incoming", image, locked_bytes)).wait("ready")
    wait_until(lambda: a.vms() and b.vms(), "the VMMs to attach")
    a.migrate("small", b, 1)
    arriving.wait("held")
    return arriving, hold


@pytest.mark.parametrize("locked_bytes", ["0", "1"])
def test_no_boot_gets_in_ahead_of_a_vmms_own_lock(rig, a, b, monkeypatch, locked_bytes):
    arriving, hold = hold_in_its_resume(rig, a, b, monkeypatch, locked_bytes)
    with pytest.raises(RigError, match="would run twice"):
        boot_one_that_locks_nothing(rig, rig.host("c"), monkeypatch)
    hold.unlink()
    arriving.wait("resumed")


def test_if_it_dies_there_a_boot_needs_the_mark_removed(rig, a, b, monkeypatch):
    end(hold_in_its_resume(rig, a, b, monkeypatch, "0")[0])
    with pytest.raises(RigError, match="If that one has died, remove the mark"):
        boot_one_that_locks_nothing(rig, c := rig.host("c"), monkeypatch)
    os.removexattr(rig.directory / "disk", support.fence.basics.ATTRIBUTE)
    boot_one_that_locks_nothing(rig, c, monkeypatch)


@known_issue("only the mark keeps a boot off while a VMM takes its lock on a whole image")
def test_nor_does_one_get_in_there_if_the_mark_comes_back_old(rig, a, b, monkeypatch):
    (image := rig.directory / "disk").touch()
    with monkeypatch.context() as patch:
        end(boot_one_that_locks_nothing(rig, c := rig.host("c"), patch))
    old = os.getxattr(image, support.fence.basics.ATTRIBUTE)
    hold_in_its_resume(rig, a, b, monkeypatch, "0")
    os.setxattr(image, support.fence.basics.ATTRIBUTE, old)
    refused = is_refused(lambda: boot_one_that_locks_nothing(rig, c, monkeypatch))
    with the_known_issue():
        assert refused


def test_one_that_detaches_there_keeps_no_boot_away(rig, a, b, monkeypatch):
    hold_in_its_resume(rig, a, b, monkeypatch, "1")[0].ask("detach")
    c = rig.host("c")
    wait_until(
        lambda: not is_refused(lambda: boot_one_that_locks_nothing(rig, c, monkeypatch)), "a boot"
    )


def test_vms_that_share_an_image_do_not_undo_each_others_marks(rig, a, b, monkeypatch):
    (image := rig.directory / "disk").touch()
    monkeypatch.setenv("PAGEFERRY_GUEST_DISK", str(image))
    c, d = rig.host("c"), rig.host("d")
    switch = on_storage(rig, image, d, "frozen")
    (partner := rig.vm(SMALL, name="partner")).boot(d)
    partner.expect(c)
    with Staged(rig, a, b) as move:
        load_all_unheard(move)
        switch.touch()
        partners_move = d.migrate("partner", c, 1).id
        await_hang(switch)
        drop_reservations()
        fresh = rig.vm(SMALL, name=move.vm.name).spawn(c)
        assert not happens(lambda: fresh.events("ready"), 1), "it has not waited for its turn"
        switch.unlink()
        fresh.wait("ready")
        end(fresh)
        assert d.wait(partners_move).outcome == "completed"
        move.go_on()
        assert_never_runs(move, b, move.arriving)


def test_a_readers_lock_holds_up_no_move_and_admits_no_second_boot(rig, storage, a, b):
    c = rig.host("c")
    with Staged(rig, a, b) as move, open(next(storage.iterdir())) as backup:
        move.reach("loaded")
        lock_all(backup, fcntl.F_RDLCK)
        move.assert_moves()
        for kind in fcntl.F_RDLCK, fcntl.F_UNLCK:
            lock_all(backup, kind)
            with pytest.raises(RigError, match="would run twice"):
                boot(rig, move, c)
        end(move.arriving)
        boot(rig, move, c)


def test_a_lock_that_passes_fails_no_load(rig, storage, a, b):
    with Staged(rig, a, b) as move:
        move.reach("state")
        with locked(storage):
            move.go_on()
            a.wait(move.id, lambda now: move.arriving.events("loaded") or now.reason)
        assert move.arriving.events("loaded")
        move.assert_moves()


def test_a_lock_that_the_storage_drops_is_taken_again(rig, storage, a, b):
    vmm = (vm := rig.vm(SMALL)).boot(a)
    drop_lock(vmm, path := next(storage.iterdir()))
    await_lock(path)
    with pytest.raises(RigError, match="would run twice"):
        rig.vm(SMALL, name=vm.name).boot(b)


@pytest.mark.parametrize("since", ["before the boot", "after it"])
def test_so_is_one_whose_service_was_away(rig, storage, a, b, since):
    switch = on_storage(rig, storage, a, "without locks")
    if since == "before the boot":
        switch.touch()
    (vm := rig.vm(SMALL)).boot(a)
    switch.touch()
    for _ in range(2):
        switch.with_suffix(".met").unlink(missing_ok=True)
        await_hang(switch)
    switch.unlink()
    await_lock(next(storage.iterdir()))
    with pytest.raises(RigError, match="would run twice"):
        rig.vm(SMALL, name=vm.name).boot(b)


def test_a_vmm_on_the_c_api_is_paused_if_a_boot_was_quicker(rig, a, b, monkeypatch):
    (folder := rig.directory / "fence").mkdir()
    monkeypatch.setenv("PAGEFERRY_FENCE", str(folder))
    first, _ = boot_while_the_lock_is_gone(rig, a, b, folder)
    first.wait("paused")
    before = first.report()["ops_done"]
    assert not happens(lambda: first.report()["ops_done"] > before, 3)
    assert len(first.events("paused")) == 1


def test_qemu_stops_its_guest_if_a_boot_was_quicker(rig, a, b, qemu, monkeypatch):
    monkeypatch.setenv("PAGEFERRY_FENCE", str(rig.directory))
    (first := Counting(rig, a, qemu)).await_counting()
    first.process.signal(signal.SIGSTOP)
    os.waitid(os.P_PID, first.process.pid, os.WSTOPPED | os.WNOWAIT)
    for file in "db1", "~locks":
        drop_lock(first, rig.directory / file)
    (second := Counting(rig, b, qemu)).await_counting()
    first.process.signal(signal.SIGCONT)
    wait_until(lambda: first.status() == "paused", "the first guest to be stopped")
    with pytest.raises(RigError, match="this copy is stale"):
        first.monitor.execute("cont")
    second.await_counting()


def test_so_it_does_if_its_own_locks_on_an_image_were_dropped(rig, a, b, qemu):
    options = "-drive", f"file={create(image := rig.directory / 'disk')},if=virtio"
    (first := Counting(rig, a, qemu, *options)).await_counting()
    drop_lock(first, image)
    (second := Counting(rig, b, qemu, *options)).await_counting()
    wait_until(lambda: first.status() == "paused", "the first guest to be stopped")
    assert is_refused(lambda: first.monitor.execute("cont"))
    second.await_counting()


def test_an_image_that_qemu_shares_gets_the_vms_lock_while_it_is_plugged_in(rig, a, b, qemu):
    (image := rig.directory / "disk").write_bytes(bytes(1 << 20))
    options = ["-drive", f"file={image},format=raw,if=none,id=d", "-device", "virtio-scsi-pci"]
    options += ["-device", "scsi-hd,drive=d,share-rw=on"]
    (first := Counting(rig, a, qemu, *options)).await_counting()
    end(first)
    Counting(rig, b, qemu, *options).await_counting()
    (vm := move_on(rig, b, c := rig.host("c"), qemu, options)).await_counting()
    assert why_no_fence(c, "db1") == ""
    twin = first.start_again()
    wait_until(lambda: a.vms() or not twin.alive, "the boot")
    assert not twin.alive and twin.wait() == 5 and "would run twice" in first.log.read_text()
    assert vm.human("drive_del d") == ""
    wait_until(lambda: not procfs.descriptors(vm.process.pid, str(image)), "it to be closed")
