"""Sends what PostgreSQL and MariaDB change in their buffer pools, whole, patched and packed."""

import json
import subprocess
import time

from rig import PROGRAMS, Rig, RigError
from rig.units import GiB, MiB

from .common import show
from .servers import ENGINES, Server

_ROWS = 12_400_000
_POOL_MIB = 4096
_LEAST_IN_USE = 3 * GiB
_WARM_UP_S = 10
_GAPS_S = (1, 5, 30)
_BLOCK = 4096
# How many times fewer bytes than whole blocks the shipped code sends at 1 s: the limit and the aim.
_GOALS = {"postgresql": (1.7, 4), "mariadb": (4, 6)}


def add_arguments(add):
    add("--engine", choices=ENGINES, nargs="+", default=list(ENGINES), help="[both]")
    about = "how many transactions also replace a row's text; the limits are for none [0]"
    add("--rewrite", type=int, default=0, metavar="PERCENT", help=about)


def run(arguments):
    missed = []
    for engine in arguments.engine:
        with Rig() as rig:
            first, later = _take_snapshots(rig, engine, arguments.rewrite)
            _report(f"{engine}, first pass", compare(None, first))
            results = {gap: compare(first, file) for gap, file in later.items()}
        for gap, ways in results.items():
            _report(f"{engine}, {gap} s", ways)
        if not arguments.rewrite and not _meets_limit(engine, results[1]):
            missed.append(engine)
    if missed:
        raise RigError(f"the limit was missed on {' and '.join(missed)}")


def compare(old, new):
    """The figures of each way, by name. Those for bytes and time are for one dirty block."""
    command = [PROGRAMS / "pageferry-deltas", "--new", new, *(["--old", old] if old else [])]
    done = subprocess.run(command, capture_output=True, text=True)
    if done.returncode != 0:
        raise RigError(done.stderr)
    scores = [json.loads(line) for line in done.stdout.splitlines()]
    return {score["name"]: _figures(score, whole=scores[0]) for score in scores}


def _figures(score, whole):
    blocks = score["blocks"]
    return {
        "times_fewer": whole["forward_bytes"] / score["forward_bytes"],
        "forward_bytes": score["forward_bytes"] // blocks,
        "back_bytes": score["back_bytes"] // blocks,
        **{
            f"{step}_us": score[f"{step}_ns"] / blocks / 1000
            for step in ("tagging", "source", "destination")
        },
        "retries": score["retries"],
        "dirty_mib": blocks * _BLOCK / MiB,
    }


def _take_snapshots(rig, engine, rewrite):
    """Returns the first, and the others by how long the server had run since."""
    server = Server(rig, engine, _POOL_MIB, _ROWS)
    server.start_load(rewrite)
    time.sleep(_WARM_UP_S)
    files = {at: rig.truths / f"{at}s" for at in (0, *_GAPS_S)}
    before, ran = server.transactions(), 0
    for at, file in files.items():
        time.sleep(at - ran)
        server.snapshot(file)
        ran = at
    rate = (server.transactions() - before) / ran
    server.stop()
    in_use = files[0].stat().st_blocks * 512
    show(engine, in_use_gib=in_use / GiB, transactions_per_s=rate)
    if in_use < _LEAST_IN_USE or rate == 0:
        raise RigError(f"{engine} was idle, or had too little of its pool in use")
    return files.pop(0), files


def _report(case, ways):
    print(case)
    for name, figures in ways.items():
        show(f"  {name}", **figures)


def _meets_limit(engine, ways):
    reached, (limit, aim) = ways["shipped"]["times_fewer"], _GOALS[engine]
    show(f"{engine} at 1 s", times_fewer=reached, limit=float(limit), aim=float(aim))
    return reached >= limit
