"""A source never gives up the only copy of a VM, nor calls one lost that may not be."""

import shutil
import signal
import subprocess
import time

import pytest
from rig import shortage, wait_until
from support import assert_healthy
from support.handover.dead_vmm import await_the_answer
from support.staging import SMALL_STORM, Staged
from support.wire import Stage

pytestmark = [pytest.mark.heavy, pytest.mark.own_cores]


def kill_source_vmm(move):
    move.leaving.process.kill()
    wait_until(lambda: not move.a.vms(), "the source to notice")


def outcome_within(seconds, host, id):
    deadline = time.monotonic() + seconds
    while not host.status(id).outcome and time.monotonic() < deadline:
        time.sleep(0.05)
    return host.status(id).outcome


def test_restarting_the_source_agent_is_safe_after_its_vmm_has_died(rig, a, b):
    with Staged(rig, a, b, SMALL_STORM) as move:
        kill_source_vmm(move.reach("postcopy"))
        a.process.signal(signal.SIGTERM)
        try:
            a.process.wait(10)
        except subprocess.TimeoutExpired:
            a.kill()  # As systemd does.
        a.start()
        move.go_on()
        assert outcome_within(10, b, move.id) == "completed"
        assert_healthy(move.arriving)


def test_an_outage_at_the_pause_costs_only_time_though_the_source_vmm_dies(rig, a):
    b = rig.host("b", {"migration.peer_timeout": "1s"})
    with Staged(rig, a, b) as move:
        move.reach("precopy").relay.let_hear(destination=Stage.COPYING)
        move.reach("pause").cut_off()
        move.release_guest()
        await_the_answer(move)
        vmm = move.leaving.process
        wait_until(lambda: shortage.unread_bytes(vmm, a.vmm_socket)[1] == 0, "the agent to read it")
        kill_source_vmm(move)
        time.sleep(3)
        move.go_on()
        assert a.wait(move.id).outcome == b.wait(move.id).outcome == "completed"
        assert_healthy(move.arriving)


@pytest.mark.parametrize("mishap", ["dies", "refuses once"])
def test_a_second_vmm_can_take_a_vm_that_never_ran_in_the_first(rig, a, b, mishap):
    with Staged(rig, a, b) as move:
        kill_source_vmm(move.reach("state"))
        if mishap == "dies":
            move.arriving.process.kill()
        else:
            move.arriving.ask("on", point="load", action="fail")
            move.go_on()
            b.wait(move.id, lambda now: "keeps failing" in now.waiting_for)
            move.arriving.ask("on", point="load", action="none")
        second = move.vm.expect(b)
        move.go_on()
        a.wait(move.id, lambda now: now.waiting_for.startswith("retry or abandon"))
        a.retry(move.id)
        assert outcome_within(10, a, move.id) == "completed"
        assert_healthy(second if second.events("resumed") else move.arriving)


def test_a_source_does_not_call_a_vm_lost_that_has_arrived_and_moved_on(rig, a, b):
    c = rig.host("c")
    with Staged(rig, a, b) as move:
        move.reach("postcopy").relay.let_hear(source=move.relay.source_stage)
        move.reach("finish").cut_off()
        last = move.vm.expect(c)
        wait_until(lambda: b.vms()[move.vm.name].state == "running", "the VM to be free")
        assert b.wait(b.migrate(move.vm.name, c).id).outcome == "completed"
        move.arriving.process.wait()
        b.kill()
        shutil.rmtree(b.config["state_dir"])
        b.start()
        move.go_on()
        if not outcome_within(6, a, move.id):
            a.abandon(move.id)
        assert_healthy(last)
        assert a.wait(move.id).outcome != "lost"
