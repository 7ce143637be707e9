"""A migration that is slow to begin holds up no other."""

import pytest
from rig import wait_until
from support.service.library_contract import host_that_holds
from support.staging import SMALL, Staged

pytestmark = pytest.mark.heavy


def test_cut_lanes_come_back_while_another_migration_is_built(rig, a):
    """The hold stands for a flood of offers of 16 TiB, each of which takes 95 ms to build."""
    b, hold = host_that_holds(rig, "b", "HOLD_LEDGER_WHILE")
    with Staged(rig, a, b) as move:
        c, other = rig.host("c"), rig.vm(SMALL)
        other.boot(c), other.expect(b)
        move.reach("postcopy").cut_off()
        hold.touch()
        c.migrate(other.name, b)
        wait_until(hold.read_text, "the offer to be taken up")
        move.go_on()
        try:
            wait_until(lambda: move.relay.lanes() or a.status(move.id).outcome, "the lanes")
        finally:
            hold.unlink()
        move.assert_moves()
        assert c.wait(other.name).outcome == "completed"
