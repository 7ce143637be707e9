"""Checks the bound on bulk against a real kernel queue, with no emulator."""

from . import common
from .veth import PAYLOAD_SHARE, VethRig

_TRUE_RATE = {"link.rate": f"{25 * PAYLOAD_SHARE:.2f}Gbit"}
_NO_BOUND = {"link.rate": "1000Gbit", "link.bulk_ahead": "64MiB"}
_MORE_LANES = {"link.bulk_lanes": 6}
_DROP = dict(at="switchover", vm=0, after_ms=500, do="throttle", gbit=9, for_ms=1500, times=1)

# For each: the agents' settings, whether vCPUs fault, and the events.
_CASES = {
    "bulk": (_TRUE_RATE, False, []),
    "bulk-told-25": ({"link.rate": "25Gbit"}, False, []),
    "bulk-unbounded": (_NO_BOUND, False, []),
    "bulk-6-lanes": ({**_TRUE_RATE, **_MORE_LANES}, False, []),
    "bulk-6-lanes-unbounded": ({**_NO_BOUND, **_MORE_LANES}, False, []),
    "faults": (_TRUE_RATE, True, []),
    "bulk-drop": (_TRUE_RATE, False, [_DROP]),
    "bulk-drop-unbounded": (_NO_BOUND, False, [_DROP]),
    "faults-drop": (_TRUE_RATE, True, [_DROP]),
}


def add_arguments(add):
    common.add_runs(add)
    add("--case", action="append", choices=_CASES, help="run only this; may be repeated")


def run(arguments):
    for name in (arguments.case or list(_CASES)) * arguments.runs:
        common.show(name, **_measure(*_CASES[name]))


def _measure(config, has_faults, events):
    scenario = common.scenario_of("trials/short-busy", **({} if has_faults else {"groups": []}))
    scenario["events"] = events
    with VethRig(config=config) as rig:
        report = common.measure(rig, scenario)
        began, ended = common.event_window(rig, report) if events else common.postcopy_window(rig)
        samples = [sample for sample in rig.links[0].samples() if began <= sample[0] <= ended]
    (first_at, first_sent, _), (last_at, last_sent, _) = samples[0], samples[-1]
    queue = [(at, queued / 1024) for at, _, queued in samples]
    figures = {
        "samples": len(samples),
        "wire_gbit": (last_sent - first_sent) * 8 / (last_at - first_at),
        **common.spread((kib for _, kib in queue), "backlog_kib"),
        **common.fault_figures(report),
    }
    # The qdisc cannot tell urgent bytes from bulk, so the bound shows only without faults.
    if not has_faults:
        figures["over_bound_percent"] = (
            100 * sum(k > common.BOUND_KIB for _, k in queue) / len(queue)
        )
        if events:
            figures["settled_ms"] = common.settling_ms(queue, began)
    return figures
