"""A network card may write into a packet that it sends."""

import struct

import pytest
from known import known_issue, the_known_issue
from qemu.versions import QEMU
from rig.units import MiB
from test_qemu_devices import BAR, enable, put
from test_qemu_log import Move

pytestmark = pytest.mark.heavy

RING, PACKET = 4 * MiB, 5 * MiB
UDP = bytes.fromhex(
    "ffffffffffff 525400000001 0800"
    "4500002e 00000000 40110000 0a000001 0a000002  00070007 001a0000"
).ljust(60, b"x")


@known_issue("e1000e writes a checksum into a packet that it sends, and does not log that")
def test_the_checksum_that_an_e1000e_fills_in_arrives(rig, a, b):
    def prepare_a_packet(vm):
        enable(vm, 5 << 3, bar=0)
        put(vm, PACKET, UDP)
        # One descriptor has all of it, and asks for the checksum.
        put(vm, RING, struct.pack("<QII", PACKET, 0x2110_0000 | len(UDP), 2 << 8))
        for register, value in ((0x3800, RING), (0x3808, 128), (0x400, 2)):
            vm.qtest("writel", BAR + register, value)

    card = "-netdev hubport,id=net,hubid=0 -device e1000e,netdev=net,addr=5,romfile=".split()
    move = Move(rig, a, b, QEMU, *card, before=prepare_a_packet, verify=True)
    move.await_passes()
    move.vm.qtest("writel", BAR + 0x3818, 1)
    assert move.vm.read(PACKET, len(UDP)) != UDP
    ended = move.finish()
    with the_known_issue():
        assert ended.missed_blocks == 0
