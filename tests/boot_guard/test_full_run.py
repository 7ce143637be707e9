"""A /run that has no inode left costs a move none of the flags by which boots are judged."""

import contextlib
import itertools
import os
from pathlib import Path

from rig import wait_until
from support.staging import Staged


def test_the_handover_is_posted_though_the_inodes_have_run_out(rig, b):
    a = rig.host("a", start=False)
    notices = Path(f"{a.vmm_socket}.moves")
    mount = 'mkdir "$0" && mount -t tmpfs -o nr_inodes=16 none "$0" && exec "$@"'
    usual, a.wrapper = a.wrapper, [*a.wrapper, "unshare", "--mount", "sh", "-c", mount, notices]
    a.start()
    a.wrapper = usual
    seen = Path(f"/proc/{a.process.pid}/root{notices}")
    with Staged(rig, a, b) as move:
        move.reach("precopy")
        wait_until((seen / move.id).is_symlink, "the notice")
        move.reach("loaded")
        with contextlib.suppress(OSError):
            for number in itertools.count():
                os.symlink("-", seen / f"filler.{number}")
        move.reach("given-up")
        assert (seen / f"{move.id}.handed-over").is_symlink()
        move.go_on()
        assert b.wait(move.id).outcome == "completed"
