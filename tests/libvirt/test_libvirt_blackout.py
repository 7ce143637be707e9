"""libvirt hears "completed" at the save. What a move that fails after that leaves behind."""

import os
import signal
import subprocess
import tempfile
from pathlib import Path

import pytest
import support.libvirt.basics
import support.libvirt.libvirt_11
from libvirt import Cloud, Move
from libvirt.host import QEMU_UID
from rig import procfs, wait_until
from support.fence.basics import ATTRIBUTE
from support.fleets import happens
from support.known import known_issue, the_known_issue
from support.libvirt.basics import CRAWL, FLAT_OUT, booted, held_at_the_offer
from support.libvirt.handover import let_it_claim, runs_on, until_told
from support.libvirt.last_steps import await_virsh
from support.libvirt.second_attempt import hooked

pytestmark = pytest.mark.heavy

cloud, newer_cloud = support.libvirt.basics.cloud, support.libvirt.libvirt_11.cloud


def saved_behind_a_stalled_agent(move):
    """Takes a move that crawls to its save, with the destination's agent stopped."""
    source = move.source
    source.virsh("migrate-setmaxdowntime", "db1", 1000)
    source.cut()  # So that precopy cannot end before libvirtd has stopped.
    source.virsh("migrate-setspeed", "db1", FLAT_OUT)
    source.signal_libvirtd(signal.SIGSTOP)
    source.mend()
    monitor = source.monitor("db1")
    wait_until(lambda: monitor.execute("query-migrate").get("status") == "pre-switchover", "pause")
    move.destination.agent.pause()
    source.signal_libvirtd(signal.SIGCONT)
    wait_until(lambda: '"status":"completed"' in move.dialogue(source), "libvirt to go on")


def suspended_in_mid_move(cloud, *flags):
    alpha, beta = cloud.hosts("alpha", "beta")
    move = Move(booted(cloud, memory="small", vcpus=1), alpha, beta, *CRAWL, *flags)
    move.await_progress()
    alpha.virsh("suspend", "db1")
    return move, alpha, beta


def test_qemu_need_not_grow_its_table_of_descriptors_as_the_domain_resumes(cloud):
    move, _, beta = suspended_in_mid_move(cloud)
    assert procfs.has_room_for_descriptors(beta.qemu(move.domain.name))


def test_a_suspended_domain_runs_again_though_the_destination_is_silent(cloud):
    move, alpha, beta = suspended_in_mid_move(cloud)
    saved_behind_a_stalled_agent(move)
    alpha.agent.cancel("db1")
    wait_until(lambda: alpha.state("db1").startswith("running"), "the domain to run")
    beta.agent.resume()
    move.fail()
    move.domain.audit()


@pytest.mark.parametrize("version", ["cloud", "newer_cloud"], ids=["libvirt 9", "libvirt 11"])
def test_a_domain_that_stays_is_not_defined_at_the_destination(request, version):
    move, alpha, beta = suspended_in_mid_move(request.getfixturevalue(version), "--persistent")
    with until_told(beta, "query-chardev"):  # With this, libvirt begins to finish there.
        saved_behind_a_stalled_agent(move)
    happens(lambda: list(beta.folder.glob("etc/libvirt/qemu/db1.xml")), 1)
    alpha.agent.cancel("db1")
    beta.agent.resume()
    move.fail()
    assert not beta.virsh("list --all --persistent --name")
    move.domain.audit()


