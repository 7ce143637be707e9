"""Moves a loaded Linux guest back and forth, with a fault in every move, and checks its data.
Between those moves, others overlap QEMU's own migration or snapshot, whose copy is checked too."""

import itertools
import random
import subprocess
import time

from rig import Rig

from . import FAULTS, Client, Guest, Shuttle, Site, last_moves, versions
from .overlap import Overlap

# Slow enough that precopy and postcopy each last a second or so.
_GBIT = 4


def _troubles(dice):
    """Every fault in every phase, before any comes again."""
    pairs = list(itertools.product(FAULTS, ["precopy", "handover", "postcopy"]))
    while True:
        yield from dice.sample(pairs, len(pairs))


def _allow_snapshots(guest, rig):
    """`savevm` needs every disk that can be written to be a qcow2."""
    raw, disk = rig.directory / "disk.img", rig.directory / "disk.qcow2"
    subprocess.run(["qemu-img", "convert", "-O", "qcow2", raw, disk], check=True)
    guest.command = [
        word.replace(str(raw), str(disk)).replace("format=raw", "format=qcow2")
        for word in guest.command
    ]


def run(moves, seed, page_size, qemu, keep_logs, overlaps):
    # With dice of their own, overlaps leave a seed's faults as they are.
    dice, overlap_dice = random.Random(seed), random.Random(f"overlaps {seed}")
    troubles = _troubles(dice)
    with Rig(keep_logs=keep_logs) as rig:
        site = Site(rig, qemu=versions.program(qemu, rig.programs))
        guest = Guest(site, [("1GiB", page_size)], threads=2, load_mib=512, disk_mib=128)
        shuttle = Shuttle(site, guest, _GBIT)
        if overlaps:
            _allow_snapshots(guest, rig)
            guest.install(with_monitor=True)
        guest.boot(shuttle.source)

        with Client(site) as client:
            completed = earlier_writes = 0
            while completed < moves:
                if overlap_dice.random() < overlaps:
                    overlap, writes = Overlap.draw(overlap_dice), client.writes
                    print(f"{completed:3}  on {shuttle.source.name:5}  {overlap}: ", end="")
                    migration, has_copy = overlap.play(shuttle, client)
                    earlier_writes += writes * has_copy
                    story = "its copy is right" if has_copy else "QEMU's was refused"
                    print(f"ours {migration.outcome}, and {story}", flush=True)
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
        last_moves.play(site, shuttle, random.Random(f"last moves {seed}"))

    print(f"All {earlier_writes + client.writes:,} acknowledged writes were there.")
    print(
        "OK: the guest checked {writes:,} records and {disk_reads:,} disk reads.".format(**counts)
    )
