"""`pageferry explain`, and the debrief by which each host comes to have the other's half."""

import itertools
import json
import shutil

import pytest
from rig import wait_until
from support import assert_moved, slow_link, spec, wire
from support.relay import nothing
from support.reporting.explain import debrief_of, explain
from support.staging import SMALL_STORM, STORM, Staged, restart
from support.wire import Debrief, Lane, Reject

pytestmark = pytest.mark.own_cores


def missing(host, migration_id, *flags):
    return {gap["cause"] for gap in explain(host, migration_id, *flags)["missing"]}


def causes_of_gaps(host, staged, *flags):
    """Leaves out the two gaps that only follow from others, and depend on how long things took."""
    told = explain(host, staged.id, *flags)
    gaps = {gap["cause"] for gap in told["missing"]}
    if "blackout_steps" in gaps:  # The VMMs' own clocks must bear it out.
        paused, resumed = staged.leaving.events("paused")[0], staged.arriving.events("resumed")[0]

        def steps_ms(*but):
            left_out = ("unexplained", "vmm_prepare", *but)
            return sum(p["ms"] for p in told["blackout"]["parts"] if p["cause"] not in left_out)

        # Those stamp the end of the pause, and of the resume.
        between = steps_ms("pause_command", "pause_queued", "vmm_pause")
        assert between + 10 < (resumed["at_ns"] - paused["at_ns"]) / 1e6
        assert steps_ms() + 20 < host.status(staged.id).blackout_ms
    return gaps - {"source_part", "blackout_steps"}


def call_for_debrief(staged, settings, **fields):
    fields = {"only_asks": True, "debriefs": True, "purpose": wire.Purpose.DEBRIEF, **fields}
    return Lane.dial(
        staged.b, settings, wire.hello_for(staged.vm, staged.b.status(staged.id), **fields)
    )


@pytest.mark.parametrize("is_held", [False, True])
def test_both_hosts_give_the_same_explanation_and_still_do_after_a_restart(rig, a, b, is_held):
    with Staged(rig, a, b, SMALL_STORM) as staged:
        # A VM that is loaded within migration.max_blackout waits for memory, and not for its load.
        if is_held:
            staged.reach("load")
            a.wait(staged.id, lambda now: now.blackout_ms > 100)
        staged.reach("postcopy")
        wait_until(lambda: len(staged.relay.requested()) >= 10, "vCPUs to ask for ten pages")
        for host in (a, b):
            wait_until(lambda: explain(host, staged.id)["passes"], "the passes, while it moves")
        staged.assert_moves()
        assert all(debrief_of(host, staged.id).heard_trace for host in (a, b))
        told = explain(b, staged.id)

    assert told["missing"] == []
    assert len(told["slow_faults"]) == 10
    assert not is_held or "vmm_load" in {step["cause"] for step in told["blackout"]["parts"]}
    assert "busy" in {part["cause"] for part in told["link_before_pause"]["parts"]}
    assert [run["decision"] for run in told["passes"]] == ["fixed_count"]
    for host in (a, b):
        host.kill()
        host.start()
        again = explain(host, staged.id)
        assert again == told | {"headline": again["headline"], "verdicts": again["verdicts"]}
        text = host.cli("explain", staged.vm.name).stdout
        assert told["slow_faults"][0]["time"]["largest"]["text"] in " ".join(text.split())
        assert max(map(len, text.splitlines())) <= 100
        assert told["passes"][0]["text"] in host.cli("report", staged.id, "-o", "-").stdout


def test_a_trace_has_both_hosts_and_no_frame_arrives_before_it_left(rig, a, b):
    # On so slow a link the slowest faults have to be asked for, since bulk has not reached them.
    link = slow_link(rig, a, b, gbit=1)
    vm = rig.vm(spec("64MiB", "2MiB", (STORM | {"vcpus": 32},)))
    leaving, arriving = vm.boot(a), vm.expect(b)
    leaving.ask("start")
    a.migrate(vm.name, link, precopy_passes=0, max_rate_gbit=0.01)
    arriving.wait("resumed")
    b.wait(vm.name, lambda now: now.faults.count > 0)
    a.set_max_rate(0, vm.name)
    assert_moved(vm, a, b, leaving, arriving)

    for host in (a, b):
        assert not missing(host, vm.name, "--trace", rig.directory / "trace.json")
        trace = json.loads((rig.directory / "trace.json").read_text())
        assert trace["otherData"]["clocks"] == "by requests and frames"

        def times(name):
            events = (e for e in trace["traceEvents"] if e["name"].startswith(name))
            return {e["args"]["frame"]: e["ts"] for e in events if "frame" in e["args"]}

        sent, received = times("sending"), times("received")
        assert (both := sent.keys() & received.keys())
        assert all(sent[frame] <= received[frame] for frame in both)


