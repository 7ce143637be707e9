"""Runs busy-2m at several sizes, to show what grows with memory."""

from rig import Rig, hugepages
from rig.units import GiB, MiB

from . import common

# Memory that a run must leave to everything else on the machine.
_SPARE = 12 * GiB


def add_arguments(add):
    common.add_runs(add)
    add("--gib", type=int, nargs="+", default=[4, 16, 48], help="the VM's sizes [4 16 48]")


def run(arguments):
    for wanted in arguments.gib * arguments.runs:
        gib = min(wanted, _largest_gib())
        note = "" if gib == wanted else f" ({wanted} does not fit)"
        common.show(f"{gib} GiB{note}", **_measure(gib))


def _largest_gib():
    pooled = hugepages.Pool(2 * MiB).unused() * 2 * MiB
    return max(1, (hugepages.available_memory() + pooled - _SPARE) // (2 * GiB))


def _measure(gib):
    with Rig() as rig:
        report = common.measure(rig, common.scenario_of("scenarios/busy-2m", memory=f"{gib}GiB"))
    return {
        "blackout_ms": report["vms"][0]["blackout_ms"],
        **common.fault_figures(report),
        "busy_percent": 100 * report["link"]["postcopy_busy_share"],
        **report["agents"],
        "allowed_mib": 256 + 0.0125 * gib * 1024,
    }
