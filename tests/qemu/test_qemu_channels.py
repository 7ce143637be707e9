"""A QEMU that has saved its VM writes no more guest memory, whatever its chardevs' peers do."""

import contextlib
import os
import select
import socket
import struct
from pathlib import Path

import pytest
from qemu.versions import QEMU
from rig import wait_until
from rig.units import MiB
from support.counting import Counting
from support.qemu.virtqueue import set_up_queue
from support.relay import Relay, final_memory
from support.wire import Stage

pytestmark = pytest.mark.heavy


class Channel:
    """A VM with a PCI device in slot 5, and the program at the far end of its chardev."""

    RING = 4 * MiB

    def __init__(self, rig, host, qemu, **flags):
        self.path = host.directory / "channel"
        options = ["-chardev", f"socket,id=channel,path={self.path},server=on,wait=off"]
        for device in self.DEVICES:
            options += ["-device", device]
        self.vm = Counting(rig, host, qemu, *options, **flags)
        self.connect()

    def is_connected(self):
        chardevs = self.vm.monitor.execute("query-chardev")
        return any(c["label"] == "channel" and "disconn" not in c["filename"] for c in chardevs)

    def connect(self):
        self.peer = socket.socket(socket.AF_UNIX)
        self.peer.connect(str(self.path))
        wait_until(self.is_connected, "QEMU to accept the peer")

    def enable(self, address):
        for register, value in ((0x10, address), (0x04, 7)):
            self.vm.qtest("outl", 0xCF8, 0x80000000 | 5 << 11 | register)
            self.vm.qtest("outl", 0xCFC, value)

    def settle(self):
        """Each answer takes a turn of QEMU's main loop."""
        for _ in range(5):
            self.vm.qtest("inb", 0x80)

    def ring(self):
        return self.vm.read(self.RING, 8192)


class Port(Channel):
    """A virtio serial port, as a guest agent has one."""

    DEVICES = ["virtio-serial-pci,addr=5,vectors=0", "virtserialport,chardev=channel,nr=1"]
    IO, QUEUE, DATA = 0xC000, 5, 8 * MiB
    BYTES = 4 * MiB  # More than a socket holds.
    received = 0

    def send_one_buffer(self):
        """As the guest's driver would."""
        qtest = self.vm.qtest
        self.vm.await_counting()
        self.enable(self.IO)
        qtest("outb", self.IO + 18, 3)
        qtest("outl", self.IO + 4, 1 << 1)  # It knows of several ports.
        qtest("outw", self.IO + 14, self.QUEUE)
        self.queue = set_up_queue(self.vm, self.IO, self.RING)
        qtest("outb", self.IO + 18, 7)
        qtest("writeq", self.RING, self.DATA)
        qtest("writel", self.RING + 8, self.BYTES)
        qtest("writew", self.queue.available, 1)
        qtest("outw", self.IO + 16, self.QUEUE)
        wait_until(self.has_data, "the port to write")

    def has_data(self):
        return bool(select.select([self.peer], [], [], 0)[0])

    def catch_up(self):
        """Reads until QEMU writes no more."""
        self.settle()
        while self.has_data():
            self.received += len(self.peer.recv(self.BYTES))
            self.settle()

    def buffers_returned(self):
        return struct.unpack("<H", self.vm.read(self.queue.used, 2))[0]

    def await_buffer(self):
        wait_until(lambda: self.catch_up() or self.buffers_returned(), "the buffer to come back")
        self.catch_up()


