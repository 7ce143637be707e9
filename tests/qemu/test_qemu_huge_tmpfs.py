"""A VM on a tmpfs with transparent huge pages has them again once it has arrived."""

import mmap
import os
import re
import subprocess
from pathlib import Path

import pytest
from rig import wait_until
from rig.units import MiB
from support import own_tmpfs
from support.counting import Counting
from support.fleets import happens
from support.qemu.log import Move

pytestmark = pytest.mark.heavy


def huge_bytes(vm):
    text = Path(f"/proc/{vm.process.pid}/smaps_rollup").read_text()
    return int(re.search(r"ShmemPmdMapped: +(\d+)", text)[1]) << 10


def thread_names(vm):
    listed = ["ps", "-T", "-o", "comm=", "-p", str(vm.process.pid)]
    return subprocess.run(listed, capture_output=True, text=True, check=True).stdout.split()


def collapsed_by_khugepaged():
    """In bytes, on the whole host. What MADV_COLLAPSE does is not counted."""
    count = Path("/sys/kernel/mm/transparent_hugepage/khugepaged/pages_collapsed").read_text()
    return int(count) * 2 * MiB


@pytest.fixture
def mounted(rig):
    return own_tmpfs(rig, "0,huge=always")


def test_what_the_guest_has_touched_is_mapped_by_huge_pages(rig, a, b, qemu, mounted):
    def touch(vm):
        for address in (2 * MiB, 4 * MiB):
            vm.qtest("writeq", address, 1)

    move = Move(rig, a, b, qemu, backend=f"file,mem-path={mounted},align=2M", before=touch)
    move.finish()
    # With the guest's counter and the move's own spot, those are four pages.
    wait_until(lambda: huge_bytes(move._arriving) >= 8 * MiB, "huge pages", every=0.05)


def test_holes_within_huge_pages_are_not_filled_after_the_move(rig, a, b, qemu, mounted):
    backend = f"file,mem-path={mounted},align=2M"
    leaving = Counting(rig, a, qemu, backend=backend)
    arriving = Counting(rig, b, qemu, backend=backend, incoming=True)
    collapsed = collapsed_by_khugepaged()
    with mmap.mmap(leaving.memory.fileno(), 0) as memory:
        memory.madvise(mmap.MADV_NOHUGEPAGE)
        for address in range(4 * MiB, 12 * MiB, 2 * MiB):
            memory[address] = 1
        memory[14 * MiB :] = b"data" * (MiB // 2)
    held = os.fstat(leaving.memory.fileno()).st_blocks
    assert a.wait(a.migrate("db1", b).id).outcome == "completed"
    wait_until(lambda: huge_bytes(arriving) >= 2 * MiB, "the whole page to be mapped", every=0.05)
    wait_until(lambda: "pf-huge" not in thread_names(arriving), "the library to finish")
    grown = (os.fstat(arriving.memory.fileno()).st_blocks - held) * 512
    # The kernel may fill holes at either end, and counts that a moment later. Its next round must
    # not be waited for, since that would excuse any growth.
    assert happens(lambda: grown <= collapsed_by_khugepaged() - collapsed, 2)
