"""A guest that is rebooted as libvirt does it, which ends a domain whose `cont` fails."""

import pytest
import support.qemu.fence_stops
from qemu.versions import QEMU
from rig import wait_until
from support.counting import Counting
from support.fence.basics import on_storage
from support.qemu.run_state import power_off

pytestmark = pytest.mark.heavy
directory = support.qemu.fence_stops.directory


@pytest.fixture
def failing(rig, a, directory):
    """The fence's directory fails while this file exists."""
    return on_storage(rig, directory, a, "failing")


def ended_and_reset(rig, host, failing, end):
    vm = Counting(rig, host, QEMU, "-device", "pvpanic", "-action", "panic=pause,shutdown=pause")
    vm.await_counting()
    failing.touch()
    power_off(vm) if end == "shutdown" else vm.qtest("outb", 0x505, 1)
    wait_until(lambda: vm.status() == end, "the guest to end")
    vm.monitor.execute("system_reset")
    wait_until(lambda: vm.status() == "prelaunch", "the reset")
    return vm


@pytest.mark.parametrize("end", ["shutdown", "guest-panicked"])
def test_a_guest_reboots_while_the_fence_directory_fails(rig, a, failing, end):
    vm = ended_and_reset(rig, a, failing, end)
    vm.monitor.execute("cont")
    vm.await_counting()


def test_a_reboot_that_has_let_go_of_the_lock_waits_for_the_directory(rig, a, failing):
    """A plug lets go of the lock at once, which otherwise takes some seconds."""
    vm = ended_and_reset(rig, a, failing, "shutdown")
    vm.monitor.execute("device_add", {"driver": "virtio-rng-pci"})
    vm.monitor.send("cont")
    wait_until(lambda: "the reboot waits" in vm.log.read_text(), "the wait")
    failing.unlink()
    vm.monitor.answer("cont")
    vm.await_counting()
