"""Shows how the bound on bulk follows a link that is slower than the agents were told."""

from rig import Rig
from rig.units import MiB

from . import common
from .common import MS, SECOND


def add_arguments(add):
    common.add_runs(add)


def run(arguments):
    for _ in range(arguments.runs):
        common.show("drop to 9 Gbit, bulk alone", **_drop(groups=[]))
        common.show("drop to 9 Gbit, with faults", **_drop())
        for rate in ("25Gbit", "0.4Gbit"):
            common.show(f"0.4 Gbit, told {rate}", **_crawl(rate))


def _drop(**changes):
    scenario = common.scenario_of("scenarios/slow-link", **changes)
    with Rig() as rig:
        report = common.measure(rig, scenario)
        began, ended = common.event_window(rig, report)
        series = rig.links[0].stats(series=True)["series"]
        during = rig.links[0].stats(windows=[[began, ended]])
    # Without faults all that is queued is bulk. With them, we see only the bulk that they meet.
    column = 3 if scenario["vms"][0]["groups"] else 2
    bulk = [(row[0] + MS, row[column]) for row in series if began - MS < row[0] < ended]
    settled_ms = common.settling_ms(bulk, began)
    later = [kib for at, kib in bulk if at > began + settled_ms * MS]
    return {
        "peak_kib": max(kib for _, kib in bulk),
        "settled_ms": settled_ms,
        "later_ms_over_bound": sum(kib > common.BOUND_KIB for kib in later),
        "later_peak_kib": max(later, default=0),
        "busy_percent": 100 * during["busy_share"],
        "recovered_ms": _recovery_ms(series, ended, scenario["link"]["gbit"]),
        **common.fault_figures(report),
    }


def _recovery_ms(series, since, gbit):
    """The time until the first 10 ms in which the link carries 95% of its rate."""
    carried = {start: size for start, size, *_ in series if start >= since}
    for start in carried:
        if sum(carried.get(start + n * MS, 0) for n in range(10)) * 8 >= 0.95 * gbit * 10 * MS:
            return (start - since) / MS
    return float("inf")


def _crawl(rate):
    scenario = common.scenario_of("trials/crawling-link")
    with Rig(config={"link.rate": rate}) as rig:
        report = common.measure(rig, scenario)
        began, ended = common.postcopy_window(rig)
        later = rig.links[0].stats(windows=[[began + SECOND, ended]])
        surplus = report["link"]["bytes"] - rig.vms[0].memory
    return {
        "surplus_mib": surplus / MiB,
        "reconnects": report["vms"][0]["reconnects"],
        "busy_percent": 100 * report["link"]["postcopy_busy_share"],
        "bulk_ahead_max_kib": report["link"]["bulk_ahead_max_kib"],
        "after_1s_max_kib": later["bulk_ahead_max_kib"],
        **common.fault_figures(report),
    }
