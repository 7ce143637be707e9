"""Faults that wait for a moment which only the kernel shows: a storm's peak, or the zeroing.

Each takes the move, its dice, and a length of time. The record says if the moment was met.
"""

import contextlib
import random
import time
from pathlib import Path
from typing import Any

from .world import until

PEAK_VCPUS = 100
_AT_A_PEAK = "reset reset cut cut damage kill kill_twice kill_both bad_disk stop".split()
_WHILE_ZEROING = "kill kill_twice term stop reset cancel cancel_there postcopy kill_vmm".split()


def _waiting_vcpus(guest: Any) -> int:
    count = 0
    with contextlib.suppress(OSError):
        for file in Path(f"/proc/{guest.pid}/task").glob("*/wchan"):
            count += file.read_text() == "handle_userfault"
    return count


def _allocated_share(guest: Any) -> float:
    """Of the VMM's largest file of guest memory."""
    with contextlib.suppress(OSError, ValueError):
        links = Path(f"/proc/{guest.pid}/fd").iterdir()
        files = [link.stat() for link in links if "memfd:ram-" in str(link.readlink())]
        size, blocks = max((file.st_size, file.st_blocks) for file in files)
        return blocks * 512 / size
    return 0


def barrage(move: Any, rnd: random.Random, gap: float) -> None:
    """Several faults overlap, and begin within milliseconds, while many vCPUs wait for pages."""
    if not (guest := until(lambda: move.there("runs"), 2, 0.001)):
        return
    is_met = until(lambda: _waiting_vcpus(guest) >= PEAK_VCPUS or move.is_decided(), 2, 0.001)
    if is_met and not move.is_decided():
        move.world.note("moment", move=move.number, what="barrages at a storm's peak")
    threads = []
    for kind in rnd.choices(_AT_A_PEAK, k=rnd.randint(3, 7)):
        threads.append(move.world.spawn(move.inject, kind, random.Random(rnd.random())))
        time.sleep(rnd.uniform(0, 0.012))
    for thread in threads:
        thread.join()


def while_zeroing(move: Any, rnd: random.Random, gap: float) -> None:
    """A fault or an order comes while the destination has only some of its huge pages."""
    if not (guest := until(lambda: move.there("attached"), 2, 0.001)):
        return
    least = rnd.uniform(0.05, 0.5)
    until(lambda: _allocated_share(guest) > least or move.is_decided(), 5, 0.0005)
    if least < _allocated_share(guest) < 1:
        move.world.note("moment", move=move.number, what="faults while pages were zeroed")
    kind = rnd.choice(_WHILE_ZEROING)
    move.inject(kind, rnd, "to" if kind == "kill_vmm" else rnd.choice(["to", "to", "source"]))


FAULTS = {f.__name__: f for f in (barrage, while_zeroing)}
