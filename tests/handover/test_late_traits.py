"""Machines are compared however late a VMM describes its own, and whatever has died since."""

import functools
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest
from fake_vmm import FakeVmm
from rig.units import MiB
from support import assert_moved, assert_runs_on
from support.fleets import happens
from support.handover.last_word import stall
from support.handover.second_attempt import await_the_question, kill_both
from support.staging import SMALL, Staged, restart

pytestmark = pytest.mark.heavy
RICH, POOR = "cpu=sse2 avx2", "cpu=sse2"
# Longer than an agent waits for a description at a time.
STALL_S = 2.5


def expect(vm, host, description):
    vm.command[vm.command.index("--describe") + 1] = description
    return vm.expect(host)


@pytest.mark.parametrize("there", [POOR, RICH])
def test_a_source_that_stalls_as_the_move_begins(rig, a, b, there):
    vm = rig.vm(SMALL, flags=["--describe", RICH])
    leaving, arriving = vm.boot(a), expect(vm, b, there)
    stall(leaving)
    move = a.migrate(vm.name, b).id
    assert not happens(lambda: a.status(move).outcome, STALL_S)
    leaving.process.signal(signal.SIGCONT)
    if there == RICH:
        assert_moved(vm, a, b, leaving, arriving)
    else:
        ended = a.wait(move)
        assert "would lack avx2" in ended.reason and not ended.transferred_bytes
        assert_runs_on(leaving)


@pytest.mark.parametrize("there", [POOR, RICH])
@pytest.mark.parametrize("is_a_dry_run", [False, True])
def test_a_destination_that_has_yet_to_answer(a, b, there, is_a_dry_run):
    def fits():
        if is_a_dry_run:
            return a.dry_run("fake", b).fits
        return a.wait(a.migrate("fake", b).id).outcome == "completed"

    leaving = FakeVmm(bytes(MiB), traits=RICH)
    arriving = FakeVmm(bytes(MiB), traits=there, incoming=True)
    arriving.may_describe.clear()
    assert leaving.attach(a) and arriving.attach(b)
    with ThreadPoolExecutor() as threads:
        answer = threads.submit(fits)
        is_early = happens(answer.done, STALL_S)
        arriving.may_describe.set()
    assert not is_early and answer.result() == (there == RICH)


def test_a_retry_by_the_next_agent_of_a_source_whose_vmm_has_died(rig, a, b, monkeypatch):
    monkeypatch.setattr(rig, "vm", functools.partial(rig.vm, flags=["--describe", RICH]))
    with Staged(rig, a, b) as move:
        kill_both(move)
        assert a.stop() == 0
        restart(a)
        await_the_question(move)
        poorer = expect(move.vm, c := rig.host("c"), POOR)
        a.retry(move.id, c)
        a.wait(move.id, lambda now: now.outcome or "would lack avx2" in now.waiting_for)
        assert not poorer.events("loaded")
        await_the_question(move)
        expect(move.vm, d := rig.host("d"), RICH)
        a.retry(move.id, d)
        assert a.wait(move.id).outcome == "completed"
