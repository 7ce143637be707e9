"""A VM whose source VMM has died is kept until an attempt takes it, or an operator gives it up."""

import os
import re
import shutil
import signal
import subprocess
import time

import pytest
from fake_vmm import FakeVmm
from rig import procfs, wait_until
from rig.api import ApiError
from rig.network import loopback_address
from support import QUERIES, assert_healthy, assert_runs_on, is_stopped, need_hugetlb, spec
from support.boots import (
    await_the_keepers_notice,
    boot_past_the_guard,
    lose_the_destinations_notice,
)
from support.handover.second_attempt import (
    assert_another_vmm_takes_it,
    await_the_failure,
    await_the_news,
    await_the_question,
    kill,
    kill_both,
    kill_both_vmms,
    take_back,
)
from support.relay import final_memory
from support.reporting.explain import explain
from support.shims import preloading
from support.staging import SMALL, SMALL_STORM, Staged, restart
from support.wire import Stage

pytestmark = pytest.mark.heavy
RESTARTS = {"source_restarted", "destination_restarted"}


def await_the_handover(relay):
    """That of the present attempt."""

    def stages():
        return [lane.source_status.stage for lane in relay.lanes() if lane.source_status]

    wait_until(lambda: Stage.HANDED_OVER in stages(), "the handover")


def assert_nothing_begins(move, vmm, seconds=2):
    before = move.b.status(move.id)
    time.sleep(seconds)
    now = move.b.status(move.id)
    assert (now.outcome, now.berth) == (before.outcome, before.berth)
    assert move.b.vms()[move.vm.name].state == "waiting" and not vmm.events("loaded")
    assert move.a.status(move.id).waiting_for.startswith("retry or abandon")


@pytest.mark.parametrize("point", ["state", "load", "loaded", "given-up"])
@pytest.mark.parametrize("first", ["source", "destination"])
def test_both_vmms_may_die_before_the_vm_has_run(rig, a, b, point, first):
    with Staged(rig, a, b, SMALL_STORM) as move:
        move.reach(point).cut_off()
        for vmm, host in [(move.leaving, a), (move.arriving, b)][:: 1 if first == "source" else -1]:
            kill(vmm, host)
        move.go_on()
        assert_another_vmm_takes_it(move)


@pytest.mark.parametrize("cause", ["the other VMM dies", "a cancel"])
@pytest.mark.parametrize("agent", ["lives", "dies"])
def test_a_vm_is_kept_whose_vmm_dies_as_it_is_to_resume_it(rig, a, b, cause, agent):
    with Staged(rig, a, b) as move:
        move.reach("loaded").leaving.process.signal(
            signal.SIGSTOP
        )  # As one is that takes long to die.
        wait_until(lambda: is_stopped(move.leaving.process), "the VMM to stop")
        if cause == "a cancel":
            a.cancel(move.id)
        else:
            kill(move.arriving, b)
        move.go_on()
        a.wait(move.id, lambda now: "to resume the VM" in now.waiting_for)
        await_the_failure(move)
        if agent == "dies":
            a.kill()
        move.leaving.process.kill()
        if agent == "dies":
            a.start()
        assert_another_vmm_takes_it(move)


