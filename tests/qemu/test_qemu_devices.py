"""QEMU's dirty log is believed only for devices that are known to mark it."""

import struct
import time

import pytest
from libvirt import Cloud, LoadedDomain
from libvirt import Move as DomainMove
from qemu.versions import QEMU
from rig import wait_until
from rig.units import SMALL_PAGE, MiB
from support.counting import Counting
from support.images import move as move_vm
from support.qemu.devices import BAR, enable, put
from support.qemu.log import NEW, Move, accelerator, write_unlogged  # noqa: F401

pytestmark = pytest.mark.heavy


class Sata:
    """The last port of the controller that every q35 machine has, driven as a guest would."""

    PORT = BAR + 0x100 + 5 * 0x80
    COMMANDS, ANSWERS, TABLE, BUFFER = (4 * MiB + n * MiB for n in range(4))

    @classmethod
    def prepare_a_read(cls, vm):
        enable(vm, 0xFA, bar=5)
        for register, value in ((0x00, cls.COMMANDS), (0x08, cls.ANSWERS), (0x18, 0x11)):
            vm.qtest("writel", cls.PORT + register, value)
        put(vm, cls.COMMANDS, struct.pack("<HHIQ", 5, 1, 0, cls.TABLE))
        put(vm, cls.TABLE, struct.pack("<4BI4xH6x", 0x27, 0x80, 0x25, 0, 77 | 0x40 << 24, 1))
        put(vm, cls.TABLE + 0x80, struct.pack("<QII", cls.BUFFER, 0, 511))

    @classmethod
    def carry_it_out(cls, vm):
        vm.qtest("writel", cls.PORT + 0x38, 1)
        wait_until(lambda: vm.qtest("readl", cls.PORT + 0x38) == 0, "the disk's answer")
        assert vm.read(cls.BUFFER, 4) == b"disk" and vm.read(cls.COMMANDS + 4, 2) == b"\0\2"


