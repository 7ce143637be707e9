"""No old copy runs after the VM has run unseen."""

import time
from types import SimpleNamespace

import pytest
from rig import RigError, wait_until
from rig.api import ApiError
from rig.host import Endpoint
from rig.network import loopback_address
from support import assert_healthy
from support.boot_guard.stale_copies import load_all_unheard, run_a_twin
from support.boots import boot_past_the_guard
from support.fleets import happens
from support.handover.last_word import stall
from support.handover.other_destination import assert_arrives, strand_a_loaded_copy
from support.handover.second_attempt import (
    await_the_failure,
    await_the_question,
    kill,
    kill_both,
    take_back,
)
from support.known import known_issue, the_known_issue
from support.relay import final_memory, nothing
from support.staging import SMALL, Staged, restart
from support.wire import Stage

pytestmark = pytest.mark.heavy


def boot_while_the_agent_is_away(rig, move, host, then):
    """Returns once the agent is back. The new VMM has run the VM."""
    host.kill()
    move.leaving.process.kill()
    move.leaving.process.wait()
    fresh = boot_past_the_guard(rig, move, host)
    time.sleep(0.5)
    if then == "stalls":
        stall(fresh)
    elif then == "stops":
        fresh.process.kill()
        fresh.process.wait()
    host.start()
    wait_until(host.migrations, "the migration to be picked up")


@pytest.mark.parametrize("then", ["runs on", "stops", "stalls"])
def test_no_vm_is_handed_over_that_was_booted_while_the_agent_was_away(rig, a, b, then):
    with Staged(rig, a, b) as move:
        move.reach("loaded").relay.hold(nothing)
        a.wait(move.id, lambda now: now.remaining_bytes == 0)
        move.cut_off()
        boot_while_the_agent_is_away(rig, move, a, then)
        move.go_on()
        happens(lambda: move.arriving.events("ended"), 25)
        assert not move.arriving.events("resumed")


@pytest.mark.parametrize("then", ["runs on", "stops"])
def test_nor_is_one_retried(rig, a, b, then):
    with Staged(rig, a, b) as move:
        kill_both(move)
        boot_while_the_agent_is_away(rig, move, a, then)
        second = move.vm.expect(b)

        def is_decided():
            a.cli("retry", move.id, "--not-started-elsewhere")
            return a.status(move.id).outcome

        happens(is_decided, 15)
        assert not second.events("resumed")


def test_nor_does_a_stalled_agent_hand_one_over(rig, a, b):
    """The new VMM finds no socket, so no call of its waits for the agent."""
    with Staged(rig, a, b) as move:
        load_all_unheard(move)
        stall(a)
        move.leaving.process.kill()
        move.leaving.process.wait()
        a.vmm_socket.unlink()
        fresh = boot_past_the_guard(rig, move, a)
        fresh.process.kill()
        fresh.process.wait()
        a.resume()
        move.go_on()
        assert move.arriving.ending() == "discarded" and not move.arriving.events("resumed")
        assert "started afresh" in a.wait(move.id).reason


def test_a_vmm_that_cannot_leave_word_of_its_boot_waits_for_the_agent(rig, a, b):
    """Here the agent's directory is read-only, as it is in the packaged units."""
    mount = 'mount --bind -o ro "$0" "$0" && exec "$@"'
    confined = SimpleNamespace(name="a", vmm_socket=a.vmm_socket)
    confined.wrapper = ["unshare", "--mount", "sh", "-c", mount, a.directory]
    with Staged(rig, a, b) as move:
        load_all_unheard(move)
        a.kill()
        move.leaving.process.kill()
        move.leaving.process.wait()
        with pytest.raises(RigError, match="is still open on this host"):
            rig.vm(SMALL, name=move.vm.name).boot(confined)
        rig.vm(SMALL, name=move.vm.name[:-1]).boot(confined)
        a.start()
        move.go_on()
        assert b.wait(move.id).outcome == "completed"
        assert_healthy(move.arriving)
        wait_until(lambda: not list(a.directory.glob("*.moves/*")), "the notice to go")


def test_a_boot_beside_a_living_vmm_does_not_cost_the_vm_its_life(rig, a, b):
    with Staged(rig, a, b) as move:
        load_all_unheard(move)
        a.kill()
        run_a_twin(rig, move, a)
        restart(a)
        wait_until(lambda: not list(a.directory.glob("*.moves/*.booted")), "the note to go")
        kill(move.leaving, a)
        move.go_on()
        assert b.wait(move.id).outcome == "completed"


