"""What the fence waits for when other hosts or programs hold up its files."""

import sys

import pytest
from qemu.versions import QEMU
from rig import wait_until
from rig.process import Process
from support.counting import Counting
from support.fenced import end, refusal_of_a_boot
from support.fleets import happens
from support.shims import preloading

pytestmark = pytest.mark.heavy

# As Samba and Linux's NFS server do for a client that has read the file.
LEASE_HOLDER = """
import fcntl, os, signal, sys, time
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGIO])
file = os.open(sys.argv[1], os.O_RDONLY)
fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_RDLCK)
print("leased", flush=True)
signal.sigwait([signal.SIGIO])
time.sleep(0.05)  # The round trip to the client.
"""


@pytest.fixture
def directory(rig, monkeypatch):
    (folder := rig.directory / "fence").mkdir()
    monkeypatch.setenv("PAGEFERRY_FENCE", str(folder))
    return folder


def stalling(rig, host, stall):
    """The host's VMMs meet that stall while the file that is returned exists."""
    switch = rig.directory / "stall"
    host.wrapper = preloading(rig, "stalled_directory.c", STALL=stall, STALL_WHILE=switch)
    return switch


def test_a_guest_can_be_stopped_while_the_directory_hangs(rig, a, directory):
    switch = stalling(rig, a, "server")
    (vm := Counting(rig, a, QEMU)).await_counting()
    switch.touch()
    vm.monitor.execute("stop")
    assert vm.status() == "paused"
    switch.unlink()
    vm.monitor.execute("cont")
    vm.await_counting()


def test_a_new_vm_whose_disk_keeps_its_mark_boots_while_the_directory_is_held(
    rig, a, b, directory, disk
):
    (switch := stalling(rig, a, "making")).touch()
    Counting(rig, a, QEMU, *disk).await_counting()
    switch.unlink()
    file = directory / "db1"
    wait_until(lambda: file.exists() and file.read_bytes().startswith(b"PFFENCE1"), "the mark")
    assert f"another VMM has locked {file}" in refusal_of_a_boot(rig, b, QEMU)


@pytest.mark.parametrize("second_is_held", [False, True])
def test_a_new_vm_without_disks_boots_only_once_while_the_directory_is_held(
    rig, a, b, directory, second_is_held
):
    (earlier := Counting(rig, a, QEMU)).await_counting()
    end(earlier), wait_until(lambda: not a.vms(), "its exit")
    (directory / "db1").unlink()  # The directory has been used, but the VM is new.
    (switch := stalling(rig, a, "making")).touch()
    if second_is_held:
        stalling(rig, b, "making")
    Counting(rig, a, QEMU).await_counting()
    assert "another VMM has locked" in refusal_of_a_boot(rig, b, QEMU)
    switch.unlink()


def test_a_new_vm_whose_disk_keeps_no_mark_waits_for_the_directory(rig, a, directory):
    (switch := stalling(rig, a, "making")).touch()
    vm = Counting(rig, a, QEMU, "-drive", "file=null-co://,format=raw,if=virtio", attaches=False)
    assert not happens(lambda: any(vm.count()), 3)
    switch.unlink()
    vm.await_counting()


def test_a_boot_waits_for_a_lease_on_its_image(rig, a, disk):
    (vm := Counting(rig, a, QEMU, *disk)).await_counting()
    vm.process.kill()
    wait_until(lambda: not a.vms(), "the VM to end")
    log = rig.directory / "holder.log"
    rig.adopt(Process([sys.executable, "-c", LEASE_HOLDER, rig.directory / "disk.qcow2"], log))
    wait_until(lambda: "leased" in log.read_text(), "the lease")
    Counting(rig, a, QEMU, *disk).await_counting()
