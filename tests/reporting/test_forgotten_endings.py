"""A source whose disk has missed an ending works it out from the VM's later moves."""

import shutil

import pytest
from rig import wait_until
from support import ENDLESS
from support.handover.basics import fill
from support.handover.orders import await_rest
from support.relay import nothing
from support.staging import Staged


@pytest.mark.parametrize("taken_over", [False, True], ids=["waiting", "taken over"])
@pytest.mark.parametrize("note", ["kept", "lost"], ids=["noted", "not even noted"])
def test_a_later_move_shows_that_the_vm_stayed(rig, a, taken_over, note):
    b, c = rig.host("b", {"migration.peer_timeout": "2s"}), rig.host("c")
    with Staged(rig, a, b) as move:
        move.reach("loaded").relay.hold(nothing)
        b.wait(move.id, lambda now: now.remaining_bytes == 0)
        move.cut_off()
        fill(a.config["state_dir"], None)
        assert a.cli("cancel", move.id).returncode == 0
        await_rest(a, move.vm)
        move.vm.expect(c)
        a.wait(a.migrate(move.vm.name, c, ENDLESS).id, lambda now: now.phase == "precopy")
        if taken_over:
            order = "take-over", move.id, "--source-is-powered-off"
            wait_until(lambda: b.cli(*order).returncode == 0, "a false take-over", every=0.2)
        a.kill()
        if note == "lost":
            shutil.rmtree(f"{a.config['local.vmm_socket']}.shown")
        a.start()
        move.go_on()
        assert a.wait(move.id).outcome == "cancelled"
        if taken_over:
            wait_until(lambda: a.status(move.id).runs_twice, "the alarm")
        else:
            assert b.wait(move.id).outcome == "cancelled"
            assert move.arriving.ending() == "discarded"
