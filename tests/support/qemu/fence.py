"""What test_qemu_fence.py shares with other tests."""


import pytest
from rig import wait_until
from support.counting import Counting
from support.fenced import drop_reservations


@pytest.fixture(params=["image", "directory"])
def fenced(request, rig, disk, monkeypatch):
    """QEMU's options for a VM with a fence."""
    if request.param == "image":
        return disk
    (rig.directory / "fence").mkdir()
    monkeypatch.setenv("PAGEFERRY_FENCE", str(rig.directory / "fence"))
    return []


def boot_and_shut_down(rig, qemu, options):
    drop_reservations()
    fresh = Counting(rig, rig.host("c"), qemu, *options)
    fresh.await_counting()
    fresh.process.signal(15)
    fresh.process.wait()


def move_on(rig, source, to, qemu, options):
    there = Counting(rig, to, qemu, *options, incoming=True)
    move = source.migrate("db1", to).id
    assert source.wait(move).outcome == to.wait(move).outcome == "completed"
    wait_until(lambda: not source.vms(), "the source's QEMU to exit")
    return there
