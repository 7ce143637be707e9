"""Moves the same guest over the same link by pageferry and by QEMU's own postcopy, in turn."""

import contextlib
import json
import os
import statistics
import sys
import time
from pathlib import Path

from bench.clock import set_link_cores_aside
from rig import Rig, hugepages
from rig.units import parse_size

from . import Client, Guest, Site
from .client import percentile
from .fault_trace import FaultTrace
from .movers import Pageferry, Qemu
from .site import child_of

CASES = {
    "2m-one": ("2MiB", 1),
    "2m-many": ("2MiB", 8),
    "1g-one": ("1GiB", 1),
    "1g-many": ("1GiB", 8),
}
_MOVERS = {"pageferry": Pageferry, "qemu": Qemu}
_MEMORY, _LOAD_MIB = "4GiB", 3072
_FIGURES = "faults p50_ms p99_ms max_ms stall_s blackout_ms total_s client_p99_ms client_max_ms"


def _measure(mover_type, page_size, threads, passes, tls, link):
    """One move of a freshly booted guest."""
    with Rig(tls=tls, config={"link.rate": f"{link['gbit']}Gbit"}) as rig:
        site = Site(rig)
        guest = Guest(site, [(_MEMORY, page_size)], threads, _LOAD_MIB)
        with contextlib.suppress(OSError):
            hugepages.warm(parse_size(page_size), 2 * parse_size(_MEMORY))
        mover = mover_type(site, guest, link)
        trace = FaultTrace(rig, child_of(mover.arriving))
        with Client(site) as client:
            began = time.monotonic()
            mover.move(passes)
            ended = time.monotonic()
            stopped = mover.source.time_of("STOP")
            blackout = mover.destination.time_of("RESUME") - stopped
            client.await_writes()
        faults = trace.finish(since=stopped)
        guest.audit()

    latency = client.latency(began, ended)
    figures = [len(faults), percentile(faults, 0.5), percentile(faults, 0.99), max(faults)]
    figures += [sum(faults) / 1e3, 1e3 * blackout, ended - began]
    return dict(zip(_FIGURES.split(), [*figures, latency["p99_ms"], latency["max_ms"]]))


def _line(label, figures):
    cells = (
        f"{figures[name]:{len(name)}.{0 if name == 'faults' else 2}f}" for name in _FIGURES.split()
    )
    return f"{label:18} {'  '.join(cells)}"


def _compare(name, runs, passes, tls, link):
    page_size, threads = CASES[name]
    results = {mover: [] for mover in _MOVERS}
    for _ in range(runs):
        for mover, mover_type in _MOVERS.items():
            results[mover].append(_measure(mover_type, page_size, threads, passes, tls, link))
            print(_line(f"{name} {mover}", results[mover][-1]), file=sys.stderr, flush=True)
    case = dict(name=name, page_size=page_size, threads=threads)
    for mover, all_runs in results.items():
        medians = {key: statistics.median(run[key] for run in all_runs) for key in all_runs[0]}
        case[mover] = dict(medians, runs=all_runs)
    return case


def run(case, runs, passes, tls, report):
    link = dict(gbit=25, delay_us=200)
    setup = dict(link, memory=_MEMORY, passes=passes, tls=tls, cores=len(os.sched_getaffinity(0)))
    link["cores"] = set_link_cores_aside()
    heading = f"{'':18} {'  '.join(_FIGURES.split())}"
    print(heading, file=sys.stderr)
    cases = [_compare(name, runs, passes, tls, link) for name in case or CASES]

    print(f"\nMedians of {runs} runs:\n{heading}")
    for result in cases:
        for mover in _MOVERS:
            print(_line(f"{result['name']} {mover}", result[mover]))
    if report:
        Path(report).write_text(json.dumps(dict(setup=setup, cases=cases), indent=2) + "\n")
