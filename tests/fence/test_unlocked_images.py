"""The fence lets no two QEMUs write an image that they do not lock."""

import json
import subprocess

import pytest
from qemu.versions import QEMU
from rig import wait_until
from support.boot_guard.basics import await_no_notice
from support.boot_guard.departures import share_a_fence
from support.counting import Counting
from support.fence.exits import SHARED, export, shut_down, write
from support.fence.locks import is_refused
from support.fence.waiting_boots import unlocked
from support.fenced import end
from support.images import unfenced_drive
from support.qemu.fence import move_on
from support.qemu.fence_boots import WAYS, create
from support.qemu.fence_stops import stopped

pytestmark = pytest.mark.heavy


def test_a_waiting_boot_is_stale_after_a_snapshot_by_another(rig, a, b, qemu):
    options = unlocked(create(rig.directory / "disk.qcow2"))
    shut_down(stopped(rig, a, qemu, *options))
    first = Counting(rig, b, qemu, *options, "-S")
    waiting = Counting(rig, rig.host("c"), qemu, *options, "-S")
    assert first.human("savevm keep") == ""
    shut_down(first)
    assert is_refused(lambda: waiting.monitor.execute("cont"))


def raw_disk(rig):
    (image := rig.directory / "disk").write_bytes(bytes(1 << 20))
    return *unlocked(image, "raw"), *SHARED


def test_no_boot_beside_the_export_of_a_waiting_boot(rig, a, b, qemu):
    shut_down(earlier := stopped(rig, b, qemu, *(options := raw_disk(rig))))
    wait_until(lambda: not b.vms(), "its exit")
    export(rig, Counting(rig, a, qemu, *options, "-S"))
    boot = earlier.start_again()
    wait_until(lambda: b.vms() or not boot.alive, "the verdict")
    assert not boot.alive


def test_nor_such_an_export_beside_a_vm_that_runs(rig, a, b):
    standby = Counting(rig, a, QEMU, *(options := raw_disk(rig)), "-S")
    Counting(rig, b, QEMU, *options).await_counting()
    assert is_refused(lambda: export(rig, standby))


def test_a_waiting_boot_outdates_a_stopped_guest_only_by_a_write(rig, a, b, qemu):
    options = *unlocked(create(rig.directory / "disk.qcow2")), "-device", "virtio-rng-pci,id=rng"
    vm = stopped(rig, a, qemu, *options)
    waiting = Counting(rig, b, qemu, *options, "-S")
    waiting.monitor.execute("device_del", {"id": "rng"})
    assert waiting.human(f"nbd_server_start -a unix:{rig.directory}/nbd") == ""
    waiting.monitor.execute("nbd-server-add", {"device": "virtio0", "name": "another"})
    vm.monitor.execute("cont")
    vm.monitor.execute("stop")
    shut_down(waiting)
    waiting = Counting(rig, rig.host("c"), qemu, *options, "-S")
    assert waiting.human("savevm keep") == ""
    assert is_refused(lambda: vm.monitor.execute("cont"))
    waiting.monitor.execute("cont")
    waiting.await_counting()


def test_a_boot_that_is_refused_for_its_missing_fence_writes_nothing(rig, monkeypatch):
    fence = share_a_fence(rig, monkeypatch)
    a, b, image = rig.host("a"), rig.host("b"), rig.directory / "disk.qcow2"
    subprocess.check_call(["qemu-img", "create", "-qfqcow2", "-olazy_refcounts=on", image, "64M"])
    options = unfenced_drive(image)
    (mount := rig.directory / "mount").symlink_to(fence)
    with monkeypatch.context() as patch:
        patch.setenv("PAGEFERRY_FENCE", str(mount))
        (first := Counting(rig, a, QEMU, *options)).await_counting()
    (moved := move_on(rig, a, b, QEMU, options)).await_counting()
    await_no_notice(a)
    write(moved, 1, "0 1M")
    before = image.read_bytes()
    mount.unlink(), a.kill()
    assert first.start_again().wait() in (1, 5)
    is_unchanged = image.read_bytes() == before
    assert is_unchanged


@pytest.mark.parametrize("way", [*WAYS, "JSON", "a file"])
def test_one_that_its_image_fences_needs_no_agent_for_a_failover(rig, a, b, way):
    image = create(rig.directory / "disk.qcow2")
    (config := rig.directory / "config").write_text(f'[drive]\nfile = "{image}"\nif = "virtio"\n')
    node = {"driver": "qcow2", "node-name": "d", "file": {"driver": "file", "filename": str(image)}}
    options = {
        "JSON": ["-blockdev", json.dumps(node), "-device", "virtio-blk-pci,drive=d"],
        "a file": ["-readconfig", config],
    }.get(way) or [word.format(image) for word in WAYS[way].split()]
    first = Counting(rig, a, QEMU, *options)
    (moved := move_on(rig, a, b, QEMU, options)).await_counting()
    await_no_notice(a)
    b.kill(), end(moved)
    wait_until(lambda: not a.vms() and not first.process.alive, "the source's exit")
    again = first.start_again()
    wait_until(lambda: a.vms() or not again.alive, "the verdict")
    assert again.alive
