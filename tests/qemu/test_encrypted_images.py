"""Disks with a key."""

import os
import subprocess

import pytest
from rig import wait_until
from rig.units import MiB
from support.counting import Counting
from support.images import move

pytestmark = pytest.mark.heavy
SECRET = "secret,id=key,data=sesame"


def test_a_luks_disk_moves_after_its_volume_has_been_extended(rig, a, b, qemu):
    file = rig.directory / "volume"
    create = "qemu-img", "create", "-qfluks", "--object", SECRET, "-okey-secret=key,iter-time=10"
    # qemu-img gives up if the kernel's count of its CPU time is too coarse for its benchmark.
    wait_until(lambda: subprocess.call([*create, file, "16M"]) == 0, "qemu-img to make the image")
    options = "-object", SECRET, "-drive", f"file={file},format=luks,if=virtio,key-secret=key"
    Counting(rig, a, qemu, *options).await_counting()
    os.truncate(file, 64 * MiB)
    arriving = Counting(rig, b, qemu, *options, incoming=True)
    assert move(a, b) == "completed"
    arriving.await_counting()
