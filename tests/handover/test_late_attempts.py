"""An attempt that returns late does not make the destination's phase fall."""

import signal

import pytest
from rig import wait_until
from support import is_stopped
from support.fleets import happens
from support.handover.second_attempt import await_the_question, kill, take_back
from support.staging import Staged

pytestmark = pytest.mark.heavy


def outlive_a_failed_retry(move):
    a, b = move.a, move.b
    move.reach("state").arriving.process.signal(signal.SIGSTOP)
    wait_until(lambda: is_stopped(move.arriving.process), "the VMM to stop")
    b.kill()
    kill(move.leaving, a)
    move.cut_off()
    take_back(move)
    await_the_question(move)
    b.start()
    move.go_on()
    a.retry(move.id)
    await_the_question(move, "no VMM is waiting")
    assert b.wait(move.id, lambda now: "retry or abandon" in now.waiting_for).phase == "handover"


@pytest.mark.parametrize("returns", [False, True])
def test_an_attempt_that_returns_late_shows_no_earlier_phase(rig, b, returns):
    a = rig.host("a", {"migration.peer_timeout": "3s"})
    with Staged(rig, a, b) as move:
        outlive_a_failed_retry(move)
        if returns:
            move.arriving.process.signal(signal.SIGCONT)
        assert not happens(lambda: b.status(move.id).phase != "handover", 3)


def test_an_attempt_that_returns_late_tells_no_ending_when_its_vmm_dies(rig, b):
    """The destination has heard, and had on its disk, that the source keeps the VM."""
    a = rig.host("a", {"migration.peer_timeout": "3s"})
    with Staged(rig, a, b) as move:
        outlive_a_failed_retry(move)
        move.arriving.process.signal(signal.SIGCONT)
        wait_until(lambda: b.vms() or not move.arriving.process.alive, "the VMM to attach")
        kill(move.arriving, b)
        assert not happens(lambda: b.status(move.id).outcome, 3)
