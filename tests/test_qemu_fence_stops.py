"""The fence of a QEMU whose guest stands still outside a move."""

import subprocess
import uuid

import pytest
import test_qemu_fence
from counting import Counting
from libvirt import Cloud, LoadedDomain, VirshError
from qemu.versions import QEMU
from released import taken_from
from rig import RigError, wait_until
from support import ENDLESS
from test_fence import end, why_no_fence
from test_qemu_fence import boot_and_shut_down, move_on

pytestmark = pytest.mark.heavy
fenced = test_qemu_fence.fenced


@pytest.fixture
def directory(rig, monkeypatch):
    (folder := rig.directory / "fence").mkdir()
    monkeypatch.setenv("PAGEFERRY_FENCE", str(folder))
    return folder


def stopped(rig, host, qemu, *options):
    (vm := Counting(rig, host, qemu, *options)).await_counting()
    vm.monitor.execute("stop")
    return vm


def assert_is_stale(vm):
    with pytest.raises(RigError, match="this copy is stale"):
        vm.monitor.execute("cont")
    assert vm.status() != "running"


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


def domain_with_a_directory(rig, cloud):
    """Returns it, and a copy of its disk. That stands for storage on which QEMU locks nothing."""
    (folder := cloud.storage / "fence").mkdir()
    folder.chmod(0o777)
    domain = LoadedDomain(cloud, memory="small")
    text = domain.template.read_text().replace("</name>", f"</name><uuid>{uuid.uuid4()}</uuid>")
    variable = f"<qemu:env name='PAGEFERRY_FENCE' value='{folder}'/></qemu:commandline>"
    domain.template = rig.directory / "domain.xml"
    domain.template.write_text(text.replace("</qemu:commandline>", variable))
    subprocess.run(["cp", "-a", domain.disk, twin := domain.disk.with_name("twin")], check=True)
    return domain, twin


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
