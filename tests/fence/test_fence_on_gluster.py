"""The fence is on real GlusterFS, of which each host has a client of its own."""

import contextlib
import fcntl

import pytest
from qemu.versions import QEMU
from rig import RigError, wait_until
from support import assert_healthy
from support.counting import Counting
from support.fence.basics import moved
from support.fence.changes import assert_boot_is_refused, drive
from support.fence.waiting_boots import unlocked
from support.fenced import drop_lock, end, why_no_fence
from support.gluster import Gluster
from support.qemu.fence_boots import create
from support.relay import Relay
from support.shims import c_vmm
from support.staging import SMALL
from support.wire import Stage

pytestmark = pytest.mark.heavy


def hosts_on(volume, rig, names):
    for name in names:
        host = rig.host(name)
        host.fence = volume.mount(name)
        host.wrapper = ["env", f"PAGEFERRY_FENCE={host.fence}"]
        yield host


def assert_cannot_boot(rig, vm, host):
    with pytest.raises(RigError, match="would run twice: another VMM has locked"):
        rig.vm(SMALL, name=vm.name).boot(host)


def is_locked(file):
    with contextlib.suppress(OSError), open(file, "r+b") as opened:
        try:
            fcntl.lockf(opened, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return True
    return False


def test_a_vm_moves_there_and_back_and_boots_once_it_has_ended(rig):
    a, b = hosts_on(Gluster(rig), rig, "ab")
    (vm := rig.vm(SMALL)).boot(a)
    moved(vm, a, b)
    last = moved(vm, b, a)
    assert why_no_fence(a, vm.name) == ""
    end(last)
    wait_until(lambda: not a.vms() and not is_locked(b.fence / vm.name), "the VM to end")
    assert_healthy(rig.vm(SMALL, name=vm.name).boot(b))


def test_a_boot_on_a_host_that_has_cached_the_mark_makes_the_paused_copy_stale(rig):
    volume = Gluster(rig)
    # A client keeps a small file for a second by default, which a busy machine would miss.
    volume.run("gluster volume set shared performance.qr-cache-timeout 600")
    a, b, c = hosts_on(volume, rig, "abc")
    vm = rig.vm(SMALL)
    end(rig.vm(SMALL, name=vm.name).boot(c))
    wait_until(lambda: not c.vms() and not is_locked(a.fence / vm.name), "the VM to end")
    leaving = vm.boot(a)
    arriving = vm.expect(b)
    (c.fence / vm.name).read_bytes()
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.COPYING, destination=Stage.PAUSED)
        move = a.migrate(vm.name, relay, precopy_passes=1).id
        arriving.wait("loaded")
        drop_lock(leaving, f"/a/{vm.name}")  # Its reservation.
        end(rig.vm(SMALL, name=vm.name).boot(c))
        relay.release()
        b.wait(move, lambda now: arriving.events("resumed") or "is stale" in now.waiting_for)
        assert not arriving.events("resumed")


def test_the_lock_is_taken_again_after_a_restart_of_the_server(rig):
    a, b = hosts_on(volume := Gluster(rig), rig, "ab")
    running = (vm := rig.vm(SMALL)).boot(a)
    assert_cannot_boot(rig, vm, b)
    volume.restart()
    wait_until(lambda: is_locked(b.fence / vm.name), "the VM's lock", every=0.5)
    assert_cannot_boot(rig, vm, b)
    assert_healthy(running)


def test_a_boot_takes_no_other_vmms_lock_on_an_image_for_its_own(rig, a, b, monkeypatch):
    volume = Gluster(rig)
    here, there = (volume.mount(name) / "disk" for name in "ab")
    (vm := Counting(rig, a, QEMU, *drive(create(here)))).await_counting()
    assert_boot_is_refused(rig, b, *unlocked(there))
    end(vm)
    wait_until(lambda: not a.vms() and not is_locked(there), "the VM to end")
    (vm := Counting(rig, b, QEMU, *drive(there))).await_counting()  # It knows its own locks.
    end(vm)
    wait_until(lambda: not b.vms() and not is_locked(here), "the VM to end")
    c_vmm(rig, "locking_vmm.c")(a.vmm_socket, "boot", here, "0").wait("ready")
    monkeypatch.setenv("PAGEFERRY_GUEST_DISK", str(there))
    assert_cannot_boot(rig, rig.vm(SMALL, name="small"), b)
