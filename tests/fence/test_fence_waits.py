"""A copy that waits at the fence, and never runs, costs the others nothing."""

import subprocess

import pytest
from qemu.versions import QEMU
from rig import wait_until
from support.fence.basics import on_storage
from support.fence.waits import await_hang
from support.fenced import end, loaded
from support.fleets import happens
from support.shims import c_vmm, library
from support.wire import Stage

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("trouble", ["hanging", "frozen"])
def test_a_vmm_that_detaches_there_is_not_resumed(rig, a, b, relay, monkeypatch, trouble):
    (image := rig.directory / "disk").touch()
    switch, start = rig.directory / "trouble", c_vmm(rig, "locking_vmm.c")
    (leaving := start(a.vmm_socket, "boot", image, "1")).wait("ready")
    with monkeypatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library(rig, "troubled_storage.c")))
        for name, value in dict(STORAGE=image, TROUBLE=trouble, TROUBLE_WHILE=switch).items():
            patch.setenv(name, str(value))
        (arriving := start(b.vmm_socket, "incoming", image, "1")).wait("ready")
    relay.let_hear(source=Stage.COPYING)
    move = a.migrate("small", relay, 1).id
    wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the VM to be loaded")
    switch.touch()
    relay.release()
    await_hang(switch)
    arriving.ask("detach")
    a.wait(move, lambda now: "here to resume the VM" in now.waiting_for)
    switch.unlink()
    now = a.wait(move, lambda now: now.outcome or "is stale" in now.waiting_for)
    assert now.outcome == "failed" and not now.still_paused
    leaving.wait("resumed")
    assert not happens(lambda: arriving.events("resumed") + arriving.events("locked out"), 0.5)


def test_a_qemu_that_is_killed_at_its_second_disk_has_not_marked_the_first(rig, a, b):
    options = []
    for name in "first", "second":
        image = rig.directory / f"{name}.qcow2"
        subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", image, "1M"], check=True)
        options += ["-drive", f"file={image},if=virtio"]
    switch = on_storage(rig, image, b, "frozen")
    with loaded(rig, a, b, QEMU, options) as (leaving, arriving, move, relay):
        switch.touch()
        relay.release()
        await_hang(switch)
        end(arriving)
        ended = a.wait(move)
        assert ended.outcome == "failed" and not ended.still_paused
        leaving.await_counting()
