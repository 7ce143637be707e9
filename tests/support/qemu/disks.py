"""What test_qemu_disks.py shares with other tests."""

import subprocess

import pytest
from rig import RigError, wait_until
from rig.process import Process
from support.images import REFUSAL


def assert_refuses(vm, command, arguments=None):
    with pytest.raises(RigError, match=REFUSAL):
        vm.monitor.execute(command, arguments)


def without_locks(rig, file):
    """Shared storage on which one host cannot lock another out, as with iSCSI, a SAN or Ceph."""
    subprocess.run(["truncate", "-s", "64M", file], check=True)  # NBD cannot grow a file.
    socket = rig.directory / "storage.sock"
    command = ["qemu-nbd", "-f", "raw", "--shared", 4, "--persistent", "-k", socket, file]
    rig.adopt(Process(command, rig.directory / "storage.log"))
    wait_until(socket.exists, "the storage")
    return f"nbd+unix:///?socket={socket}"


def await_jobs(vm):
    wait_until(lambda: not vm.monitor.execute("query-jobs"), "the job to end")


def add_node(vm, file):
    if all(
        node["node-name"] != file.stem for node in vm.monitor.execute("query-named-block-nodes")
    ):
        below = {"driver": "file", "filename": str(file)}
        vm.monitor.execute(
            "blockdev-add", {"driver": "qcow2", "node-name": file.stem, "file": below}
        )
    return file.stem