@pytest.mark.parametrize("side", ["a", "b"])
def test_nor_does_one_in_precopy_that_a_living_agent_has_missed(rig, a, b, side):
    host = a if side == "a" else b
    with Staged(rig, a, b) as move:
        move.reach("precopy")
        wait_until(lambda: list(host.directory.glob("*.moves/*")), "the notice")
        aside = host.vmm_socket.rename(host.directory / "aside")
        run_a_twin(rig, move, host)
        aside.rename(host.vmm_socket)
        kill(move.reach("loaded").leaving, a)
        move.go_on()
        now = a.wait(move.id, lambda now: now.outcome or now.waiting_for.startswith("retry"))
        assert now.outcome == "completed"


def test_nor_is_a_vm_with_a_manager_handed_over_after_an_unseen_boot(rig, a):
    address = loopback_address()
    b = rig.host(address, {"link.listen": address})
    vm = rig.vm(SMALL, flags=["--ticket", "7"])
    leaving, arriving = vm.boot(a), vm.expect(b)
    leaving.ask("steer", request=1, destination=b.name, max_downtime_ms=60_000)
    move = wait_until(a.migrations, "the move to begin")[0].id
    a.wait(move, lambda now: "manager" in now.waiting_for)
    a.kill()
    leaving.process.kill()
    leaving.process.wait()
    fresh = rig.vm(SMALL, name=vm.name, flags=["--ticket", "7"]).boot(a)
    fresh.process.kill()
    fresh.process.wait()
    a.start()
    now = a.wait(move, lambda now: now.outcome or now.waiting_for.startswith("retry or abandon"))
    assert now.outcome != "completed" and not arriving.events("resumed")


def offer(rig, a):
    """Returns once `a` has offered all of a VM to a manager that does not claim it."""
    address = loopback_address()
    b = rig.host(address, {"link.listen": address})
    vm = rig.vm(SMALL, flags=["--ticket", "7"])
    leaving, arriving = vm.boot(a), vm.expect(b)
    leaving.ask("steer", request=1, destination=b.name, max_downtime_ms=60_000)
    move = wait_until(a.migrations, "the move to begin")[0].id
    a.wait(move, lambda now: "manager" in now.waiting_for)
    wait_until(lambda: list(a.directory.glob("*.vmm")), "the note of the offer")
    return SimpleNamespace(id=move, b=b, vm=vm, leaving=leaving, arriving=arriving)


def end(*vmms):
    for vmm in vmms:
        vmm.process.kill()
        vmm.process.wait()


def boot_and_end(rig, move, host, *tickets):
    for ticket in tickets:
        end(rig.vm(SMALL, name=move.vm.name, flags=["--ticket", ticket]).boot(host))


@pytest.mark.parametrize("tickets", ["7", "8 7", "7 8"])
def test_no_operators_word_runs_an_offered_vm_that_was_booted_with_its_ticket(rig, a, tickets):
    move = offer(rig, a)
    a.kill()
    end(move.leaving)
    boot_and_end(rig, move, a, *tickets.split())
    a.start()
    a.wait(move.id, lambda now: now.outcome or now.waiting_for.startswith("retry or abandon"))
    assert a.cli("retry", move.id, "--not-started-elsewhere").returncode == 5
    assert "started afresh" in a.wait(move.id).reason
    assert move.arriving.ending() == "discarded" and not move.arriving.events("resumed")
    wait_until(lambda: not list(a.directory.glob("*.moves/*")), "the notes to go")


def test_nor_one_that_is_kept_for_another_attempt(rig, a):
    move = offer(rig, a)
    stall(move.b)
    end(move.leaving, move.arriving)
    move.b.resume()
    a.wait(move.id, lambda now: now.waiting_for.startswith("retry or abandon"))
    a.kill()
    boot_and_end(rig, move, a, "7")
    restart(a)
    assert "this copy is stale" in a.cli("retry", move.id, "--not-started-elsewhere").stderr


def test_a_boot_with_another_ticket_costs_only_that_word(rig, a):
    move = offer(rig, a)
    a.kill()
    end(move.leaving)
    boot_and_end(rig, move, a, "8")
    a.start()
    a.wait(move.id, lambda now: "this or another domain" in now.waiting_for)
    a.retry(move.id)
    assert move.b.wait(move.id).outcome == "completed"


def test_an_offer_whose_keeper_has_died_is_not_handed_over_after_an_unseen_boot(rig, a):
    move = offer(rig, a)
    a.kill()
    end(move.leaving)
    a.kill_keepers()
    boot_and_end(rig, move, a, "7")
    a.start()
    assert a.wait(move.id).outcome == "unknown"
    move.b.wait(move.id, lambda now: "take-over or abandon" in now.waiting_for)
    assert not move.arriving.events("resumed")


