"""What test_fence_changes.py shares with other tests."""


import pytest
from qemu.versions import QEMU
from support.counting import Counting


def drive(image):
    return "-drive", f"file={image},if=virtio"


def snapshot(vm, new):
    vm.monitor.execute("blockdev-snapshot-sync", {"device": "virtio0", "snapshot-file": str(new)})


def assert_boot_is_refused(rig, host, *options):
    with pytest.raises(AssertionError):
        Counting(rig, host, QEMU, *options)
    assert "would run twice" in (rig.directory / f"qemu-on-{host.name}.log").read_text()
