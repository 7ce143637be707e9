"""What `list --vms` and `check` say of a VM that other hosts cannot fence."""

import pytest
from qemu.versions import QEMU
from rig import wait_until
from support.counting import Counting
from support.fenced import why_no_fence

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("has_directory", [False, True])
def test_a_local_disk_is_named_before_the_vm_has_moved(rig, a, disk, monkeypatch, has_directory):
    if has_directory:
        monkeypatch.setenv("PAGEFERRY_FENCE", str(rig.directory))
    (vm := Counting(rig, a, QEMU, *disk)).await_counting()
    assert why_no_fence(a, "db1") == ""
    vm.monitor.execute("stop")
    wait_until(lambda: a.vms()["db1"].paused, "the agent to have QEMU's facts")
    warning = f"unless this one exports its local disk {rig.directory}/disk.qcow2"
    assert (warning in a.cli("list", "--vms").stdout) != has_directory
    assert (warning in a.cli("check").stdout) != has_directory


def test_a_disk_that_is_no_file_is_not_called_missing(rig, a):
    Counting(rig, a, QEMU, "-drive", "driver=null-co,size=1M,if=virtio")
    reason = "it has a disk by null-co, and only files and RBD images can keep a mark"
    assert why_no_fence(a, "db1") == reason
