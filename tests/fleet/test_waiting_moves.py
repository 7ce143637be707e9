"""A planner orders more moves than an agent copies at once."""

import pytest
from rig import wait_until
from support.fleets import start_fleet

pytestmark = pytest.mark.heavy


def test_a_move_that_waits_for_its_turn_does_not_begin_once_its_destination_is_cordoned(rig):
    # No move ends in the test's time.
    crawling = {"link.max_rate": "1Mbit"}
    plane, a, b = start_fleet(rig, {"a": ["one", "two", "three"], "b": []}, a=crawling)
    plane.ask("drain", "a", "--detach")

    def find_waiting():
        moves = a.host.migrations()
        is_settled = sum(it.transferred_bytes > 0 for it in moves) == 2
        return is_settled and [it.vm for it in moves if it.awaits_turn]

    (waiting,) = wait_until(find_waiting, "a move to wait", every=0.1)
    plane.ask("cordon", "b")

    def endings():
        return {it.vm: it.outcome for it in a.host.migrations() if it.outcome}

    assert wait_until(endings, "an ending", every=0.1) == {waiting: "cancelled"}
    assert waiting in a.vmms.needed()
