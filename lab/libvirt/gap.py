"""Moves PostgreSQL by pageferry and by QEMU 10's own postcopy in turn, and gives the longest time
in which pgbench, outside the guest, got no answer. Each mover has hosts and a guest of its own."""

import contextlib
import itertools
import signal
import statistics
import time

from qemu import versions
from qemu.guest import best_accelerator
from rig import PROGRAMS, Rig

from . import EMULATOR, NATIVE, Cloud, Move
from .postgres import Pgbench, PostgresDomain

_MOVERS = {"pageferry": EMULATOR, "qemu": NATIVE}
_FLAGS = "--p2p", "--postcopy", "--postcopy-after-precopy"
_SCALE, _MIB, _VCPUS, _DOWNTIME_MS = 10, 2048, 4, 50
_LEAD_S = 1.5

Window = tuple[float, float]


class _Client(Pgbench):
    def set_running(self, runs: bool) -> None:
        self._process.signal(signal.SIGCONT if runs else signal.SIGSTOP)

    def longest_gap_ms(self, start: float, end: float) -> float:
        """After finish()."""
        answers = sorted(done for _, done in self._times if start < done < end)
        return 1e3 * float(max(b - a for a, b in itertools.pairwise([start, *answers, end])))


class _Player:
    def __init__(self, rig: Rig, mover: str) -> None:
        cloud = Cloud(rig, packages=versions.newer_libvirt(PROGRAMS))
        self._mover, self._hosts = mover, cloud.hosts("alpha", "beta")
        self._domain = PostgresDomain(cloud, _SCALE, _MIB, vcpus=_VCPUS, emulator=_MOVERS[mover])
        self._domain.fields["type"] = "kvm" if best_accelerator(cloud) == "kvm" else "qemu"
        self._domain.boot(self._hosts[0])
        self._client = _Client(self._domain, clients=_VCPUS)
        self._client.await_transactions(500)
        self._client.set_running(False)
        self._windows: list[tuple[Window, Window]] = []

    def move(self) -> None:
        source, destination = self._hosts
        source.virsh("migrate-setmaxdowntime", self._domain.name, _DOWNTIME_MS)
        self._client.set_running(True)
        time.sleep(2 * _LEAD_S)
        began, move = time.time(), Move(self._domain, source, destination, *_FLAGS)
        move.succeed()
        time.sleep(_LEAD_S)
        self._windows.append(((began, time.time()), (began - _LEAD_S, began)))
        self._client.set_running(False)
        if self._mover == "pageferry":
            move.by_pageferry()
        self._hosts = [destination, source]

    def gaps_ms(self) -> list[list[float]]:
        """Those of the moves, and those of the time just before each."""
        self._client.set_running(True)
        self._client.finish()
        gap = self._client.longest_gap_ms
        return [[gap(*window) for window in kind] for kind in zip(*self._windows)]


def run(runs: int) -> None:
    with contextlib.ExitStack() as stack:
        players = {mover: _Player(stack.enter_context(Rig()), mover) for mover in _MOVERS}
        for player in [*players.values()] * runs:
            player.move()
        for mover, player in players.items():
            during, before = player.gaps_ms()
            each = ", ".join(f"{ms:.0f}" for ms in during)
            medians = (
                f"median {statistics.median(during):.0f}, at rest {statistics.median(before):.0f}"
            )
            print(f"{mover}: the longest gaps were {each} ms; {medians}")
