"""A wrong take-back or take-over that the fence refuses loses nothing, and raises no alarm."""

import contextlib
from types import SimpleNamespace

import pytest
from rig import wait_until
from support import assert_healthy, assert_runs_on, shims
from support.boot_guard.stale_copies import load_all_unheard, strand_at_the_destination
from support.handover.second_attempt import await_the_question, kill, take_back
from support.handover.take_over import assert_taken_over, take_over
from support.relay import Relay
from support.reporting.figures_of_a_move import scrape
from support.reporting.metrics import scraped_host
from support.staging import SMALL_STORM, Staged, restart
from support.wire import Stage

pytestmark = pytest.mark.heavy


@pytest.fixture(autouse=True)
def fence(rig, monkeypatch):
    (folder := rig.directory / "shared").mkdir()
    monkeypatch.setenv("PAGEFERRY_FENCE", str(folder))


def await_farewell(move):
    move.a.wait(move.id)
    wait_until(lambda: not move.a.status(move.id).untold_destination, "the hosts to talk")
    return move.a.status(move.id)


@pytest.mark.parametrize("then", ["nothing", "the agent restarts", "the VMM dies"])
def test_a_move_goes_on_after_a_refused_take_back(rig, a, b, then):
    with Staged(rig, a, b, SMALL_STORM) as move:
        move.reach("given-up").relay.let_hear(source=Stage.PAUSED, destination=Stage.LOST)
        move.arriving.wait("resumed")
        move.cut_off()
        take_back(move)
        now = a.wait(move.id, lambda now: now.outcome or "take-back has failed" in now.waiting_for)
        assert not now.outcome
        if then == "the agent restarts":
            take_back(move)
            a.kill()
            restart(a)
        if then == "the VMM dies":
            kill(move.leaving, a)
        move.go_on()
        assert a.wait(move.id).outcome == b.wait(move.id).outcome == "completed"
        assert not move.leaving.events("resumed")
        assert_healthy(move.arriving)


@pytest.mark.parametrize("abandons", [False, True])
def test_a_refused_take_over_ends_as_the_source_says(rig, a, b, abandons):
    with Staged(rig, a, b) as move:
        strand_at_the_destination(move)
        assert take_over(move).returncode == 0
        b.wait(move.id, lambda now: "would run twice" in now.waiting_for)
        if abandons:
            b.abandon(move.id)
            move.arriving.wait("ended")
        move.go_on()
        assert not await_farewell(move).runs_twice
        assert move.arriving.ending() == "discarded" and not move.arriving.events("resumed")
        assert b.wait(move.id).outcome == ("unknown" if abandons else "cancelled")
        assert_runs_on(move.leaving)


def test_a_source_that_the_fence_has_kept_paused_does_not_say_that_the_vm_runs_twice(rig, a, b):
    with Staged(rig, a, b) as move:
        load_all_unheard(move)
        assert_taken_over(move)
        a.cancel(move.id)
        assert a.wait(move.id).still_paused
        move.go_on()
        assert not await_farewell(move).runs_twice
        assert "has run on b. The copy here is stale" in a.cli("status", move.id).stdout
        assert "VM runs twice" not in a.log.read_text()
        wait_until(lambda: "has run since" in a.cli("cancel", move.id).stderr, "the refusal")
        assert not move.leaving.events("resumed")
        assert_runs_on(move.arriving)


def test_but_it_raises_the_alarm_if_its_vmms_user_starts_that_copy(rig, b, monkeypatch):
    monkeypatch.setenv("PAGEFERRY_FENCE", "")
    a, start = scraped_host(rig, "a"), shims.c_vmm(rig, "detaching_vmm.c")
    leaving, arriving = start(a.vmm_socket, "boot"), start(b.vmm_socket, "incoming")
    leaving.wait("ready"), arriving.wait("ready"), leaving.ask("fail_to_resume")
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.COPYING, destination=Stage.PAUSED)
        move = SimpleNamespace(a=a, b=b, id=a.migrate("small", relay, 1).id)
        wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the VM to be loaded")
        a.wait(move.id, lambda now: now.remaining_bytes == 0)
        relay.closed_channels = ["urgent", "bulk"]
        relay.cut()
        assert take_over(move).returncode == 0
        assert b.wait(move.id).outcome == "completed"
        a.cancel(move.id)
        assert a.wait(move.id).still_paused
        relay.release()
        assert await_farewell(move).paused_copy_is_stale
        leaving.ask("start")
        wait_until(lambda: a.status(move.id).runs_twice, "the alarm")
        assert scrape(a, r"^pageferry_double_runs_total (\d+)") == ["1"]


def test_a_wrong_take_back_at_a_source_without_a_vmm_is_made_good_by_a_retry(rig, a, b):
    with Staged(rig, a, b, SMALL_STORM) as move:
        move.reach("given-up").relay.let_hear(source=Stage.PAUSED, destination=Stage.LOST)
        move.arriving.wait("resumed")
        move.cut_off()
        kill(move.leaving, a)
        take_back(move)
        await_the_question(move)
        move.go_on()
        a.retry(move.id)
        assert a.wait(move.id).outcome == b.wait(move.id).outcome == "completed"
        assert_healthy(move.arriving)
