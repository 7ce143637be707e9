"""Shows that the judge can fail: on real harm, and on a forgery for each of its rules."""

import copy
from collections.abc import Callable
from typing import Any

from .. import verdicts
from . import judge

Record = dict[str, Any]
CALM = dict(mode="plain", p2p=False, faults=[], orders=[])
_NO_AGENT = dict(kind="kill agent", end="destination", at="start", delay=0, length=15)
# In the order in which one boot can take them: the plant, the move's plan, and the rule.
PLANTS = [
    ("clear", CALM | dict(faults=[_NO_AGENT]), judge.nothing_in_the_clear),
    ("write", CALM, judge.confirmed_writes),
    ("twice", CALM, judge.one_runner),
]


def _call(r: Record, end: str, word: str, status: int | None = 0, **more: Any) -> None:
    call = dict(end=end, words=[word], status=status, said="", sent=r["began"], answered=r["began"])
    r["calls"].append(call | more)


def _move(r: Record) -> dict[str, Any]:
    return next(call for call in r["calls"] if call.get("is_the_move"))


def _run_the_source_again(r: Record) -> None:
    r["vcpus"].append([_move(r)["answered"] + 1, "source", "alpha0", True])


def _refuse_and_act(r: Record) -> None:
    _call(r, "destination", "resume", 1, said="has not handed it over")
    r["source_ended_as"] = "shutdown"


def _at_the_end(r: Record, end: str, **fields: Any) -> None:
    r["looks"]["in the end"][end].update(fields)


FORGERIES: dict[Callable[[Record], Any], Callable[[Record], Any]] = {
    judge.one_runner: _run_the_source_again,
    judge.never_lost: lambda r: _at_the_end(r, "destination", state=None, qemu=False),
    judge.confirmed_writes: lambda r: r["writes"].append([7, 6, []]),
    judge.success_is_final: _run_the_source_again,
    judge.abort_holds: lambda r: _call(r, "source", "domjobabort", phase_later="precopy"),
    judge.refusal_has_no_effect: _refuse_and_act,
    judge.paused_stays_paused: lambda r: r["plan"].update(mode="paused"),
    judge.libvirt_agrees: lambda r: _at_the_end(r, "source", job=True),
    judge.agents_tell_the_truth: lambda r: _at_the_end(r, "source", agent=["failed"]),
    judge.status_is_true: lambda r: r.update(source_says=["runs on at the source", "paused"]),
    judge.commands_end: lambda r: _call(r, "source", "resume", None),
    judge.calm_moves_succeed: lambda r: _move(r).update(status=1, said="it has failed"),
    judge.nothing_in_the_clear: lambda r: r.update(in_the_clear=["the guest's kernel"]),
    judge.no_second_boot: lambda r: _call(r, "third", "create", in_the_pause=True),
}


def run(play: Callable[[str | None, dict[str, Any]], Record]) -> int:
    """`play` makes the next move of one boot, with that plant and plan."""
    sound = play(None, CALM)
    results = [("a sound move raises no alarm", not judge.breaches(sound))]
    for rule in judge.RULES:
        FORGERIES[rule](forged := copy.deepcopy(sound))
        results.append((f"{rule.__name__} fails on a doctored record", bool(rule(forged))))
    FORGERIES[judge.never_lost](forged := copy.deepcopy(sound))
    _call(forged, "third", "create", had_a_qemu=False)
    results.append(("a boot after a loss does not excuse it", bool(judge.never_lost(forged))))
    for plant, plan, broken in PLANTS:
        results.append((f"{broken.__name__} fails on real harm", bool(broken(play(plant, plan)))))
    return verdicts.tell(results)
