"""What test_fence_gaps.py shares with other tests."""

import subprocess

import pytest
from support.handover.second_attempt import await_the_news, kill


def leave_to_the_keeper(a, b, leaving, arriving, move, relay):
    kill(leaving, a)
    await_the_news(relay)
    kill(arriving, b)
    relay.release()
    a.wait(move, lambda now: now.waiting_for.startswith("retry or abandon"))
    return move


@pytest.fixture
def overlay(rig, disk):
    """QEMU's options for an image on top of `disk`."""
    top, base = rig.directory / "overlay.qcow2", rig.directory / "disk.qcow2"
    subprocess.run(["qemu-img", "create", "-qfqcow2", "-Fqcow2", "-b", base, top], check=True)
    return ["-drive", f"file={top},if=virtio"]
