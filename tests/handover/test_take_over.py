"""An operator may run a VM that is all at its destination, once the source is powered off, and
the other way round."""

import pytest
from rig import ApiError, wait_until
from support import assert_healthy
from support.handover.take_over import (
    assert_taken_over,
    reach_with_all_memory,
    take_back,
    take_over,
)
from support.staging import Staged, restart
from support.wire import Stage


@pytest.mark.parametrize("point", ["loaded", "given-up"])
def test_a_whole_vm_is_run_only_on_the_word_that_its_source_is_off(rig, a, b, point):
    with Staged(rig, a, b) as move:
        reach_with_all_memory(move, point)
        for host, why in ((a, "this is the source"), (b, "a answers")):
            with pytest.raises(ApiError, match=f"FAILED_PRECONDITION: {why}"):
                host.take_over(move.id)
        a.kill()
        move.leaving.process.kill()
        b.wait(move.id, lambda now: "all of it is here" in now.waiting_for)

        unconfirmed = b.cli("take-over", move.id)
        assert unconfirmed.returncode == 2 and "older than the VM's disks" in unconfirmed.stderr
        with pytest.raises(ApiError, match="INVALID_ARGUMENT"):
            b.api.call("TakeOver", id_or_vm=move.id)
        assert not move.arriving.events("resumed")

        assert_taken_over(move)
        assert_healthy(move.arriving)


def test_a_vm_that_lacks_memory_is_not_taken_over_and_can_be_abandoned(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("loaded")
        a.kill()
        move.leaving.process.kill()
        said = take_over(move)
        assert said.returncode == 5 and "memory is missing" in said.stderr

        wait_until(lambda: b.cli("abandon", move.id, "--yes").returncode == 0, "the abandon")
        assert move.arriving.ending() == "discarded" and not move.arriving.events("resumed")
        assert (
            "does not know what became of vm0. Ask a" in b.cli("status", "--watch", move.id).stdout
        )


@pytest.mark.parametrize("point", ["loaded", "given-up"])
def test_a_source_that_returns_with_the_vm_still_paused_lets_it_go(rig, a, b, point):
    with Staged(rig, a, b) as move:
        reach_with_all_memory(move, point)
        move.cut_off()
        assert_taken_over(move)
        move.go_on()
        ended = a.wait(move.id)
        assert ended.outcome == "completed" and "taken over by an operator" in ended.reason
        assert move.leaving.ending() == "moved" and not move.leaving.events("resumed")
        assert_healthy(move.arriving)


def test_a_source_that_ran_the_vm_again_says_that_it_runs_twice(rig, a, b):
    with Staged(rig, a, b) as move:
        reach_with_all_memory(move, "loaded")
        move.cut_off()
        a.cancel(move.id)
        assert move.leaving.ending() == "stayed"
        assert_taken_over(move)
        move.go_on()
        wait_until(lambda: a.status(move.id).runs_twice, "the source to find out")
        assert "RUNS TWICE" in a.cli("status", move.id).stdout


def test_a_vm_is_taken_back_only_on_the_word_that_its_destination_is_off(rig, a, b):
    with Staged(rig, a, b) as move:
        assert "use cancel" in take_back(move.reach("loaded")).stderr
        assert "b answers" in take_back(move.reach("given-up")).stderr
        b.kill()
        move.arriving.process.kill()
        wait_until(lambda: "out of reach" in a.status(move.id).waiting_for, "a to notice")
        assert a.cli("take-back", move.id).returncode == 2
        with pytest.raises(ApiError, match="INVALID_ARGUMENT"):
            a.api.call("TakeBack", id_or_vm=move.id)
        assert not move.leaving.events("resumed")
        assert take_back(move).returncode == 0
        assert "taken back by an operator" in move.assert_stays("failed").reason


def test_a_vm_that_is_known_to_have_run_at_the_destination_is_not_taken_back(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("postcopy").cut_off()
        a.kill()
        restart(a)
        said = take_back(move)
        assert said.returncode == 5 and "stale" in said.stderr
        move.assert_moves()


def test_a_source_that_took_a_vm_back_on_a_false_word_says_that_it_runs_twice(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("given-up").relay.let_hear(source=Stage.PAUSED, destination=Stage.HANDED_OVER)
        move.arriving.wait("resumed")
        move.cut_off()
        assert take_back(move).returncode == 0
        assert move.leaving.ending() == "stayed"
        move.go_on()
        wait_until(lambda: a.status(move.id).runs_twice, "the source to find out")
