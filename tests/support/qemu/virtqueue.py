"""The layout of a legacy virtio device's queue, for tests that drive one as a guest would."""

import math
from typing import NamedTuple

from rig.units import SMALL_PAGE


class Virtqueue(NamedTuple):
    """The guest's addresses of the indices of the queue's two rings."""

    available: int
    used: int


def set_up_queue(vm, ports, address):
    """Puts the selected queue at `address`. The device dictates its size: a balloon's has 128
    entries in QEMU 10.0.2, and 1,024 in 10.0.13."""
    entries = vm.qtest("inw", ports + 12)
    vm.qtest("outl", ports + 8, address // SMALL_PAGE)
    used_ring = address + math.ceil((18 * entries + 6) / SMALL_PAGE) * SMALL_PAGE
    return Virtqueue(address + 16 * entries + 2, used_ring + 2)
