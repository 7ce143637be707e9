"""Stops a host at a rare moment, so that a power cut a little later hits that moment."""

import contextlib
import json
import os
import random
import signal
import time
from pathlib import Path

from .record import boots_of

# After its moment, a host runs on for one of these.
_DELAYS_S = 0, 0, 0.01, 0.03, 0.1, 0.3


def _stop_programs(boot: str) -> None:
    """A boot's processes are those of its time namespace. The station goes on recording."""
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            is_ours = os.readlink(process / "ns/time") == boot
            if is_ours and not os.readlink(process / "exe").rpartition("/")[2].startswith("python"):
                os.kill(int(process.name), signal.SIGSTOP)


def freeze(name: str, spool: Path, moments: list[str], seconds: float) -> bool:
    """Waits for an entry of that host whose event, phase or outcome is one of `moments`."""
    deadline = time.monotonic() + seconds
    followed, read = None, 0
    while time.monotonic() < deadline:
        latest = boots_of(name, spool)[-1]
        if latest != followed:
            followed, read = latest, latest.stat().st_size
        with open(latest, "rb") as file:
            first = file.readline()
            file.seek(read)
            news = file.read()
        read += len(news)
        for entry in map(json.loads, news.splitlines()):
            if {entry.get(key) for key in ("event", "phase", "outcome")} & set(moments):
                time.sleep(random.choice(_DELAYS_S))
                _stop_programs(json.loads(first)["namespace"])
                return True
        time.sleep(0.002)
    return False
