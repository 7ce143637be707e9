"""The times and counts that are shown of a move are true, and the same wherever they are shown."""

import json
import time

import pytest
from rig import wait_until
from support import spec
from support.boot_guard.boots_after_the_handover import lose_the_ledger
from support.handover.second_attempt import (
    assert_another_vmm_takes_it,
    await_the_failure,
    kill_both,
)
from support.relay import all_but
from support.reporting.figures_of_a_move import scrape
from support.reporting.metrics import scraped_host
from support.staging import Staged, restart
from support.wire import Chunk, StatePart

pytestmark = pytest.mark.heavy


def counted(host):
    found = scrape(host, r'^pageferry_migrations_total\{result="(\w+)".* (\d+)$')
    return {result: int(count) for result, count in found if count != "0"}


def test_a_move_counts_once_though_an_attempt_was_abandoned(rig, a):
    b = scraped_host(rig, "b")
    with Staged(rig, a, b) as move:
        kill_both(move)
        await_the_failure(move)
        wait_until(lambda: b.cli("abandon", move.id, "--yes").returncode == 0, "the abandon")
        assert counted(b) == {}
        assert_another_vmm_takes_it(move)
        wait_until(lambda: b.log.read_text().count("migration ended") == 2, "the second record")
        assert counted(b) == {"completed": 1}
        unknown = scrape(b, r'^pageferry_migrations_unknown_total\{role="(\w+)"} (\d+)$')
        assert dict(unknown) == {"source": "0", "destination": "1"}


def test_a_move_counts_though_its_source_has_lost_the_ledger(rig, b):
    a = scraped_host(rig, "a")
    with Staged(rig, a, b) as move:
        lose_the_ledger(move.reach("finish"), "the keeper dies")
        wait_until(lambda: a.log.read_text().count('"ready"') == 2, "a to be ready")
        move.go_on()
        wait_until(lambda: a.status(move.id).outcome == "completed", "the ending")
        assert counted(a) == {"completed": 1}


def test_a_destination_gives_no_other_blackout_for_a_vm_that_stayed(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("state").leaving.ask("on", point="resume", action="1000ms")
        a.cancel(move.id)
        sent = a.wait(move.id)
        move.cut_off()  # The state never arrives.
        move.go_on()
        received = b.wait(move.id)
        assert sent.outcome == "cancelled" and sent.blackout_ms >= 1000
        assert received.blackout_is_unknown


def test_explain_has_the_blackout_of_status_after_a_restart_in_the_pause(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("loaded")
        a.kill()
        wait_until(lambda: not move.relay.lanes(), "the lanes to close")
        # The agent saves its steps now and then, and seldom has in so short a pause.
        (a.config["state_dir"] / f"{move.id}.recording").unlink(missing_ok=True)
        time.sleep(2)
        parts = len(move.relay.delivered(StatePart))
        restart(a)
        wait_until(lambda: len(move.relay.delivered(StatePart)) > parts, "the state to come again")
        move.assert_moves()
        explained = json.loads(a.cli("--json", "explain", move.id).stdout)["blackout"]
        assert explained["total_ms"] == pytest.approx(a.status(move.id).blackout_ms, abs=1)


def test_the_time_in_postcopy_leaves_a_slow_save_out(rig, a):
    b = scraped_host(rig, "b")
    with Staged(rig, a, b) as move:
        move.reach("pause")
        time.sleep(1)
        move.reach("postcopy")
        b.wait(move.id, lambda now: now.postcopy_s > 0 and now.blackout_ms >= 1000)

        def look():
            before = b.status(move.id).postcopy_s
            (said,) = scrape(b, r"^pageferry_migration_phase_seconds\S* (\S+)")
            after = b.status(move.id).postcopy_s
            return after - before < 0.5 and (before, float(said), after)

        before, said, after = wait_until(look, "a scrape that takes less time than the save")
        assert before <= said <= after


def first_guess(move):
    """Lets no more of the first pass through than it takes for the source to give a time left."""

    def ask():
        if left_s := move.a.status(move.id).time_left_s:
            return left_s
        move.relay.wait_for_held(Chunk)
        move.relay.hold(all_but(8, lambda frame: isinstance(frame, Chunk)))

    return wait_until(ask, "a guess")


def test_the_time_left_does_not_jump_after_a_restart(rig, a, b):
    with Staged(rig, a, b, spec("256MiB", "4KiB")) as move:
        move.reach("precopy")
        began = time.monotonic()
        before = first_guess(move)
        a.kill()
        time.sleep(before / 4)
        restart(a)
        after = first_guess(move)
        assert after <= before + time.monotonic() - began
