"""A paused copy does not run once its host has seen a later run of the VM. Each word is true."""

import contextlib
import shutil
import signal

import pytest
from rig import wait_until
from support import ENDLESS, assert_healthy
from support.boot_guard.stale_copies import (
    load_all_unheard,
    power_off,
    run_a_twin,
    send,
    strand_at_the_destination,
    strand_at_the_source,
)
from support.boots import boot_past_the_guard, lose_the_destinations_notice
from support.handover.last_word import stall
from support.handover.orders import await_rest
from support.handover.other_destination import strand_a_loaded_copy
from support.handover.second_attempt import await_the_question, kill, kill_both
from support.relay import Relay, final_memory
from support.staging import SMALL, SMALL_STORM, Staged, restart
from support.wire import Stage

pytestmark = pytest.mark.heavy
TAKE_OVER = "take-over", "--source-is-powered-off"
TAKE_BACK = "take-back", "--destination-is-powered-off"


def assert_is_stale(host, order, move):
    said = host.cli(*order, move.id)
    assert said.returncode == 5 and "is stale" in said.stderr, said


@pytest.mark.parametrize("copy", ["destination", "source"])
def test_a_later_move_that_was_lost_has_run_the_vm(rig, copy):
    a, b = (rig.host(name, {"migration.peer_timeout": "5s"}) for name in "ab")
    here, other, order = (b, a, TAKE_OVER) if copy == "destination" else (a, b, TAKE_BACK)
    with Staged(rig, a, b, SMALL_STORM) as move, contextlib.closing(Relay(other, here)) as path:
        strand_at_the_destination(move) if here is b else strand_at_the_source(move)
        second = move.vm.expect(here)
        path.hold(final_memory)
        later = other.migrate(move.vm.name, path, 1).id
        second.wait("resumed")
        power_off(other, move.leaving if here is b else move.arriving)
        second.process.kill()
        assert here.wait(later).outcome == "lost"
        assert_is_stale(here, order, move)


@pytest.mark.parametrize("later", ["in precopy", "cancelled", "without a VMM"])
def test_a_later_move_from_a_third_host_shows_that_it_runs_there(rig, a, b, later):
    c = rig.host("c")
    with Staged(rig, a, b) as move:
        strand_at_the_destination(move)
        send(move.vm, a, c)
        power_off(a, move.leaving)
        await_rest(c, move.vm)
        if later != "without a VMM":
            move.vm.expect(b)
        third = c.migrate(move.vm.name, b, ENDLESS).id
        c.wait(third, lambda now: now.phase == "precopy" or now.outcome)
        if later == "cancelled":
            c.cancel(third)
        if later != "in precopy":
            b.wait(third)
        assert_is_stale(b, TAKE_OVER, move)


def test_a_second_attempt_is_checked_though_it_is_shown_in_postcopy(rig, a, b):
    with Staged(rig, a, b) as move:
        kill(move.reach("given-up").leaving, a)
        stall(move.arriving)
        move.relay.let_hear(destination=Stage.LOST)
        b.wait(move.id, lambda now: now.phase == "postcopy")
        move.cut_off()
        kill(move.arriving, b)
        move.go_on()
        await_the_question(move)

        move.relay.let_hear(source=Stage.COPYING)
        second = move.vm.expect(b)
        a.retry(move.id)
        second.wait("loaded")
        power_off(a)
        assert b.status(move.id).phase == "postcopy"

        (fresh := rig.vm(SMALL, name=move.vm.name)).boot(c := rig.host("c"))
        send(fresh, c, b)
        assert_is_stale(b, TAKE_OVER, move)


@pytest.mark.parametrize("copy", ["destination", "source"])
def test_the_proof_does_not_go_with_the_disk(rig, a, b, copy):
    here, other, order = (b, a, TAKE_OVER) if copy == "destination" else (a, b, TAKE_BACK)
    with Staged(rig, a, b) as move:
        strand_at_the_destination(move) if here is b else strand_at_the_source(move)
        second = send(move.vm, other, here)
        power_off(other, second)
        here.kill()
        shutil.rmtree(here.config["state_dir"])
        restart(here)
        assert_is_stale(here, order, move)


