"""A network card may write into a packet that it sends."""

import struct

import pytest
from rig.units import MiB
from support.qemu.devices import BAR, enable, put
from support.qemu.log import Move

pytestmark = pytest.mark.heavy

RING, PACKET, REST = 4 * MiB, 5 * MiB, 6 * MiB
UDP = bytes.fromhex(
    "ffffffffffff 525400000001 0800"
    "4500002e 00000000 40110000 0a000001 0a000002  00070007 001a0000"
).ljust(60, b"x")
PORTS, CONTROL = 0xD000, 0x400


@pytest.mark.parametrize("by", ["the tail", "the second queue", "the ports", "enabling it"])
def test_the_checksum_that_an_e1000e_fills_in_arrives(rig, a, b, qemu, by):
    queue = 0x3900 if by == "the second queue" else 0x3800
    steps = [(queue, RING), (queue + 8, 128), (queue + 0x40, 1 << 10), (queue + 0x10, 7)]
    steps += [(queue + 0x18, 7), (CONTROL, 2), (queue + 0x18, 1)]  # The ring wraps round.
    register, value = steps.pop(-2 if by == "enabling it" else -1)

    def prepare_a_packet(vm):
        enable(vm, 5 << 3, bar=0)
        for offset, setting in ((0x18, PORTS), (4, 7)):
            vm.qtest("outl", 0xCF8, 0x8000_0000 | 5 << 11 | offset)
            vm.qtest("outl", 0xCFC, setting)
        put(vm, PACKET, UDP[:34])
        put(vm, REST, UDP[34:])
        # Its headers are in two buffers, whose descriptors ask for the checksum.
        put(vm, RING + 7 * 16, struct.pack("<QII", PACKET, 0x2010_0000 | 34, 2 << 8))
        put(vm, RING, struct.pack("<QII", REST, 0x2110_0000 | len(UDP) - 34, 2 << 8))
        for step in steps:
            vm.qtest("writel", BAR + step[0], step[1])

    card = "-netdev hubport,id=net,hubid=0 -device e1000e,netdev=net,addr=5,romfile=".split()
    move = Move(rig, a, b, qemu, *card, before=prepare_a_packet, verify=True)
    move.await_passes()
    if by == "the ports":
        move.vm.qtest("outl", PORTS, register)
        move.vm.qtest("outl", PORTS + 4, value)
    else:
        move.vm.qtest("writel", BAR + register, value)
    assert move.vm.read(REST, len(UDP) - 34) != UDP[34:]
    assert move.finish().missed_blocks == 0
    assert "dirty log cannot be used" not in move.vm.log.read_text()
