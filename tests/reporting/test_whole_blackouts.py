"""A blackout that is shown lasts until the VM runs again, however long its VMM takes for that."""

import re
import signal
import time

import pytest
from libvirt import Cloud
from qemu.versions import QEMU
from support.counting import Counting
from support.fence.basics import moved
from support.handover.last_word import stall
from support.libvirt.basics import booted
from support.libvirt.handover import both_copies_paused
from support.libvirt.second_attempt import kill
from support.released import install
from support.reporting.explain import explain
from support.staging import SMALL, Staged

pytestmark = pytest.mark.heavy
SLOW_S = 2


def assert_is_whole(migration):
    assert migration.blackout_ms >= SLOW_S * 1000


@pytest.mark.parametrize("side", ["a", "b"])
def test_a_slow_resume_at_the_destination_counts(rig, a, b, side):
    with Staged(rig, a, b) as move:
        move.reach("resume").relay.release()
        time.sleep(SLOW_S)
        assert not move.arriving.events("resumed")
        move.assert_moves()
        assert_is_whole((a if side == "a" else b).wait(move.id))


def test_until_the_vm_runs_the_source_says_at_least(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("resume").relay.release()
        a.wait(move.id, lambda now: now.blackout_is_at_least)
        assert re.search(r"blackout +at least \d", a.cli("status", move.id).stdout)
        move.assert_moves()
        assert not a.wait(move.id).blackout_is_at_least


def test_a_released_destination_leaves_the_source_no_short_figure_either(rig, a, b, programs):
    install(b, programs["released"])
    b.start()
    with Staged(rig, a, b) as move:
        move.reach("resume").relay.release()
        time.sleep(SLOW_S)
        move.assert_moves()
        ended = a.wait(move.id)
        assert ended.blackout_is_at_least or ended.blackout_ms >= SLOW_S * 1000


def test_status_and_explain_give_a_qemu_one_blackout_on_both_hosts(rig, a, b):
    """QEMU takes long to get ready, while its guest runs on."""
    Counting(rig, a, QEMU)
    Counting(rig, b, QEMU, incoming=True)
    a.migrate("db1", b)
    figures = [host.wait("db1").blackout_ms for host in (a, b)]
    for host, figure in zip((a, b), figures):
        blackout = explain(host, "db1")["blackout"]
        steps = {part["cause"]: part["ms"] for part in blackout["parts"]}
        assert steps.pop("vmm_prepare") > 0
        assert blackout["total_ms"] == pytest.approx(figure) == sum(steps.values())
    # The destination tells the source its figure, so no two clocks are compared.
    assert figures[0] == pytest.approx(figures[1], abs=0.001)


@pytest.mark.parametrize("slow", ["cancel", "resume"])
def test_and_one_at_the_source_after_a_cancel(rig, a, b, slow):
    """A slow cancel is the control."""
    with Staged(rig, a, b) as move:
        stall(move.reach("loaded").leaving)
        time.sleep(SLOW_S if slow == "cancel" else 0)
        a.cancel(move.id)
        time.sleep(SLOW_S if slow == "resume" else 0)
        move.leaving.process.signal(signal.SIGCONT)
        assert_is_whole(move.assert_stays("cancelled"))
        there = b.wait(move.id)
        assert there.blackout_is_unknown and not there.blackout_ms


def test_both_hosts_give_one_figure(rig, a, b):
    """The destination's was too short in a third of such moves, and the source's was not."""
    (vm := rig.vm(SMALL)).boot(a)
    for source, destination in [(a, b), (b, a)] * 10:
        moved(vm, source, destination)
        figures = [host.wait(vm.name).blackout_ms for host in (a, b)]
        assert figures[0] == pytest.approx(figures[1], abs=0.001)


def test_a_domain_that_libvirt_has_yet_to_start_again_gets_no_short_figure(rig):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    both_copies_paused(booted(cloud), alpha, beta)
    kill(beta)
    assert alpha.agent.wait("db1").outcome == "failed"
    assert alpha.agent.vms()["db1"].paused
    assert re.search(r"blackout +at least \d", alpha.agent.cli("status", "db1").stdout)
