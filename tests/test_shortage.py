"""Running out of something, or an error on a VMM's socket, costs time or a move, and never a VM."""

import pytest
from fake_vmm import END, LOAD, PAUSE, RESUME, FakeVmm
from rig import shortage, wait_until
from staging import POINTS, Staged
from test_hostile_vmm import CONTENT, fakes


def test_a_source_that_cannot_take_the_state_leaves_the_vm_running(rig, a, b):
    with Staged(rig, a, b) as staged:
        staged.reach("pause")
        with shortage.descriptors(a.process):
            staged.release_guest()
            staged.leaving.wait("ended")
        assert "RLIMIT_NOFILE" in staged.assert_stays("failed").reason


@pytest.mark.parametrize("side", ["source", "destination"])
@pytest.mark.parametrize("point", POINTS)
def test_a_vmm_whose_connection_breaks_attaches_again_and_carries_on(rig, a, b, point, side):
    with Staged(rig, a, b) as staged:
        staged.reach(point)
        host, guest = (a, staged.leaving) if side == "source" else (b, staged.arriving)
        shortage.break_connection(guest.process, host.vmm_socket)
        wait_until(lambda: "VMM attached again" in host.log.read_text(), "the VMM to return")
        if (side, point) in [("source", "pause"), ("destination", "load")]:
            assert "connection broke" in staged.assert_stays("failed").reason
        else:
            staged.assert_moves()


@pytest.mark.parametrize("side, command", [("source", PAUSE), ("destination", LOAD)])
def test_a_truncated_reply_fails_its_command(rig, a, b, side, command):
    vmm = FakeVmm(CONTENT, incoming=side == "destination", truncates=[command])
    with fakes(a, b, **{"leaving" if side == "source" else "arriving": vmm}) as (_, vmms):
        ended = a.wait("fake")
        assert ended.outcome == "failed" and "malformed" in ended.reason
        assert RESUME in vmms["source"].commands and a.vms()["fake"].state == "running"


def test_a_truncated_reply_after_the_handover_is_asked_for_again(rig, a, b):
    vmm = FakeVmm(bytes(len(CONTENT)), incoming=True, truncates=[RESUME, RESUME, END])
    with fakes(a, b, arriving=vmm):
        assert a.wait("fake").outcome == "completed"
    assert vmm.commands.count(RESUME) == 3 and vmm.read() == CONTENT
