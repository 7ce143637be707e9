"""The fence of a QEMU whose images change, or that writes its own stream."""

import errno
import os
import shutil
import signal
import subprocess
import time

import pytest
import support.fence.gaps
import support.qemu.fence_stops
from qemu.versions import QEMU
from rig import RigError, wait_until
from support import is_stopped
from support.counting import Counting
from support.fence.basics import ATTRIBUTE, on_storage
from support.fence.changes import assert_boot_is_refused, drive, snapshot
from support.fence.gaps import leave_to_the_keeper
from support.fence.waiting_boots import unlocked
from support.fence.waits import await_hang
from support.fenced import end, loaded, why_no_fence
from support.fleets import happens
from support.qemu.fence import boot_and_shut_down, move_on
from support.qemu.fence_boots import create
from support.qemu.fence_stops import assert_is_stale, stopped
from support.released import taken_from
from support.shims import preloading
from support.staging import SMALL

pytestmark = pytest.mark.heavy
directory = support.qemu.fence_stops.directory
overlay = support.fence.gaps.overlay


@pytest.fixture
def image(rig):
    return create(rig.directory / "disk.qcow2")


def pivot(vm, new):
    vm.monitor.execute("drive-mirror", {"device": "virtio0", "target": str(new), "sync": "full"})
    complete_job(vm)


def complete_job(vm):
    wait_until(lambda: vm.monitor.execute("query-block-jobs")[0]["ready"], "the job")
    vm.monitor.execute("block-job-complete", {"device": "virtio0"})
    wait_until(lambda: not vm.monitor.execute("query-block-jobs"), "the pivot")


def await_stream(vm, *states):
    def state():
        return (now := vm.monitor.execute("query-migrate")["status"]) in states and now

    return wait_until(state, "QEMU's migration")


def test_a_stream_is_not_finished_or_begun_once_the_copy_is_stale(rig, a, qemu, directory):
    vm, nowhere = stopped(rig, a, qemu), {"uri": "exec:cat >/dev/null"}
    pause = {"capability": "pause-before-switchover", "state": True}
    vm.monitor.execute("migrate-set-capabilities", {"capabilities": [pause]})
    vm.monitor.execute("migrate", nowhere)
    await_stream(vm, "pre-switchover")
    boot_and_shut_down(rig, qemu, [])
    vm.monitor.execute("migrate-continue", {"state": "pre-switchover"})
    assert await_stream(vm, "completed", "cancelled") == "cancelled"
    assert_is_stale(vm)
    with pytest.raises(RigError, match="this copy is stale"):
        vm.monitor.execute("migrate", nowhere)
    (directory / "db1").unlink()
    vm.monitor.execute("cont")
    vm.monitor.execute("migrate", nowhere)


@pytest.mark.parametrize("change", [snapshot, pivot])
def test_a_saved_guest_is_stale_after_a_boot_on_its_new_image(rig, a, image, change):
    (vm := Counting(rig, a, QEMU, *drive(image))).await_counting()
    change(vm, new := rig.directory / "new.qcow2")
    vm.monitor.execute("migrate", {"uri": "exec:cat >/dev/null"})
    wait_until(lambda: vm.status() == "postmigrate", "QEMU to let go of its locks")
    boot_and_shut_down(rig, QEMU, drive(new))
    assert_is_stale(vm)


def put_on_top(vm, base, top):
    """A snapshot that QEMU does not lock."""
    subprocess.run(["qemu-img", "create", "-qfqcow2", "-Fqcow2", "-b", base, top], check=True)
    file = {"driver": "file", "filename": str(top), "locking": "off"}
    node = {"driver": "qcow2", "node-name": "top", "file": file, "backing": None}
    vm.monitor.execute("blockdev-add", node)
    vm.monitor.execute("blockdev-snapshot", {"node": "virtio0", "overlay": "top"})


@pytest.mark.parametrize("boot", ["before", "after"])
def test_a_stopped_guests_snapshot_hides_no_boot(rig, a, image, boot):
    vm, top = stopped(rig, a, QEMU, *unlocked(image, "raw")), rig.directory / "top.qcow2"
    if boot == "before":
        boot_and_shut_down(rig, QEMU, unlocked(image))
    put_on_top(vm, image, top)
    if boot == "after":
        boot_and_shut_down(rig, QEMU, unlocked(top))
    assert_is_stale(vm)


def test_a_boot_below_it_counts_with_the_released_adapter(rig, a, image, programs):
    with taken_from(rig, programs["released"]):
        old = rig.host("old")
    put_on_top(vm := stopped(rig, a, QEMU, *unlocked(image)), image, rig.directory / "top.qcow2")
    end(stopped(rig, old, QEMU, *unlocked(image)))
    assert_is_stale(vm)


