"""What test_dead_vmm.py shares with other tests."""

import os
from pathlib import Path

from rig import wait_until


def await_the_answer(move):
    """The library answers as soon as `save` has returned, and its thread then sleeps."""
    move.leaving.wait("saved")
    tasks = Path(f"/proc/{move.leaving.process.pid}/task").iterdir()
    (thread,) = (task for task in tasks if (task / "comm").read_text() == "pf-callbacks\n")
    sleeps = []

    def is_idle():
        has_state = any("pageferry-state" in os.path.realpath(f) for f in thread.glob("fd/*"))
        sleeps.append(has_state and "futex" in (thread / "wchan").read_text())
        return sleeps[-20:] == [True] * 20

    wait_until(is_idle, "the VMM to answer")