def test_but_not_one_that_it_may_have_run(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("loaded").leaving.hold("resumed")
        a.cancel(move.id)
        wait_until(lambda: move.leaving.events("held")[-1]["point"] == "resumed", "the resume")
        move.leaving.process.kill()
        assert a.wait(move.id).outcome == "lost"


def test_what_the_first_attempt_was_given_is_sent_again(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("loaded").relay.hold(lambda frame: False)
        a.wait(move.id, lambda now: now.remaining_bytes == 0)
        kill(move.leaving, a)
        kill(move.arriving, b)
        move.go_on()
        assert_another_vmm_takes_it(move)


@pytest.mark.parametrize("disk", ["kept", "empty"])
@pytest.mark.parametrize("at", ["a", "b"])
def test_the_copy_outlives_either_agent(rig, a, b, at, disk):
    with Staged(rig, a, b) as move:
        kill_both(move)
        host = a if at == "a" else b
        host.kill()
        if disk == "empty":
            shutil.rmtree(host.config["state_dir"])
        host.start()
        assert_another_vmm_takes_it(move)


def test_the_copy_is_given_up_only_on_an_operators_word(rig, a, b):
    with Staged(rig, a, b) as move:
        kill_both(move)
        with pytest.raises(ApiError, match="can only move on"):
            a.cancel(move.id)
        a.abandon(move.id)
        assert a.wait(move.id).outcome == "lost"
        assert not a.keepers()


@pytest.mark.parametrize("agent", ["up", "down"])
def test_the_copy_is_given_up_when_the_vm_is_booted_afresh_at_the_source(rig, a, b, agent):
    with Staged(rig, a, b) as move:
        kill_both(move)
        await_the_keepers_notice(move)
        if agent == "down":
            a.kill()
        boot_past_the_guard(rig, move, a)
        if agent == "down":
            a.start()
        ended = a.wait(move.id)
        assert ended.outcome == "lost" and "started afresh" in ended.reason


def test_a_vm_that_is_booted_afresh_at_the_source_in_the_pause_runs_only_there(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("loaded").relay.hold(lambda frame: False)
        a.wait(move.id, lambda now: now.remaining_bytes == 0)
        kill(move.leaving, a)
        boot_past_the_guard(rig, move, a)
        assert a.wait(move.id).outcome == "lost"
        move.go_on()
        assert move.arriving.ending() == "discarded" and not move.arriving.events("resumed")


def test_a_vmm_that_the_vm_has_left_is_not_taken_for_a_fresh_boot(rig, a, b):
    c = rig.host("c")
    old, far = FakeVmm(bytes(1 << 20), "vm0"), FakeVmm(bytes(1 << 20), "vm0", True)
    assert old.attach(a) and far.attach(c)
    assert a.wait(a.migrate("vm0", c).id).outcome == "completed"
    a.forget_departure("vm0")  # Another VM takes its name.
    with Staged(rig, a, b) as move:
        move.reach("loaded").leaving.process.kill()
        a.kill()
        restart(a)
        a.wait(move.id, lambda now: now.phase)
        assert move.vm.name == old.name and old.attach(a)
        wait_until(lambda: a.vms()[old.name].state == "gone", "the old VMM to be dealt with")
        move.go_on()
        assert a.wait(move.id).outcome == "completed"


@pytest.mark.parametrize("restarts", [None, "a", "b"])
def test_no_attempt_begins_unasked_beside_a_vm_that_was_booted_on_a_third_host(rig, a, b, restarts):
    with Staged(rig, a, b) as move:
        kill_both(move, link="down")
        await_the_failure(move)
        fresh, c = rig.vm(SMALL, name=move.vm.name), rig.host("c")
        fresh.boot(c)
        if restarts:
            host = a if restarts == "a" else b
            host.kill()
            host.start()
        waiting = fresh.expect(b)
        assert_nothing_begins(move, waiting)
        assert a.cli("retry", move.id).returncode == 2
        assert c.wait(c.migrate(fresh.name, b).id).outcome == "completed"
        assert_healthy(waiting)


@pytest.mark.parametrize("cause", ["a failure", "silence", "a restart"])
def test_an_operators_word_does_not_outlast(rig, b, cause):
    a = rig.host("a", {"migration.peer_timeout": "3s"})
    with Staged(rig, a, b) as move:
        kill_both(move)
        if cause != "a failure":
            move.cut_off()
        a.retry(move.id)
        if cause == "a restart":
            a.kill()
            a.start()
        await_the_question(move, "no VMM is waiting" if cause == "a failure" else "")
        move.go_on()
        second = move.vm.expect(b)
        assert_nothing_begins(move, second)
        a.retry(move.id)
        assert a.wait(move.id).outcome == "completed"
        assert_healthy(second)


@pytest.mark.parametrize("link", ["up", "down"])
def test_a_destination_tells_no_ending_while_the_source_keeps_the_vm(rig, a, b, link):
    with Staged(rig, a, b) as move:
        kill_both(move, link)
        time.sleep(1)
        before = b.status(move.id)
        assert not before.outcome and "retry or abandon on a" in before.waiting_for
        b.kill()
        b.start()
        a.retry(move.id)
        await_the_question(move, "no VMM is waiting")
        now = b.wait(move.id, lambda now: "no VMM is waiting" in now.waiting_for)
        assert not now.outcome and now.phase == "handover" and now.progress >= before.progress
        assert_another_vmm_takes_it(move)


@pytest.mark.parametrize("at", ["a", "b"])
def test_abandon_ends_a_destinations_wait_for_another_attempt(rig, a, b, at):
    with Staged(rig, a, b) as move:
        kill_both(move)
        b.wait(move.id, lambda now: "retry or abandon on a" in now.waiting_for)
        (a if at == "a" else b).abandon(move.id)
        assert b.wait(move.id).outcome == ("failed" if at == "a" else "unknown")


def test_abandon_shows_at_once_while_the_failed_attempt_is_clearing_up(rig, a):
    b, hold = rig.host("b", start=False), rig.directory / "hold"
    b.agent_wrapper = preloading(rig, "hold_a_thread.c", HOLD_ENDED_WHILE=hold)
    b.start()
    with Staged(rig, a, b) as move:
        hold.touch()
        try:
            # The source may not hear of it, since a held destination answers no new call.
            kill_both_vmms(move)
            wait_until(hold.read_text, "the attempt to end")
            await_the_failure(move)
            assert b.abandon(move.id).outcome == "unknown"
            assert [b.status(move.id).outcome, b.migrations()[0].outcome] == ["unknown"] * 2
        finally:
            hold.unlink()


def test_a_vm_that_has_lost_its_manager_gets_another_attempt(rig, a):
    address = loopback_address()
    b = rig.host(address, {"link.listen": address})
    vm = rig.vm(SMALL, flags=["--ticket", "7"])
    leaving, arriving = vm.boot(a), vm.expect(b)
    leaving.ask("steer", request=1, destination=b.name, max_downtime_ms=60_000)
    move = wait_until(a.migrations, "the move to begin")[0].id
    a.wait(move, lambda now: "manager" in now.waiting_for)
    arriving.process.signal(signal.SIGSTOP)
    wait_until(lambda: is_stopped(arriving.process), "the VMM to stop")
    kill(leaving, a)
    kill(arriving, b)
    now = a.wait(move, lambda now: now.outcome or now.waiting_for.startswith("retry"))
    assert not now.outcome
    second = vm.expect(b)
    a.retry(move)
    assert a.wait(move).outcome == b.wait(move).outcome == "completed"
    assert_healthy(second)


def stop(it):
    it.process.signal(signal.SIGSTOP)
    wait_until(lambda: is_stopped(it.process), "it to stop")


def let_it_describe_its_machine(vmm, host):
    """The stalled VMM answers that question, and stalls again before the next."""

    def is_queued(column):
        rows = subprocess.check_output(["ss", "-xH", "src", host.vmm_socket], text=True)
        return any(row.split()[column] != "0" for row in rows.splitlines())

    wait_until(lambda: is_queued(3), "the question")
    stop(host)
    vmm.process.signal(signal.SIGCONT)
    wait_until(lambda: is_queued(2), "the answer")
    stop(vmm)
    host.resume()


def test_an_attempt_that_has_just_begun_outlives_the_destinations_agent(rig, a, b):
    with Staged(rig, a, b) as move:
        kill_both(move)
        second = move.vm.expect(b)
        wait_until(lambda: b.vms()[move.vm.name].fence.why_none, "its first answers")
        stop(second)
        a.retry(move.id)
        let_it_describe_its_machine(second, b)
        wait_until(lambda: b.vms()[move.vm.name].state == "arriving", "the claim")
        wait_until(lambda: "to prepare" in b.status(move.id).waiting_for, "the VMM to be asked")
        move.cut_off()
        b.kill()
        second.process.signal(signal.SIGCONT)
        wait_until(lambda: procfs.descriptors(second.process.pid, "ledger"), "the ledger")
        b.start()
        b.wait(
            move.id,
            lambda now: "retry or abandon" not in now.waiting_for or not second.process.alive,
        )
        assert second.process.alive and not second.events("ended")
        move.go_on()
        assert a.wait(move.id).outcome == "completed"
        assert_healthy(second)


@pytest.mark.parametrize("first", ["was loaded", "was given the VM", "was to stay"])
def test_both_hosts_count_the_wait_for_a_retry_as_blackout(rig, a, b, first):
    with Staged(rig, a, b) as move:
        if first == "was loaded":
            kill_both(move)
        else:
            move.reach("loaded")
            stalled = move.leaving if first == "was to stay" else move.arriving
            stalled.process.signal(signal.SIGSTOP)
            wait_until(lambda: is_stopped(stalled.process), "the VMM to stop")
            if first == "was to stay":
                a.cancel(move.id)
            move.go_on()
            if first == "was given the VM":
                b.wait(move.id, lambda now: now.phase == "postcopy")
                kill(move.leaving, a)
            b.wait(move.id, lambda now: now.kept_in or first != "was to stay")
            stalled.process.kill()
            await_the_question(move)
        time.sleep(1)
        so_far_ms = a.status(move.id).blackout_ms
        assert so_far_ms > 1000
        assert_another_vmm_takes_it(move)
        blackout_ms = a.status(move.id).blackout_ms
        assert b.status(move.id).blackout_ms > max(so_far_ms, 0.99 * blackout_ms - 100)
        for host in (a, b):
            told = explain(host, move.id)
            steps = {part["cause"]: part["ms"] for part in told["blackout"]["parts"]}
            assert steps["earlier_attempts"] > 1000 and told["blackout"]["total_ms"] > so_far_ms
            assert not {gap["cause"] for gap in told["missing"]} & RESTARTS


@pytest.mark.parametrize("point", ["pause", "given-up"])
def test_both_hosts_count_the_absence_of_the_sources_agent_as_blackout(rig, a, b, point):
    with Staged(rig, a, b) as move:
        move.reach(point)
        a.kill()
        move.cut_off()
        time.sleep(1)
        a.start()
        move.assert_moves()
        assert min(host.status(move.id).blackout_ms for host in (a, b)) > 1000


def test_explain_says_when_the_source_has_lost_its_steps(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("postcopy")
        a.kill()
        shutil.rmtree(a.config["state_dir"])
        a.start()
        move.assert_moves()
        for host in (a, b):
            assert "source_steps" in {gap["cause"] for gap in explain(host, move.id)["missing"]}


def test_retry_is_refused_while_an_attempt_is_under_way(rig, a, b):
    with Staged(rig, a, b) as move:
        kill(move.reach("loaded").leaving, a)
        for host, why in [(a, "an attempt is under way"), (b, "this is the destination")]:
            with pytest.raises(ApiError, match=why):
                host.retry(move.id)


def test_no_attempt_begins_where_the_vm_has_run_since(rig, a, b):
    with Staged(rig, a, b) as move:
        kill_both(move)
        lose_the_destinations_notice(move)
        fresh, c = rig.vm(SMALL, name=move.vm.name), rig.host("c")
        fresh.boot(b), fresh.expect(c)
        assert b.wait(b.migrate(fresh.name, c).id).outcome == "completed"
        waiting = fresh.expect(b)
        a.retry(move.id)
        a.wait(move.id, lambda now: "has run on that host since" in now.waiting_for)
        assert not waiting.events("loaded")


def test_a_vm_that_has_run_at_the_destination_is_never_given_a_second_start(rig, a, b):
    with Staged(rig, a, b, SMALL_STORM) as move:
        kill(move.reach("postcopy").leaving, a)
        kill(move.arriving, b)
        second = move.vm.expect(b)
        move.go_on()
        assert a.wait(move.id).outcome == b.wait(move.id).outcome == "lost"
        assert not second.events("loaded")


def test_a_poisoned_page_at_the_destination_does_not_discard_the_only_copy(rig, a):
    b = rig.host("b", start=False)
    poison = rig.directory / "poison"
    shim = dict(POISON_WHEN=poison, POISON_BYTES=22 << 20, POISON_CODE=4, POISON_ARRIVING=1)
    b.agent_wrapper = preloading(rig, "poison_a_page.c", **shim)
    b.start()
    with Staged(rig, a, b, spec("22MiB", "2MiB", [QUERIES]), passes=0) as move:
        need_hugetlb(move.vm)
        kill(move.reach("loaded").leaving, a)
        poison.touch()
        maps = f"/proc/{b.process.pid}/maps"
        wait_until(lambda: " ---s " in open(maps).read(), "the poison")
        move.relay.hold(lambda frame: False)
        b.wait(move.id, lambda now: "memory error" in now.reason + now.waiting_for)
        assert b.stop() == 0
        b.agent_wrapper = []
        b.start()
        move.go_on()
        assert_another_vmm_takes_it(move)


@pytest.mark.parametrize("vmm", ["lives", "has died"])
@pytest.mark.parametrize("record", ["open", "closed"])
def test_a_vm_is_taken_back_from_a_destination_that_has_rebooted(rig, b, vmm, record):
    a = rig.host("a", {"migration.peer_timeout": "3s"})
    with Staged(rig, a, b) as move:
        move.reach("given-up")
        if vmm == "has died":
            kill(move.leaving, a)
        b.kill()
        move.arriving.process.kill()
        b.start()
        if record == "closed":
            assert b.abandon(move.id).outcome == "unknown"
        move.go_on()
        why = "take-back or abandon" if record == "closed" else "no record"
        a.wait(move.id, lambda now: why in now.waiting_for)
        take_back(move)
        if vmm == "has died":
            return assert_another_vmm_takes_it(move)
        assert move.leaving.ending() == "stayed"
        assert_runs_on(move.leaving)


def test_no_vm_is_taken_back_that_has_run_on_this_host_since(rig, b):
    a = rig.host("a", {"migration.peer_timeout": "3s"})
    with Staged(rig, a, b) as move:
        move.reach("given-up").relay.hold(lambda frame: False)
        move.relay.let_hear(destination=Stage.LOST)
        assert b.wait(move.id).outcome == "completed"
        move.cut_off()
        last = move.vm.expect(a)
        wait_until(lambda: b.vms()[move.vm.name].state == "running", "the VM to be free")
        assert a.wait(b.wait(b.migrate(move.vm.name, a).id).id).outcome == "completed"
        b.kill()

        def answer():
            said = a.cli("take-back", move.id, "--destination-is-powered-off")
            return "try again" not in said.stderr and said

        assert "this copy is stale" in wait_until(answer, "an answer", every=0.2).stderr
        assert not move.leaving.events("resumed")
        assert_healthy(last)


def test_an_attempt_that_returns_late_does_not_undo_an_arrival(rig, a):
    b = rig.host("b", {"local.reattach_time": "1s"})
    with Staged(rig, a, b) as move:
        move.reach("prepare").cut_off()
        move.arriving.process.signal(signal.SIGSTOP)
        wait_until(lambda: is_stopped(move.arriving.process), "the VMM to stop")
        b.kill()
        shutil.rmtree(b.config["state_dir"])
        b.start()
        second = move.vm.expect(b)
        move.go_on()
        assert a.wait(move.id).outcome == b.wait(move.id).outcome == "completed"
        move.arriving.process.signal(signal.SIGCONT)

        def has_ended():
            assert b.status(move.id).outcome == b.migrations()[-1].outcome == "completed"
            return move.arriving.events("ended")

        assert wait_until(has_ended, "the first VMM to be discarded")[0]["ending"] == "discarded"
        assert_healthy(second)


def overtake_a_loaded_attempt(move):
    """Its VMM is stalled. Returns that of a second attempt, which is held in postcopy."""
    a, b = move.a, move.b
    move.reach("loaded").relay.hold(lambda frame: False)
    a.wait(move.id, lambda now: now.remaining_bytes == 0)
    kill(move.leaving, a)
    move.arriving.process.signal(signal.SIGSTOP)
    wait_until(lambda: is_stopped(move.arriving.process), "the VMM to stop")
    b.kill()
    take_back(move)
    await_the_question(move)
    b.start()
    second = move.vm.expect(b)
    move.go_on()
    move.relay.hold(final_memory)
    a.retry(move.id)
    second.wait("resumed")
    return second


def test_an_attempt_that_returns_late_does_not_speak_for_one_that_may_have_run(rig):
    a, b = (rig.host(name, {"migration.peer_timeout": "3s"}) for name in "ab")
    with Staged(rig, a, b) as move:
        second = overtake_a_loaded_attempt(move)
        for part in (a, b, second.process):
            part.kill()
        b.start()
        move.arriving.process.signal(signal.SIGCONT)
        b.wait(move.id, lambda now: now.phase)
        assert "may be stale" in b.cli("take-over", move.id, "--source-is-powered-off").stderr
        kill(move.arriving, b)
        b.kill()
        b.start()
        assert not b.status(move.id).outcome


@pytest.mark.parametrize("disk", ["intact", "old"])
@pytest.mark.parametrize("failures", [1, 2])
def test_a_later_attempt_can_be_taken_over_though_the_disk_tells_of_the_first(
    rig, a, b, disk, failures
):
    state, old = b.config["state_dir"], rig.directory / "old"
    with Staged(rig, a, b) as move:
        move.reach("loaded")
        shutil.copytree(state, old)
        kill(move.leaving, a)
        await_the_news(move.relay)
        kill(move.arriving, b)
        move.go_on()
        await_the_question(move)
        if failures == 2:
            a.retry(move.id)
            await_the_question(move, "no VMM is waiting")
            move.relay.cut()  # It is about to hold that failure back from any lane that is left.
        second = move.vm.expect(b)
        move.relay.let_hear(source=Stage.PAUSED, destination=Stage.PAUSED)
        a.retry(move.id)
        second.wait("loaded")
        await_the_handover(move.relay)
        b.wait(move.id, lambda now: now.remaining_bytes == 0)
        a.kill(), a.kill_keepers(), b.kill()
        if disk == "old":
            shutil.rmtree(state)
            shutil.copytree(old, state)
        b.config["migration.peer_timeout"] = "100ms"
        b.start()

        def is_taken_over():
            return b.cli("take-over", move.id, "--source-is-powered-off").returncode == 0

        wait_until(is_taken_over, "the take-over", every=0.5)
        assert b.wait(move.id).outcome == "completed"
        assert_healthy(second)


@pytest.mark.parametrize("disk", ["old", "empty"])
@pytest.mark.parametrize("noted", ["whole", "in short"])
def test_no_attempt_is_taken_over_after_a_later_one_that_the_disk_lacks(rig, disk, noted):
    a, b = (rig.host(name, {"migration.peer_timeout": "3s"}) for name in "ab")
    state, old = b.config["state_dir"], rig.directory / "old"
    with Staged(rig, a, b) as move:
        move.reach("loaded")
        shutil.copytree(state, old)
        kill(move.leaving, a)
        await_the_news(move.relay)
        kill(move.arriving, b)
        move.go_on()
        await_the_question(move)
        second = move.vm.expect(b)
        move.relay.let_hear(source=Stage.PAUSED, destination=Stage.PAUSED)
        a.retry(move.id)
        second.wait("loaded")
        await_the_handover(move.relay)
        for host in (a, b):
            host.wait(move.id, lambda now: now.remaining_bytes == 0)
        second.process.signal(signal.SIGSTOP)
        wait_until(lambda: is_stopped(second.process), "the VMM to stop")
        b.kill()
        take_back(move)
        await_the_question(move)
        b.start()
        third = move.vm.expect(b)
        move.go_on()
        a.retry(move.id)
        assert a.wait(move.id).outcome == b.wait(move.id).outcome == "completed"

        for part in (a, b, third.process):
            part.kill()
        shutil.rmtree(state)
        if disk == "old":
            shutil.copytree(old, state)
        if noted == "in short":  # As by 17adea34, or in a full /run.
            text = os.readlink(link := f"{b.vmm_socket}.shown/{move.id}")
            os.unlink(link), os.symlink(re.sub('"[0-9a-f]+"', '""', text), link)
        b.start()
        attached = b.log.read_text().count('"VMM attached"')
        second.process.signal(signal.SIGCONT)
        # The noted ending of the later attempt has a phase too, so the list alone does not tell.
        wait_until(lambda: b.log.read_text().count('"VMM attached"') > attached, "its admission")
        if noted == "whole":
            assert second.ending() == "discarded"
        else:
            wait_until(
                lambda: b.vms() and any(one.phase for one in b.migrations()), "the VMM to attach"
            )
        refusal = b.cli("take-over", move.id, "--source-is-powered-off")
        assert ("has already ended" if noted == "whole" else "may be stale") in refusal.stderr


@pytest.mark.parametrize("returns", ["in postcopy", "after its loss"])
def test_a_loaded_attempt_that_returns_late_is_discarded(rig, b, returns):
    a = rig.host("a", {"migration.peer_timeout": "3s"})
    with Staged(rig, a, b) as move:
        second = overtake_a_loaded_attempt(move)
        if returns == "after its loss":
            second.process.kill()
            assert b.wait(move.id).outcome == "lost"
        move.arriving.process.signal(signal.SIGCONT)
        assert move.arriving.ending() == "discarded" and not move.arriving.events("resumed")
        move.go_on()
        truth = "lost" if returns == "after its loss" else "completed"
        assert a.wait(move.id).outcome == b.wait(move.id).outcome == truth


def test_a_false_word_starts_no_second_attempt_beside_one_that_runs(rig, b):
    a = rig.host("a", {"migration.peer_timeout": "3s"})
    with Staged(rig, a, b, SMALL_STORM) as move:
        kill(move.reach("given-up").leaving, a)
        move.relay.let_hear(source=Stage.PAUSED, destination=Stage.LOST)
        move.arriving.wait("resumed")
        move.cut_off()
        second = move.vm.expect(b)
        take_back(move)
        await_the_question(move)
        move.go_on()
        a.retry(move.id)
        assert a.wait(move.id).outcome == "completed"
        assert_healthy(move.arriving)
        assert not second.events("loaded")


@pytest.mark.parametrize("at", ["source", "destination"])
def test_a_vm_is_not_abandoned_for_a_moments_silence(rig, a, b, at):
    vm = rig.vm(spec("16MiB", "4KiB", groups=[]))
    _, arriving = vm.boot(a), vm.expect(b)
    move = a.migrate(vm.name, b, 0, max_rate_gbit=0.001)
    arriving.wait("resumed")
    here, there = (a, b) if at == "source" else (b, a)
    since = time.monotonic()
    there.kill()

    def is_accepted():
        return here.cli("abandon", move.id, "--yes").returncode == 0

    wait_until(is_accepted, "the abandon", every=0.1)
    assert time.monotonic() - since >= 5
    # Most of it was never sent, so the source knows too.
    assert here.wait(move.id).outcome == "lost"


def test_a_vmm_that_cannot_load_makes_way_though_the_vm_has_a_manager(rig, a):
    address = loopback_address()
    b = rig.host(address, {"link.listen": address})
    vm = rig.vm(SMALL, flags=["--ticket", "7"])
    leaving, arriving = vm.boot(a), vm.expect(b)
    arriving.hold("load")
    leaving.ask("steer", request=1, destination=b.name, max_downtime_ms=60_000)
    arriving.wait("held")
    move = a.migrations()[0].id
    kill(leaving, a)
    arriving.ask("release", fail=True)
    b.wait(move, lambda now: "keeps failing" in now.waiting_for)
    second = vm.expect(b)
    assert arriving.ending() == "discarded"
    a.wait(move, lambda now: now.waiting_for.startswith("retry or abandon"))
    a.retry(move)
    assert a.wait(move).outcome == "completed"
    assert_healthy(second)