class Redirected(Channel):
    """A USB device that the peer provides, on an xHCI controller."""

    DEVICES = ["qemu-xhci,addr=5", "usb-redir,chardev=channel"]
    REGISTERS, TABLE = 0xE000_0000, 5 * MiB

    def start_controller(self):
        qtest = self.vm.qtest
        self.vm.await_counting()
        self.enable(self.REGISTERS)
        qtest("writeq", self.TABLE, self.RING)
        qtest("writel", self.TABLE + 8, 256)
        # The first interrupter's ring of events, and the command to run.
        for register, value in ((0x1028, 1), (0x1038, self.RING), (0x1030, self.TABLE)):
            qtest("writel", self.REGISTERS + register, value)
        qtest("writel", self.REGISTERS + 0x1034, 0)
        qtest("writel", self.REGISTERS + 0x40, 1)

    def plug(self, greets=True):
        """Says hello, with the capabilities that xHCI needs, and tells of a device."""
        if greets:
            self.peer.sendall(struct.pack("<III64sI", 0, 68, 0, b"test", 0x70))
        self.peer.sendall(struct.pack("<IIQI128x", 4, 132, 0, 1))
        self.peer.sendall(struct.pack("<IIQB7x", 1, 8, 0, 1))
        wait_until(self.is_plugged, "the device to appear")

    def unplug(self):
        self.peer.sendall(struct.pack("<IIQ", 2, 0, 0))

    def hang_up(self):
        self.peer.close()
        wait_until(lambda: not self.is_connected(), "QEMU to notice")

    def is_plugged(self):
        return any(self.vm.qtest("readl", self.REGISTERS + 0x440 + 16 * i) & 1 for i in range(8))


class CardReader(Redirected):
    """The peer provides the smartcard."""

    DEVICES = ["qemu-xhci,addr=5", "usb-ccid", "ccid-card-passthru,chardev=channel"]
    SLOTS, CONTEXT, INPUT, COMMANDS, CONTROL, TRANSFERS, DATA = range(6 * MiB, 7 * MiB, 4096)[:7]

    def wait_for_a_card(self):
        """As a driver would: it sets the reader up, and leaves a request at its third endpoint."""

        def put(address, *words):
            os.pwrite(self.vm.memory.fileno(), struct.pack(f"<{len(words)}I", *words), address)

        def tell(register, value):
            self.vm.qtest("writel", self.REGISTERS + register, value)

        self.start_controller()
        ports = [self.vm.qtest("readl", self.REGISTERS + 0x440 + 16 * i) & 1 for i in range(8)]
        put(self.SLOTS + 8, self.CONTEXT)
        for register, address in ((0x70, self.SLOTS), (0x58, self.COMMANDS | 1)):
            tell(register, address)
            tell(register + 4, 0)
        put(self.INPUT + 32, 3 << 27, ports.index(1) + 1 << 16)
        put(self.INPUT + 64, 0, 4 << 3 | 64 << 16, self.CONTROL | 1)
        put(self.INPUT + 128, 0, 7 << 3 | 64 << 16, self.TRANSFERS | 1)
        # Enable a slot, address the device, and configure the endpoint.
        for index, (command, contexts) in enumerate([(9, 0), (11, 0b11), (12, 0b1001)]):
            put(self.INPUT, 0, contexts)
            put(self.COMMANDS + 16 * index, self.INPUT, 0, 0, 1 << 24 | command << 10 | 1)
            tell(0x2000, 0)
        put(self.TRANSFERS, self.DATA, 0, 2, 1 << 10 | 1 << 5 | 1)
        tell(0x2004, 3)
        self.vm.await_counting()
        self.settle()

    def put_a_card_in(self):
        self.peer.sendall(struct.pack(">III2B", 5, 0, 2, 0x3B, 0))


@contextlib.contextmanager
def saved(vm, a, b):
    """Holds a move after the save, before the last of the memory has crossed."""
    with contextlib.closing(Relay(a, b)) as relay:
        relay.hold(final_memory)
        relay.let_hear(source=Stage.COPYING, destination=Stage.PAUSED)
        a.migrate("db1", relay, precopy_passes=0)
        relay.wait_for_held()
        vm.await_end_of_save()
        yield relay


def call_off(a):
    a.cancel("db1")
    assert a.wait("db1").outcome == "cancelled"


def complete(relay, a, b):
    relay.cut()  # So that memory is read again.
    relay.release()
    assert a.wait("db1").outcome == b.wait("db1").outcome == "completed"


@pytest.mark.parametrize("status", ["running", "paused"])
def test_a_serial_port_whose_reader_lags_gives_a_buffer_back_once(rig, a, b, qemu, status):
    leaving, arriving = Port(rig, a, qemu), Port(rig, b, qemu, incoming=True)
    leaving.send_one_buffer()
    arriving.queue = leaving.queue
    if status == "paused":
        leaving.vm.monitor.execute("stop")
    with saved(leaving.vm, a, b) as relay:
        leaving.catch_up()
        assert leaving.buffers_returned() == 0
        complete(relay, a, b)
    arriving.await_buffer()
    assert arriving.buffers_returned() == 1
    assert leaving.received + arriving.received == Port.BYTES


