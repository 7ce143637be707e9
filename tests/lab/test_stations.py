"""The judges of runs on separate machines pass a sound record, and catch each doctored one."""

import pytest
from stations import fleet_judge, judge, libvirt_judge
from stations.story import Story, before

END_S = 100


def note(time, boot, event, **details):
    return dict(time=time, boot=boot, event=event, **details)


def shown(time, boot, role, peer, outcome, vm="db1"):
    sound = dict(runs_twice=False, placed_twice=0, stale_blocks=0, mover=None, waits_for="")
    return note(time, boot, "move", id="m", vm=vm, role=role, peer=peer, outcome=outcome, **sound)


def a_move(role):
    """db1 moves from a to b. Then a loses power, and comes back."""
    vm = dict(vm="db1", qemu=1)
    return {
        "a": note(0, "a.1", "boot", role=role, rack="r"),
        "b": note(0, "b.1", "boot", role=role, rack="r"),
        "booted": note(1, "a.1", "booted", **vm),
        "sends": note(10, "a.1", "began", id="m", vm="db1", role="source"),
        "takes": note(10.1, "b.1", "began", id="m", vm="db1", role="destination"),
        "paused": note(12, "a.1", "paused", **vm),
        "resumed": note(12.1, "b.1", "resumed", runs=1, **vm),
        "arrived": note(13, "b.1", "arrived", **vm),
        "moved": shown(14, "a.1", "source", "b", "completed"),
        "has it": shown(14, "b.1", "destination", "a", "completed"),
        "a again": note(30, "a.2", "boot", role=role, rack="r"),
        "remembers": shown(31, "a.2", "source", "b", "completed"),
        "end": note(END_S, "desk.1", "end", states={"a": "", "b": "running (migrated)"}),
        "closed": note(END_S + 2, "desk.1", "closed"),
    }


def command(time, line, **reply):
    return note(time, "desk.1", "command", line=line, exit=0, reply=reply, error="")


def status(time, state, line="rollout status"):
    rollout = dict(state=f"STATE_{state}", plan={"name": "r1"}, paused_because="")
    return command(time, line, rollout=rollout, held_up=[{"name": "b"}], out=[])


def a_rollout():
    return a_move("fleet-host") | {
        "desk": note(0, "desk.1", "boot", role="fleet-operator", per_cell=3, per_rack=1),
        "start": status(2, "RUNNING", "rollout start --detach --name r1"),
        "granted": note(20, "a.1", "granted", vms=[]),
        "done": status(40, "DONE"),
        "checked": note(END_S + 1, "b.1", "checked", vm="db1", whole=True, wrong=0),
    }


def a_database():
    return a_move("libvirt-host") | {
        "desk": note(0, "desk.1", "boot", role="libvirt-operator"),
        "first": note(5, "desk.1", "written", row=7, values=[1]),
        "unanswered": note(6, "desk.1", "unanswered", row=7, is_refusal=False, error="timed out"),
        "virsh": note(15, "desk.1", "virsh migrate", took=6, destination="b", exit=0),
        "third": note(16, "desk.1", "written", row=7, values=[3]),
        "rows": note(END_S - 1, "desk.1", "rows", rows=[[7, 3]]),
    }


def story_of(notes):
    """Each boot has a monotonic clock of its own, and wall clocks run backwards."""
    notes = sorted(filter(None, notes.values()), key=lambda entry: entry["time"])
    records = {}
    for number, born in enumerate(entry for entry in notes if entry["event"] == "boot"):
        boot, offset = born["boot"], 1000 * (-1) ** number * number
        ticks = range(born["time"], 25 if boot == "a.1" else END_S + 5)
        clocks = [note(t + 0.01, boot, "clock", took=0.02, recorder=t) for t in ticks]
        own = [entry for entry in notes if entry["boot"] == boot] + clocks
        records[boot] = [
            {key: value for key, value in entry.items() if key != "boot"}
            | dict(at=(at := entry["time"] + offset), since=at - entry.get("took", 0), wall=-at)
            for entry in own
        ]
    return Story(records)


def doctored(notes, changes):
    """A change is None to drop an entry, or fields to set. A new entry has all of its fields."""
    return notes | {key: new and notes.get(key, {}) | new for key, new in changes.items()}


