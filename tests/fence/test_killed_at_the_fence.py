"""A VMM that is killed or detaches as it waits for the fence, after a save or before a load."""

import pytest
from qemu.versions import QEMU
from support import assert_healthy, shims
from support.counting import Counting
from support.fence.basics import on_storage
from support.fence.waits import await_hang
from support.fenced import end
from support.fleets import happens
from support.handover.second_attempt import await_the_question
from support.staging import Staged, restart

pytestmark = pytest.mark.heavy


@pytest.fixture
def freeze(rig, a, monkeypatch):
    """The source's writes to the fence hang while this file exists."""
    (folder := rig.directory / "fence").mkdir()
    monkeypatch.setenv("PAGEFERRY_FENCE", str(folder))
    return on_storage(rig, folder, a, "frozen")


@pytest.mark.parametrize("meanwhile", ["nothing", "a cancel", "no agent", "a detour"])
def test_the_vm_waits_for_a_retry(rig, a, b, freeze, meanwhile):
    with Staged(rig, a, b) as move:
        move.reach("pause")
        freeze.touch()
        move.go_on()
        move.leaving.wait("saved")
        await_hang(freeze)
        if meanwhile == "a cancel":
            a.cancel(move.id)
        if meanwhile == "no agent":
            a.kill()
        end(move.leaving)
        if meanwhile == "no agent":
            restart(a)
        await_the_question(move, "no fence guards it")
        assert not move.arriving.events("loaded")
        to, arriving = b, move.arriving
        if meanwhile in ("a cancel", "a detour"):
            end(arriving)
            to = rig.host("c") if meanwhile == "a detour" else b
            arriving = move.vm.expect(to)
        a.retry(move.id, None if to is b else to)
        assert a.wait(move.id).outcome == to.wait(move.id).outcome == "completed"
        assert_healthy(arriving)


def test_so_does_one_of_qemu(rig, a, b, freeze):
    trouble = dict(STORAGE=rig.directory / "fence", TROUBLE="frozen", TROUBLE_WHILE=freeze)
    a.wrapper = shims.preloading(rig, "trouble_after_the_save.c", **trouble)
    leaving, arriving = Counting(rig, a, QEMU), Counting(rig, b, QEMU, incoming=True)
    leaving.await_counting()
    move = a.migrate("db1", b, precopy_passes=1).id
    await_hang(freeze)
    end(leaving)
    a.wait(move, lambda now: "no fence guards it" in now.waiting_for)
    a.retry(move)
    assert a.wait(move).outcome == b.wait(move).outcome == "completed"
    arriving.await_counting()


def test_a_vmm_that_has_detached_is_given_nothing_to_load(rig, a, b, freeze, monkeypatch):
    start, switch = shims.c_vmm(rig, "detaching_vmm.c"), rig.directory / "trouble"
    start(a.vmm_socket, "boot").wait("ready")
    trouble = dict(STORAGE=rig.directory / "fence", TROUBLE="hanging", TROUBLE_WHILE=switch)
    trouble["LD_PRELOAD"] = shims.library(rig, "troubled_storage.c")
    with monkeypatch.context() as patch:
        for name, value in trouble.items():
            patch.setenv(name, str(value))
        (arriving := start(b.vmm_socket, "incoming")).wait("ready")
    switch.touch()
    move = a.migrate("small", b, 1).id
    await_hang(switch)
    a.pause()  # Once it has resumed the VM, the fence refuses the load anyway.
    arriving.ask("detach")
    switch.unlink()
    assert not happens(lambda: arriving.events("loaded"), 0.5)
    a.resume()
    assert a.wait(move).outcome == "failed"