@known_issue("such a boot leaves no trace")
def test_nor_is_a_vm_after_a_boot_by_a_vmm_that_cannot_see_the_notice(rig, a, b):
    (folder := rig.directory / "container").mkdir()
    confined = SimpleNamespace(name="a", vmm_socket=folder / "vmm.sock", wrapper=[])
    with Staged(rig, a, b) as move:
        load_all_unheard(move)
        a.kill()
        end(move.leaving)
        end(rig.vm(SMALL, name=move.vm.name).boot(confined))
        a.start()
        move.go_on()
        with the_known_issue():
            assert b.wait(move.id).outcome != "completed"


@pytest.mark.parametrize("first", ["nothing", "a restart", "a wrong port"])
def test_a_former_destination_takes_over_no_vm_that_runs_on_another(rig, a, first):
    """The operator's word is true: the source is off. So the VM must not have gone elsewhere."""
    b, c = rig.host("b", {"migration.peer_timeout": "3s"}), rig.host("c")
    with Staged(rig, a, b) as move:
        strand_a_loaded_copy(move)
        second = move.vm.expect(c)
        if first == "a restart":
            a.kill()
            restart(a)
            await_the_question(move)
        if first == "a wrong port":
            a.retry(move.id, Endpoint("b", b.endpoint.address, 1, 2))
        with pytest.raises(ApiError, match="b may still hold a copy"):
            a.retry(move.id, c)
        a.kill()
        take_over = ["take-over", move.id, "--source-is-powered-off"]
        wait_until(lambda: b.cli(*take_over).returncode == 0, "the take-over", every=0.2)
        assert_healthy(move.arriving)
        assert not second.events("loaded")


def test_the_failure_of_a_later_attempt_does_not_speak_for_a_stalled_first_copy(rig, a, b):
    c = rig.host("c")
    with Staged(rig, a, b) as move:
        strand_a_loaded_copy(move)
        stall(move.arriving)
        b.kill()
        b.start()
        move.go_on()
        a.retry(move.id)
        await_the_question(move, "no VMM is waiting")
        with pytest.raises(ApiError, match="b may still hold a copy"):
            a.retry(move.id, c)
        assert "b answers" in a.cli("take-back", move.id, "--destination-is-powered-off").stderr
        move.arriving.process.kill()
        move.arriving.process.wait()
        second = move.vm.expect(c)
        a.retry(move.id, c)
        assert_arrives(move, c, second)


def test_a_vm_that_is_abandoned_is_not_called_lost_while_that_copy_may_run(rig, a, b):
    with Staged(rig, a, b) as move:
        strand_a_loaded_copy(move)
        a.abandon(move.id)
        assert a.wait(move.id).outcome == "unknown"
        move.go_on()
        b.wait(move.id, lambda now: "take-over or abandon" in now.waiting_for)
        b.take_over(move.id)
        assert b.wait(move.id).outcome == "completed"
        wait_until(lambda: not a.status(move.id).untold_destination, "a to hear")
        assert a.status(move.id).outcome == "unknown"


def test_nor_once_a_retry_has_joined_that_copy_again(rig, a, b):
    """It has all memory from before, so what the source has sent since says nothing."""
    with Staged(rig, a, b) as move:
        strand_a_loaded_copy(move)
        move.relay.let_hear(source=Stage.PAUSED, destination=Stage.LOST)
        move.relay.hold(final_memory)
        move.relay.closed_channels = ()
        a.retry(move.id)
        assert b.wait(move.id).outcome == "completed"
        move.cut_off()
        wait_until(lambda: a.cli("abandon", move.id, "--yes").returncode == 0, "it", every=0.3)
        assert a.wait(move.id).outcome == "unknown"


def test_the_next_host_is_not_asked_for_the_copy_that_the_first_has_ruled_out(rig, a, b):
    def is_sent_to(host):
        try:
            return a.retry(move.id, host)
        except ApiError as refusal:
            assert "try again once b answers" in refusal.message

    c, d = rig.host("c"), rig.host("d")
    with Staged(rig, a, b) as move:
        strand_a_loaded_copy(move)
        kill(move.arriving, b)
        await_the_failure(move)
        move.go_on()
        wait_until(lambda: is_sent_to(c), "b to answer in time", every=0.2)
        await_the_question(move, "no VMM is waiting")
        c.kill()
        second = move.vm.expect(d)
        a.retry(move.id, d)
        assert a.wait(move.id).outcome == "completed"
        assert_healthy(second)


@pytest.mark.parametrize("first_host", ["has lost its copy", "is powered off"])
def test_the_vm_goes_elsewhere_once_no_copy_is_left_behind(rig, a, b, first_host):
    c = rig.host("c")
    with Staged(rig, a, b) as move:
        strand_a_loaded_copy(move)
        kill(move.arriving, b)
        if first_host == "is powered off":
            b.kill()
            take_back(move)
        else:
            await_the_failure(move)
            move.go_on()
        second = move.vm.expect(c)
        a.retry(move.id, c)
        assert_arrives(move, c, second)
