"""A host boots no VM that it has just handed over, though it shares no storage with the other."""

import contextlib
import signal
import subprocess

import pytest
from libvirt import Cloud, VirshError
from qemu.versions import QEMU
from rig import RigError, wait_until
from support import assert_healthy, assert_runs_on, is_stopped, spec
from support.boot_guard.boots_after_the_handover import lose_the_ledger
from support.boots import boot, boot_on_an_operators_word
from support.counting import Counting
from support.fence.basics import moved
from support.fenced import end
from support.handover.last_word import stall
from support.handover.second_attempt import await_the_question, kill
from support.libvirt.basics import booted, switched_over
from support.relay import Relay
from support.staging import SMALL, Staged, restart
from support.wire import Lane, Purpose, Stage, Where, Whereabouts, hello_for

pytestmark = pytest.mark.heavy


def assert_is_refused(rig, move, why="has been handed over"):
    with pytest.raises(RigError, match=why):
        boot(rig, move, move.a)


@pytest.mark.parametrize("agent", ["runs", "is down", "has restarted"])
@pytest.mark.parametrize("point", ["given-up", "postcopy"])
def test_a_supervisors_restart_is_refused(rig, a, b, point, agent):
    with Staged(rig, a, b) as move:
        kill(move.reach(point).leaving, a)
        if agent != "runs":
            a.kill()
        if agent == "has restarted":
            restart(a)
        assert_is_refused(rig, move)
        if agent == "is down":
            restart(a)
        move.go_on()
        assert a.wait(move.id).outcome == b.wait(move.id).outcome == "completed"
        assert_healthy(move.arriving)


def test_also_beside_an_agent_that_does_not_answer(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("given-up")
        stall(a)
        move.leaving.process.kill()
        move.leaving.process.wait()
        assert_is_refused(rig, move)
        a.resume()
        move.go_on()
        assert b.wait(move.id).outcome == "completed"


@pytest.mark.parametrize("how", ["the keeper dies", "the host reboots"])
def test_also_once_nothing_is_left_of_the_vm_here(rig, a, b, how):
    with Staged(rig, a, b) as move:
        lose_the_ledger(move.reach("postcopy"), how)
        assert_is_refused(rig, move, "has moved to b and runs there")
        kill(move.arriving, b)
        assert_runs_on(boot_on_an_operators_word(rig, move, a))


@pytest.mark.parametrize("destination", ["has not run it", "is down", "does not answer"])
def test_but_then_only_on_the_destinations_word(rig, a, b, destination):
    with Staged(rig, a, b) as move:
        move.reach("precopy" if destination == "has not run it" else "postcopy")
        lose_the_ledger(move, "the host reboots")
        if destination != "has not run it":
            b.kill() if destination == "is down" else stall(b)
        start = boot if destination == "has not run it" else boot_on_an_operators_word
        assert_runs_on(start(rig, move, a))
        if destination == "does not answer":
            b.resume()


@pytest.mark.parametrize("vmm", ["is stopped", "has heard"])
def test_an_abandoned_vm_boots_only_once_its_vmm_has_discarded_it(rig, a, b, vmm):
    with Staged(rig, a, b) as move:
        lose_the_ledger(move.reach("postcopy"), "the keeper dies")
        move.arriving.process.signal(signal.SIGSTOP)
        wait_until(lambda: is_stopped(move.arriving.process), "the VMM to stop")
        wait_until(lambda: b.cli("abandon", move.id, "--yes").returncode == 0, "the order", every=1)
        assert b.wait(move.id).outcome == "lost"
        if vmm == "is stopped":
            question = hello_for(move.vm, id=1, epoch=2**64 - 1, purpose=Purpose.DRY_RUN)
            question = question._replace(lane=0, may_begin=False, only_asks=True)
            said = Lane.dial(b, a.config, question).expect(Whereabouts)
            assert said.kind == Where.NOT_YET and b"has yet to discard it" in said.why
            assert_is_refused(rig, move, "was sent to b, which has not ruled that out")
        move.arriving.process.signal(signal.SIGCONT)
        wait_until(lambda: move.vm.name not in b.vms(), "the VMM to exit")
        start = boot_on_an_operators_word if vmm == "is stopped" else boot
        assert_runs_on(start(rig, move, a))


def test_nor_does_libvirt_start_such_a_domain(rig):
    """Its disk is a copy, which stands for storage on which nothing is locked."""
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    domain = booted(cloud)
    domain.fields["disk"] = domain.disk.with_name("twin.qcow2")
    subprocess.run(["cp", "-a", domain.disk, domain.fields["disk"]], check=True)
    switched_over(domain, alpha, beta, "--postcopy-bandwidth", "1")
    wait_until(lambda: beta.state("db1") == "running (post-copy)", "postcopy")
    alpha.kill_qemu("db1")
    wait_until(lambda: "db1" not in alpha.virsh("list", "--all"), "libvirt to notice")
    with pytest.raises(VirshError, match="has been handed over"):
        alpha.virsh("create", domain.xml())
    stall(alpha.agent)  # So it has yet to start the next keeper.
    try:
        alpha.agent.kill_keepers()
        with pytest.raises(VirshError, match="has been handed over"):
            alpha.virsh("create", domain.xml())
    finally:
        alpha.agent.resume()


def test_a_refused_qemu_leaves_the_disks_to_the_vm(rig, a, b, disk):
    leaving, arriving = Counting(rig, a, QEMU, *disk), Counting(rig, b, QEMU, *disk, incoming=True)
    leaving.await_counting()
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.PAUSED, destination=Stage.PAUSED)
        move = a.migrate("db1", relay, precopy_passes=1).id
        wait_until(lambda: relay.source_stage == Stage.HANDED_OVER, "the handover")
        kill(leaving, a)
        assert leaving.start_again().wait() != 0
        assert "has been handed over" in leaving.log.read_text()
        relay.release()
        assert a.cli("status", "--watch", move).returncode == 0
    arriving.await_counting()


