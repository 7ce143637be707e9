"""A boot that comes while nobody has the lock gives the VM's holder time to take it."""

import os
import signal

import pytest
import support.fence.basics
from qemu.versions import QEMU
from rig import RigError, wait_until
from support import is_stopped
from support.counting import Counting
from support.fence.changes import drive
from support.fence.locks import await_lock
from support.fenced import drop_lock, end, loaded
from support.qemu.fence_boots import create
from support.shims import preloading
from support.staging import SMALL, Staged

pytestmark = pytest.mark.heavy
storage = support.fence.basics.storage


@pytest.fixture
def c(rig):
    host = rig.host("c")
    host.wrapper = preloading(rig, "stop_at_a_long_sleep.c")
    return host


def await_its_wait(host, process):
    wait_until(lambda: is_stopped(process) or host.vms(), "the boot")
    assert not host.vms()


def test_in_a_blackout_on_the_c_api(rig, storage, a, b, c):
    with Staged(rig, a, b) as move:
        move.reach("loaded")
        boot = rig.vm(SMALL, name=move.vm.name).spawn(c)
        await_its_wait(c, boot.process)
        move.assert_moves()
        boot.process.signal(signal.SIGCONT)
        with pytest.raises(RigError, match="another VMM has locked"):
            boot.wait("ready")


def test_in_one_of_qemu(rig, a, b, c):
    options = drive(create(rig.directory / "disk.qcow2"))
    end(earlier := Counting(rig, c, QEMU, *options))
    wait_until(lambda: not c.vms(), "its exit")
    with loaded(rig, a, b, QEMU, options) as (_, arriving, move, relay):
        await_its_wait(c, boot := earlier.start_again())
        relay.release()
        assert b.wait(move).outcome == "completed"
    boot.signal(signal.SIGCONT)
    assert boot.wait() == 5
    arriving.await_counting()


def test_when_the_storage_has_just_dropped_it(rig, storage, a, c):
    first = (vm := rig.vm(SMALL)).boot(a)
    first.process.signal(signal.SIGSTOP)
    os.waitid(os.P_PID, first.process.pid, os.WSTOPPED | os.WNOWAIT)
    drop_lock(first, path := next(storage.iterdir()))
    boot = rig.vm(SMALL, name=vm.name).spawn(c)
    await_its_wait(c, boot.process)
    first.process.signal(signal.SIGCONT)
    await_lock(path)
    boot.process.signal(signal.SIGCONT)
    with pytest.raises(RigError, match="another VMM has locked"):
        boot.wait("ready")