LOST_IN_POSTCOPY = dict.fromkeys(["arrived", "checked", "moved", "has it", "remembers"])
OF_AGENTS = [
    ("the_record_is_whole", {"end": {"time": END_S + 50}, "closed": {"time": END_S + 52}}),
    ("the_record_is_whole", {"closed": {"time": END_S + 50}}),
    ("the_record_is_whole", {"closed": None}),
    ("no_program_exits_by_itself", {"new": note(9, "b.1", "exit", program="agent", status=-6)}),
    ("an_ending_stands", {"remembers": {"outcome": None}}),
    ("an_ending_stands", {"remembers": {"outcome": "failed"}}),
    ("no_host_raises_an_alarm", {"moved": {"runs_twice": True}}),
    ("every_move_ends", {"has it": {"outcome": None}}),
]
OF_A_ROLLOUT = [
    ("no_vm_runs_twice", {"new": note(12.05, "a.1", "resumed", vm="db1", runs=1)}),
    ("no_vm_runs_twice", {"paused": {"time": 12.2}}),
    ("no_guest_reads_a_wrong_byte", {"checked": {"wrong": 1}}),
    ("only_a_power_cut_loses_a_vm", {"checked": None}),
    ("only_a_power_cut_loses_a_vm", {"checked": {"time": END_S + 3}}),
    ("outcomes_say_where_the_vm_is", {"moved": {"outcome": "failed"}, "remembers": None}),
    ("outcomes_say_where_the_vm_is", {"has it": {"outcome": "lost"}}),
    ("outcomes_say_where_the_vm_is", {"arrived": None}),
    ("a_host_reboots_only_empty", {"granted": {"vms": ["db1"]}}),
    ("a_host_reboots_only_empty", {"new": note(11, "b.1", "granted", vms=[])}),
    ("few_hosts_are_out", {"new": note(21, "b.1", "granted", vms=[])}),
    ("a_cordon_holds", {"new": command(5, "cordon b", name="b", state="STATE_CORDONED")}),
    ("a_cordon_holds", {"new": command(15, "cordon a", name="a", state="STATE_CORDONED")}),
    ("a_pause_holds", {"new": status(35, "PAUSED", "rollout pause")}),
    ("a_drain_succeeds_only_on_an_empty_host", {"new": command(50, "drain b")}),
    ("a_rollout_is_done_only_once_its_hosts_have_rebooted", {"done": {"time": 25}}),
    ("the_last_rollout_ends", {"new": status(90, "RUNNING")}),
    ("a_loss_in_a_move_is_told", LOST_IN_POSTCOPY),
]
OF_A_DATABASE = [
    ("the_domain_never_runs_twice", {"paused": {"time": 12.2}}),
    ("the_domain_never_runs_twice", {"new": note(20, "a.1", "resumed", vm="db1", qemu=1)}),
    ("no_confirmed_write_is_lost", {"third": {"values": [1]}, "rows": {"rows": [[7, 1]]}}),
    ("no_confirmed_write_is_lost", {"unanswered": None}),
    ("no_confirmed_write_is_lost", {"rows": {"rows": []}}),
    ("the_database_reports_no_error", {"unanswered": {"is_refusal": True}}),
    ("only_a_power_cut_loses_the_domain", {"new": note(50, "a.2", "booted", vm="db1", qemu=1)}),
    ("virsh_succeeds_only_if_the_domain_has_moved", {"resumed": None}),
    ("outcomes_say_where_the_domain_is", {"has it": {"outcome": "failed"}}),
    ("outcomes_say_where_the_domain_is", {"has it": {"outcome": "lost"}}),
    ("pageferry_moves_it", {"moved": {"mover": "qemu"}}),
    ("one_host_runs_it_in_the_end", {"end": {"states": {"a": "paused", "b": "running"}}}),
]
RUNS = pytest.mark.parametrize(
    "sound, promises, doctorings",
    [
        (a_rollout, fleet_judge.PROMISES, OF_AGENTS + OF_A_ROLLOUT),
        (a_database, libvirt_judge.PROMISES, OF_AGENTS + OF_A_DATABASE),
    ],
    ids=["fleet", "libvirt"],
)


@RUNS
def test_a_judge_passes_a_sound_record_and_each_promise_catches_a_doctored_one(
    sound, promises, doctorings
):
    assert judge.breaches(story_of(sound()), promises) == []
    assert {name for name, _ in doctorings} == {promise.__name__ for promise in promises}
    for name, changes in doctorings:
        found = judge.breaches(story_of(doctored(sound(), changes)), promises)
        assert name in {breach.split(":")[0] for breach in found}, changes


def test_a_source_may_lose_power_in_the_pause_before_it_has_recorded_the_move():
    unseen = dict.fromkeys(["sends", "resumed", "arrived", "checked", "moved", "has it", "granted"])
    unseen |= {"remembers": None, "waits": shown(13, "b.1", "destination", "a", "failed")}

    def breaches(**changes):
        story = story_of(doctored(a_rollout(), unseen | changes))
        return list(fleet_judge.only_a_power_cut_loses_a_vm(story))

    assert not breaches()
    assert breaches(reboot=note(20, "a.1", "shutdown"))
    assert breaches(paused={"time": 5})
    assert breaches(waits=shown(13, "b.1", "destination", "c", "failed"))
    assert breaches(discarded=note(13, "a.1", "discarded", vm="db1"))


def test_entries_of_two_machines_are_in_order_only_if_the_round_trips_prove_it():
    apart, close = (
        story_of(doctored(a_rollout(), {"resumed": {"time": time}})) for time in (12.1, 12.01)
    )
    assert before(*apart.of("paused", "resumed"))
    assert not before(*close.of("paused", "resumed"))
    assert not before(*close.of("resumed", "paused"))
