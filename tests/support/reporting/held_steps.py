"""Checks what `explain` says of a blackout against the time for which a test has held it up.

Two hosts can align their clocks only to within the time that their messages took. So each margin
here is a time that the move spent outside the hold, and a busy machine widens it by what it adds.
"""

import json
from collections import Counter

import pytest
from support.reporting.explain import explain

# The trace has eighths of a microsecond.
ROUNDING_MS = 0.01


def facts_of(host, migration_id):
    return host.api.call("GetReport", id_or_vm=migration_id).recording.facts


def recorded_steps(facts):
    """Both hosts' steps by their keywords. Each is on the clock of the host that recorded it."""
    return {step.kind: step for step in [*facts.source.steps, *facts.destination.steps]}


def span_ms(first, last=None):
    return (int((last or first).until_ns) - int(first.from_ns)) / 1e6


def critical_path(host, migration_id):
    """The milliseconds that the blackout waited for each step, by the step's text."""
    explain(host, migration_id, "--trace", file := host.directory / "trace.json")
    events = json.loads(file.read_text())["traceEvents"]
    (track,) = (e["tid"] for e in events if e["ph"] == "M" and e["args"]["name"] == "blackout")
    path = Counter()
    for event in events:
        if event["ph"] == "X" and event["tid"] == track:
            path[event["name"]] += event["dur"] / 1000
    return path


def assert_covers_the_hold(host, migration_id, step, held_ms):
    """Returns the milliseconds of each part of the blackout."""
    told, facts = explain(host, migration_id), facts_of(host, migration_id)
    blackout, recorded = told["blackout"], recorded_steps(facts)
    parts = {part["cause"]: part for part in blackout["parts"]}
    prepare = parts.pop("vmm_prepare", None)
    ms = {cause: part["ms"] for cause, part in parts.items()}

    # These two spans overlap, and cover the blackout. The first round trip came before any pass.
    at_source_ms = span_ms(recorded["pause_command"], recorded["handover"])
    at_source_ms -= span_ms(recorded["vmm_prepare"]) if prepare else 0
    outside_ms = at_source_ms + span_ms(recorded["resume_command"]) - held_ms
    greeting_ms = int(facts.source.passes[0].from_ns) / 1e6

    # The steps leave no gap, and the parts are those steps, fitted to the length that status gives.
    path = critical_path(host, migration_id)
    assert "unexplained" not in path, path
    path.pop(prepare and prepare["text"], None)
    assert blackout["total_ms"] == pytest.approx(sum(ms.values())) and sum(ms.values()) >= held_ms
    fit = min(1, blackout["total_ms"] / path.total())
    for cause in parts.keys() - {"unexplained"}:
        assert ms[cause] == pytest.approx(fit * path[parts[cause]["text"]], abs=ROUNDING_MS)
    assert ms.get("unexplained", 0) <= (greeting_ms + outside_ms) / 2, blackout
    assert blackout["explained"] == pytest.approx(1 - ms.get("unexplained", 0) / sum(ms.values()))

    assert ms[step] >= held_ms - outside_ms, blackout
    # These two are made of both hosts' stamps. Any other has only one clock, and needs no margin.
    if step == "load_faults":
        assert int(recorded["load_command"].faults_ns) / 1e6 >= held_ms
    elif step not in ("sending_state", "handover"):
        assert span_ms(recorded[step]) >= held_ms

    largest = blackout["largest"]
    assert largest["cause"] == max(ms, key=ms.get)
    verdicts = [verdict["cause"] for verdict in told["verdicts"] if verdict["topic"] == "blackout"]
    assert verdicts == [largest["cause"]] * (largest["share"] >= 0.5)
    return ms | ({"vmm_prepare": prepare["ms"]} if prepare else {})
