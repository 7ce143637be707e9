"""A guest hears of the requests that its disk has completed as the VM stopped for a move."""

import contextlib
import os
import re
import threading

import pytest
from qemu.versions import QEMU
from rig import wait_until
from rig.units import MiB
from support.counting import KVM, Counting
from support.qemu.interrupts import Disk
from support.qemu.log import set_msr
from support.qemu.settings import held_before_the_handover
from support.shims import preloading

pytestmark = pytest.mark.heavy

CONTROLLERS = {
    "blk": "-device virtio-blk-pci,addr=5,iothread=io,drive=disk",
    "scsi": "-device virtio-scsi-pci,addr=5,iothread=io -device scsi-hd,drive=disk",
}
TURN_THE_APIC_ON = set_msr(0x1B, 0xFEE00D00) + set_msr(0x80F, 0x1FF)


class DiskWithMessages(Disk):
    """It uses MSI-X. The guest takes no interrupt, so each stays in its APIC."""

    TABLE, CAPABILITY = 0xE000_0000, 0x98
    _number = 80

    def _set_up_interrupts(self):
        self._configure(0x14, self.TABLE)
        self._configure(self.CAPABILITY, 1 << 31)
        self.vm.qtest("outw", self.PORTS + 22, 1)
        self.acknowledge()

    def has_interrupted(self):
        return re.search(rf"^IRR\s.*\b{self._number}\b", self.vm.human("info lapic"), re.M)

    def acknowledge(self):
        """Has the next interrupt be another."""
        self._number += 1
        for offset, value in ((12, 1), (0, 0xFEE0_0000), (8, self._number), (12, 0)):
            self.vm.qtest("writel", self.TABLE + 16 + offset, value)


@pytest.fixture
def start(rig, a, b, qemu, monkeypatch):
    """Starts QEMUs whose disk is so slow that it completes a read only when the VM stops."""
    file = rig.directory / "disk"
    file.write_bytes(bytes(MiB))
    for setting in preloading(rig, "hold_interrupts.c", HOLD_INTERRUPTS=rig.directory / "late")[1:]:
        monkeypatch.setenv(*setting.split("=", 1))
    options = ["-name", "debug-threads=on", "-object", "iothread,id=io"]
    options += ["-drive", f"file={file},format=raw,if=none,id=disk,throttling.bps-total=1"]
    return lambda host, *more, **flags: Counting(rig, host, qemu, *options, *more, **flags)


def leave_a_read_under_way(disk):
    for _ in range(2):  # The first tells of a SCSI disk's reset, and the second fills the throttle.
        disk.read_a_sector()
        disk.vm.monitor.execute("stop")
        disk.vm.monitor.execute("cont")
        wait_until(disk.is_done, "the read")
    disk.vm.monitor.execute("stop")  # No interrupt for those comes later than this.
    disk.acknowledge()
    disk.vm.monitor.execute("cont")
    disk.read_a_sector()
    assert not disk.is_done() and not disk.has_interrupted()


@pytest.mark.parametrize("ending", ["completed", "cancelled"])
@pytest.mark.parametrize("controller", CONTROLLERS)
@pytest.mark.parametrize("driver", [Disk, DiskWithMessages], ids=["line", "messages"])
def test_an_io_thread_that_is_late_loses_no_interrupt(
    request, rig, a, b, start, driver, controller, ending
):
    options, first = CONTROLLERS[controller].split(), b""
    if driver is DiskWithMessages:
        request.getfixturevalue("kvm")
        options, first = options + KVM, TURN_THE_APIC_ON
    leaving = start(a, *options, first=first)
    arriving = start(b, *options, first=first, incoming=True)
    leaving.await_counting()
    disk = driver(leaving, controller)
    leave_a_read_under_way(disk)

    (rig.directory / "late").touch()
    with held_before_the_handover(a, b):
        if ending == "cancelled":
            a.cancel("db1")
    assert a.wait("db1").outcome == ending
    disk.vm = arriving if ending == "completed" else leaving
    disk.vm.await_counting()
    assert disk.is_done()
    wait_until(disk.has_interrupted, "the interrupt", timeout=30)


@pytest.mark.parametrize("controller", CONTROLLERS)
def test_a_line_on_which_nothing_is_due_stays_low(a, b, start, controller):
    """Firmware polls, so nobody would lower it, and other devices may share it."""
    options = CONTROLLERS[controller].split()
    leaving, arriving = start(a, *options), start(b, *options, incoming=True)
    disk = Disk(leaving, controller)
    a.migrate("db1", b)
    assert a.wait("db1").outcome == "completed"
    disk.vm = arriving
    arriving.await_counting()
    assert not disk.has_interrupted()


@pytest.mark.parametrize("ending", ["completed", "cancelled"])
def test_nor_does_a_thread_that_is_late_to_set_the_status_register_lose_one(rig, a, b, ending):
    """QEMU 7.2 has a trace point just there, and its log is a pipe that is full for a while."""
    (file := rig.directory / "disk").write_bytes(bytes(MiB))
    os.mkfifo(log := rig.directory / "trace")
    options = ["-object", "iothread,id=io", *CONTROLLERS["blk"].split()]
    options += ["-drive", f"file={file},format=raw,if=none,id=disk,throttling.bps-total=1"]
    with open(log, "r+b", 0) as pipe:
        os.set_blocking(pipe.fileno(), False)
        leaving = Counting(rig, a, QEMU, *options, "-trace", "virtio_notify_irqfd", "-D", log)
        arriving = Counting(rig, b, QEMU, *options, incoming=True)
        leaving.await_counting()
        leave_a_read_under_way(disk := Disk(leaving, "blk"))
        with contextlib.suppress(BlockingIOError):
            while True:
                os.write(pipe.fileno(), b"\n")
        (delay := threading.Timer(1.5, pipe.read)).start()
        with held_before_the_handover(a, b):
            delay.join()
            if ending == "cancelled":
                a.cancel("db1")
        assert a.wait("db1").outcome == ending
        disk.vm = arriving if ending == "completed" else leaving
        disk.vm.await_counting()
        assert disk.is_done() and disk.has_interrupted()
