"""Faults around libvirt's last steps in a move, with two real libvirtds."""

import os
import signal
import time

import pytest
import support.libvirt.basics
import support.libvirt.libvirt_11
from libvirt import Move
from rig import wait_until
from support.fleets import happens
from support.libvirt.basics import FLAT_OUT, booted, held_at_the_offer
from support.libvirt.handover import both_copies_paused, let_it_claim, runs_on, told, until_told
from support.libvirt.last_steps import LAST, await_virsh
from support.libvirt.second_attempt import bring_back, hooked, kill

cloud, newer_cloud = support.libvirt.basics.cloud, support.libvirt.libvirt_11.cloud
pytestmark = pytest.mark.heavy


def held_before_the_finish(cloud, source, destination):
    """A paused move, in which the destination's stopped libvirtd has been asked to finish."""
    move = held_at_the_offer(booted(cloud), source, destination, "--suspend")
    await_virsh(destination)
    return move


def await_the_wait_for_libvirt(host):
    host.agent.wait("db1", lambda now: now.outcome or now.waiting_for.startswith("libvirt here"))


@pytest.fixture(params=["cloud", "newer_cloud"], ids=["libvirt 9", "libvirt 11"])
def any_cloud(request):
    return request.getfixturevalue(request.param)


@pytest.mark.parametrize("agent", ["lives", "restarts"])
def test_a_paused_domain_outlives_a_destination_that_dies_before_the_handover(any_cloud, agent):
    alpha, beta = hooked(any_cloud, "alpha", "beta")
    move = held_before_the_finish(any_cloud, alpha, beta)
    alpha.signal_libvirtd(signal.SIGSTOP)
    with until_told(beta, LAST):
        beta.signal_libvirtd(signal.SIGCONT)
    beta.virsh("qemu-monitor-command", "db1", "query-status")  # This waits for the job's end.
    kill(beta)
    if agent == "restarts":
        alpha.agent.kill()
        alpha.agent.start()
    await_the_wait_for_libvirt(alpha)
    alpha.signal_libvirtd(signal.SIGCONT)
    move.process.wait()
    wait_until(lambda: not alpha.qemu("db1"), "libvirt to end the source")
    assert not alpha.agent.status("db1").outcome, "the source should keep the domain for a retry"
    bring_back(any_cloud.domains[0], alpha, beta)


def test_it_stays_if_libvirt_has_left_both_copies_and_one_dies(any_cloud):
    alpha, beta = any_cloud.hosts("alpha", "beta")
    both_copies_paused(domain := booted(any_cloud), alpha, beta)
    kill(beta)
    assert alpha.agent.wait("db1").outcome == "failed"
    alpha.virsh("resume", "db1")
    domain.audit()


def kill_libvirtd_at_its_last_command(host):
    """The stopped libvirtd and its QEMU run in turns, so that it never reads that answer."""
    qemu, before = host.qemu("db1"), told(host, LAST)

    def take_turns():
        os.kill(qemu, signal.SIGSTOP)
        time.sleep(0.05)
        host.signal_libvirtd(signal.SIGCONT)
        time.sleep(0.1)
        host.signal_libvirtd(signal.SIGSTOP)
        time.sleep(0.05)
        os.kill(qemu, signal.SIGCONT)
        time.sleep(0.1)
        return told(host, LAST) > before

    wait_until(take_turns, "libvirt's last command")
    host.kill_libvirtd()


def test_a_paused_domain_outlives_a_libvirtd_that_dies_at_its_last_command(any_cloud):
    alpha, beta = hooked(any_cloud, "alpha", "beta")
    held_before_the_finish(any_cloud, alpha, beta)
    kill(alpha)
    kill_libvirtd_at_its_last_command(beta)
    happens(lambda: alpha.agent.status("db1").outcome, 10)
    beta.start_libvirtd()
    if alpha.agent.wait("db1", lambda m: m.outcome or m.waiting_for.startswith("retry or")).outcome:
        beta.virsh("resume", "db1")  # libvirtd was quicker than its killer, and ended its job.
        any_cloud.domains[0].audit()
    else:
        bring_back(any_cloud.domains[0], alpha, beta)


