"""Runs a command, and lets none of its descendants outlive it."""

import contextlib
import ctypes
import os
import resource
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import NamedTuple

_PR_SET_CHILD_SUBREAPER = 36
_SAMPLE_EVERY_S = 1.0
_TICKS_OF_POLLING = 5  # In one sample, of a job that only waits.


class Ending(NamedTuple):
    code: int | None  # None if its time ran out.
    cpu_seconds: float
    strays: list[str]


def _descendants(pid: int) -> Iterator[int]:
    for file in Path(f"/proc/{pid}/task").glob("*/children"):
        for child in map(int, _read(file).split()):
            yield child
            with contextlib.suppress(OSError):
                yield from _descendants(child)


def _read(file: Path) -> str:
    try:
        return file.read_text(errors="replace")
    except OSError:
        return ""


class Family:
    """All of this process's descendants. Orphans become its children, so none can slip away."""

    def __init__(self) -> None:
        ctypes.CDLL(None).prctl(_PR_SET_CHILD_SUBREAPER, ctypes.c_ulong(1))
        self._codes: dict[int, int] = {}
        self._ticks: dict[int, int] = {}
        self._asleep_s = 0.0

    def run(
        self,
        start: Callable[[], "subprocess.Popen[bytes]"],
        limit_s: float,
        idle_width: int = 0,
        grace_s: float = 10,
    ) -> Ending:
        """Work that gives way to all other runs `idle_width` threads, and its waits for a core do
        not count. The grace is for a rig's janitor, which outlives its rig to give pages back."""

        def own_time() -> float:
            return self._cpu_seconds() / idle_width + self._asleep_s

        first, clock = start(), own_time if idle_width else time.monotonic
        signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
        try:
            self._wait(lambda: self._reap() and first.pid not in self._codes, limit_s, clock)
        finally:
            code = self._codes.get(first.pid)
            if code is None:
                os.kill(first.pid, signal.SIGKILL)
            self._wait(self._reap, grace_s, time.monotonic)
            strays = self._kill_all()
        return Ending(code, self._cpu_seconds(), strays)

    def _wait(
        self, goes_on: Callable[[], bool], limit_s: float, clock: Callable[[], float]
    ) -> None:
        deadline = clock() + limit_s
        while goes_on() and clock() < deadline:
            if not signal.sigtimedwait([signal.SIGCHLD], _SAMPLE_EVERY_S):
                self._sample()

    def _reap(self) -> bool:
        """Returns whether a child is left."""
        try:
            while (ended := os.waitpid(-1, os.WNOHANG))[0]:
                self._codes[ended[0]] = os.waitstatus_to_exitcode(ended[1])
        except ChildProcessError:
            return False
        return True

    def _kill_all(self) -> list[str]:
        names: dict[int, str] = {}
        while self._reap():
            for pid in list(_descendants(os.getpid())):
                names.setdefault(pid, _read(Path(f"/proc/{pid}/comm")).strip())
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGKILL)
            signal.sigtimedwait([signal.SIGCHLD], _SAMPLE_EVERY_S)
        return sorted(names.values())

    def _sample(self) -> None:
        before, wants_a_core = sum(self._ticks.values()), False
        for pid in _descendants(os.getpid()):
            if fields := _read(Path(f"/proc/{pid}/stat")).rpartition(")")[2].split():
                self._ticks[pid] = int(fields[11]) + int(fields[12])
                wants_a_core |= fields[0] == "R"
        if sum(self._ticks.values()) - before <= _TICKS_OF_POLLING and not wants_a_core:
            self._asleep_s += _SAMPLE_EVERY_S

    def _cpu_seconds(self) -> float:
        """The kernel's sum lacks what dies with a PID namespace, and samples lack what is brief."""
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        sampled = sum(self._ticks.values()) / os.sysconf("SC_CLK_TCK")
        return max(usage.ru_utime + usage.ru_stime, sampled)
