"""A few episodes of ./dev chaos, and proof that each of its checks can fail."""

import copy
import itertools
import re
import signal

import pytest
from chaos.checker import PROMISES, check, fails_only_for_a_reason, never_lost
from chaos.episode import COMPARING_BYTES_PER_S, play
from chaos.move import Move
from chaos.plan import (
    draw_capped_episode,
    draw_episode,
    draw_lively_episode,
    draw_orphaned_episode,
    draw_packet_episode,
    draw_plain_episode,
    draw_scarce_episode,
    draw_storm_episode,
    draw_supervised_episode,
)
from chaos.schedule import Fault, Round, Trip
from chaos.story import select, stories
from rig.host import Host
from soak import fixed_seeds
from support import ROOT

DRAW = dict(
    plain=draw_episode,
    lively=draw_lively_episode,
    scarce=draw_scarce_episode,
    capped=draw_capped_episode,
    orphaned=draw_orphaned_episode,
    supervised=draw_supervised_episode,
    storms=draw_storm_episode,
    packets=draw_packet_episode,
)
# A link of packets that waits for a core loses them.
FIXED_SEEDS = [
    pytest.param(kind, seed, marks=[pytest.mark.own_cores] * (kind == "packets"))
    for kind, seeds in fixed_seeds("chaos")
    for seed in seeds
]


def light_episodes(seed):
    return (e for e in map(draw_episode, itertools.count(seed)) if not e.is_heavy)


@pytest.mark.heavy
@pytest.mark.parametrize("kind, seed", FIXED_SEEDS)
def test_random_faults_break_no_promise(kind, seed, tmp_path):
    violations = check(play(DRAW[kind](seed), keep_logs=tmp_path))
    flag = "" if kind == "plain" else f" --{kind}"
    assert not violations, f"./dev chaos{flag} --seed {seed} --migrations 1; logs in {tmp_path}"


def test_a_seed_always_draws_the_same_episode():
    assert draw_episode(7) == draw_episode(7) != draw_episode(8)


def test_changes_only_add_to_what_a_seed_draws():
    for seed in range(50):
        plain, changing = draw_plain_episode(seed), draw_episode(seed)
        assert changing.vms[: len(plain.vms)] == plain.vms
        for before, after in zip(plain.rounds, changing.rounds, strict=True):
            assert after.faults[: len(before.faults)] == before.faults


def one_move(*faults):
    episode = draw_plain_episode(next(light_episodes(1)).seed)
    episode.vms, episode.rounds = episode.vms[:1], [Round([Trip(1, {})], list(faults))]
    episode.impatient = False
    return episode


