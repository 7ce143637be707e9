"""What test_qemu_interrupts.py shares with other tests."""

import os
import struct

from rig.units import MiB
from support.qemu.virtqueue import set_up_queue

# A read of the first sector, and the lengths of the two parts of its answer.
REQUESTS = {
    "blk": (bytes(16), (512, 1)),
    "scsi": (struct.pack("<B18xB7xB23x", 1, 0x28, 1), (108, 512)),
}


class Disk:
    """Drives the controller in slot 5 as a legacy virtio device, which interrupts by its line."""

    PORTS, RING, REQUEST = 0xC000, 4 * MiB, 5 * MiB

    def __init__(self, vm, controller):
        self.vm, self._queue, self._asked = vm, 2 if controller == "scsi" else 0, 0
        self._configure(0x10, self.PORTS)
        self._configure(0x04, 7)
        vm.qtest("outw", self.PORTS + 14, self._queue)
        self.rings = set_up_queue(vm, self.PORTS, self.RING)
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
        self.vm.qtest("writew", self.rings.available, self._asked)
        self.vm.qtest("outw", self.PORTS + 16, self._queue)

    def is_done(self):
        return self.vm.qtest("readw", self.rings.used) == self._asked

    def has_interrupted(self):
        self.vm.qtest("outl", 0xCF8, 0x80002804)
        return self.vm.qtest("inl", 0xCFC) & 1 << 19 != 0

    def acknowledge(self):
        self.vm.qtest("inb", self.PORTS + 19)
