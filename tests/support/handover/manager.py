"""What test_manager.py shares with other tests."""

import random

from fake_vmm import FakeVmm
from rig import wait_until
from rig.units import MiB

CONTENT = random.Random(1).randbytes(MiB)
# As pageferry.h has them.
WANT_VM, ALLOW_THROTTLE, ASK_FIRST = 1, 8, 64
REFUSED, OFFERED, COMPLETED = 1, 3, 5


def attached(host, name, ticket, incoming=False):
    vmm = FakeVmm(bytes(MiB) if incoming else CONTENT, name, incoming, ticket=ticket)
    assert vmm.attach(host)
    return vmm


def steer_until(phase, vmm, flags=0, request=0, to=""):
    """Returns the reason that comes with it."""

    def has_reached():
        vmm.steer(flags, request, to)
        return vmm.progress and vmm.progress[:2] == (request, phase)

    wait_until(has_reached, f"phase {phase} of {vmm.name}", every=0.02)
    return vmm.progress[2]
