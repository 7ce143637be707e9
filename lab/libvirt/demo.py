"""Boots Linux with PostgreSQL under libvirt, and moves it with `virsh migrate` while pgbench runs:
there without postcopy, and back with it."""

import math
import os
import time

from qemu.client import percentile
from qemu.guest import best_accelerator
from rig import Rig, RigError

from . import Cloud, Move
from .cloud import PATIENCE
from .postgres import Pgbench, PostgresDomain


def _say(text=""):
    print(text, flush=True)


def _move(domain, source, destination, with_postcopy):
    """Returns when it began and ended."""
    # Slow enough that the order to switch over comes in time, and the rest does not fit the pause.
    postcopy = ["--postcopy", "--bandwidth", "10", "--postcopy-bandwidth", "100"]
    flags = ["--p2p", *postcopy * with_postcopy]
    began, move = time.time(), Move(domain, source, destination, *flags)
    _say(f"\n{source.name}$ virsh {' '.join(move.arguments)}")
    if with_postcopy:
        move.await_progress()
        _say(f"{source.name}$ virsh migrate-postcopy {domain.name}")
        source.virsh("migrate-postcopy", domain.name)
    move.succeed()
    ended = time.time()
    if (move.by_pageferry().postcopy_s > 0) != with_postcopy:
        raise RigError(f"the move was {'without' if with_postcopy else 'with'} postcopy")
    _say(f"{destination.name}$ pageferry status {domain.name}")
    _say(destination.agent.cli("status", domain.name).stdout.rstrip())
    if destination.state(domain.name) != "running (migrated)" or source.state(domain.name):
        raise RigError("libvirt does not agree on where the domain is")
    return began, ended


def _show(pgbench, windows):
    _say("\nAs pgbench saw it:")
    _say(f"  {'':18}{'transactions':>12}{'p50 ms':>10}{'p99 ms':>10}{'max ms':>10}")
    for name, window in windows.items():
        ms = pgbench.latencies_ms(*window)
        figures = [percentile(ms, share) for share in (0.5, 0.99, 1)] if ms else []
        _say(f"  {name:18}{len(ms):12}" + "".join(f"{figure:10.1f}" for figure in figures))


def run(small):
    cores = len(os.sched_getaffinity(0))
    settings = {"link.rate": f"{min(25, 1.5 * cores)}Gbit", **(PATIENCE if small else {})}
    with Rig(config=settings) as rig:
        _say("Starting two hosts, each with Debian's libvirtd and an agent.")
        cloud = Cloud(rig)
        alpha, beta = cloud.hosts("alpha", "beta")
        _say("Building a guest from Debian's kernel, busybox and PostgreSQL.")
        scale, mib, vcpus, transactions = (1, 256, 2, 100) if small else (20, 2048, 4, 2000)
        domain = PostgresDomain(cloud, scale, mib, vcpus=min(vcpus, cores))
        accelerator = "tcg" if small else best_accelerator(cloud)
        domain.fields["type"] = "kvm" if accelerator == "kvm" else "qemu"
        _say(f"It has {mib} MiB on {domain.memory} pages, and runs under {accelerator.upper()}.")
        _say(f"\nalpha$ virsh create db1.xml    # <emulator>{domain.fields['emulator']}</emulator>")
        domain.boot(alpha)

        pgbench = Pgbench(domain, clients=vcpus)
        pgbench.await_transactions(transactions)
        there = _move(domain, alpha, beta, with_postcopy=False)
        pgbench.await_transactions(transactions)
        back = _move(domain, beta, alpha, with_postcopy=True)
        pgbench.await_transactions(transactions)
        total = pgbench.finish()
        windows = {"before": (0, there[0]), "without postcopy": there}
        _show(pgbench, windows | {"with postcopy": back, "after": (back[1], math.inf)})

    _say(f"\nOK: none of {total:,} transactions failed, all are stored, and the balances agree.")