def offered_with_an_image_that_libvirt_labels(cloud, has_hook=False, is_volume=False):
    """libvirt 11 can be told that a folder is shared."""
    alpha, beta = hosts = (hooked if has_hook else Cloud.hosts)(cloud, "alpha", "beta")
    for host in hosts:
        with open(host.folder / "etc/libvirt/qemu.conf", "a") as settings:
            settings.write(f'shared_filesystems = ["{cloud.storage}"]\n')
        host.kill_libvirtd()
        host.start_libvirtd()
    image = cloud.storage / "data.qcow2"  # QEMU opens such a one for writing only as it takes it.
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", image, "1M"], check=True)
    image.chmod(0o644)
    disk = f"<disk><driver type='qcow2'/><source file='{image}'/><target dev='vdb'/></disk>"
    if is_volume:
        image = image.rename(Path(tempfile.mkdtemp(dir=cloud.storage), image.name))
        image.parent.chmod(0o755)
        for host in hosts:
            host.virsh("pool-create-as", "shared", "dir", "--target", image.parent)
        source = f"<source pool='shared' volume='{image.name}'/>"
        disk = f"<disk type='volume'><driver type='qcow2'/>{source}<target dev='vdb'/></disk>"
    domain = booted(cloud, memory="small", vcpus=1, devices=disk)
    return held_at_the_offer(domain, alpha, beta), alpha, beta, image


@pytest.mark.parametrize("has_mark", [False, True])
def test_a_domain_that_cannot_have_its_image_is_not_said_to_run(newer_cloud, has_mark):
    """It has arrived stopped, or its move waits until the fence can write its mark."""
    move, alpha, beta, image = offered_with_an_image_that_libvirt_labels(newer_cloud)
    await_virsh(beta)
    if not has_mark:
        os.removexattr(image, ATTRIBUTE)
    alpha.kill_qemu("db1")
    wait_until(lambda: image.stat().st_uid != QEMU_UID, "libvirt to give the image back")
    beta.signal_libvirtd(signal.SIGCONT)
    if has_mark:
        wait_until(lambda: beta.domain_log("db1").count("cannot be written") > 6, "seven tries")
        assert not alpha.agent.status("db1").outcome and beta.agent.status("db1").waiting_for
    else:
        alpha.agent.wait("db1")
        assert alpha.agent.cli("status", "db1", "--watch").returncode == 17
    os.chown(image, QEMU_UID, -1)
    runs_on(beta)
    move.domain.audit()


@pytest.mark.parametrize("is_volume", [False, True], ids=["a file", "a pool's volume"])
def test_a_domain_gets_its_image_though_the_sources_qemu_dies_after_the_save(request, is_volume):
    cloud = request.getfixturevalue("cloud" if is_volume else "newer_cloud")  # That has no pools.
    move, alpha, beta, _ = offered_with_an_image_that_libvirt_labels(cloud, True, is_volume)
    await_virsh(beta)
    alpha.kill_qemu("db1")
    await_clean_up(alpha)
    beta.signal_libvirtd(signal.SIGCONT)
    runs_on(beta)
    move.domain.audit()


def await_clean_up(host):
    """libvirt answers for the domain again only once it has done."""
    wait_until(lambda: "shutting down, reason=" in host.domain_log("db1"), "libvirt to notice")
    host.state("db1")


def arrived_without_virsh(cloud):
    move, alpha, beta, image = offered_with_an_image_that_libvirt_labels(cloud, has_hook=True)
    alpha.agent.pause()
    let_it_claim(beta)
    move.process.signal(signal.SIGSTOP)
    alpha.agent.resume()
    wait_until(lambda: beta.state("db1") == "running (migrated)", "the arrival")
    before = image.stat()
    move.process.kill()
    await_clean_up(alpha)
    return beta, image, before


def test_a_domain_keeps_its_image_though_virsh_dies_before_its_last_step(newer_cloud):
    beta, image, before = arrived_without_virsh(newer_cloud)
    assert image.stat().st_uid == before.st_uid == QEMU_UID
    beta.virsh("destroy", "db1")
    assert image.stat().st_uid != QEMU_UID


@known_issue("libvirt gives such an image to root for a moment")
def test_nor_does_its_owner_change_for_a_moment(newer_cloud):
    _, image, before = arrived_without_virsh(newer_cloud)
    with the_known_issue():
        assert image.stat().st_ctime_ns == before.st_ctime_ns
