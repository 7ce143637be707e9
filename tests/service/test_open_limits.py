"""Limits that the VMM's side has had. Each test says what should hold."""

import pytest
from rig import wait_until
from rig.process import Process
from support.counting import Counting
from support.images import drive, image, in_precopy
from support.libvirt.handover import callbacks_held
from support.qemu.settings import held_before_the_handover

pytestmark = pytest.mark.heavy


def test_status_tells_of_a_vm_that_has_arrived_stopped(rig, a, b, qemu):
    file = image(rig)
    Counting(rig, a, qemu, *drive(file)).await_counting()
    arriving = Counting(rig, b, qemu, *drive(file), incoming=True)
    with held_before_the_handover(a, b):
        command = ["stdbuf", "-oL", "qemu-io", "-c", "read 0 512", "-c", "sleep 600000", file]
        rig.adopt(Process(command, log := rig.directory / "holder.out"))
        wait_until(lambda: "read 512" in log.read_text(), "another to lock the disk")
    wait_until(lambda: "arrives stopped" in arriving.log.read_text(), "the adapter to give up")
    assert "stopped" in b.cli("status", "db1").stdout


def test_a_stalled_qemu_has_no_blocker_once_the_ending_is_told(rig, a, b, qemu):
    vm = Counting(rig, a, qemu)
    Counting(rig, b, qemu, incoming=True)
    in_precopy(a, b)
    a.pause()  # So that the thread is not stopped with QEMU's big lock in hand.
    assert vm.settings()["blockers"]
    with callbacks_held(vm.process.pid):
        a.resume()
        a.cancel("db1")
        a.wait("db1")
        blockers = vm.settings()["blockers"]
    assert not blockers
