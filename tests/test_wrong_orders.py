"""A wrong take-back or take-over that the fence refuses loses nothing, and raises no alarm."""

import pytest
from known import known_issue, the_known_issue
from rig import wait_until
from staging import SMALL_STORM, Staged
from support import assert_healthy, assert_runs_on
from test_second_attempt import take_back
from test_stale_copies import load_all_unheard
from test_take_over import assert_taken_over
from wire import Stage

pytestmark = pytest.mark.heavy


@pytest.fixture(autouse=True)
def fence(rig, monkeypatch):
    (folder := rig.directory / "shared").mkdir()
    monkeypatch.setenv("PAGEFERRY_FENCE", str(folder))


def await_farewell(move):
    def is_told():
        now = move.a.status(move.id)
        return (now.runs_twice or not now.untold_destination) and now

    return wait_until(is_told, "the hosts to talk")


@known_issue("take-back ends the move before the fence is asked")
def test_a_move_goes_on_after_a_refused_take_back(rig, a, b):
    with Staged(rig, a, b, SMALL_STORM) as move:
        move.reach("given-up").relay.let_hear(source=Stage.PAUSED, destination=Stage.LOST)
        move.arriving.wait("resumed")
        move.cut_off()
        take_back(move)
        now = a.wait(move.id, lambda now: now.outcome or "take-back has failed" in now.waiting_for)
        assert not move.leaving.events("resumed")
        with the_known_issue():
            assert not now.outcome
        move.go_on()
        assert a.wait(move.id).outcome == b.wait(move.id).outcome == "completed"
        assert_healthy(move.arriving)


@known_issue("RUNS TWICE goes by the stages, and not by whether a copy was resumed")
def test_a_source_that_the_fence_has_kept_paused_does_not_say_that_the_vm_runs_twice(rig, a, b):
    with Staged(rig, a, b) as move:
        load_all_unheard(move)
        assert_taken_over(move)
        a.cancel(move.id)
        assert a.wait(move.id).still_paused
        move.go_on()
        told = await_farewell(move)
        assert not move.leaving.events("resumed")
        assert_runs_on(move.arriving)
        with the_known_issue():
            assert not told.runs_twice
