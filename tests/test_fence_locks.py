"""The fence beside other locks on its files, and other VMs on its images."""

import pytest
from fleets import happens
from rig import wait_until
from shims import c_vmm
from staging import SMALL, Staged
from test_fence import assert_never_runs, end, on_storage
from test_fence_waits import await_hang
from test_stale_copies import load_all_unheard
from wire import Stage

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("outcome", ["completed", "cancelled"])
def test_a_vmm_may_lock_its_whole_image_as_it_resumes(rig, a, b, relay, outcome):
    (image := rig.directory / "disk").touch()
    start = c_vmm(rig, "locking_vmm.c")
    (leaving := start(a.vmm_socket, "boot", image, "0")).wait("ready")
    (arriving := start(b.vmm_socket, "incoming", image, "0")).wait("ready")
    relay.let_hear(source=Stage.COPYING)
    move = a.migrate("small", relay, 1).id
    wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the VM to be loaded")
    relay.release() if outcome == "completed" else a.cancel(move)
    owner = arriving if outcome == "completed" else leaving
    wait_until(lambda: owner.events("resumed") or owner.events("locked out")[1:], "the resume")
    assert owner.events("resumed") and a.wait(move).outcome == outcome


def test_vms_that_share_an_image_do_not_undo_each_others_marks(rig, a, b, monkeypatch):
    (image := rig.directory / "disk").touch()
    monkeypatch.setenv("PAGEFERRY_GUEST_DISK", str(image))
    c, d = rig.host("c"), rig.host("d")
    switch = on_storage(rig, image, d, "frozen")
    (partner := rig.vm(SMALL, name="partner")).boot(d)
    partner.expect(c)
    with Staged(rig, a, b) as move:
        load_all_unheard(move)
        switch.touch()
        partners_move = d.migrate("partner", c, 1).id
        await_hang(switch)
        fresh = rig.vm(SMALL, name=move.vm.name).spawn(c)
        assert not happens(lambda: fresh.events("ready"), 1), "it has not waited for its turn"
        switch.unlink()
        fresh.wait("ready")
        end(fresh)
        assert d.wait(partners_move).outcome == "completed"
        move.go_on()
        assert_never_runs(move, b, move.arriving)
