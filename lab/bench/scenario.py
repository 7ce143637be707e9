"""The format of a scenario file."""

import json

from rig.units import SMALL_PAGE, GiB, KiB, MiB, parse_size

from . import limits
from .schema import OPTIONAL, REQUIRED, ScenarioError
from .schema import boolean, fraction, integer, list_of, mapping, not_negative, number, one_of
from .schema import positive, require, size, table, text

CHANNEL_FAULTS = ("reset", "blackhole", "stall", "corrupt")
AGENT_FAULTS = ("kill_agent", "pause_agent")


def _check_group(group, at):
    span = group["range"]
    require(len(span) == 2 and span[0] < span[1], at + "range", "must be two rising fractions")
    both = group["ops_per_s"] and "burst_every_ms" in group
    require(not both, at + "burst_every_ms", "is instead of ops_per_s; give only one")
    cluster = parse_size(group.get("cluster", group["record"]))
    require(cluster % parse_size(group["record"]) == 0, at + "cluster", "must be whole records")


_GROUP = table(
    _check_group,
    name=(text, OPTIONAL),
    vcpus=(integer(1), REQUIRED),
    range=(list_of(fraction), [0, 1]),
    record=(
        size(lambda n: n.bit_count() == 1 and 64 <= n <= 2 * MiB, "a power of two, 64B to 2MiB"),
        "8KiB",
    ),
    pattern=(one_of("uniform", "zipf", "sequential", "distinct"), "uniform"),
    theta=(number(lambda n: 0 < n < 1, "above 0 and below 1"), 0.99),
    cluster=(size(), OPTIONAL),
    shift_every_ms=(positive, OPTIONAL),
    touches=(integer(1), 1),
    write_fraction=(fraction, 0),
    ops_per_s=(not_negative, 0),
    burst_every_ms=(positive, OPTIONAL),
    phase=(one_of("always", "before_switchover", "after_switchover"), "always"),
)


def _check_vm(vm, at):
    memory = parse_size(vm["memory"])
    require(memory % parse_size(vm["page_size"]) == 0, at + "memory", "must be whole pages")
    if "ballast" in vm:
        page_bytes = parse_size(vm["page_size"])
        fits = page_bytes > SMALL_PAGE and parse_size(vm["ballast"]) % page_bytes == 0
        require(fits, at + "ballast", "must be whole huge pages")
    for index, group in enumerate(vm["groups"]):
        fits = (group["range"][1] - group["range"][0]) * memory >= parse_size(group["record"])
        require(fits, f"{at}groups[{index}].range", "is smaller than one record")
        group.setdefault("name", f"group{index}")
    limits.check(vm, at, limits.fields_of_vm(vm))


_VM = table(
    _check_vm,
    memory=(size(), REQUIRED),
    page_size=(size(lambda n: n in (4 * KiB, 2 * MiB, GiB), '"4KiB", "2MiB" or "1GiB"'), REQUIRED),
    ballast=(size(), OPTIONAL),
    zero_fraction=(fraction, 0),
    start_after_ms=(not_negative, 0),
    precopy_passes=(integer(0), OPTIONAL),
    lend_pages=(boolean, False),
    dirty_log=(boolean, False),
    trap_us=(not_negative, OPTIONAL),
    max_postcopy_ms=(not_negative, OPTIONAL),
    groups=(list_of(_GROUP), []),
    must=(mapping, {}),
    aim=(mapping, {}),
)


def _check_event(event, at):
    do = event["do"]
    for key, users in (("host", AGENT_FAULTS), ("gbit", ("throttle",))):
        require(key in event or do not in users, at + key, f"is missing, and {do} needs it")
        require(key not in event or do in users, at + key, f"means nothing to {do}")
    fits = event["channel"] == "all" or do in CHANNEL_FAULTS
    require(fits, at + "channel", f"means nothing to {do}")
    require(event["times"] == 1 or "every_ms" in event, at + "every_ms", "is needed to repeat")


_EVENT = table(
    _check_event,
    at=(one_of("start", "switchover"), REQUIRED),
    vm=(integer(0), 0),
    after_ms=(not_negative, 0),
    do=(one_of(*CHANNEL_FAULTS, "throttle", *AGENT_FAULTS, "cancel"), REQUIRED),
    channel=(one_of("urgent", "bulk", "all"), "all"),
    host=(one_of("source", "destination"), OPTIONAL),
    gbit=(positive, OPTIONAL),
    for_ms=(not_negative, 0),
    every_ms=(positive, OPTIONAL),
    times=(integer(1), 1),
)


def _check_scenario(scenario, _):
    require(scenario["vms"], "vms", "must list at least one VM")
    for index, event in enumerate(scenario["events"]):
        require(event["vm"] < len(scenario["vms"]), f"events[{index}].vm", "is not in vms")
    if not scenario["events"]:
        for vm in scenario["vms"]:
            vm["must"] = {**vm["must"], "reconnects": vm["must"].get("reconnects", "<= 0")}
    limits.check(scenario, "", limits.fields_of(scenario))


_PACKETS = table(
    buffer=(size(lambda n: n >= 1500, 'a size that holds a packet, such as "4MiB"'), "4MiB"),
    loss=(fraction, 0),
    tenant_flows=(integer(0, 10_000), 0),
    priority=(boolean, False),
)

_LINK = table(gbit=(positive, 25), delay_us=(not_negative, 200), packets=(_PACKETS, OPTIONAL))

_HOST = table(agent_cores=(integer(1), OPTIONAL), spinners=(integer(0, 1000), 0))

_SCENARIO = table(
    _check_scenario,
    name=(text, OPTIONAL),
    about=(text, OPTIONAL),
    seed=(integer(0, 2**64 - 1), OPTIONAL),
    link=(_LINK, {}),
    sources=(integer(1), 1),
    host=(_HOST, {}),
    vms=(list_of(_VM), REQUIRED),
    events=(list_of(_EVENT), []),
    must=(mapping, {}),
    aim=(mapping, {}),
)


def load(file):
    """Returns the scenario in `file`, with defaults filled in. Raises ScenarioError."""
    try:
        content = json.loads(file.read_text())
    except (OSError, ValueError) as error:
        raise ScenarioError(f"cannot be read as JSON: {error}") from None
    return {"name": file.stem, **_SCENARIO(content, "")}
