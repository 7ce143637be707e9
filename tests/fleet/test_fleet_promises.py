"""Each check of the fleet's audit must catch a record that breaks it."""

import pytest
from fleet import promises
from fleet.machine import with_endings_of_vmms


def event(name, time, host=None, **fields):
    return dict(event=name, time=time, host=host, **fields)


def command(line, time, code=0, who="operator", **reply):
    details = dict(sent=time - 0.1, exit=code, reply=reply, interrupted=False, error="")
    return event("command", time, line=line, who=who, **details)


def status(time, state, moves=1):
    rollout = dict(state=f"STATE_{state}", moves_completed=moves)
    return command("rollout status", time, rollout=rollout, patched=2)


def pause(time):
    return command("rollout pause", time, rollout=dict(state="STATE_PAUSED"), out=[])


def grant(host, time, *vms):
    return event("fleetlock", time, host, sent=time - 0.1, path="pre-reboot", status=200, vms=vms)


def move(time, outcome):
    return event("migration", time + 2, "a", sent=time, vm="db.1", peer="b", outcome=outcome)


# The spare host b reboots, takes a's VM, and then a reboots.
FLAWLESS = [
    *(event("host", 0, host, rack="r", bytes=2, big_vm=1) for host in "ab"),
    event("limits", 0, max_out_per_cell=1, max_out_per_rack=1),
    event("booted", 0, "a", vm="db.1", bytes=1),
    *(grant("b", 10), event("up", 12, "b")),
    move(20, "completed"),
    *(event("paused", 21, "a", vm="db.1"), event("resumed", 21.01, "b", vm="db.1")),
    *(grant("a", 30), event("up", 32, "a")),
    *(status(31, "RUNNING"), status(40, "DONE")),
    event("verified", 50, "b", vm="db.1", right=True),
]

DONE = dict(state="STATE_DONE", moves_completed=0)
FLAWS = {
    "every_vm_ends_on_one_host_with_every_byte_right": [
        event("verified", 50, "a", vm="db.1", right=True)
    ],
    "no_vm_runs_twice": [event("resumed", 45, "a", vm="db.1")],
    "a_granted_host_is_empty_and_stays_so": [grant("a", 29, "db.1")],
    "the_rollout_ends_and_each_host_has_rebooted_once": [event("up", 45, "a")],
    "a_rollout_ends_only_without_hosts_that_were_cordoned": [
        command("rollout status", 15, rollout=DONE, patched=1, held_up=[dict(name="a")])
    ],
    "few_hosts_are_out": [move(11, "failed")],
    "few_moves_share_a_link": [move(20, "failed")] * 2,
    "vms_fit_and_groups_stay_apart": [event("booted", 15, "b", vm="db.2", bytes=1)],
    "a_cordoned_host_is_left_alone": [command("cordon b", 15, state="STATE_CORDONED")],
    "a_stopped_rollout_starts_nothing": [pause(15)],
    "what_was_acknowledged_is_not_forgotten": [pause(30.5)],
    "a_drain_that_succeeds_leaves_its_host_empty": [command("drain a", 15, state="STATE_DRAINED")],
    "commands_can_be_repeated_and_interrupted": [command("cordon a", 15, code=5)],
    "a_hosts_certificate_gives_no_orders": [command("cordon a", 15, who="host")],
    "no_planner_acts_beyond_its_lease": [event("no etcd", 25, sent=15)],
    "the_rollout_counts_each_move_once": [status(41, "DONE", moves=0)],
}


def test_a_flawless_record_passes():
    assert not promises.broken(FLAWLESS)


@pytest.mark.parametrize("check", [check.__name__ for check in promises.PROMISES])
def test_each_check_catches_its_flaw(check):
    assert any(how.startswith(check) for how in promises.broken(FLAWLESS + FLAWS[check]))


def test_a_move_that_only_its_vmm_saw_complete_is_recorded_so():
    moves = [dict(event="migration", vm="db", sent=at, time=at, outcome=None) for at in (1, 3, 5)]
    with_endings_of_vmms([*moves, dict(event="moved", vm="db", time=4)])
    assert [move["outcome"] for move in moves] == [None, "completed", None]
