"""`must` and `aim`: limits on the fields of a report."""

import json
import operator
import re

from rig.units import SMALL_PAGE, parse_size

from .schema import is_number, require

_OPERATORS = {
    "<=": operator.le,
    ">=": operator.ge,
    "==": operator.eq,
    "!=": operator.ne,
    "<": operator.lt,
    ">": operator.gt,
}
_NOT_NUMBERS = ("scenario", "tls", "fired", "backing", "outcome", "identical")
# The numbers that no clock measures. Limits on them hold in a void run too.
_COUNTS = (
    *("seed", "bad_reads", "placed_twice", "double_runs", "passes", "reconnects", ".count"),
    *("link.bytes", "link.dropped", "extra_memory_mib"),
)

_VM_FIELDS = {
    *("backing", "outcome", "identical", "bad_reads", "placed_twice", "stall_s", "blackout_ms"),
    *("precopy_s", "postcopy_s", "total_s", "late_s", "double_runs", "passes", "reconnects"),
    *(
        f"{kind}.{figure}"
        for kind in ("faults", "local_faults")
        for figure in ("count", "p50_ms", "p99_ms", "p999_ms", "max_ms")
    ),
    *(
        f"ops.{phase}.{figure}"
        for phase in ("before", "precopy", "postcopy", "after")
        for figure in ("per_s", "p99_ms", "done_share")
    ),
}


def fields_of_vm(vm):
    """The fields that a VM's limit may name."""
    paced = (group for group in vm["groups"] if group["ops_per_s"] or "burst_every_ms" in group)
    return _VM_FIELDS | {f"groups.{group['name']}.late_s" for group in paced}


def fields_of(scenario):
    """The fields that a limit at the top level may name."""
    return {
        *("scenario", "seed", "tls", "link.bytes", "link.postcopy_busy_share"),
        *("link.bulk_ahead_p99_kib", "link.bulk_ahead_max_kib"),
        *("link.mover_gbit", "link.tenant_gbit", "link.dropped"),
        *("agents.source_cores", "agents.destination_cores", "agents.extra_memory_mib"),
        *("link.moving_gbit", "agents.source_moving_cores", "agents.destination_moving_cores"),
        *(f"events[{index}].fired" for index in range(len(scenario["events"]))),
        *(
            f"vms[{n}].{field}"
            for n, vm in enumerate(scenario["vms"])
            for field in fields_of_vm(vm)
        ),
    }


def _parse(limit):
    """Returns the operator and the bound of a limit such as "<= 5" or "== cancelled", or None."""
    match = isinstance(limit, str) and re.fullmatch(r"\s*([<>=!]=|[<>])\s*([^\s<>=].*?)\s*", limit)
    if not match:
        return None
    try:
        return match[1], json.loads(match[2])
    except ValueError:
        return match[1], match[2]


def check(owner, at, fields):
    """Checks the limits of a scenario or a VM, before anything runs."""
    for kind in ("must", "aim"):
        for field, limit in owner[kind].items():
            path = f"{at}{kind}.{field}"
            require(field in fields, path, "is not a field of the report")
            sign, bound = _parse(limit) or (None, None)
            if field.endswith(_NOT_NUMBERS):
                require(sign in ("==", "!="), path, 'must be a limit such as "== completed"')
            else:
                require(is_number(bound), path, 'must be a limit such as "<= 5"')


def look_up(report, field):
    # A group's name may hold any character.
    for key in re.findall(r"(?<=groups\.).+(?=\.late_s$)|\w+", field):
        report = report[int(key) if isinstance(report, list) else key]
    return report


def disqualifications(scenario, report):
    """The reasons why no limit of this run counts as met."""
    reasons = [] if report["tls"] else ["TLS was off"]
    reasons += ["there was no link"] * report.get("bare", False)
    for spec, vm in zip(scenario["vms"], report["vms"]):
        if parse_size(spec["page_size"]) > SMALL_PAGE and vm["backing"] != "hugetlb":
            reasons.append(f"{vm['name']} was not on hugetlb")
    if "agent_cores" in scenario["host"] and not report["machine"]["agents_have_own_cores"]:
        reasons.append("this machine has too few cores to give the agents their own")
    unfired = [index for index, event in enumerate(report["events"]) if not event["fired"]]
    return reasons + [f"events[{index}] was not fired" for index in unfired]


def judge(scenario, report):
    """Returns one verdict for each limit, the musts first.

    Its `met` is None for a limit on time in a void run, which is neither met nor missed.
    """
    counts = not disqualifications(scenario, report)
    owners = [(f"vms[{index}].", vm) for index, vm in enumerate(scenario["vms"])] + [("", scenario)]
    verdicts = []
    for kind in ("must", "aim"):
        for prefix, owner in owners:
            for field, limit in owner[kind].items():
                value, (sign, bound) = look_up(report, prefix + field), _parse(limit)
                met = counts and _OPERATORS[sign](value, bound)
                if report["void"] and not field.endswith(_NOT_NUMBERS + _COUNTS):
                    met = None
                verdicts.append(
                    dict(kind=kind, field=prefix + field, limit=limit, value=value, met=met)
                )
    return verdicts


def missed_musts(report):
    return [v for v in report["limits"] if v["kind"] == "must" and v["met"] is False]


def wants_more(limit):
    """Whether a limit such as ">= 0.9" is one from below."""
    return _parse(limit)[0].startswith(">")
