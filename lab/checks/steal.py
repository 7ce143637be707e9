"""Where the machine is itself a VM, its host may take the cores. No test begins meanwhile."""

import fcntl
import os
import threading
import time
from pathlib import Path
from typing import NamedTuple

# Of all cores' time. Whole runs have passed at 7%, and failed at 25%.
_MOST_STEAL = 0.12
_LOOK_EVERY_S = 2
# After either, tests begin whatever the host does, so that the run ends within CI's 90 minutes.
_LONGEST_WAIT_S = 30 * 60
_LATEST_WAIT_S = 50 * 60


class Ticks(NamedTuple):
    stolen: int
    total: int

    @staticmethod
    def now() -> "Ticks":
        ticks = [int(word) for word in Path("/proc/stat").read_text().split()[1:9]]
        return Ticks(ticks[-1], sum(ticks))

    def stolen_since(self, before: "Ticks") -> float:
        return (self.stolen - before.stolen) / max(1, self.total - before.total)


class Gate:
    """It is closed by a lock on the queue's folder. A thread watches the host during `with`."""

    def __init__(self, queue: Path) -> None:
        self.closed_s = 0.0
        self._queue = os.open(queue, os.O_RDONLY)
        self._is_closed = False
        self._is_over = threading.Event()
        self._watcher = threading.Thread(target=self._watch, daemon=True)

    def __enter__(self) -> "Gate":
        self._watcher.start()
        return self

    def __exit__(self, *_: object) -> None:
        self._is_over.set()
        self._watcher.join()
        os.close(self._queue)

    def hear_of(self, steal: float, seconds: float, age_s: float) -> None:
        """`steal` is that of the last `seconds`, in a run that is `age_s` old."""
        self.closed_s += seconds * self._is_closed
        may_wait = self.closed_s < _LONGEST_WAIT_S and age_s < _LATEST_WAIT_S
        self._is_closed = steal > _MOST_STEAL and may_wait
        fcntl.flock(self._queue, fcntl.LOCK_EX if self._is_closed else fcntl.LOCK_UN)

    def _watch(self) -> None:
        began, before = time.monotonic(), Ticks.now()
        while not self._is_over.wait(_LOOK_EVERY_S):
            now = Ticks.now()
            self.hear_of(now.stolen_since(before), _LOOK_EVERY_S, time.monotonic() - began)
            before = now


def await_calm(queue: Path) -> None:
    gate = os.open(queue, os.O_RDONLY)
    fcntl.flock(gate, fcntl.LOCK_SH)
    os.close(gate)
