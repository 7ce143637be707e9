"""What test_fence.py shares with other tests."""

import contextlib
import fcntl
import struct

import pytest
from rig import wait_until
from support import assert_healthy
from support.fenced import drop_reservations
from support.fleets import happens
from support.shims import preloading
from support.staging import SMALL

ATTRIBUTE = "user.pageferry.fence"


@pytest.fixture(autouse=True)
def impatient(rig):
    rig.config |= {"migration.peer_timeout": "8s"}


@pytest.fixture(params=["image", "directory"])
def storage(request, rig, monkeypatch):
    """A folder that all hosts share. It holds the VM's disk, or is the fence's directory."""
    (folder := rig.directory / "shared").mkdir()
    if request.param == "image":
        (folder / "disk").touch()
        monkeypatch.setenv("PAGEFERRY_GUEST_DISK", str(folder / "disk"))
    else:
        monkeypatch.setenv("PAGEFERRY_FENCE", str(folder))
    return folder


def boot(rig, move, host):
    drop_reservations()
    return rig.vm(SMALL, name=move.vm.name).boot(host)


def assert_never_runs(move, host, vmm):
    """The host says why, and its VMM lives on."""

    def is_decided(now):
        return vmm.events("resumed") or "would run twice" in now.waiting_for + now.reason

    host.wait(move.id, is_decided)
    assert not happens(lambda: vmm.events("resumed"), 1.5), "the old copy runs"
    assert vmm.process.alive


def moved(vm, source, to):
    there, move = vm.expect(to), source.migrate(vm.name, to, 1).id
    assert source.wait(move).outcome == to.wait(move).outcome == "completed"
    assert_healthy(there)
    wait_until(lambda: not source.vms(), "the source's VMM to exit")
    return there


def on_storage(rig, storage, host, trouble):
    """Its VMMs find the storage so, once the file that is returned exists."""
    switch = rig.directory / f"trouble-on-{host.name}"
    host.wrapper = preloading(
        rig, "troubled_storage.c", STORAGE=storage, TROUBLE=trouble, TROUBLE_WHILE=switch
    )
    return switch


@contextlib.contextmanager
def locked(storage):
    """As by a VMM whose storage has begun to hang, before it could start the VM."""
    (path,) = (path for path in storage.iterdir() if path.name != "~locks")
    with open(path, "r+b") as file:
        every_vms = struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 1 << 62, 1 << 32, 0)
        fcntl.fcntl(file, fcntl.F_OFD_SETLK, every_vms)
        yield
