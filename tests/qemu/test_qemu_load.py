"""What the destination's QEMU is spared while it loads the VM's devices."""

import re

import pytest
from rig import procfs
from support.counting import Counting
from support.images import move

pytestmark = pytest.mark.heavy

CARDS = (
    "-device pcie-root-port,id=bridge,addr=3 -device e1000e,bus=bridge,romfile= -device VGA,addr=4"
)
OPTIONS = ["-machine", "q35", *CARDS.split()]
PORT, CARD, SCREEN = 3 << 11, 1 << 16, 4 << 11
COMMAND, BAR0, BAR1, BAR2, BUSES, WINDOW = 0x04, 0x10, 0x14, 0x18, 0x18, 0x20


def configure(vm, device, values):
    """As a firmware would. In the end the device's memory and its DMA are on."""
    for register, value in [*values.items(), (COMMAND, 6)]:
        vm.qtest("outl", 0xCF8, 1 << 31 | device | register)
        vm.qtest("outl", 0xCFC, value)


def address_spaces(vm):
    """What each one sees. QEMU numbers and orders its views by where they lie in its own memory."""
    views = re.split(r"FlatView #\d+", vm.human("info mtree -f"))
    return sorted(sorted(view.split("\r\n")) for view in views)


def test_each_pci_device_is_mapped_in_one_step_and_as_it_was(rig, a, b, qemu):
    source = Counting(rig, a, qemu, *OPTIONS)
    configure(source, PORT, {BAR0: 0xE000_0000, BUSES: 0x01_01_00, WINDOW: 0xE010_E010})
    configure(source, CARD, {BAR0: 0xE010_0000, BAR1: 0xE012_0000})
    configure(source, SCREEN, {BAR0: 0xD000_0000, BAR2: 0xE000_1000})
    before = address_spaces(source)
    assert "e1000e-mmio" in str(before)
    traces = "-trace pci_update_mappings_add -trace flatview_new".split()
    arriving = Counting(rig, b, qemu, *OPTIONS, *traces, incoming=True)
    assert move(a, b) == b.wait("db1").outcome == "completed"
    assert address_spaces(arriving) == before
    steps = re.split(r"flatview_new.*", arriving.log.read_text())
    bars = [re.findall(r"pci_update_mappings_add (\S+)", step) for step in steps]
    assert ["VGA", "VGA"] in bars


def test_qemu_need_not_grow_its_table_of_descriptors_as_the_vm_resumes(rig, b, qemu):
    assert procfs.has_room_for_descriptors(Counting(rig, b, qemu, incoming=True).process.pid)
