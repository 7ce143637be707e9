"""Moves a loaded Linux guest back and forth, with a fault in every move, and checks its data."""

import itertools
import random
import time

from rig import Rig

from . import FAULTS, Client, Guest, Shuttle, Site, versions

# Slow enough that precopy and postcopy each last a second or so.
_GBIT = 4


def _troubles(dice):
    """Every fault in every phase, before any comes again."""
    pairs = list(itertools.product(FAULTS, ["precopy", "handover", "postcopy"]))
    while True:
        yield from dice.sample(pairs, len(pairs))


def run(moves, seed, page_size, qemu, keep_logs):
    dice = random.Random(seed)
    troubles = _troubles(dice)
    with Rig(keep_logs=keep_logs) as rig:
        site = Site(rig, qemu=versions.program(qemu, rig.programs))
        guest = Guest(site, [("1GiB", page_size)], threads=2, load_mib=512, disk_mib=128)
        shuttle = Shuttle(site, guest, _GBIT)
        guest.boot(shuttle.source)

        with Client(site) as client:
            completed = 0
            while completed < moves:
                fault, phase = next(troubles)
                shuttle.begin(verify=completed % 2 == 1)
                shuttle.await_phase(phase)
                time.sleep(dice.uniform(0, 0.005 if phase == "handover" else 0.3))
                phase = shuttle.await_phase(phase)
                migration = shuttle.finish(FAULTS[fault](shuttle) or "completed")
                completed += migration.outcome == "completed"
                client.await_writes()
                counts = guest.audit()
                story = f"{fault} in {phase}: {migration.outcome} in {migration.total_s:.1f} s"
                story += f", by {migration.tracking}" * bool(migration.tracking)
                print(f"{completed:3}  on {shuttle.source.name:5}  {story}", flush=True)

    print(f"All {client.writes:,} acknowledged writes are there, over one TCP connection.")
    print(
        "OK: the guest checked {writes:,} records and {disk_reads:,} disk reads.".format(**counts)
    )
