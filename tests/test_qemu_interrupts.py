"""A guest hears of the requests that its disk has completed as the VM stopped for a move."""

import contextlib
import os
import re
import struct
import threading

import pytest
from counting import KVM, Counting
from qemu.versions import QEMU
from rig import wait_until
from rig.units import MiB, SMALL_PAGE
from shims import preloading
from test_qemu_log import set_msr
from test_qemu_settings import held_before_the_handover

pytestmark = pytest.mark.heavy

CONTROLLERS = {
    "blk": "-device virtio-blk-pci,addr=5,iothread=io,drive=disk",
    "scsi": "-device virtio-scsi-pci,addr=5,iothread=io -device scsi-hd,drive=disk",
}
# A read of the first sector, and the lengths of the two parts of its answer.
REQUESTS = {
    "blk": (bytes(16), (512, 1)),
    "scsi": (struct.pack("<B18xB7xB23x", 1, 0x28, 1), (108, 512)),
}
TURN_THE_APIC_ON = set_msr(0x1B, 0xFEE00D00) + set_msr(0x80F, 0x1FF)


class Disk:
    """Drives the controller in slot 5 as a legacy virtio device, which interrupts by its line."""

    PORTS, RING, REQUEST = 0xC000, 4 * MiB, 5 * MiB
    OFFERED, DONE = RING + 256 * 16 + 2, RING + 2 * SMALL_PAGE + 2

    def __init__(self, vm, controller):
        self.vm, self._queue, self._asked = vm, 2 if controller == "scsi" else 0, 0
        self._configure(0x10, self.PORTS)
        self._configure(0x04, 7)
        vm.qtest("outw", self.PORTS + 14, self._queue)
        vm.qtest("outl", self.PORTS + 8, self.RING // SMALL_PAGE)
        self._set_up_interrupts()
        vm.qtest("outb", self.PORTS + 18, 7)
        request, answers = REQUESTS[controller]
        chain = struct.pack("<QIHH", self.REQUEST, len(request), 1, 1)
        chain += struct.pack("<QIHH", self.REQUEST + 1024, answers[0], 3, 2)
        chain += struct.pack("<QIHH", self.REQUEST + 2048, answers[1], 2, 0)
        os.pwrite(vm.memory.fileno(), request, self.REQUEST)
        os.pwrite(vm.memory.fileno(), chain, self.RING)

    def _configure(self, register, value):
        self.vm.qtest("outl", 0xCF8, 0x80002800 + register)
        self.vm.qtest("outl", 0xCFC, value)

    def _set_up_interrupts(self):
        pass

    def read_a_sector(self):
        self._asked += 1
        self.vm.qtest("writew", self.OFFERED, self._asked)
        self.vm.qtest("outw", self.PORTS + 16, self._queue)

    def is_done(self):
        return self.vm.qtest("readw", self.DONE) == self._asked

    def has_interrupted(self):
        self.vm.qtest("outl", 0xCF8, 0x80002804)
        return self.vm.qtest("inl", 0xCFC) & 1 << 19 != 0

    def acknowledge(self):
        self.vm.qtest("inb", self.PORTS + 19)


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