def test_the_vm_boots_once_its_move_is_abandoned(rig, b):
    a = rig.host("a", {"migration.peer_timeout": "2s"})
    with Staged(rig, a, b) as move:
        kill(move.reach("postcopy").leaving, a)
        b.kill()
        move.arriving.process.kill()
        assert_is_refused(rig, move, f"abandon {move.id}")
        wait_until(lambda: a.cli("abandon", move.id, "--yes").returncode == 0, "it", every=0.2)
        a.wait(move.id)
        assert_runs_on(boot_on_an_operators_word(rig, move, a))


def test_or_once_the_destination_has_failed_to_run_it(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("given-up").cut_off()
        kill(move.leaving, a)
        kill(move.arriving, b)
        move.go_on()
        await_the_question(move)
        a.abandon(move.id)
        assert a.wait(move.id).outcome == "lost"
        assert_runs_on(boot(rig, move, a))


@pytest.mark.parametrize("vmm", ["was killed", "has exited"])
def test_a_supervisor_that_keeps_trying_is_refused_after_the_move_too(rig, a, b, vmm):
    with Staged(rig, a, b) as move:
        move.reach("postcopy")
        if vmm == "was killed":
            kill(move.leaving, a)
        move.go_on()
        assert a.wait(move.id).outcome == "completed"
        assert_is_refused(rig, move, "has moved to b and runs there")
        assert_healthy(move.arriving)


def test_and_after_its_agent_has_restarted(rig, a, b):
    (vm := rig.vm(SMALL)).boot(a)
    there = moved(vm, a, b)
    a.kill()
    restart(a)
    with pytest.raises(RigError, match="has moved to b and runs there"):
        rig.vm(SMALL, name=vm.name).boot(a)
    kill(there, b)
    with pytest.raises(RigError, match="a boot has been refused here since"):
        rig.vm(SMALL, name=vm.name).boot(a)
    a.forget_departure(vm.name)
    assert_runs_on(rig.vm(SMALL, name=vm.name).boot(a))


def test_a_vm_that_was_rightly_booted_since_attaches_to_the_next_agent(rig, a, b):
    (vm := rig.vm(SMALL)).boot(a)
    end(moved(vm, a, b))
    wait_until(lambda: not b.vms(), "the VMM to go")
    booted_again = rig.vm(SMALL, name=vm.name).boot(a)
    assert b.cli("abandon", vm.name, "--not-running-elsewhere").returncode == 0
    rig.vm(spec("32MiB", "4KiB"), name=vm.name).boot(b)
    a.kill()
    a.start()
    wait_until(lambda: vm.name in a.vms(), "the VMM to attach")
    assert_runs_on(booted_again)


def test_and_after_a_reboot_that_came_before_the_moves_end(rig, a, b):
    with Staged(rig, a, b) as move:
        lose_the_ledger(move.reach("finish"), "the host reboots")
        move.go_on()
        wait_until(lambda: a.status(move.id).outcome == "completed", "the source to have asked")
        assert_is_refused(rig, move, "has moved to b and runs there")