@pytest.mark.parametrize("gone", ["source", "destination"])
def test_a_host_whose_peer_has_gone_keeps_its_own_half_and_says_what_is_missing(rig, a, b, gone):
    with Staged(rig, a, b, SMALL_STORM) as staged:
        staged.reach("finish")
        if gone == "source":
            a.kill()
        else:
            staged.relay.closed_channels = ["bulk"]
            staged.relay.let_hear(source=wire.Stage.LOST)
        host = b if gone == "source" else a
        assert host.wait(staged.id).outcome == "completed"
        assert not debrief_of(host, staged.id).heard_facts
    gaps = causes_of_gaps(host, staged, "--trace", rig.directory / "trace.json")
    assert gaps == {"peer_gone", f"{gone}_events"}


@pytest.mark.parametrize("side", ["source", "destination"])
def test_both_hosts_say_which_agent_restarted(rig, a, b, side):
    host = a if side == "source" else b
    with Staged(rig, a, b, SMALL_STORM) as staged:
        staged.reach("postcopy")
        assert host.stop() == 0
        restart(host)
        staged.assert_moves()
        for asked in (a, b):
            assert causes_of_gaps(asked, staged) == {f"{side}_restarted"}


def test_only_a_migrations_own_source_is_debriefed(rig, a, b):
    stranger = rig.host("c", start=False)
    with Staged(rig, a, b, SMALL_STORM) as staged:
        staged.reach("postcopy")
        known = b.status(staged.id)
        calls = [
            call_for_debrief(staged, stranger.config),
            call_for_debrief(staged, a.config, id=int(known.id, 16) ^ 1),
            call_for_debrief(staged, a.config, attempt=known.berth ^ 2),
            call_for_debrief(staged, a.config, attempt=0),
        ]
        (answer,) = {call.receive() for call in calls}
        assert isinstance(answer, Reject)
        staged.assert_moves()
        assert debrief_of(b, staged.id).heard_trace


def parts(data):
    size = wire.DEBRIEF_PART
    return [
        Debrief(at + size < len(data), data[at : at + size]) for at in range(0, len(data), size)
    ]


def take_the_sources_place(staged):
    """Lets the move end. Returns our call, once the destination has sent all its facts."""
    staged.reach("postcopy")
    # Only one call is taken, and it need not be the first that was made.
    calls = [call_for_debrief(staged, staged.a.config) for _ in range(2)]
    staged.relay.closed_channels = ["bulk"]
    staged.relay.let_hear(source=wire.Stage.LOST)
    staged.relay.hold(nothing)
    answers = {call: call.receive() for call in calls}
    (call,) = (call for call in calls if not isinstance(answers[call], Reject))
    while answers[call].more:
        call.send(Debrief())
        answers[call] = call.receive()
    return call


def test_a_destination_sends_no_part_until_the_last_was_answered(rig, a, b):
    with Staged(rig, a, b, SMALL_STORM) as staged:
        call = take_the_sources_place(staged)
        call.send(Debrief())
        first = call.receive()
        assert first.more and len(first.part) == wire.DEBRIEF_PART
        assert b.stop() == 0
        assert call.drain() == []


# What a source says in place of its facts and its trace, and what the destination makes of it.
LIES = {
    "endless facts": (parts(bytes(1 << 20)), "it sent over 32"),
    "an endless trace": ([Debrief(), *parts(bytes(4 << 20))], "it sent over 1.75"),
    "a trace of empty events": ([Debrief(), *parts(b"\x12\0" * 500_000)], "too many events"),
    "no trace": ([Debrief(), Debrief(part=b"\xff")], "malformed"),
    "an ending": ([Debrief(), wire.Status(wire.Stage.LOST)], "other things"),
}


@pytest.mark.parametrize("lie", LIES)
def test_a_debrief_is_bounded_and_changes_no_ending(rig, a, b, lie):
    frames, error = LIES[lie]
    with Staged(rig, a, b, SMALL_STORM) as staged:
        call = take_the_sources_place(staged)
        for frame in itertools.chain(frames, itertools.repeat(Debrief())):
            call.send(frame)
            if not call.receive():
                break
        assert error in debrief_of(b, staged.id).error
        staged.assert_moves()
    assert explain(b, staged.id)["slow_faults"]


@pytest.mark.parametrize("disk", ["kept", "emptied"])
def test_it_says_that_it_lacks_what_a_restart_has_lost(rig, a, b, disk):
    vm = rig.vm(spec("16MiB", "4KiB"))
    leaving, arriving = vm.boot(a), vm.expect(b)
    arriving.hold("load")
    move = a.migrate(vm.name, b, precopy_passes=3).id
    arriving.wait("held")
    recording = a.config["state_dir"] / f"{move}.recording"
    wait_until(lambda: recording.exists() and recording.stat().st_size, "a recording")

    a.kill()
    if disk == "emptied":
        shutil.rmtree(a.config["state_dir"])
    restart(a)
    arriving.release()
    assert_moved(vm, a, b, leaving, arriving)
    for host in (a, b):
        explained = json.loads(host.cli("explain", move, "--json").stdout)
        assert explained["missing"], f"it has lost all passes, and says: {explained['passes']}"
