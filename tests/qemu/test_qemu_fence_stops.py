"""The fence of a QEMU whose guest stands still outside a move."""


import pytest
import support.qemu.fence
import support.qemu.fence_stops
from libvirt import Cloud, VirshError
from qemu.versions import QEMU
from rig import wait_until
from support import ENDLESS
from support.counting import Counting
from support.fenced import end, why_no_fence
from support.qemu.fence import boot_and_shut_down, move_on
from support.qemu.fence_stops import assert_is_stale, domain_with_a_directory, stopped
from support.released import taken_from

directory = support.qemu.fence_stops.directory

pytestmark = pytest.mark.heavy
fenced = support.qemu.fence.fenced


def test_it_is_stale_after_a_boot_elsewhere_until_the_mark_is_removed(rig, a, qemu, directory):
    vm = stopped(rig, a, qemu)
    boot_and_shut_down(rig, qemu, [])
    assert_is_stale(vm)
    (directory / "db1").unlink()
    vm.monitor.execute("cont")
    vm.await_counting()


def test_also_if_the_boot_has_the_released_adapter(rig, a, directory, programs):
    with taken_from(rig, programs["released"]):
        old = rig.host("old")
    vm = stopped(rig, a, QEMU)
    end(stopped(rig, old, QEMU))
    assert_is_stale(vm)


def test_a_boot_in_its_precopy_fails_the_move(rig, a, b, directory):
    vm = stopped(rig, a, QEMU)
    Counting(rig, b, QEMU, incoming=True)
    move = a.migrate("db1", b, ENDLESS).id
    a.wait(move, lambda now: now.phase == "precopy")
    boot_and_shut_down(rig, QEMU, [])
    a.switch_over(move)
    assert a.wait(move).outcome == "failed"
    assert_is_stale(vm)


def test_stops_shutdowns_and_boots_need_no_word(rig, a, b, fenced):
    for host in a, b, a:
        vm = stopped(rig, host, QEMU, *fenced)
        for command in ["cont", "stop"] * 20 + ["cont"] * (host is a):
            vm.monitor.execute(command)
        assert why_no_fence(host, "db1") == ""
        end(vm)
        wait_until(lambda: not host.vms(), "the agent to notice")
    stopped(rig, b, QEMU, *fenced)
    (vm := move_on(rig, b, a, QEMU, fenced)).monitor.execute("cont")
    vm.await_counting()


def test_a_suspended_domain_is_stale_after_a_boot_elsewhere(rig):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    domain, twin = domain_with_a_directory(rig, cloud)
    domain.boot(alpha)
    domain.fields["disk"] = twin
    with pytest.raises(VirshError, match="would run twice"):
        beta.virsh("create", domain.xml())
    for command in "suspend", "resume", "suspend":
        alpha.virsh(command, "db1")
    beta.virsh("create", domain.xml())
    beta.virsh("destroy", "db1")
    with pytest.raises(VirshError, match="this copy is stale"):
        alpha.virsh("resume", "db1")


def test_an_image_that_a_mirror_has_left_behind_refuses_nothing(rig, a, disk):
    (vm := Counting(rig, a, QEMU, *disk)).await_counting()
    mirror = {"device": "virtio0", "target": str(rig.directory / "new.qcow2"), "sync": "full"}
    vm.monitor.execute("drive-mirror", mirror)
    wait_until(lambda: vm.monitor.execute("query-block-jobs")[0]["ready"], "the mirror")
    vm.monitor.execute("block-job-complete", {"device": "virtio0"})
    wait_until(lambda: not vm.monitor.execute("query-block-jobs"), "the pivot")
    boot_and_shut_down(rig, QEMU, disk)
    for command in "stop", "cont":
        vm.monitor.execute(command)
    vm.await_counting()