@pytest.mark.heavy
def test_damage_to_a_real_guest_is_caught(monkeypatch):
    conclude = Move.conclude

    def damage_and_conclude(move):
        guest = move.guests["destination"]
        guest.verify()  # It stops the vCPUs, which might write over the damage.
        guest.ask("plant", damage="misplaced", offset=0, bytes=move.vm.memory // 2)
        return conclude(move)

    monkeypatch.setattr(Move, "conclude", damage_and_conclude)
    assert "memory_is_identical" in dict(check(play(one_move())))


@pytest.mark.heavy
def test_an_agent_that_aborts_just_before_its_kill_is_caught(monkeypatch):
    def abort(host):
        host.process.signal(signal.SIGABRT)
        host.process.wait()

    monkeypatch.setattr(Host, "kill", abort)
    kill = Fault("kill", 0, "start", 0, {"sides": ["destination"], "disk": "intact"})
    assert "nothing_crashes" in dict(check(play(one_move(kill))))


@pytest.mark.heavy
@pytest.mark.parametrize("way, limits", [("writers", 2), ("all_vcpus", 4)])
def test_a_throttle_that_does_nothing_is_caught(monkeypatch, way, limits):
    """The move is cancelled once the agent, which sees no gain, has set that many limits."""
    loader = dict(vcpus=1, pattern="sequential", record="64KiB", write_fraction=1)
    spec = dict(mib=8, memory="8MiB", page_size="4KiB", groups=[loader], throttle=way)
    episode = one_move(Fault("cancel", 0, "throttled", 0.5, {"side": "source"}))
    episode.vms, episode.gbit = [(spec, ["--ignore-throttle"])], 0.25
    episode.rounds[0].trips[0].cap = dict(max_postcopy_s=0, no_throttle=False, deadline_s=3600)
    monkeypatch.setattr(Move, "has_reached", lambda m, at: len(m.events("source", at)) >= limits)
    assert list(dict(check(play(episode)))) == ["a_throttle_slows_the_guest"]


@pytest.fixture(scope="module")
def sound_record():
    entries = play(one_move(Fault("cancel", 0, "resumed", 0, {"side": "source"})))
    assert check(entries) == []
    return entries


def last(entries, kind, **fields):
    return select(entries, kind, **fields)[-1]


def status(entries, host):
    return last(entries, "call", verb="status", host=host)["reply"]


def event(entries, side, name):
    return last(entries, "guest", side=side, event=name)


def add(entries, kind, **fields):
    entries.append(
        dict(kind=kind, id=last(entries, "move")["id"], at_ns=entries[-1]["at_ns"], **fields)
    )


def scrape(stall_s):
    series = {"process_start_time_seconds": 1, "pageferry_pages_placed_twice_total": 0}
    series["pageferry_vcpu_stall_seconds_total"] = stall_s
    return {"kind": "scrape", "host": "a", "series": series}


def overrule_a_cap(entries):
    last(entries, "move").update(cap=dict(max_postcopy_s=1, no_throttle=False))
    for call in select(entries, "call", verb="status", host="a"):
        if "reply" in call:
            call["reply"].update(postcopy_forecast_s=2)


def stay_unthrottled(entries):
    last(entries, "move").update(cap=dict(max_postcopy_s=1, no_throttle=False))
    end = last(entries, "call", verb="status", host="a")
    end["reply"].update(tracking="log", postcopy_forecast_s=2, reason="over the cap of 1 s")
    for passes in range(10, 30):
        reply = end["reply"] | {"passes": passes}
        entries.append(end | {"at_ns": end["at_ns"] + passes * 10**9, "reply": reply})


def manage(entries, **last_status):
    last(entries, "move").update(orders=dict(max_downtime_ms=1000, allow_throttle=False))
    status(entries, "a").update(last_status)


LIES = {
    "scrapes_are_answered_and_counters_never_fall": lambda r: r.extend([scrape(2), scrape(1)]),
    "good_certificates_are_taken": lambda r: r.append(dict(kind="reload", host="a", verdict=None)),
    "dry_runs_and_reports_make_sense": lambda r: r.append(dict(kind="dry_run", error="INTERNAL")),
    "nothing_hangs": lambda r: r.append({"kind": "hang", "what": "waited"}),
    "nothing_crashes": lambda r: r.append({"kind": "crash", "who": "a", "code": -11}),
    "agents_hold_only_running_vms": lambda r: last(r, "agents").update(leaked=1),
    "no_wrong_read": lambda r: last(r, "remains").update(bad_reads=1),
    "memory_is_identical": lambda r: last(r, "remains").update(identical=False),
    "pages_are_placed_once": lambda r: status(r, "b").update(placed_twice=1),
    "tracking_misses_no_write": lambda r: status(r, "a").update(missed_blocks=1),
    "never_runs_twice": lambda r: event(r, "source", "saved").update(event="resumed"),
    "no_boot_beside_the_vm": lambda r: add(r, "boot", where="source", is_admitted=True),
    "a_power_off_is_no_loss": lambda r: add(r, "harm", do="power_off", side="source"),
    "never_lost": lambda r: r.remove(last(r, "remains")),
    "only_an_operator_gives_up": lambda r: event(r, "destination", "ended").update(
        ending="discarded"
    ),
    "fails_only_for_a_reason": lambda r: status(r, "a").update(outcome="failed", reason="reset"),
    "accepted_cancel_keeps_the_vm": lambda r: last(r, "call", verb="cancel").update(reply={}),
    "cancel_is_refused_only_when_late": lambda r: last(r, "call", verb="cancel").update(at_ns=0),
    "leaves_nothing_behind": lambda r: last(r, "remains").update(watched=True),
    "slows_a_guest_only_for_a_cap": lambda r: last(r, "remains").update(throttled=True),
    "a_throttle_slows_the_guest": lambda r: status(r, "a").update(throttled=True),
    "stays_for_a_cap_only_after_throttling": stay_unthrottled,
    "a_managed_move_ends_whatever_its_log_does": lambda r: manage(
        r, outcome=None, phase="precopy", tracking="comparing"
    ),
    "pauses_only_when_the_forecast_fits": overrule_a_cap,
    "pauses_only_when_the_manager_allows": lambda r: manage(r, postcopy_forecast_s=2),
    "source_lets_go_last": lambda r: event(r, "source", "ended").update(at_ns=0),
    "callbacks_come_in_order": lambda r: r.remove(event(r, "destination", "loaded")),
    "hosts_tell_the_truth": lambda r: status(r, "b").update(outcome="lost", reason="gone"),
    "status_never_runs_backwards": lambda r: status(r, "a").update(progress=-1),
}


@pytest.mark.heavy
def test_every_check_catches_a_record_that_breaks_it(sound_record):
    for promise in PROMISES:
        entries = copy.deepcopy(sound_record)
        LIES[promise](entries)
        assert promise in dict(check(entries))


@pytest.mark.heavy
@pytest.mark.parametrize("max_blackout_s, fits", [(2.5, True), (1.5, False)])
def test_a_forecast_is_held_to_the_pause_that_the_move_ran_with(sound_record, max_blackout_s, fits):
    entries = copy.deepcopy(sound_record)
    overrule_a_cap(entries)
    last(entries, "episode").update(max_blackout_s=max_blackout_s)
    assert (check(entries) == []) == fits


@pytest.mark.heavy
@pytest.mark.parametrize(
    "log_never_works, reason, is_excused",
    [
        (True, "without a dirty log the pause would take 11 ms", True),
        (True, "postcopy would take 11 ms, over the cap of 0 s", False),
        (False, "without a dirty log the pause would take 11 ms", False),
    ],
)
def test_a_move_that_fails_for_want_of_a_log_must_say_so(
    sound_record, log_never_works, reason, is_excused
):
    entries = copy.deepcopy(sound_record)
    manage(entries, outcome="failed", reason=reason)
    last(entries, "move").update(log_never_works=log_never_works)
    last(entries, "vm").update(mib=1 << 20)
    assert ("fails_only_for_a_reason" in dict(check(entries))) != is_excused


@pytest.mark.heavy
@pytest.mark.parametrize(
    "first_ms, seconds_before, change, is_excused",
    [
        (11, 10, {}, True),
        (12, 10, {}, False),
        (11, 10, {"max_downtime_ms": 12}, False),
        (11, 10, {"start_postcopy": True}, False),
        (11, 1, {"max_downtime_ms": 12}, True),
        (12, 10, {"max_downtime_ms": 11}, True),
        (12, -10, {"max_downtime_ms": 11}, False),
    ],
)
def test_a_move_may_fail_for_want_of_a_log_only_if_comparing_did_not_fit_then(
    sound_record, first_ms, seconds_before, change, is_excused
):
    entries = copy.deepcopy(sound_record)
    manage(entries, outcome="failed", reason="without a dirty log")
    last(entries, "vm").update(mib=272)  # Comparing takes 11.9 ms.
    move = last(entries, "move")
    move.update(log_never_works=True)
    move["orders"].update(max_downtime_ms=first_ms)
    # The source is seen to be under way as the move starts.
    seen = copy.deepcopy(last(entries, "call", verb="status", host="a"))
    seen["reply"].update(outcome=None, reason="")
    order = dict(kind="orders", id=move["id"], at_ns=move["at_ns"] - seconds_before * 10**9)
    # And never later, however long the recorded move took.
    entries = [e for e in entries if e.get("reply", {}).get("outcome", "") is not None]
    entries[1:1] = [seen | {"at_ns": move["at_ns"]}, order | change]
    assert ("fails_only_for_a_reason" in dict(check(entries))) != is_excused


def test_the_record_has_the_rate_at_which_agents_reckon_to_compare():
    settings = (ROOT / "src/core/settings.h").read_text()
    assert float(re.search(r"Rate comparing\{(.*?)\}", settings)[1]) == COMPARING_BYTES_PER_S


@pytest.mark.heavy
@pytest.mark.parametrize("host", ["a", "b"])
def test_a_host_that_saw_the_vm_arrive_may_not_call_it_lost(sound_record, host):
    entries = copy.deepcopy(sound_record)
    entries.remove(last(entries, "remains"))
    last(entries, "call", verb="cancel").update(verb="abandon", host=host, reply={})
    for call in select(entries, "call", verb="status", host=host):
        if call.get("reply", {}).get("outcome"):
            call["reply"].update(outcome="lost", reason="abandoned")
    assert "hosts_tell_the_truth" in dict(check(entries))


@pytest.mark.heavy
def test_a_host_whose_agent_was_never_killed_may_not_say_unknown(sound_record):
    entries = copy.deepcopy(sound_record)
    last(entries, "call", verb="cancel").update(verb="abandon", host="a", reply={})
    for call in select(entries, "call", verb="status", host="a"):
        if call["reply"]["outcome"]:
            call["reply"].update(outcome="unknown", reason="abandoned")
        else:
            call["reply"].update(waiting_for="its VMM to attach again")
    assert "hosts_tell_the_truth" in dict(check(entries))


@pytest.mark.parametrize(
    "canceller, disk, reason, is_excused",
    [
        ("b", "empty", "its agent has no record", True),
        ("b", "intact", "its agent has no record", False),
        ("a", "empty", "its agent has no record", False),
        ("b", "empty", "reset", False),
    ],
)
def test_a_cancel_may_end_as_a_failure_only_if_lost_with_a_disk(
    canceller, disk, reason, is_excused
):
    failed = {"outcome": "failed", "reason": reason}
    entries = [
        dict(kind="episode", impatient=False),
        dict(kind="move", id="1", vm="db", told_to_fail=False, source="a", destination="b"),
        dict(kind="call", target="1", verb="cancel", host=canceller, reply={}),
        dict(kind="guest", id="1", side="destination", event="ended", ending="discarded"),
        dict(kind="harm", do="kill", host="b", disk=disk),
        dict(kind="call", target="1", verb="status", host="a", reply=failed),
    ]
    (story,) = stories([entry | {"at_ns": at_ns} for at_ns, entry in enumerate(entries)])
    assert any(fails_only_for_a_reason(story)) != is_excused


@pytest.mark.parametrize(
    "outages, is_excused",
    [
        ([], False),
        ([("1", 1.2, 7)], True),
        ([("a", 0, 3), ("b", 2, 4), ("1", 4.2, 5.8)], True),
        ([("1", 1.2, 5.6)], False),
        ([("a", 1, 4), ("b", 1, 4), ("1", 2, 3), ("1", 6, 20)], False),
        ([("another", 0, 7)], False),
    ],
)
def test_a_handover_may_time_out_only_if_faults_have_left_it_no_time(outages, is_excused):
    entries = [dict(kind="outage", of=of, since_ns=s * 1e9, at_ns=e * 1e9) for of, s, e in outages]
    assert excuses_a_timeout(*entries) == is_excused


@pytest.mark.parametrize(
    "listens, lists, is_excused", [(2.5, 4, True), (3.5, 4, False), (2.5, 5, False)]
)
def test_but_not_if_an_agent_was_slow_to_start(listens, lists, is_excused):
    stall = dict(kind="outage", of="1", since_ns=0, at_ns=7e9)
    restart = dict(kind="restart", spawned_ns=2e9, listening_ns=listens * 1e9, at_ns=lists * 1e9)
    assert excuses_a_timeout(stall, restart) == is_excused


def excuses_a_timeout(*faults):
    failed = dict(phase="ended", outcome="failed", reason="the handover took over 5.00 s")
    entries = [
        dict(kind="episode", impatient=False, at_ns=0),
        dict(
            kind="move", id="1", vm="db", told_to_fail=False, source="a", destination="b", at_ns=0
        ),
        dict(kind="guest", id="1", side="source", event="paused", at_ns=1e9),
        *faults,
        dict(kind="call", target="1", verb="status", host="a", reply=failed, at_ns=30e9),
    ]
    (story,) = stories(entries)
    return not any(fails_only_for_a_reason(story))


def story_of(*entries):
    move = dict(kind="move", id="1", vm="db", told_to_fail=False, source="a", destination="b")
    entries = [dict(kind="episode", impatient=False), move, *entries]
    (story,) = stories([entry | {"at_ns": at_ns} for at_ns, entry in enumerate(entries)])
    return story


@pytest.mark.parametrize("do", ["kill_vmm", "destroy"])
def test_a_source_may_lose_a_vm_only_with_its_whole_host(do):
    harms = [dict(kind="harm", do=harm, id="1", side="source") for harm in (do, "kill_vmm")]
    story = story_of(dict(kind="harm", do="kill", host="a", disk="intact"), *harms)
    assert any(never_lost(story)) == (do != "destroy")


@pytest.mark.parametrize("reason", ["the VMM has exited", "reset"])
def test_a_move_whose_vmm_was_killed_must_say_so(reason):
    failed = {"outcome": "failed", "reason": reason}
    story = story_of(
        dict(kind="harm", do="kill_vmm", id="1", side="destination"),
        dict(kind="call", target="1", verb="status", host="a", reply=failed),
    )
    assert any(fails_only_for_a_reason(story)) == (reason == "reset")
