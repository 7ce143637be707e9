"""What test_other_destination.py shares with other tests."""

import signal

from rig import wait_until
from support import assert_healthy, is_stopped
from support.handover.second_attempt import await_the_question


def assert_arrives(move, at, vmm):
    ended = move.a.wait(move.id)
    assert (ended.outcome, ended.peer) == ("completed", at.name)
    assert at.wait(move.id).outcome == "completed"
    assert_healthy(vmm)
    assert not move.arriving.events("resumed")
    wait_until(lambda: not move.a.keepers(), "the keepers to leave")


def strand_a_loaded_copy(move):
    """Nobody's word is false: the move is cancelled unheard, and the VMM dies before it resumes."""
    move.reach("loaded").relay.hold(lambda frame: False)
    move.a.wait(move.id, lambda now: now.remaining_bytes == 0)
    move.cut_off()
    move.leaving.process.signal(signal.SIGSTOP)
    wait_until(lambda: is_stopped(move.leaving.process), "the VMM to stop")
    move.a.cancel(move.id)
    move.leaving.process.kill()
    await_the_question(move)
