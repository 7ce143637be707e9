"""What the trials share: running a scenario, and printing figures. Times are in nanoseconds."""

import secrets
from pathlib import Path

from bench import limits
from bench.run import Run
from bench.scenario import load
from rig import RigError

MS = 1_000_000
SECOND = 1000 * MS
BOUND_KIB = 512

_LAB = Path(__file__).parents[1]


def add_runs(add):
    add("--runs", type=int, default=2, metavar="N", help="run each case N times [2]")


def scenario_of(name, **changes):
    """Loads a file such as "trials/short-busy", with `changes` to its first VM."""
    scenario = load(_LAB / f"{name}.json")
    scenario["vms"][0].update(changes)
    return scenario


def measure(rig, scenario):
    """Returns the report of a run that was right, on hugetlb, and had all its events."""
    seed = secrets.randbits(32)
    report = Run(rig, scenario, seed).execute()
    if problems := report["problems"] + limits.disqualifications(scenario, report):
        raise RigError(f"{scenario['name']}, seed {seed}: {'; '.join(problems)}")
    return report


def postcopy_window(rig):
    arriving = rig.vms[0].guests[-1]
    return arriving.wait("resumed")["at_ns"], arriving.wait("ended")["at_ns"]


def event_window(rig, report):
    """When the first event, which is timed from the switchover, really began and ended."""
    event = report["events"][0]
    began = postcopy_window(rig)[0] + int((event["after_ms"] + event["late_max_ms"]) * MS)
    return began, began + int(event["for_ms"] * MS)


def settling_ms(queue, began):
    """The time from `began` until the queue, as (time, KiB), keeps the bound for 100 ms."""
    calm_since = began
    for at, kib in queue:
        if at - calm_since > 100 * MS:
            return (calm_since - began) / MS
        if at >= began and kib > BOUND_KIB:
            calm_since = at
    return float("inf")


def spread(values, name):
    """The median, the 99th percentile and the maximum, as figures for show()."""
    ranked = sorted(values)
    ranks = dict(p50=len(ranked) // 2, p99=len(ranked) * 99 // 100, max=-1)
    return {f"{name}_{label}": ranked[rank] for label, rank in ranks.items()}


def fault_figures(report):
    faults = report["vms"][0]["faults"]
    if not faults["count"]:
        return {}
    times = {f"fault_{key}": faults[key] for key in ("p50_ms", "p99_ms", "max_ms")}
    return {"faults": faults["count"], **times}


def show(case, **figures):
    words = (
        f"{name}={value:.2f}" if isinstance(value, float) and value < 100 else f"{name}={value:.0f}"
        for name, value in figures.items()
    )
    print(f"{case}:", *words, flush=True)
