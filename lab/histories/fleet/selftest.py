"""Shows that the judge can fail. Each forgery adds a breach, on hosts of its own, to a record."""

from collections.abc import Callable
from typing import Any

from .. import verdicts
from . import judge

Entry = dict[str, Any]
_HOSTS = [f"x{number}" for number in range(9)]
_HERE, _THERE = _HOSTS[:2]


def _at(time: float, event: str, **fields: Any) -> Entry:
    return dict(time=time, sent=time - 0.1, event=event) | fields


def _vm(name: str = "v", host: str = _HERE, time: float = 1) -> Entry:
    return _at(time, "booted", vm=name, host=host, bytes=1)


def _grant(host: str = _HERE, time: float = 10) -> Entry:
    return _at(time, "fleetlock", host=host, path="pre-reboot", status=200, planner="p", body="")


def _move(vm: str = "v", time: float = 20, length: float = 5) -> list[Entry]:
    about = dict(id=vm, vm=vm, host=_HERE, role="ROLE_SOURCE", peer=_THERE, outcome="FAILED")
    return [
        _at(time, "migration under way", **about),
        _at(time + length, "migration ended", **about),
    ]


def _command(line: str, event: str = "command", time: float = 20, **fields: Any) -> Entry:
    return _at(time, event, **dict(line=line, exit=0, watches=False, error="", reply={}) | fields)


def _order(line: str, **fields: Any) -> Entry:
    return _command(line, "order", 10, **fields)


def _rollout(state: str, moves: int = 0, **fields: Any) -> Entry:
    rollout = dict(plan=dict(name="x"), state=f"STATE_{state}", hosts=9, moves_completed=moves)
    return dict(rollout=rollout, out=[], patched=0, doubt="") | fields


def _status(state: str, **fields: Any) -> Entry:
    return _command("rollout status", reply=_rollout(state, **fields))


_READY = _command("hosts", reply=dict(doubts=[], hosts=[dict(name=_HERE, state="STATE_READY")]))
_ALL_OUT = [dict(name=host, state="STATE_DRAINING") for host in _HOSTS]
_PAUSE = _order("rollout pause", reply=_rollout("PAUSED"))
_CROWD = [entry for vm in _HOSTS for entry in (_vm(vm), *_move(vm))]
_LOSS = [
    _at(1e12, "losses begin"),
    _command("drain", "order", 1e12 + 1),
    _at(1e12 + 2, "loss", host=_HERE, vm="v", how=dict(crashed=[]), reply={}),
]

FORGERIES: dict[Callable[..., Any], list[Entry]] = {
    judge.each_vm_ends_on_one_host_with_every_byte_right_and_never_ran_twice: [
        _vm(),
        _at(2, "resumed", vm="v", host=_THERE),
        _at(3, "verified", vm="v", right=True),
    ],
    judge.a_grant_goes_only_to_an_empty_host: [_vm(), _grant()],
    judge.a_host_with_a_grant_takes_no_vm: [_grant(), _vm(time=11)],
    judge.a_grant_is_remembered: [_grant(), _READY],
    judge.few_hosts_are_out: [_grant(host) for host in _HOSTS],
    judge.an_abort_puts_hosts_back_and_few_are_out_unplanned: [_status("ABORTED", out=_ALL_OUT)],
    judge.only_a_granted_reboot_is_a_patch: [_status("RUNNING", patched=1)],
    judge.a_rollout_is_done_only_when_each_host_is_patched_or_cordoned: [_status("DONE")],
    judge.vms_fit_and_groups_stay_apart: [_vm("db.1"), _vm("db.2")],
    judge.few_moves_share_a_link: _CROWD,
    judge.no_vm_is_sent_to_a_cordoned_host: [_vm(), _order(f"cordon {_THERE}"), *_move()],
    judge.exit_codes_are_true: [_vm(), _command(f"drain {_HERE}", watches=True)],
    judge.a_drain_that_has_lost_a_vm_fails_and_names_it: _LOSS,
    judge.nothing_hangs_or_crashes: [_at(1, "crash", log="planner", exit=-6)],
    judge.a_paused_rollout_starts_nothing: [_PAUSE, _grant(time=20)],
    judge.no_move_is_counted_twice: [_status("RUNNING", moves=1)],
    judge.no_planner_acts_beyond_its_lease: [_at(20, "no lease", sent=1, planners=["p"]), _grant()],
    judge.a_confirmed_order_for_a_host_is_remembered: [_order(f"cordon {_HERE}"), _READY],
    judge.a_confirmed_order_for_a_rollout_is_remembered: [_PAUSE, _status("RUNNING")],
}


def run(sound: list[Entry]) -> int:
    began = min(entry["time"] for entry in sound) - 100
    hosts = [_at(0, "host", host=host, rack="x", bytes=1 << 40) for host in _HOSTS]
    results = [("a sound record raises no alarm", not judge.breaches(sound))]
    for _, check in judge.CHECKS:
        forged = [
            entry | dict(time=began + entry["time"], sent=began + entry["sent"])
            for entry in hosts + FORGERIES[check]
        ]
        is_broken = any(check(judge.Record(forged + sound)))
        results.append((f"{check.__name__} fails on a doctored record", is_broken))
    return verdicts.tell(results)
