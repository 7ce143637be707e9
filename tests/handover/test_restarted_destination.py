"""What a destination says of a migration is true though its agent has restarted."""

import time

import pytest
from rig import wait_until
from support.handover.second_attempt import (
    await_the_failure,
    await_the_question,
    kill,
    kill_both,
    take_back,
)
from support.relay import final_memory
from support.reporting.explain import debrief_of, explain
from support.staging import Staged, restart
from support.wire import Stage

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("dies", ["later", "with its VMM"])
def test_progress_does_not_fall_on_a_retry_after_the_agent_has_died(rig, b, monkeypatch, dies):
    a = rig.host("a", {"migration.peer_timeout": "3s"})
    with Staged(rig, a, b) as move:
        move.reach("loaded")
        before = b.wait(move.id, lambda now: now.progress).progress
        if dies == "later":
            kill_both(move)
            await_the_failure(move)
            b.kill()
            b.start()
        else:
            kill(move.leaving, a)
            b.kill()
            move.arriving.process.kill()
            b.start()
            move.go_on()
            take_back(move)
            await_the_question(move)
        move.vm.expect(b)
        # The source's next `Status` would put it right.
        monkeypatch.setattr(move.relay, "_tell_destination", lambda lane: None)
        a.retry(move.id)
        wait_until(lambda: b.vms()[move.vm.name].state == "arriving", "the next attempt", 15)
        assert b.status(move.id).progress >= before


@pytest.mark.parametrize("debrief", ["done", "missed"])
def test_explain_has_the_whole_blackout_though_a_cut_hid_the_pause(rig, a, b, debrief):
    with Staged(rig, a, b) as move:
        move.reach("pause").cut_off()
        move.release_guest()
        b.kill()
        time.sleep(2)
        restart(b)
        move.arriving.hold("load")
        move.go_on()
        move.arriving.wait("held")
        a.wait(move.id, lambda now: now.remaining_bytes == 0)
        if debrief == "missed":
            move.relay.closed_channels = ["bulk"]  # To new calls, such as the debrief.
        move.arriving.release()
        b.wait(move.id, lambda now: now.outcome == "completed")
        if debrief == "done":
            debrief_of(b, move.id)
            b.stop()
        else:
            b.kill()
        b.start()
        assert explain(b, move.id)["blackout"]["total_ms"] > 2000


def test_status_has_the_whole_blackout_though_the_next_agent_never_hears_the_source(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("pause").cut_off()
        move.release_guest()
        time.sleep(2)
        move.relay.hold(final_memory)
        move.relay.let_hear(source=Stage.HANDED_OVER, destination=Stage.LOST)
        move.relay.closed_channels = []
        move.arriving.wait("resumed")
        b.wait(move.id, lambda now: now.blackout_ms > 1500)
        move.cut_off()
        b.kill()
        restart(b)
        shown = b.wait(move.id, lambda now: now.phase == "postcopy").blackout_ms
        move.assert_moves()
    assert shown > 1500
