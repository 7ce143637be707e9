"""Moves a Linux guest while a client writes to its Redis."""

import os
import subprocess
import time

from rig import Rig

from . import Client, Guest, Site
from .guest import NoHugePages, best_accelerator


def _say(text=""):
    print(text, flush=True)


def _define(site, small):
    cores = len(os.sched_getaffinity(0))
    size, load_mib = ("256MiB", 32) if small else ("2GiB", 1024)
    accelerator = "tcg" if small else best_accelerator(site)
    options = dict(threads=1 if small or cores < 8 else 2, load_mib=load_mib, disk_mib=32)
    try:
        guest, pages = (
            Guest(site, [(size, "2MiB")], accelerator=accelerator, **options),
            "2 MiB pages",
        )
    except NoHugePages:
        guest, pages = Guest(site, [(size, "4KiB")], accelerator=accelerator, **options), "tmpfs"
    _say(f"Booting it under QEMU ({accelerator.upper()}), with {size} on {pages}.")
    return guest


def _show(client, windows):
    _say("\nAs the Redis client saw it:")
    _say(f"  {'':8}{'writes':>8}{'p50 ms':>10}{'p99 ms':>10}{'max ms':>10}")
    for name, window in windows.items():
        writes, *times = client.latency(*window).values()
        _say(f"  {name:8}{writes:8}" + "".join(f"{ms:10.2f}" for ms in times))


def run(small):
    gbit = min(25, 1.5 * len(os.sched_getaffinity(0)))
    # A small demo is a test, and shares the machine.
    patience = {"link.silence": "5s", "migration.pause_timeout": "60s", "threads.realtime": False}
    with Rig(config={"link.rate": f"{gbit}Gbit", **(patience if small else {})}) as rig:
        _say("Building a guest from Debian's kernel, busybox and Redis.")
        site = Site(rig)
        _say(f"Starting two hosts with mutual TLS, joined by {gbit:g} Gbit with 200 us each way.")
        alpha, beta = site.host("alpha"), site.host("beta")
        link = site.link(beta, gbit=gbit)
        guest = _define(site, small)
        _say(f"\nalpha$ pageferry run --name {guest.name} -- {' '.join(guest.command[:5])} ...")
        guest.boot(alpha)

        with Client(site) as client:
            client.await_writes(200 if small else 1500)
            arguments = ["migrate", guest.name, *link.endpoint.cli_flags()]
            _say(f"alpha$ pageferry {' '.join(arguments)}")
            began = time.monotonic()
            if subprocess.run(alpha.cli_command(*arguments)).returncode != 0:
                raise alpha.process.failure("did not move the VM")
            ended = time.monotonic()
            client.await_writes(200 if small else 1500)
        _show(
            client, dict(before=(0, began), during=(began, ended), after=(ended, time.monotonic()))
        )
        counts = guest.audit()

    _say(f"\nAll {client.writes:,} acknowledged writes are there, over one TCP connection.")
    _say("The guest checked {writes:,} records and {disk_reads:,} disk reads.".format(**counts))
    _say("OK: the VM runs on beta.")
