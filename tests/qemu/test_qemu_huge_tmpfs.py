"""A VM on a tmpfs with transparent huge pages has them again once it has arrived."""

import re
from pathlib import Path

import pytest
from rig import wait_until
from rig.process import Process
from rig.units import MiB
from support.qemu.log import Move

pytestmark = pytest.mark.heavy


def huge_bytes(vm):
    text = Path(f"/proc/{vm.process.pid}/smaps_rollup").read_text()
    return int(re.search(r"ShmemPmdMapped: +(\d+)", text)[1]) << 10


def test_what_the_guest_has_touched_is_mapped_by_huge_pages(rig, a, b, qemu):
    (folder := rig.directory / "huge").mkdir()
    script = 'mount -t tmpfs -o huge=always none "$0" && touch "$0/up" && exec sleep inf'
    command = ["unshare", "--mount", "sh", "-c", script, folder]
    holder = rig.adopt(Process(command, rig.directory / "tmpfs.log"))
    mounted = Path(f"/proc/{holder.pid}/root{folder}")
    wait_until((mounted / "up").exists, "the tmpfs")

    def touch(vm):
        for address in (2 * MiB, 4 * MiB):
            vm.qtest("writeq", address, 1)

    move = Move(rig, a, b, qemu, backend=f"file,mem-path={mounted},align=2M", before=touch)
    move.finish()
    # With the guest's counter and the move's own spot, those are four pages.
    wait_until(lambda: huge_bytes(move._arriving) >= 8 * MiB, "huge pages", every=0.05)