def test_a_boot_below_a_snapshot_counts_for_a_qemu_that_starts_later(rig, a, b, disk, overlay):
    with loaded(rig, a, b, QEMU, overlay) as first:
        move = leave_to_the_keeper(a, b, *first)
        boot_and_shut_down(rig, QEMU, disk)
        stale = Counting(rig, b, QEMU, *overlay, incoming=True)
        a.retry(move)
        now = a.wait(move, lambda now: now.outcome or "is stale" in stale.log.read_text())
        assert now.outcome != "completed"


def test_without_one_a_vm_moves_back_and_forth_after_its_snapshots(rig, a, b, image):
    vm = Counting(rig, a, QEMU, *drive(image))
    for name in "first", "second", "third":
        vm.await_counting()
        snapshot(vm, top := rig.directory / name)
        vm, a, b = move_on(rig, a, b, QEMU, drive(top)), b, a
        wait_until(lambda: "pageferry" not in vm.human("commit none"), "the monitor to be free")


def test_nor_does_a_clock_that_was_ahead_make_the_mark_of_a_base_refuse(rig, a, b, image):
    (step := rig.directory / "clock").symlink_to("3600")
    b.wrapper = preloading(rig, "step_wall_clock.c", STEPPED_CLOCK=step)
    vm = Counting(rig, a, QEMU, *drive(image))
    for _ in range(16):  # That fills the mark.
        vm.await_counting()
        vm, a, b = move_on(rig, a, b, QEMU, drive(image)), b, a
    wait_until(lambda: "pageferry" not in vm.human("commit none"), "the monitor to be free")
    snapshot(vm, top := rig.directory / "top")
    move_on(rig, a, rig.host("c"), QEMU, drive(top)).await_counting()


def test_snapshots_and_commits_need_no_word(rig, a, b, image):
    vm = stopped(rig, a, QEMU, *drive(image))
    for name, command in ("first", "cont"), ("second", "stop"):
        snapshot(vm, rig.directory / name)
        vm.monitor.execute(command)
        vm.monitor.execute("block-commit", {"device": "virtio0"})
        complete_job(vm)
    vm.monitor.execute("cont")
    move_on(rig, a, b, QEMU, drive(image)).await_counting()


def test_a_backups_locks_do_not_pass_for_qemus_own(rig, a, b, image):
    Counting(rig, a, QEMU, *unlocked(image)).await_counting()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    with subprocess.Popen(["qemu-io", "-r", image], **pipes) as backup:
        assert backup.stdout.read(8) == b"qemu-io>"
        move_on(rig, a, b, QEMU, unlocked(image)).await_counting()
    assert_boot_is_refused(rig, rig.host("c"), *unlocked(image))


def test_an_image_without_room_for_a_mark_is_listed_so_and_locked(rig, a, b, image):
    on_storage(rig, image, a, "full").touch()
    Counting(rig, a, QEMU, *unlocked(image)).await_counting()
    assert os.strerror(errno.ENOSPC) in why_no_fence(a, "db1")
    assert_boot_is_refused(rig, b, *unlocked(image))


def test_a_plug_does_not_wait_for_a_directory_that_hangs(rig, a, directory, image):
    switch = on_storage(rig, directory, a, "hanging")
    (vm := Counting(rig, a, QEMU)).await_counting()
    switch.touch()
    await_hang(switch)
    vm.human(f"drive_add 0 file={image},if=none,id=d")
    assert vm.human("device_add virtio-blk-pci,drive=d") == ""
    vm.await_counting()


def test_a_boot_that_locks_nothing_heeds_the_locks_of_another_qemu(rig, a, b, image):
    (vm := Counting(rig, a, QEMU, *drive(image))).await_counting()
    assert_boot_is_refused(rig, b, *unlocked(image))
    for command in "stop", "cont":
        vm.monitor.execute(command)


def test_cont_does_not_wait_for_storage_that_the_vm_has_left(rig, a, image):
    switch = on_storage(rig, image, a, "hanging")
    (vm := Counting(rig, a, QEMU, *drive(image))).await_counting()
    pivot(vm, rig.directory / "new.qcow2")
    switch.touch()
    for command in "stop", "cont":
        vm.monitor.execute(command)
    vm.await_counting()


def test_a_boot_on_the_image_that_it_has_left_does_not_stop_the_guest(rig, a, b, image):
    (vm := Counting(rig, a, QEMU, *drive(image))).await_counting()
    pivot(vm, rig.directory / "new.qcow2")
    Counting(rig, b, QEMU, *drive(image)).await_counting()
    assert not happens(lambda: vm.status() == "paused", 3)


def test_a_refusal_outlasts_a_pivot_until_the_mark_is_removed(rig, a, image):
    vm = stopped(rig, a, QEMU, *unlocked(image, "raw"))  # With tables it could not even pivot.
    boot_and_shut_down(rig, QEMU, unlocked(image))
    assert_is_stale(vm)
    pivot(vm, rig.directory / "new.qcow2")
    assert_is_stale(vm)
    os.removexattr(image, ATTRIBUTE)
    vm.monitor.execute("cont")