def test_what_a_sata_controller_writes_arrives_by_the_log(rig, a, b, qemu, accelerator):  # noqa
    """The command takes as long as a few passes, as one does that is in flight at the end."""
    (disk := rig.directory / "disk").write_bytes(b"disk" * (MiB // 4))
    options = [*accelerator, "-machine", "q35", "-drive", f"file={disk},format=raw,index=5"]
    move = Move(rig, a, b, qemu, *options, before=Sata.prepare_a_read)
    move.await_passes()
    Sata.carry_it_out(move.vm)
    move.vm.qtest("writel", Sata.PORT + 0x08, 0)  # The port goes on using the old address.
    assert move.finish().tracking == "log"


def test_memory_is_compared_for_a_device_that_is_not_known(rig, a, b, qemu):
    """This controller answers in the command's frame, and leaves no mark."""
    frame, pending = 4 * MiB, 0xFF

    def ask_for_the_time(vm):
        enable(vm, 5 << 3, bar=0)
        put(vm, frame, struct.pack("<4B4xQHHII", 5, 0, pending, 0, 1, 1, 0, 0, 0x01080101))

    move = Move(rig, a, b, qemu, "-device", "megasas,addr=5,romfile=", before=ask_for_the_time)
    move.await_passes()
    move.vm.qtest("writel", BAR + 0x40, frame)
    assert move.vm.read(frame + 2, 1)[0] != pending
    move.finish_by_comparing("the device megasas is not known")


def test_the_log_is_given_up_for_such_a_device_that_comes_and_goes(rig, a, b, qemu):
    move = Move(rig, a, b, qemu)
    assert move.tracking() == "log"
    move.vm.monitor.execute("device_add", {"driver": "pci-testdev", "addr": "5"})
    write_unlogged(move.vm, NEW)
    move.vm.qtest("outl", 0xAE10, 0)
    move.vm.qtest("outl", 0xAE08, 1 << 5)  # The guest ejects it.
    move.vm.monitor.time_of("DEVICE_DELETED")
    move.finish()
    assert move.failures("a device was plugged in that is not known")


# What libvirt, virt-install and Nova give a domain, beside the machine's own devices.
USUAL = """qemu-xhci usb-tablet usb-kbd ich9-usb-ehci1 piix3-usb-uhci virtio-scsi-pci scsi-cd
    lsi53c895a virtio-net-pci,romfile= e1000,romfile= e1000e,romfile= rtl8139,romfile=
    virtio-serial-pci virtserialport virtconsole virtio-rng-pci virtio-tablet-pci
    virtio-keyboard-pci cirrus-vga,romfile= isa-serial pvpanic i6300esb vmcoreinfo
    vmgenid pci-bridge,chassis_nr=1 ich9-intel-hda"""


@pytest.mark.parametrize("machine", ["pc", "q35 pcie-root-port pcie-pci-bridge", "microvm"])
def test_the_usual_devices_keep_the_log(rig, a, b, qemu, accelerator, machine):  # noqa: F811
    kind, *devices = machine.split()
    devices += ["virtio-rng-device"] if kind == "microvm" else USUAL.split()
    devices += ["virtio-gpu-pci"] * (qemu == QEMU and kind != "microvm")  # It is in a module.
    options = [word for device in devices for word in ("-device", device)]
    move = Move(rig, a, b, qemu, *accelerator, "-machine", kind, *options, verify=True)
    move.vm.qtest("writeq", 300 * SMALL_PAGE, 1)
    migration = move.finish()
    assert (migration.tracking, migration.missed_blocks) == ("log", 0)


def outcome_of_a_move(a, b):
    """A move that is refused at its start leaves the waiting QEMU as it is."""
    outcome = a.wait(a.migrate("db1", b).id).outcome
    wait_until(lambda: b.vms()["db1"].state == "waiting", "the other QEMU to wait on")
    return outcome


@pytest.mark.parametrize("controller", ["lsi", "pvscsi"])
def test_a_vm_with_a_disk_on_an_lsi_or_pvscsi_controller_stays(rig, a, b, qemu, controller):
    """QEMU aborts if it saves one that is busy."""
    options = ["-drive", "driver=null-co,id=disk,if=none", "-device", controller]
    options += ["-device", "scsi-hd,drive=disk"]
    vm = Counting(rig, a, qemu, *options)
    Counting(rig, b, qemu, incoming=True)
    assert outcome_of_a_move(a, b) == "failed" and "controller is busy" in vm.log.read_text()
    vm.await_counting()


def test_so_does_one_with_a_pvscsi_controller_that_has_no_disk(rig, a, b, qemu):
    vm = Counting(rig, a, qemu, "-device", "pvscsi")
    Counting(rig, b, qemu, incoming=True)
    assert outcome_of_a_move(a, b) == "failed" and "controller is busy" in vm.log.read_text()


def test_so_does_such_a_domain(rig):
    cloud = Cloud(rig)
    alpha, beta = cloud.hosts("alpha", "beta")
    drive = "<disk type='file' device='cdrom'><target dev='sda' bus='scsi'/></disk>"
    controller = "<controller type='scsi' model='lsilogic'/>"
    domain = LoadedDomain(cloud, memory="small", devices=controller + drive)
    domain.boot(alpha)
    assert "controller is busy" in DomainMove(domain, alpha, beta).fail()
    domain.audit()


# Has the BIOS read sector 1 again and again, and counts the reads that succeed:
# xor ax, ax; mov ds, ax; again: mov ah, 0x42; mov si, packet; int 0x13; jc again
# inc dword [COUNTER]; jmp again; packet: one sector to 0x8000.
READER = bytes.fromhex("31c0 8ed8 b442 be147c cd13 72f7 66ff060010 ebf0")
READER += struct.pack("<4HQ", 16, 1, 0x8000, 0, 1)


@pytest.mark.parametrize(
    "devices, moves",
    [
        ("virtio-scsi-pci scsi-hd", True),
        ("mptsas1068 scsi-hd", True),
        ("qemu-xhci usb-bot scsi-hd", True),
        ("usb-ehci usb-storage", True),
        ("am53c974 scsi-hd", False),
        ("megasas scsi-hd", False),
        ("piix3-usb-uhci usb-storage", False),
        ("pci-ohci usb-storage", False),
    ],
)
def test_a_request_that_fails_as_the_vm_stops_is_carried_out_or_the_vm_stays(
    rig, a, b, qemu, devices, moves
):
    """The throttle lets QEMU and the BIOS each read the boot sector. It holds the next read back
    for over 500 s, or until QEMU drains the disk."""
    (disk := rig.directory / "disk").write_bytes(READER.ljust(510) + b"\x55\xaa" + bytes(4 * MiB))
    errors = rig.directory / "errors"
    errors.write_text('[inject-error]\nevent = "write_aio"\n')
    options = ["-bios", "/usr/share/seabios/bios-256k.bin"]
    options += [word for device in devices.split() for word in ("-device", device)]
    options[-1] += ",drive=disk,bootindex=0"
    drive = f"file=blkdebug:{errors}:{disk},format=raw,if=none,id=disk,rerror=stop"
    # One that has a controller which is refused would not start.
    there = [*options, "-drive", drive] if moves else options[:2]
    arriving = Counting(rig, b, qemu, *there, incoming=True)
    errors.write_text('[inject-error]\nevent = "read_aio"\nerrno = "5"\nsector = "1"\n')
    throttle = ",throttling.bps-total=1,throttling.bps-total-max=513"
    vm = Counting(rig, a, qemu, *options, "-drive", drive + throttle)
    wait_until(lambda: not moves or vm.read(0x7DFE, 2) == b"\x55\xaa", "the boot sector")
    time.sleep(0.3)
    outcome = move_vm(a, b) if moves else outcome_of_a_move(a, b)
    assert outcome == ("completed" if moves else "failed")
    if moves:
        arriving.await_counting()
    else:
        assert "controller is busy" in vm.log.read_text() and vm.process.alive


def test_a_domain_with_a_device_that_is_not_known_needs_postcopy(rig):
    cloud = Cloud(rig)
    alpha, beta = cloud.hosts("alpha", "beta")
    controller = "<controller type='scsi' model='lsisas1078'/>"
    domain = LoadedDomain(cloud, memory="small", devices=controller)
    domain.boot(alpha)
    alpha.virsh("migrate-setmaxdowntime", "db1", 60_000)
    (move := DomainMove(domain, alpha, beta)).succeed()
    assert "only with --postcopy: the device megasas" in move.why_native()
    move = DomainMove(domain, beta, alpha, "--postcopy", "--postcopy-after-precopy")
    move.succeed()
    move.by_pageferry()
    assert beta.agent.status("db1").tracking == "comparing"
    domain.audit()
