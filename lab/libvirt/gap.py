"""Moves PostgreSQL by pageferry and by QEMU 10's own postcopy in turn, and gives the longest time
in which pgbench, outside the guest, got no answer. Each mover has hosts and a guest of its own."""

import contextlib
import itertools
import signal
import statistics
import time
from concurrent.futures import ThreadPoolExecutor

from qemu import versions
from qemu.guest import best_accelerator
from rig import PROGRAMS, Rig

from . import EMULATOR, NATIVE, Cloud, Move
from .postgres import Pgbench, PostgresDomain
from .vcpu_log import VcpuLog

_MOVERS = {"pageferry": EMULATOR, "qemu": NATIVE}
_FLAGS = "--p2p", "--postcopy", "--postcopy-after-precopy"
_SCALE, _MIB, _VCPUS, _DOWNTIME_MS = 10, 2048, 4, 50
_LEAD_S = 1.5

Window = tuple[float, float]


def _ms(window: Window) -> float:
    return 1e3 * (window[1] - window[0])


class _Client(Pgbench):
    def set_running(self, runs: bool) -> None:
        self._process.signal(signal.SIGCONT if runs else signal.SIGSTOP)

    def longest_gap(self, start: float, end: float) -> Window:
        """After finish()."""
        answers = sorted(done for _, done in self._times if start < done < end)
        return max(itertools.pairwise([start, *answers, end]), key=_ms)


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
        self._vcpus = VcpuLog(self._domain)
        self._moves: list[tuple[Window, Window, str]] = []

    def move(self) -> None:
        source, destination = self._hosts
        source.virsh("migrate-setmaxdowntime", self._domain.name, _DOWNTIME_MS)
        self._client.set_running(True)
        time.sleep(2 * _LEAD_S)
        began, move = time.time(), Move(self._domain, source, destination, *_FLAGS)
        move.succeed()
        time.sleep(_LEAD_S)
        ended, account = time.time(), ""
        self._client.set_running(False)
        if self._mover == "pageferry":
            move.by_pageferry()
            account = destination.agent.cli("explain", self._domain.name).stdout
        *_, stop, start = self._vcpus.changes()
        self._moves.append(((began, ended), (stop.time, start.time), account))
        self._hosts = [destination, source]

    def report(self, explains: bool) -> None:
        self._client.set_running(True)
        self._client.finish()
        gaps, at_rest = [], []
        for (began, ended), pause, account in self._moves:
            gap = self._client.longest_gap(began, ended)
            gaps.append(_ms(gap))
            at_rest.append(_ms(self._client.longest_gap(began - _LEAD_S, began)))
            print(
                f"{self._mover}: a gap of {_ms(gap):.0f} ms, from {_ms((pause[0], gap[0])):+.0f} "
                f"to {_ms((pause[0], gap[1])):+.0f}, and a pause from 0 to {_ms(pause):.0f}"
            )
            print(account * explains, end="")
        medians = f"median {statistics.median(gaps):.0f}, at rest {statistics.median(at_rest):.0f}"
        print(f"{self._mover}: {medians}, worst {max(gaps):.0f}")


def run(runs: int, movers: list[str] | None, explains: bool) -> None:
    with contextlib.ExitStack() as stack:
        rigs = {mover: stack.enter_context(Rig()) for mover in movers or _MOVERS}
        with ThreadPoolExecutor() as threads:
            players = list(threads.map(_Player, rigs.values(), rigs))
        for player in players * runs:
            player.move()
        for player in players:
            player.report(explains)