@pytest.mark.parametrize("then", ["a take-over", "the link returns"])
def test_a_boot_at_the_destination_while_its_agent_is_away(rig, a, b, then):
    with Staged(rig, a, b) as move:
        load_all_unheard(move)
        kill(move.leaving, a)
        b.kill()
        run_a_twin(rig, move, b)
        restart(b)
        if then == "a take-over":
            power_off(a)
            return assert_is_stale(b, TAKE_OVER, move)
        move.go_on()
        assert move.arriving.ending() == "discarded" and not move.arriving.events("resumed")
        await_the_question(move)
        waiting = move.vm.expect(b)
        a.retry(move.id)
        said = a.wait(move.id, lambda now: now.outcome or "host since" in now.waiting_for)
        assert not said.outcome and not waiting.events("loaded")


@pytest.mark.parametrize("case", ["to the source", "to the destination", "there, and a retry"])
def test_a_vm_that_was_booted_on_a_third_host_and_moved_here(rig, a, b, case):
    c = rig.host("c")
    with Staged(rig, a, b) as move:
        if "retry" in case:
            strand_a_loaded_copy(move)
        else:
            move.reach("loaded").cut_off()
            kill(move.leaving, a)
        fresh = rig.vm(SMALL, name=move.vm.name)
        fresh.boot(c)
        wait_until(c.vms, "its VMM to attach")
        send(fresh, c, a if case == "to the source" else b)
        move.go_on()
        if "retry" in case:
            a.retry(move.id)
        assert move.arriving.ending() == "discarded" and not move.arriving.events("resumed")


@pytest.mark.parametrize("since", ["moved here", "booted here", "booted there", "abandoned there"])
def test_a_refusal_resumes_no_copy_of_a_vm_that_has_run_since_the_handover(rig, a, b, since):
    with Staged(rig, a, b) as move:
        move.reach("given-up").cut_off()
        kill(move.arriving, b)
        fresh = rig.vm(SMALL, name=move.vm.name)
        if since == "moved here":
            fresh.boot(c := rig.host("c"))
            wait_until(c.vms, "its VMM to attach")
            send(fresh, c, a)
        elif since == "booted here":
            a.kill()
            run_a_twin(rig, move, a)
            restart(a)
        else:
            if since == "abandoned there":
                wait_until(lambda: b.cli("abandon", move.id, "--yes").returncode == 0, "it")
            else:
                lose_the_destinations_notice(move)
            fresh.boot(b)
            wait_until(lambda: b.status(move.id).has_namesake, "b to note it")
        move.go_on()
        now = a.wait(move.id, lambda now: now.outcome or "has run" in now.waiting_for)
        assert not now.outcome and not move.leaving.events("resumed")
        wait_until(lambda: a.cli("abandon", move.id, "--yes").returncode == 0, "it", every=0.3)
        assert move.leaving.ending() == "discarded" and not move.leaving.events("resumed")


def test_if_that_was_another_vm_at_the_destination_an_operator_can_take_it_back(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("given-up").cut_off()
        b.kill()
        run_a_twin(rig, move, b)
        restart(b)
        move.go_on()
        now = a.wait(move.id, lambda now: now.outcome or "take-back if" in now.waiting_for)
        assert not now.outcome
        wait_until(lambda: a.cli(*TAKE_BACK, move.id).returncode == 0, "it", every=0.3)
        move.assert_stays("failed")


def boot_a_twin_in_precopy(rig, move, host):
    """It attaches to a restarted agent before the move's own VMM does, and is ended at once."""
    own = move.leaving if host is move.a else move.arriving

    def is_on_record():
        records = host.config["state_dir"].glob("*.migration")
        return any(records) and host.status(move.id).presence_id

    wait_until(is_on_record, "the first record")
    stall(own)
    host.kill()
    host.start()
    twin = boot_past_the_guard(rig, move, host)
    wait_until(lambda: host.status(move.id).has_namesake, "the agent to note it")
    kill(twin, host)
    own.process.signal(signal.SIGCONT)
    host.wait(move.id, lambda now: now.phase == "precopy")


@pytest.mark.parametrize("twin", ["a", "b"])
def test_a_boot_in_precopy_bars_no_retry(rig, a, b, twin):
    with Staged(rig, a, b) as move:
        boot_a_twin_in_precopy(rig, move.reach("precopy"), a if twin == "a" else b)
        kill_both(move)
        second = move.vm.expect(b)
        a.retry(move.id)
        said = a.wait(move.id, lambda now: now.outcome or "host since" in now.waiting_for)
        assert said.outcome == "completed"
        assert_healthy(second)
