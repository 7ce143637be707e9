"""What `pageferry explain` says of a run, and which part of that bears on a missed must."""

import json
import re

from . import limits

# By what a field's name has in it. Any other field, such as `late_s`, gets all topics.
_TOPICS = {
    r"faults\.|stall_s|bulk_ahead": ["faults"],
    r"blackout": ["blackout"],
    r"^link\.": ["link"],
    r"precopy|postcopy_s|total_s|passes": ["link", "precopy"],
}
_ACCOUNTS = {
    "faults": ["slow_faults_together"],
    "blackout": ["blackout"],
    "link": ["link_before_pause", "link_after_pause"],
    "precopy": [],
}
_WORTH_NAMING = 0.03


def ask(move):
    """None if neither agent can tell, as those of an old commit cannot."""
    for host in (move.source, move.destination):
        if (result := host.cli("explain", move.vm.name, "--json")).returncode == 0:
            return json.loads(result.stdout)
    return None


def _shares(account):
    parts = (part for part in account["parts"] if part["share"] >= _WORTH_NAMING)
    shares = ", ".join(f"{part['share']:.0%} {part['text']}" for part in parts)
    return f"{account['total_ms']:.1f} ms: {shares}"


def _topic_lines(explanation, topic):
    if topic == "faults":
        yield from (f"slowest fault, {_shares(f['time'])}" for f in explanation["slow_faults"][:1])
    for name in _ACCOUNTS[topic]:
        if explanation[name]["parts"]:
            yield f"{name.replace('_', ' ')}, {_shares(explanation[name])}"
    if topic == "link":
        yield from (f"the link was {spell['text']}" for spell in explanation["spells"][:3])
    if topic == "precopy":
        for run in explanation["passes"]:
            yield "{count} from pass {first}, {total_ms:.1f} ms: {text}".format_map(run)


def lines(report):
    """For each VM, the topics of all the musts that it, or the run as a whole, has missed."""
    if report.get("disqualified"):
        return
    for index, vm in enumerate(report["vms"]):
        topics = set()
        for field in (verdict["field"] for verdict in limits.missed_musts(report)):
            if field.startswith(f"vms[{index}].") or not field.startswith("vms["):
                matches = (names for key, names in _TOPICS.items() if re.search(key, field))
                topics.update(next(matches, _ACCOUNTS))
        if not (topics and (explanation := vm.get("explanation"))):
            continue
        for topic in filter(topics.__contains__, _ACCOUNTS):
            yield from (f"{vm['name']}: {line}" for line in _topic_lines(explanation, topic))
        yield from (f"{vm['name']}: {gap['text']}" for gap in explanation["missing"])
