"""Linux guests whose QEMU has the last release's adapter, on their way through an upgrade."""

import pytest
from libvirt import Cloud
from qemu import Client, Shuttle, Site
from rig import wait_until
from support.libvirt.basics import FLAT_OUT, aborted, booted, moved, switched_over
from support.qemu.basics import SMALL, define
from support.released import install, taken_from
from support.service.release_qemu import start_hosts
from support.staging import restart

pytestmark = [pytest.mark.heavy, pytest.mark.timeout(900)]


def test_a_qemu_of_the_release_outlives_its_agent_moves_to_todays_and_back(rig, programs):
    site = Site(rig)
    with taken_from(rig, programs["released"]):
        guest = define(site, SMALL, disk_mib=4)
    shuttle = Shuttle(site, guest, gbit=2)
    first = shuttle.source
    install(first, programs["released"])
    first.start()
    guest.boot(first)

    def move_to(age, passes):
        with taken_from(rig, programs[age]):
            guest.install()
        shuttle.begin(passes)
        shuttle.finish()
        client.await_writes(10)
        guest.audit()

    with Client(site) as client:
        install(first, programs["today"])
        first.start()
        wait_until(first.vms, "QEMU to attach")
        move_to("today", passes=2)
        install(first, programs["released"])
        first.start()
        move_to("released", passes=0)


def test_a_qemu_of_today_has_its_faults_served_after_a_rollback_and_moves_back(rig, programs):
    site = Site(rig)
    guest = define(site, SMALL, disk_mib=4)
    shuttle = Shuttle(site, guest, gbit=2)
    source, destination = shuttle.source, shuttle.destination
    guest.boot(source)
    with Client(site) as client:
        shuttle.begin(0, max_rate_gbit=0.005)  # Bulk would need minutes.
        shuttle.await_phase("postcopy")
        install(destination, programs["released"])
        restart(destination)
        client.await_writes(10)
        destination.wait(guest.name, lambda now: now.faults and now.faults.count > 50)
        source.set_max_rate(0, guest.name)
        shuttle.finish()
        shuttle.begin(2)
        shuttle.finish()
        client.await_writes(10)
        guest.audit()


def test_a_domain_moves_between_a_host_of_the_release_and_one_of_today(rig, programs):
    alpha, beta = start_hosts(rig, cloud := Cloud(rig), programs)
    domain = booted(cloud)

    def assert_ended(outcome, left):
        domain.audit()
        assert alpha.agent.wait("db1").outcome == beta.agent.wait("db1").outcome == outcome
        wait_until(lambda: not left.qemu("db1"), "the other QEMU to exit")

    aborted(domain, alpha, beta)
    assert_ended("cancelled", beta)
    moved(domain, alpha, beta).by_pageferry()
    assert_ended("completed", alpha)
    aborted(domain, beta, alpha)
    assert_ended("cancelled", alpha)
    # Without a cap, the rest might cross in the pause.
    move = switched_over(domain, beta, alpha, "--postcopy-bandwidth", "1")
    wait_until(lambda: alpha.state("db1") == "running (post-copy)", "postcopy")
    beta.virsh("migrate-setspeed", "db1", FLAT_OUT, "--postcopy")
    move.succeed()
    assert move.by_pageferry().postcopy_s > 0
    assert_ended("completed", beta)

    # Its QEMU there keeps the released adapter, and the agent is upgraded under it.
    install(alpha.agent, programs["today"])
    restart(alpha.agent)
    wait_until(alpha.agent.vms, "QEMU to attach")
    moved(domain, alpha, beta).by_pageferry()
    assert_ended("completed", alpha)
