"""Disks with a key."""

import os

import pytest
from rig.units import MiB
from support.counting import Counting
from support.images import SECRET, create_with_secret, move

pytestmark = pytest.mark.heavy


def test_a_luks_disk_moves_after_its_volume_has_been_extended(rig, a, b, qemu):
    file = rig.directory / "volume"
    create_with_secret(file, "luks", "key-secret=key,iter-time=10", "16M")
    options = "-object", SECRET, "-drive", f"file={file},format=luks,if=virtio,key-secret=key"
    Counting(rig, a, qemu, *options).await_counting()
    os.truncate(file, 64 * MiB)
    arriving = Counting(rig, b, qemu, *options, incoming=True)
    assert move(a, b) == "completed"
    arriving.await_counting()