def test_a_domain_that_never_ran_at_its_destination_is_brought_back_without_its_word(cloud):
    alpha, beta = cloud.hosts("alpha", "beta", config={"migration.peer_timeout": "5s"})
    domain = booted(cloud)
    (xml := cloud.storage / "kept.xml").write_text(alpha.virsh("dumpxml", "--migratable", "db1"))
    held_at_the_offer(domain, alpha, beta)
    kill(alpha)
    beta.agent.wait("db1", lambda now: now.phase != "handover")
    time.sleep(2)
    beta.agent.kill()
    beta.kill_libvirtd()
    kill(beta)
    beta.start_libvirtd()
    beta.agent.start()

    take_back = "take-back", "db1", "--destination-is-powered-off"

    def can_be_retried():
        if alpha.agent.status("db1").waiting_for.startswith("retry or"):
            return True
        return alpha.agent.cli(*take_back).returncode == 0

    assert happens(can_be_retried, 10), alpha.agent.cli(*take_back).stderr
    bring_back(domain, alpha, beta, xml)


@pytest.mark.parametrize("flags", [(), ("--suspend",)])
def test_a_domain_that_waits_for_libvirt_cannot_be_abandoned(cloud, flags):
    alpha, beta = cloud.hosts("alpha", "beta")
    move = held_at_the_offer(domain := booted(cloud), alpha, beta, *flags)
    await_virsh(beta)
    kill(alpha)
    beta.agent.wait("db1", lambda now: now.phase != "handover" and now.waiting_for)
    assert "virsh destroy" in beta.agent.cli("abandon", "db1", "--yes").stderr
    beta.signal_libvirtd(signal.SIGCONT)
    move.process.wait()
    assert alpha.agent.wait("db1").outcome == beta.agent.wait("db1").outcome == "completed"
    if flags:
        beta.virsh("resume", "db1")
    domain.audit()


def test_a_domain_that_libvirt_leaves_paused_is_not_said_to_run_on(cloud):
    alpha, beta = cloud.hosts("alpha", "beta")
    move = held_at_the_offer(booted(cloud), alpha, beta)
    await_virsh(beta)
    with until_told(alpha, LAST):
        move.process.kill()
    kill(beta)
    beta.signal_libvirtd(signal.SIGCONT)
    alpha.agent.wait("db1")
    said = alpha.agent.cli("status", "db1").stdout
    assert "runs on" not in said or alpha.state("db1").startswith("running")


@pytest.mark.parametrize("virsh", ["lives", "dies"])
def test_a_domain_is_said_to_be_still_paused_only_while_libvirt_leaves_it_so(cloud, virsh):
    alpha, beta = cloud.hosts("alpha", "beta")
    move = held_at_the_offer(domain := booted(cloud), alpha, beta)
    await_virsh(beta)
    if virsh == "dies":
        with until_told(alpha, LAST):
            move.process.kill()
    kill(beta)
    beta.signal_libvirtd(signal.SIGCONT)
    first = alpha.agent.wait("db1")
    move.process.wait()
    if virsh == "dies":
        wait_until(lambda: not alpha.job("db1")["Job type"], "libvirt to end its job", every=0.1)
        said = alpha.agent.cli("status", "--watch", "db1")
        assert said.returncode == 17 and "virsh resume db1" in said.stdout
        alpha.virsh("resume", "db1")
    else:
        assert not first.still_paused
    assert not alpha.agent.status("db1").still_paused
    domain.audit()


def test_a_watch_tells_of_such_a_domain_while_libvirtd_is_down(cloud):
    alpha, beta = cloud.hosts("alpha", "beta")
    move = held_at_the_offer(booted(cloud), alpha, beta)
    await_virsh(beta)
    with until_told(alpha, LAST):
        move.process.kill()
    kill(beta)
    beta.signal_libvirtd(signal.SIGCONT)
    alpha.agent.wait("db1")
    alpha.kill_libvirtd()
    assert alpha.agent.cli("status", "db1", "--watch").returncode in (15, 17)


def test_a_copy_that_qemus_own_migration_has_left_is_not_laid_on_an_earlier_move(cloud):
    alpha, beta = cloud.hosts("alpha", "beta")
    domain = booted(cloud)
    move = held_at_the_offer(domain, alpha, beta)
    kill(beta)
    beta.signal_libvirtd(signal.SIGCONT)
    move.fail()
    runs_on(alpha)
    wait_until(lambda: not beta.state("db1"), "the other copy to go")

    alpha.virsh("migrate-setmaxdowntime", "db1", 60000)
    alpha.limit(200)
    Move(domain, alpha, beta, "--compressed", "--bandwidth", FLAT_OUT).await_progress()
    beta.signal_libvirtd(signal.SIGSTOP)
    await_virsh(beta)
    alpha.kill_libvirtd()
    let_it_claim(beta)
    runs_on(beta)
    alpha.start_libvirtd()
    wait_until(lambda: not alpha.job("db1")["Job type"], "libvirtd to give the job up")
    assert "virsh resume" not in alpha.agent.cli("status", "db1").stdout
