"""Small pages that a VMM has preallocated are its own throughout an arrival."""

import os

import pytest
from qemu.versions import QEMU
from rig import wait_until
from rig.units import MiB
from support.counting import Counting

pytestmark = pytest.mark.heavy

PREALLOCATED = "memfd,prealloc=on"
SPOT, DATA = 8 * MiB, b"data" * (MiB // 4)


def allocated(vm):
    return os.fstat(vm.memory.fileno()).st_blocks * 512


@pytest.mark.parametrize("restarts", [False, True], ids=["plain", "restarted-agent"])
def test_no_page_is_given_back_when_zeros_arrive(rig, a, b, restarts):
    leaving = Counting(rig, a, QEMU, backend=PREALLOCATED)
    arriving = Counting(rig, b, QEMU, backend=PREALLOCATED, incoming=True)
    os.pwrite(leaving.memory.fileno(), DATA, SPOT)
    move = a.migrate("db1", b, precopy_passes=1_000_000_000).id
    wait_until(lambda: arriving.read(SPOT, MiB) == DATA, "the data to arrive")
    if restarts:
        b.kill()
        b.start()
    leaving.qtest("memset", SPOT, MiB, 0)
    wait_until(lambda: arriving.read(SPOT, MiB) == bytes(MiB), "the zeros to arrive")
    assert allocated(arriving) == 16 * MiB
    a.switch_over(move)
    assert a.wait(move).outcome == b.wait(move).outcome == "completed"
    assert arriving.read(MiB, 15 * MiB) == leaving.read(MiB, 15 * MiB)
    arriving.await_counting()
