"""Domains and orders that work with QEMU's own migration."""

import pytest
import suites
import support.libvirt.basics
from libvirt import Move
from rig import wait_until
from rig.units import MiB
from support.bare_domains import firmware_only
from support.known import known_issue, the_known_issue
from support.libvirt.basics import CRAWL, booted, held_at_the_offer, moved
from support.libvirt.postcopy_orders import ORDER, was_ordered

pytestmark = pytest.mark.heavy
cloud = support.libvirt.basics.cloud


def await_attach(host):
    wait_until(lambda: "(libvirt)" in host.agent.cli("list", "--vms").stdout, "QEMU to attach")


@pytest.mark.skipif(suites.OWN.qemu != "7.2", reason="this QEMU starts no such domain")
def test_a_domain_that_is_no_whole_number_of_huge_pages_moves(cloud):
    alpha, beta = cloud.hosts("alpha", "beta")
    domain = firmware_only(cloud, mib=65)
    if domain.memory != "huge":
        pytest.skip("this machine has too few huge pages")
    assert "not a whole number" in moved(domain, alpha, beta).why_native()
    assert beta.state("db1") == "running (migrated)"


@pytest.mark.parametrize("memory, flags", [("private", []), ("small", ["--compressed"])])
def test_a_paused_domain_that_qemu_has_brought_can_leave_and_be_saved(cloud, memory, flags):
    alpha, beta = cloud.hosts("alpha", "beta")
    domain = booted(cloud, memory=memory, vcpus=1)
    alpha.virsh("suspend", "db1")
    for source, destination in (alpha, beta), (beta, alpha):
        (move := Move(domain, source, destination, *flags)).succeed()
        assert move.why_native()
    alpha.virsh("save", "db1", state := cloud.storage / "state")
    alpha.virsh("restore", state, "--running")
    domain.audit()


def test_preallocated_memory_arrives_allocated(cloud):
    alpha, beta = cloud.hosts("alpha", "beta")
    domain = firmware_only(cloud, "<allocation mode='immediate'/>", mib=128, memory="small")
    await_attach(alpha)
    assert alpha.allocated("db1") == 128 * MiB
    assert moved(domain, alpha, beta).by_pageferry()
    wait_until(lambda: beta.allocated("db1") == 128 * MiB, "all memory to be allocated")


def test_and_is_so_during_the_move(cloud):
    alpha, beta = cloud.hosts("alpha", "beta")
    domain = firmware_only(cloud, "<allocation mode='immediate'/>", mib=128, memory="small")
    await_attach(alpha)
    held_at_the_offer(domain, alpha, beta)
    assert beta.allocated("db1") == 128 * MiB


def test_a_suspend_ends_the_move_of_a_domain_without_a_dirty_log(cloud):
    """Its card leaves it without one, and comparing it takes over the allowed downtime."""
    alpha, beta = cloud.hosts("alpha", "beta")
    card = "<interface type='bridge'><source bridge='br0'/><model type='vmxnet3'/></interface>"
    domain = firmware_only(cloud, mib=1024, memory="small", devices=card)
    await_attach(alpha)
    alpha.virsh("migrate-setmaxdowntime db1 20; suspend db1; resume db1")
    move = Move(domain, alpha, beta, "--postcopy")
    move.await_progress(lambda job: job.get("memory_iteration", 0) > 200)
    alpha.virsh("suspend", "db1")
    move.succeed()
    assert move.by_pageferry().postcopy_s == 0


def test_an_accepted_order_of_postcopy_outlasts_a_restart(cloud):
    began, cue = cloud.storage / "began", cloud.storage / "cue"
    slow = f'touch {began}; until [ -e {cue} ]; do sleep 0.1; done; exec {ORDER[0]} "$0"'
    config = {"libvirt.postcopy_command": ["sh", "-c", slow]}
    alpha, beta = cloud.hosts("alpha", "beta", config=config)
    Move(booted(cloud, memory="small", vcpus=1), alpha, beta, "--postcopy", *CRAWL).await_progress()
    assert alpha.agent.cli("postcopy", "db1").returncode == 0
    wait_until(began.exists, "the command")
    alpha.agent.stop()
    alpha.agent.start()
    alpha.agent.wait("db1", lambda now: now.phase == "precopy")
    cue.touch()
    wait_until(lambda: was_ordered(alpha), "the order", every=0.1)


def test_a_suspended_domain_needs_no_dirty_log(cloud):
    alpha, beta = cloud.hosts("alpha", "beta")
    card = "<interface type='bridge'><source bridge='br0'/><model type='vmxnet3'/></interface>"
    domain = firmware_only(cloud, mib=128, memory="small", devices=card)
    await_attach(alpha)
    alpha.virsh("suspend", "db1")
    (move := Move(domain, alpha, beta)).succeed()
    assert move.by_pageferry().tracking == "comparing" and beta.state("db1").startswith("paused")


@known_issue("only a `stop` tells the adapter that a domain is suspended")
def test_nor_does_one_that_has_arrived_paused(cloud):
    test_a_suspended_domain_needs_no_dirty_log(cloud)
    alpha, beta = cloud.members
    Move(cloud.domains[0], beta, alpha).process.wait()
    with the_known_issue():
        assert "only with --postcopy" not in beta.domain_log("db1")