@pytest.mark.parametrize("status", ["running", "paused"])
def test_it_goes_on_if_the_vm_stays(rig, a, b, qemu, status):
    port, _ = Port(rig, a, qemu), Port(rig, b, qemu, incoming=True)
    port.send_one_buffer()
    if status == "paused":
        port.vm.monitor.execute("stop")
    with saved(port.vm, a, b):
        call_off(a)
    if status == "paused":
        port.vm.monitor.execute("cont")
    port.await_buffer()
    assert (port.buffers_returned(), port.received) == (1, Port.BYTES)


@pytest.fixture
def modules(qemu, monkeypatch):
    """An unpacked QEMU does not find its own, such as usb-redir."""
    if Path(qemu).is_absolute():
        monkeypatch.setenv("QEMU_MODULE_DIR", str(next(Path(qemu).parents[1].glob("lib/*/qemu"))))


@pytest.mark.parametrize("peer", ["hangs up", "calls again", "unplugs it"])
def test_a_usb_device_goes_away_only_once_the_vm_has_stayed(rig, a, b, qemu, modules, peer):
    usb, _ = Redirected(rig, a, qemu), Redirected(rig, b, qemu, incoming=True)
    usb.start_controller()
    usb.plug()
    with saved(usb.vm, a, b):
        at_the_save = usb.ring()
        if peer == "unplugs it":
            usb.unplug()
        else:
            usb.hang_up()
        if peer == "calls again":
            usb.connect()
        usb.settle()
        assert any(at_the_save) and usb.ring() == at_the_save
        call_off(a)
    wait_until(lambda: not usb.is_plugged(), "the device to go")
    assert usb.ring() != at_the_save
    if peer == "hangs up":
        usb.connect()
    usb.plug(greets=peer != "unplugs it")


def test_a_hang_up_while_paused_travels_with_the_next_move(rig, a, b, qemu, modules):
    usb, arriving = Redirected(rig, a, qemu), Redirected(rig, b, qemu, incoming=True)
    usb.start_controller()
    usb.plug()
    usb.vm.monitor.execute("stop")
    with saved(usb.vm, a, b):
        call_off(a)
    arriving.vm.process.kill()
    wait_until(lambda: not b.vms(), "the destination to go")
    arriving = Redirected(rig, b, qemu, incoming=True)
    usb.hang_up()
    usb.settle()
    a.migrate("db1", b)
    assert a.wait("db1").outcome == "completed"
    arriving.vm.monitor.execute("cont")
    wait_until(lambda: not arriving.is_plugged(), "the device to go")


def test_a_smartcard_is_put_in_only_once_the_vm_has_stayed(rig, a, b, qemu, modules):
    reader, _ = CardReader(rig, a, qemu), CardReader(rig, b, qemu, incoming=True)
    reader.wait_for_a_card()
    with saved(reader.vm, a, b):
        at_the_save = reader.ring()
        reader.put_a_card_in()
        reader.settle()
        assert reader.ring() == at_the_save
        call_off(a)
    wait_until(lambda: reader.ring() != at_the_save, "the guest to be told")


def test_a_vm_stays_until_a_device_that_cannot_be_held_is_unplugged(rig, a, b):
    leaving = Counting(rig, a, QEMU, "-device", "qemu-xhci")

    def plug_in_during_precopy():
        a.wait("db1", lambda now: now.passes >= 1)
        leaving.monitor.execute("device_add", {"driver": "usb-host", "id": "u", "vendorid": 0xFFFF})

    def move(meanwhile=lambda: None):
        wait_until(lambda: not b.vms(), "an earlier QEMU to go")
        Counting(rig, b, QEMU, "-device", "qemu-xhci", incoming=True)
        started = a.migrate("db1", b, precopy_passes=1_000_000_000)
        meanwhile()
        a.switch_over(started.id)
        return a.wait(started.id).outcome

    assert move(plug_in_during_precopy) == "failed"
    assert "may write guest memory after" in leaving.log.read_text()
    leaving.await_counting()
    leaving.monitor.execute("device_del", {"id": "u"})
    assert move() == "completed"
