"""Every attempt to move a domain is on record, whoever carried it and whoever ordered it."""

import re
import signal

import pytest
import support.libvirt.basics
from libvirt import NATIVE, LoadedDomain, Move
from rig import wait_until
from support.libvirt.attempts import BY_QEMU, COMPLETED, SETTINGS, counted, listed, scrape
from support.libvirt.basics import CRAWL, booted, moved
from support.libvirt.second_attempt import kill
from support.libvirt_fleets import join_a_fleet

cloud = support.libvirt.basics.cloud
pytestmark = pytest.mark.heavy
FAILED = 'pageferry_migrations_total{result="failed",role="source"}'
NVME = (
    "<qemu:arg value='-device'/><qemu:arg value='nvme,serial=1,bus=pcie.0,addr=0x10'/>"
    "</qemu:commandline>"
)


def test_status_follows_a_domain_that_qemu_has_moved_after_an_order_failed(cloud):
    alpha, beta = cloud.hosts("alpha", "beta", config=SETTINGS)
    domain = booted(cloud)
    beta.agent.kill()
    failed = alpha.agent.cli("migrate", "db1", "--to", "beta")
    assert failed.returncode == 10 and "in the clear" in failed.stdout
    assert "exited with status" not in failed.stdout
    beta.agent.start()
    moved(domain, alpha, beta, "--compressed")
    for has_restarted in (False, True):
        said = alpha.agent.cli("status", "--watch", "db1")
        assert said.returncode == 0 and said.stdout.startswith("Moved db1")
        assert "QEMU's own migration, because libvirt asks for QEMU's xbzrle" in said.stdout
        assert listed(alpha) == [("failed", "none"), ("completed", "qemu")]
        if not has_restarted:
            assert alpha.agent.stop() == 0
            alpha.agent.start()


def test_nor_does_a_failed_order_say_that_another_emulators_domain_runs_on(cloud):
    alpha, beta = cloud.hosts("alpha", "beta", config={"libvirt.migrate_command": ["false"]})
    domain = booted(cloud, emulator=NATIVE)
    assert alpha.agent.cli("migrate", "db1", "--to", "beta").returncode == 10
    moved(domain, alpha, beta)
    wait_until(lambda: not alpha.state("db1"), "libvirt to forget it")
    said = alpha.agent.cli("status", "--watch", "db1")
    assert said.returncode == 15 and "EARLIER" in said.stdout and "runs on" not in said.stdout


def test_each_failure_counts_once_whoever_has_ordered_the_move(cloud):
    alpha, beta = cloud.hosts("alpha", "beta", config=SETTINGS)
    domain = booted(cloud)
    beta.agent.kill()
    Move(domain, alpha, beta).fail()
    assert counted(alpha, FAILED) == 1
    assert alpha.agent.cli("migrate", "db1", "--to", "beta").returncode == 10
    assert counted(alpha, FAILED) == 2
    beta.kill_libvirtd()  # Now QEMU hears of nothing.
    assert alpha.agent.cli("migrate", "db1", "--to", "beta").returncode == 10
    assert counted(alpha, FAILED) == counted(alpha, FAILED) == 3
    assert listed(alpha) == [("failed", "none")] * 3

    # One that the agent misses is told to the next, which counts no other again.
    beta.start_libvirtd()
    assert alpha.agent.stop() == 0
    Move(domain, alpha, beta).fail()
    alpha.agent.start()
    wait_until(lambda: listed(alpha) == [("failed", "none")] * 4, "QEMU to tell")
    assert counted(alpha, FAILED) == 1

    beta.agent.start()
    assert alpha.agent.cli("migrate", "db1", "--to", "beta").returncode == 0
    assert listed(alpha)[4:] == [("completed", "pageferry")]
    assert [counted(alpha, it) for it in (FAILED, COMPLETED, BY_QEMU)] == [1, 1, 0]


def test_qemus_moves_of_a_domain_that_never_attaches_are_followed(cloud):
    alpha, beta = cloud.hosts("alpha", "beta", config=SETTINGS)
    domain = booted(cloud, memory="private")
    move = Move(domain, alpha, beta, *CRAWL)
    move.await_progress()
    under_way = alpha.agent.status("db1")
    assert (under_way.phase, under_way.peer) == ("precopy", beta.address)
    assert "shared" in under_way.mover_reason and under_way.memory_bytes == 256 << 20
    assert alpha.agent.cli("cancel", "db1").returncode == 5
    move.abort()
    move.fail()

    move = Move(domain, alpha, beta, *CRAWL)
    move.await_progress()
    beta.kill_qemu("db1")
    move.fail()
    assert alpha.agent.status("db1").reason

    assert alpha.agent.cli("migrate", "db1", "--to", "beta").returncode == 0
    assert listed(alpha) == [("cancelled", "qemu"), ("failed", "qemu"), ("completed", "qemu")]
    assert [counted(alpha, it) for it in (FAILED, COMPLETED, BY_QEMU)] == [1, 1, 3]

    move = Move(domain, beta, alpha, *CRAWL)
    move.await_progress()
    beta.kill_qemu("db1")
    assert beta.agent.wait("db1").outcome == "unknown"


def test_a_dry_run_promises_no_domain_that_qemu_cannot_migrate(rig, cloud):
    operate, alpha, beta = join_a_fleet(rig, cloud)
    xml = LoadedDomain(cloud).xml()
    xml.write_text(xml.read_text().replace("</qemu:commandline>", NVME))
    alpha.virsh("create", xml)
    assert "non-migratable" in Move(cloud.domains[0], alpha, beta).fail()

    def rehearse():
        said = operate("drain", "alpha", "--dry-run")
        return "db1" in said.stdout and said

    said = wait_until(rehearse, "the planner to hear of it", every=0.2)
    assert said.returncode == 13 and "non-migratable device" in said.stdout
    assert "QEMU cannot migrate db1" in alpha.agent.cli("list", "--vms").stdout
    refused = alpha.agent.cli("migrate", "db1", "--to", "beta")
    assert refused.returncode == 5 and "nvme" in refused.stderr


def test_the_alerts_series_show_a_domain_that_qemus_own_migration_freezes_and_loses(cloud):
    alpha, beta = cloud.hosts("alpha", "beta", config=SETTINGS)
    domain = booted(cloud)
    Move(domain, alpha, beta, "--compressed", "--bandwidth", 1).await_progress()
    beta.signal_libvirtd(signal.SIGSTOP)
    try:
        alpha.virsh("migrate-setmaxdowntime", "db1", 60000)
        alpha.virsh("migrate-setspeed", "db1", 10000)
        stuck = r'^pageferry_migration_waiting\{.*phase="handover".*vm="db1"\} 1$'
        wait_until(lambda: re.search(stuck, scrape(alpha), re.M), "its wait", every=0.2)
        kill(beta)
        kill(alpha)
    finally:
        beta.signal_libvirtd(signal.SIGCONT)
    unknown = 'pageferry_last_migration_timestamp_seconds{result="unknown"}'
    wait_until(lambda: unknown in scrape(alpha), "its ending", every=0.2)
    assert "pageferry_migration_waiting{" not in scrape(alpha)