def test_a_guest_is_stopped_after_a_boot_on_its_unlocked_base(rig, a, b, image):
    (vm := Counting(rig, a, QEMU, *unlocked(image))).await_counting()
    put_on_top(vm, image, rig.directory / "top.qcow2")
    Counting(rig, b, QEMU, *unlocked(image)).await_counting()
    wait_until(lambda: vm.status() == "paused", "the first guest to be stopped")
    assert_is_stale(vm)


@pytest.mark.parametrize("by", ["a move", "a retry"])
def test_a_vm_moves_back_to_the_base_that_it_was_installed_on(rig, a, b, by):
    """The other host has a copy of that, without its mark."""
    base, top = create(rig.directory / "base.a"), rig.directory / "top"
    shutil.copyfile(base, rig.directory / "base.b")
    boot_and_shut_down(rig, QEMU, ["-drive", f"file={base},if=virtio"])
    subprocess.run(["qemu-img", "create", "-qfqcow2", "-Fqcow2", "-b", base, top], check=True)

    def on(host):
        below = f"backing.file.filename={rig.directory}/base.{host.name}"
        return ["-drive", f"file={top},if=virtio,{below}"]

    if by == "a move":
        Counting(rig, a, QEMU, *on(a)).await_counting()
        move_on(rig, a, b, QEMU, on(b))
        move_on(rig, b, a, QEMU, on(a)).await_counting()
        return
    wait_until(lambda: time.time() > base.stat().st_ctime + 1, "the next second")
    with loaded(rig, b, a, QEMU, on(b), there=on(a)) as first:
        move = leave_to_the_keeper(b, a, *first)
        second = Counting(rig, a, QEMU, *on(a), incoming=True)
        b.retry(move)
        now = b.wait(move, lambda now: now.outcome or "is stale" in second.log.read_text())
        assert now.outcome == "completed"


def test_a_backup_that_was_tried_out_can_be_plugged_in(rig, a):
    data, backup = rig.directory / "data", rig.directory / "backup"
    data.write_bytes(bytes(1 << 20))
    (vm := Counting(rig, a, QEMU, "-device", "qemu-xhci")).await_counting()
    ask = vm.monitor.execute

    def plug(name):
        file = {"driver": "file", "filename": str(data)}
        ask("blockdev-add", {"driver": "raw", "node-name": name, "file": file})
        ask("device_add", {"driver": "usb-storage", "drive": name, "id": name})

    plug("first")
    subprocess.run(["cp", "-a", data, backup], check=True)
    boot_and_shut_down(rig, QEMU, ["-drive", f"file={backup},format=raw,if=virtio"])
    ask("device_del", {"id": "first"})
    backup.rename(data)
    plug("second")
    ask("stop"), ask("cont")
    vm.await_counting()


def test_nor_does_one_that_is_copied_in_place_stop_the_guest(rig, a):
    data, backup = rig.directory / "data", rig.directory / "backup"
    data.write_bytes(bytes(1 << 20))
    (vm := Counting(rig, a, QEMU, "-device", "qemu-xhci")).await_counting()

    def plug(name):
        assert "OK" in vm.human(f"drive_add 0 file={data},format=raw,if=none,id={name}")
        vm.monitor.execute("device_add", {"driver": "usb-storage", "drive": name, "id": name})

    plug("first")
    subprocess.run(["cp", "-a", data, backup], check=True)
    boot_and_shut_down(rig, QEMU, ["-drive", f"file={backup},format=raw,if=virtio"])
    assert vm.human("drive_del first") == ""
    subprocess.run(["cp", "-a", backup, data], check=True)
    plug("second")
    assert not happens(lambda: vm.status() != "running", 3)


@pytest.mark.parametrize("home", ["directory", "image"])
def test_no_boot_gets_in_between_the_stop_of_a_move_and_its_save(rig, monkeypatch, image, home):
    (fence := rig.directory / "fence").mkdir()
    variable, options = ("FENCE", ()) if home == "directory" else ("GUEST_DISK", drive(image))
    monkeypatch.setenv(f"PAGEFERRY_{variable}", str(image if options else fence))
    a, b, c = map(rig.host, "abc")
    a.wrapper = preloading(rig, "stop_after_the_save.c")
    (leaving := Counting(rig, a, QEMU, *options)).await_counting()
    arriving = Counting(rig, b, QEMU, *options, incoming=True)
    move = a.migrate("db1", b).id
    wait_until(lambda: is_stopped(leaving.process), "the save")
    try:
        with pytest.raises(RigError, match="another VMM has locked"):
            rig.vm(SMALL, name="db1").boot(c)
    finally:
        leaving.process.signal(signal.SIGCONT)
    assert b.wait(move).outcome == "completed"
    arriving.await_counting()
