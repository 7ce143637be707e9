"""Faults between the offer of a domain and its handover, with two real libvirtds."""

import contextlib
import os
import resource
import shutil
import signal
import socket
import subprocess
import time

import pytest
import suites
import support.libvirt.basics
from libvirt import Cloud, LoadedDomain, Move, VirshError
from libvirt.vcpu_log import VcpuLog
from rig import RigError, wait_until
from support.libvirt.basics import CRAWL, FLAT_OUT, booted, held_at_the_offer, moved, switched_over
from support.libvirt.handover import (
    agents_cut_off,
    both_copies_paused,
    callbacks_held,
    held_at_the_offer_with_postcopy,
    held_before_the_offer,
    let_it_claim,
    promised_with_a_busy_disk,
    runs_on,
    start_a_namesake,
    told,
    until_told,
    with_a_busy_disk,
    with_a_disk_without_locks,
    with_a_uuid,
    write_to_it,
)
from support.shims import library

cloud, hosts = support.libvirt.basics.cloud, support.libvirt.basics.hosts
pytestmark = pytest.mark.heavy

# More than a claim counts for.
LEASE_S = 1.5


# An offer with postcopy that comes to nothing.


def test_a_domain_is_ordinary_again_after_the_destinations_libvirtd_died_at_the_offer(cloud, hosts):
    alpha, beta = hosts
    domain = booted(cloud)
    move = held_at_the_offer_with_postcopy(domain, alpha, beta)
    beta.kill_libvirtd()
    assert move.process.wait() != 0
    beta.start_libvirtd()
    runs_on(alpha)
    alpha.virsh("suspend db1; resume db1")
    wait_until(lambda: not beta.state("db1"), "the other copy to go")
    moved(domain, alpha, beta).by_pageferry()
    domain.audit()


def booted_with_a_hold(rig, cloud, hold):
    """The thread of its QEMU's migration waits for whoever listens at `hold`."""
    domain = LoadedDomain(cloud)
    shim = {"LD_PRELOAD": library(rig, "hold_qemus_migration.c"), "HOLD_QEMUS_MIGRATION": hold}
    if suites.OWN.qemu != "7.2":  # QEMU 10 has taken the big lock by the time it says "device".
        shim["HOLD_QEMUS_MIGRATION_IN_RAM"] = 1
    variables = "".join(f"<qemu:env name='{key}' value='{it}'/>" for key, it in shim.items())
    text, end = domain.template.read_text(), "</qemu:commandline>"
    domain.template = rig.directory / "domain.xml"
    domain.template.write_text(text.replace(end, variables + end))
    domain.boot(cloud.members[0])
    return domain


@contextlib.contextmanager
def switched_to_postcopy_but_not_saved(host, hold):
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(hold))
        hold.chmod(0o777)
        listener.listen()
        listener.settimeout(120)
        host.virsh("migrate-postcopy", "db1")
        while (stop := listener.accept()[0]) and not told(host, "migrate-continue"):
            stop.close()
    with stop:
        yield


def test_a_domain_is_ordinary_again_after_the_sources_libvirtd_hung_at_the_offer(rig):
    cloud = Cloud(rig, keepalive_s=2)
    alpha, beta = cloud.hosts("alpha", "beta")
    domain = booted_with_a_hold(rig, cloud, hold := cloud.storage / "hold")
    move = Move(domain, alpha, beta, "--postcopy", *CRAWL)
    move.await_progress()

    # The destination's load holds the offer up, and libvirtd stops just before the save ends.
    alpha.virsh("migrate-setspeed", "db1", 20, "--postcopy")
    with callbacks_held(beta.qemu("db1")), switched_to_postcopy_but_not_saved(alpha, hold):
        wait_until(lambda: '"status":"device"' in move.dialogue(alpha), "QEMU to save the devices")
        alpha.signal_libvirtd(signal.SIGSTOP)
        time.sleep(0.1)
    assert '"status":"completed"' not in move.dialogue(alpha)
    wait_until(lambda: 'postcopy-active"' in move.dialogue(beta), "the offer")
    time.sleep(0.5)

    # libvirtd acts on the offer before it reads of the failure.
    alpha.agent.pause()
    assert move.process.wait() != 0
    alpha.signal_libvirtd(signal.SIGCONT)
    wait_until(lambda: "controls migration" in alpha.log.read_text(), "libvirtd to miss virsh")
    alpha.agent.resume()
    runs_on(alpha)
    alpha.virsh("suspend db1; resume db1")
    domain.audit()


def test_a_later_move_can_be_aborted_after_an_offer_with_postcopy_has_lapsed(cloud):
    alpha, beta = cloud.hosts("alpha", "beta", config={"migration.peer_timeout": "5s"})
    domain = booted(cloud)
    move = held_at_the_offer_with_postcopy(domain, alpha, beta)
    with agents_cut_off(alpha):
        beta.signal_libvirtd(signal.SIGCONT)
        assert alpha.agent.wait("db1").outcome == "failed"
    move.fail()
    runs_on(alpha)
    Move(domain, alpha, beta, *CRAWL).await_progress()
    alpha.virsh("domjobabort", "db1")


def test_a_domain_is_ordinary_again_after_its_destination_has_refused_the_handover(cloud, hosts):
    """The claim is on its way as the destination's QEMU dies."""
    alpha, beta = hosts
    domain = booted(cloud)
    move = held_at_the_offer_with_postcopy(domain, alpha, beta)
    with beta.deaf():
        let_it_claim(beta)
        # On a slow machine the claim may have lapsed, and the source then simply keeps the domain.
        time.sleep(0.2)
        beta.kill_qemu("db1")
        beta.agent.wait("db1", lambda now: now.outcome or now.kept_in)
    move.fail()
    runs_on(alpha)
    domain.audit()


@pytest.mark.parametrize("flags", [(), ("--p2p",)])
def test_a_domain_arrives_though_its_qemu_dies_once_it_is_saved(cloud, hosts, flags):
    alpha, beta = hosts
    domain = booted(cloud)
    move = held_before_the_offer(domain, alpha, beta, *flags)
    alpha.kill_qemu("db1")
    wait_until(lambda: "shutting down" in alpha.domain_log("db1"), "libvirt to notice")
    alpha.agent.set_max_rate(0)
    move.process.wait()
    assert beta.agent.wait("db1").outcome == "completed"
    runs_on(beta)
    domain.audit()


def test_so_does_one_that_is_to_stay_paused(cloud, hosts):
    alpha, beta = hosts
    domain = booted(cloud)
    move = held_before_the_offer(domain, alpha, beta, "--suspend")
    alpha.kill_qemu("db1")
    wait_until(lambda: "shutting down" in alpha.domain_log("db1"), "libvirt to notice")
    alpha.agent.set_max_rate(0)
    move.process.wait()
    assert alpha.agent.wait("db1").outcome == beta.agent.wait("db1").outcome == "completed"
    assert "paused" in beta.virsh("domstate", "db1")
    beta.virsh("resume", "db1")
    runs_on(beta)
    domain.audit()


def test_but_not_once_it_has_been_started_afresh_at_the_source(cloud, hosts):
    alpha, beta = hosts
    domain = with_a_uuid(cloud)
    move = held_before_the_offer(domain, alpha, beta)
    wait_until(lambda: '"status":"completed"' in move.dialogue(alpha), "libvirt to go on")
    time.sleep(0.5)
    alpha.kill_qemu("db1")
    wait_until(lambda: "db1" not in alpha.virsh("list", "--all"), "libvirt to notice")
    domain.boot(alpha)
    alpha.agent.set_max_rate(0)
    assert alpha.agent.wait("db1").outcome == "lost"
    assert move.process.wait() != 0
    wait_until(lambda: not beta.qemu("db1"), "the stale copy to go")
    domain.audit()


@pytest.mark.parametrize("agent", ["stalled", "killed", "killed with its keeper", "another UUID"])
def test_nor_if_its_agent_was_away_at_that_start(cloud, hosts, agent):
    alpha, beta = hosts
    domain = booted(cloud) if agent == "another UUID" else with_a_uuid(cloud)
    move = held_at_the_offer(domain, alpha, beta)
    wait_until(lambda: list(alpha.folder.glob("*.offer")), "the note")
    wait_until(lambda: '"status":"completed"' in move.dialogue(alpha), "libvirt to go on")
    time.sleep(1)
    alpha.agent.pause() if agent == "stalled" else alpha.agent.kill()
    if "keeper" in agent:
        alpha.agent.kill_keepers()
    let_it_claim(beta)
    alpha.kill_qemu("db1")
    wait_until(lambda: "db1" not in alpha.virsh("list", "--all"), "libvirt to notice")
    domain.boot(alpha)
    alpha.agent.resume() if agent == "stalled" else alpha.agent.start()
    if agent == "another UUID":
        alpha.agent.wait("db1", lambda now: now.outcome or "another domain" in now.waiting_for)
        assert not list(alpha.folder.glob("*.offer"))
        alpha.agent.abandon("db1")
    if agent in ("stalled", "killed"):
        assert beta.agent.wait("db1").outcome == "lost"
        assert "started afresh" in alpha.agent.wait("db1").reason
    else:
        assert alpha.agent.wait("db1").outcome == "unknown"
        time.sleep(2)
        assert beta.agent.status("db1").phase == "handover"
        beta.kill_qemu("db1")
    wait_until(lambda: not beta.qemu("db1"), "the stale copy to go")
    domain.audit()


@pytest.mark.parametrize("agent", ["stalled", "killed", "killed with its keeper"])
def test_another_domain_of_that_name_costs_only_an_operators_word(cloud, hosts, agent):
    alpha, beta = hosts
    domain = booted(cloud)
    move = held_at_the_offer(domain, alpha, beta, "--suspend")
    wait_until(lambda: list(alpha.folder.glob("*.offer")), "the note")
    wait_until(lambda: '"status":"completed"' in move.dialogue(alpha), "libvirt to go on")
    alpha.agent.pause() if agent == "stalled" else alpha.agent.kill()
    if "keeper" in agent:
        alpha.agent.kill_keepers()
    beta.signal_libvirtd(signal.SIGCONT)
    move.succeed()
    start_a_namesake(cloud, alpha)
    alpha.agent.resume() if agent == "stalled" else alpha.agent.start()
    if "keeper" in agent:
        assert alpha.agent.wait("db1").outcome == "unknown"
        take_over = "take-over", "db1", "--source-is-powered-off"
        wait_until(lambda: beta.agent.cli(*take_over).returncode == 0, "the take-over", every=0.2)
    else:
        alpha.agent.wait("db1", lambda now: now.outcome or "another domain" in now.waiting_for)
        alpha.agent.retry("db1")
    assert beta.agent.wait("db1").outcome == "completed"
    beta.virsh("resume", "db1")
    domain.audit()


@pytest.mark.parametrize("how", ["domjobabort", "cancel", "the other QEMU dies", "virsh dies"])
def test_a_domain_that_is_saved_can_still_stay(cloud, hosts, how):
    alpha, beta = hosts
    domain = booted(cloud)
    move = held_before_the_offer(domain, alpha, beta)
    {
        "domjobabort": move.abort,
        "cancel": lambda: alpha.agent.cancel("db1"),
        "the other QEMU dies": lambda: beta.kill_qemu("db1"),
        "virsh dies": move.process.kill,
    }[how]()
    move.fail()
    runs_on(alpha)
    domain.audit()


# `domjobabort` at the offer.


@pytest.mark.parametrize("_", range(3))
def test_an_abort_that_the_offer_overtakes_loses_no_domain(cloud, hosts, _):
    """The source's QEMU stalls, and then finds both waiting. Which it reads first is chance."""
    alpha, beta = hosts
    move = held_before_the_offer(booted(cloud), alpha, beta, "--suspend")
    wait_until(lambda: '"status":"completed"' in move.dialogue(alpha), "libvirt to go on")
    time.sleep(0.5)
    os.kill(qemu := alpha.qemu("db1"), signal.SIGSTOP)
    with until_told(alpha, "migrate_cancel"):
        aborting = subprocess.Popen(alpha.virsh_command("domjobabort", "db1"))
    alpha.agent.set_max_rate(0)
    wait_until(lambda: "manager" in alpha.agent.status("db1").waiting_for, "the offer")
    time.sleep(2)
    os.kill(qemu, signal.SIGCONT)
    assert aborting.wait() != 0
    move.succeed()
    assert beta.agent.wait("db1").outcome == "completed"
    beta.virsh("resume", "db1")
    cloud.domains[0].audit()


def test_an_abort_keeps_a_domain_that_is_offered_with_postcopy(cloud, hosts):
    alpha, beta = hosts
    domain = booted(cloud)
    move = held_at_the_offer_with_postcopy(domain, alpha, beta)
    alpha.virsh("domjobabort", "db1")
    domain.audit()
    beta.signal_libvirtd(signal.SIGCONT)
    move.fail()
    runs_on(alpha)


@pytest.mark.parametrize("then", ["mend", "give up"])
def test_an_abort_of_the_offer_of_a_whole_domain_is_refused(cloud, hosts, then):
    alpha, beta = hosts
    domain = booted(cloud)
    move = held_at_the_offer(domain, alpha, beta)
    beta.agent.kill()
    let_it_claim(beta)
    with pytest.raises(VirshError, match="too late to abort.*destroy neither copy"):
        alpha.virsh("domjobabort", "db1")

    if then == "give up":
        with until_told(alpha, "migrate-set-capabilities"):
            move.process.kill()
        alpha.virsh("resume", "db1")
        domain.audit()
    beta.agent.start()
    move.succeed() if then == "mend" else move.fail()
    runs_on(beta if then == "mend" else alpha)
    domain.audit()


# Claims.


@pytest.mark.parametrize("libvirtd", ["lives", "restarts"])
def test_a_cont_by_the_monitor_at_the_end_of_a_paused_move_loses_no_domain(cloud, hosts, libvirtd):
    alpha, beta = hosts
    domain = booted(cloud)
    move = held_at_the_offer(domain, alpha, beta, "--suspend")
    wait_until(lambda: '"status":"completed"' in move.dialogue(alpha), "libvirt to hear of it")
    time.sleep(2)
    move.process.signal(signal.SIGSTOP)
    with until_told(beta, "migrate-set-capabilities"):
        beta.signal_libvirtd(signal.SIGCONT)
    time.sleep(2)
    alpha.virsh("qemu-monitor-command", "db1", "cont")
    if libvirtd == "restarts":
        alpha.kill_libvirtd()
        alpha.start_libvirtd()
    move.process.signal(signal.SIGCONT)
    move.process.wait()
    if libvirtd == "lives":
        assert beta.agent.wait("db1").outcome == "completed"
    if (alpha.state("db1") or "").startswith("running"):  # A restarted libvirtd may resume it.
        assert libvirtd == "restarts"
    else:
        beta.virsh("resume", "db1")
    domain.audit()


def test_a_resume_that_has_failed_chooses_nothing(cloud, hosts):
    alpha, beta = hosts
    domain = booted(cloud)
    both_copies_paused(domain, alpha, beta)
    alpha.agent.kill()
    with pytest.raises(VirshError, match="has not handed it over"):
        beta.virsh("resume", "db1")
    alpha.agent.start()
    wait_until(lambda: "out of reach" not in beta.agent.status("db1").waiting_for, "the lanes")
    time.sleep(LEASE_S)
    beta.virsh("destroy", "db1")
    alpha.virsh("resume", "db1")
    domain.audit()


def test_nor_does_one_that_the_destinations_agent_reads_too_late(cloud, hosts):
    alpha, beta = hosts
    domain = booted(cloud)
    both_copies_paused(domain, alpha, beta)
    beta.agent.pause()
    with pytest.raises(VirshError, match="has not handed it over"):
        beta.virsh("resume", "db1")
    beta.agent.resume()
    time.sleep(LEASE_S)
    alpha.virsh("resume", "db1")
    domain.audit()


def test_a_domain_stays_if_its_destination_is_lost_while_the_claim_lies_unread(cloud, hosts):
    alpha, beta = hosts
    domain = booted(cloud)
    move = held_at_the_offer(domain, alpha, beta)
    alpha.agent.pause()
    let_it_claim(beta)
    time.sleep(0.5)

    # The destination's host reboots. The domain has never run there.
    beta.signal_libvirtd(signal.SIGSTOP)
    beta.agent.kill()
    beta.kill_qemu("db1")
    time.sleep(LEASE_S)
    alpha.agent.resume()
    alpha.agent.wait("db1", lambda m: "out of reach" in m.waiting_for)
    beta.kill_libvirtd()
    beta.start_libvirtd()
    beta.agent.start()
    move.fail()
    runs_on(alpha)
    domain.audit()


@pytest.mark.parametrize("chosen", [0, 1], ids=["source", "destination"])
def test_no_disk_is_changed_by_a_copy_that_does_not_hold_it(cloud, hosts, chosen):
    """QEMU would abort, and that copy may be the only one."""
    domain = booted(cloud)
    both_copies_paused(domain, *hosts)
    resize = "blockresize", "db1", "vda", "64M"
    for host in hosts:
        with pytest.raises(VirshError, match="has a copy of the domain too|has not handed it over"):
            host.virsh(*resize)
    hosts[chosen].virsh("resume", "db1")
    hosts[chosen].virsh(*resize)
    domain.audit()


def test_a_reset_at_the_destination_cannot_hang_the_handover(cloud, hosts):
    alpha, beta = hosts
    domain = LoadedDomain(cloud)
    domain.fields["on_reboot"] = "restart"
    domain.boot(alpha)
    both_copies_paused(domain, alpha, beta)
    with pytest.raises(VirshError, match="being handed over"):
        beta.virsh("reset", "db1")
    assert "being handed over" in beta.virsh("qemu-monitor-command", "db1", "system_reset")
    beta.virsh("resume", "db1")
    domain.audit()


def test_a_paused_domain_that_has_arrived_without_its_disks_can_be_saved(cloud, hosts):
    alpha, beta = hosts
    domain = booted(cloud)
    move = held_at_the_offer(domain, alpha, beta, "--suspend")
    reader = with_a_busy_disk(domain)
    beta.signal_libvirtd(signal.SIGCONT)
    move.succeed()
    beta.agent.wait("db1")
    with pytest.raises(VirshError, match="could not take the VM's disks"):
        beta.virsh("save", "db1", file := cloud.storage / "saved")
    reader.kill()
    beta.virsh("save", "db1", file)
    beta.virsh("restore", file, "--running")
    domain.audit()


@pytest.mark.parametrize("claim", ["slow", "prompt"])
def test_a_disk_that_is_busy_for_a_while_does_not_cost_the_domain(cloud, hosts, claim):
    alpha, beta = hosts
    domain = booted(cloud)
    move = held_at_the_offer(domain, alpha, beta)
    if claim == "slow":
        alpha.agent.pause()
        let_it_claim(beta)
        time.sleep(2)
        reader = with_a_busy_disk(domain)
        alpha.agent.resume()
    else:
        reader = with_a_busy_disk(domain)
        let_it_claim(beta)
    wait_until(lambda: not beta.qemu("db1"), "the destination to refuse the domain")
    reader.kill()
    move.fail()
    if alpha.state("db1").startswith("paused"):  # libvirt has tried while the disk was busy.
        alpha.virsh("resume", "db1")
    domain.audit()


def test_nor_does_it_if_the_sources_qemu_has_died(cloud, hosts):
    alpha, beta = hosts
    domain = booted(cloud)
    held_at_the_offer(domain, alpha, beta)
    reader = with_a_busy_disk(domain)
    alpha.agent.pause()
    let_it_claim(beta)
    time.sleep(0.3)
    alpha.kill_qemu("db1")
    wait_until(lambda: not alpha.qemu("db1"), "QEMU to die")
    alpha.agent.resume()
    assert beta.agent.wait("db1").outcome == "completed"
    wait_until(lambda: "runs once this is mended" in beta.domain_log("db1"), "the `cont`")
    reader.kill()
    runs_on(beta)
    domain.audit()


def await_refusal(host):
    wait_until(lambda: "cannot run here" in host.domain_log("db1"), "the proxy to give up")


def await_failed_cont(host):
    wait_until(lambda: "runs once this is mended" in host.domain_log("db1"), "the `cont`")


def test_nor_if_it_has_died_since_its_agent_last_spoke(cloud, hosts):
    alpha, beta = hosts
    domain = booted(cloud)
    _, reader = promised_with_a_busy_disk(domain, alpha, beta)
    alpha.agent.pause()
    alpha.kill_qemu("db1")
    wait_until(lambda: not alpha.qemu("db1"), "QEMU to die")
    await_refusal(beta)
    time.sleep(0.5)
    alpha.agent.resume()
    assert beta.agent.wait("db1").outcome == "completed"
    await_failed_cont(beta)
    reader.kill()
    runs_on(beta)
    domain.audit()


def test_nor_if_it_hangs_at_the_refusal_and_then_dies(cloud, hosts):
    alpha, beta = hosts
    domain = booted(cloud)
    _, reader = promised_with_a_busy_disk(domain, alpha, beta)
    os.kill(alpha.qemu("db1"), signal.SIGSTOP)
    await_refusal(beta)
    with contextlib.suppress(RigError):
        wait_until(lambda: beta.agent.status("db1").outcome, "the refusal", timeout=20)
    alpha.kill_qemu("db1")
    reader.kill()
    assert beta.agent.wait("db1").outcome == "completed"
    runs_on(beta)
    domain.audit()


@pytest.mark.parametrize("restarted", ["no agent", "both agents"])
def test_nor_if_it_has_read_the_order_to_resume_and_dies_before_it_can(cloud, hosts, restarted):
    alpha, beta = hosts
    domain = booted(cloud)
    _, reader = promised_with_a_busy_disk(domain, alpha, beta)
    qemu = alpha.qemu("db1")
    with callbacks_held(qemu):
        for host in hosts:
            host.agent.wait("db1", lambda migration: "to resume the VM" in migration.waiting_for)
        for host in hosts if restarted == "both agents" else ():
            host.agent.kill()
            host.agent.start()
            host.agent.wait("db1", lambda migration: "to resume the VM" in migration.waiting_for)
        alpha.agent.pause()  # The resume then waits for the disk, or fails unheard.
    alpha.kill_qemu("db1")
    wait_until(lambda: not alpha.qemu("db1"), "QEMU to die")
    alpha.agent.resume()
    assert beta.agent.wait("db1").outcome == "completed"
    reader.kill()
    runs_on(beta)
    domain.audit()


def test_a_domain_that_has_run_again_at_its_source_never_goes_to_who_gave_it_back(cloud, hosts):
    """Only after an offer with postcopy does the agent itself run the domain."""
    alpha, beta = hosts
    domain = booted(cloud)
    held_at_the_offer_with_postcopy(domain, alpha, beta)
    reader = with_a_busy_disk(domain)
    let_it_claim(beta)
    vcpus = VcpuLog(domain)
    with callbacks_held(alpha.qemu("db1")):
        alpha.agent.wait("db1", lambda migration: "to resume the VM" in migration.waiting_for)
        time.sleep(0.2)
        alpha.agent.pause()
        reader.kill()
        since = time.time()
    wait_until(lambda: vcpus.has_run(alpha, since), "QEMU to start the domain at the source")
    domain.audit()  # QEMU logs the start before the fence, the ledger and the guest see it.
    alpha.kill_qemu("db1")
    wait_until(lambda: not alpha.qemu("db1"), "QEMU to die")
    alpha.agent.resume()
    assert beta.agent.wait("db1").outcome != "completed"
    assert not vcpus.has_run(beta, 0)


@pytest.mark.parametrize("hold", [held_at_the_offer, held_at_the_offer_with_postcopy])
@pytest.mark.parametrize("flags", [(), ("--p2p",)])
def test_a_domain_is_taken_back_from_a_host_that_lost_power_at_the_handover(
    cloud, hosts, hold, flags
):
    alpha, beta = hosts
    domain = booted(cloud)
    move = hold(domain, alpha, beta, *flags)
    reader = with_a_busy_disk(domain)  # Only so that the moment can be picked.
    let_it_claim(beta)
    beta.agent.wait("db1", lambda migration: "its disks" in migration.waiting_for)
    beta.cut()
    beta.agent.kill()
    beta.kill_libvirtd()
    beta.kill_qemu("db1")
    reader.kill()
    if flags:  # libvirt gives the move up before the take-back, and otherwise after it.
        alpha.reset_connections()

    take_back = "take-back", "db1", "--destination-is-powered-off"
    wait_until(lambda: alpha.agent.cli(*take_back).returncode == 0, "the take-back", every=0.2)
    alpha.reset_connections()
    move.fail()
    runs_on(alpha)
    domain.audit()

    beta.mend()
    beta.start_libvirtd()
    beta.agent.start()
    moved(domain, alpha, beta).by_pageferry()
    domain.audit()


def test_a_cont_that_finds_the_disk_busy_is_given_again_and_the_move_succeeds(cloud):
    """A take-over makes the domain the destination's, with no chance to refuse it."""
    alpha, beta = cloud.hosts("alpha", "beta", config={"migration.peer_timeout": "5s"})
    domain = booted(cloud)
    move = held_at_the_offer(domain, alpha, beta)
    reader = with_a_busy_disk(domain)
    alpha.agent.kill()
    let_it_claim(beta)
    take_over = "take-over", "db1", "--source-is-powered-off"
    wait_until(lambda: beta.agent.cli(*take_over).returncode == 0, "the take-over", every=0.2)
    await_failed_cont(beta)
    reader.kill()
    move.succeed()
    runs_on(beta)
    domain.audit()


def test_a_destination_that_never_gets_the_domain_writes_nothing_to_its_disk(cloud):
    alpha, beta = cloud.hosts("alpha", "beta", config={"migration.peer_timeout": "5s"})
    domain, image, xml = with_a_disk_without_locks(cloud)
    move = held_at_the_offer_with_postcopy(domain, alpha, beta, "--xml", xml)
    with agents_cut_off(alpha):
        assert alpha.agent.wait("db1").outcome == "failed"
        write_to_it(alpha)
        before = image.read_bytes()
        assert b"\x5A" * 4096 in before
        let_it_claim(beta)
        time.sleep(LEASE_S)
        is_untouched = image.read_bytes() == before
    move.fail()
    assert is_untouched


@pytest.mark.parametrize("when", ["before", "after", "with its disk lost"])
def test_a_paused_domain_arrives_though_the_sources_agent_restarts(cloud, hosts, when):
    """The agent goes before libvirt ends the QEMU there, or after, while the other is away."""
    alpha, beta = hosts
    domain = booted(cloud)
    move = held_at_the_offer(domain, alpha, beta, "--suspend")
    wait_until(lambda: '"status":"completed"' in move.dialogue(alpha), "libvirt to hear of it")
    (beta if when == "after" else alpha).agent.kill()
    beta.signal_libvirtd(signal.SIGCONT)
    move.succeed()
    if when == "after":
        alpha.agent.wait("db1", lambda migration: migration.phase == "postcopy")
        alpha.agent.kill()
        beta.agent.start()
    if when == "with its disk lost":
        shutil.rmtree(alpha.agent.config["state_dir"])
    alpha.agent.start()

    assert beta.agent.wait("db1").outcome == "completed"
    beta.virsh("resume", "db1")
    domain.audit()
    wait_until(lambda: [m.outcome for m in alpha.agent.migrations()] == ["completed"], "its record")
    wait_until(lambda: not list(alpha.folder.glob("*.offer")), "the note to go")


def test_a_domain_that_has_run_on_at_the_source_is_not_handed_over_by_a_later_agent(cloud, hosts):
    alpha, beta = hosts
    domain = booted(cloud)
    both_copies_paused(domain, alpha, beta)
    beta.agent.kill()
    alpha.virsh("resume", "db1")
    domain.audit()
    assert not list(alpha.folder.glob("*.offer"))
    alpha.agent.kill()
    alpha.virsh("destroy", "db1")
    shutil.rmtree(alpha.agent.config["state_dir"])
    shutil.rmtree(f"{alpha.agent.vmm_socket}.shown")  # It has the ending too.
    for host in (beta, alpha):
        host.agent.start()
    with pytest.raises(VirshError, match="has not handed it over"):
        beta.virsh("resume", "db1")


def test_a_paused_domain_survives_a_restarted_agent_that_is_short_of_descriptors(cloud, hosts):
    alpha, beta = hosts
    domain = booted(cloud)
    move = held_at_the_offer(domain, alpha, beta, "--suspend")

    # The destination finishes, and the source's libvirtd is slow to end its QEMU.
    alpha.signal_libvirtd(signal.SIGSTOP)
    with until_told(beta, "migrate-set-capabilities"):
        beta.signal_libvirtd(signal.SIGCONT)

    alpha.agent.kill()
    with callbacks_held(alpha.qemu("db1")):
        alpha.agent.start()
        alpha.agent.wait("db1", lambda migration: migration.phase == "handover")
        time.sleep(1)
        agent = alpha.agent.process.pid
        limits = resource.prlimit(agent, resource.RLIMIT_NOFILE)
        resource.prlimit(agent, resource.RLIMIT_NOFILE, (3, limits[1]))
    time.sleep(1)
    resource.prlimit(agent, resource.RLIMIT_NOFILE, limits)

    alpha.signal_libvirtd(signal.SIGCONT)
    move.succeed()
    assert beta.agent.wait("db1").outcome == "completed"
    beta.virsh("resume", "db1")
    domain.audit()


def test_the_source_lets_go_of_a_domain_whose_virsh_died_as_postcopy_ended(cloud, hosts):
    alpha, beta = hosts
    domain = booted(cloud)
    move = switched_over(domain, alpha, beta, "--postcopy-bandwidth", "1")
    wait_until(lambda: beta.state("db1") == "running (post-copy)", "postcopy")

    # The destination's libvirtd is slow to tell virsh.
    beta.signal_libvirtd(signal.SIGSTOP)
    alpha.virsh("migrate-setspeed", "db1", FLAT_OUT, "--postcopy")
    wait_until(lambda: "the domain has moved" in alpha.domain_log("db1"), "the move to complete")
    move.process.kill()
    beta.signal_libvirtd(signal.SIGCONT)
    wait_until(lambda: not alpha.qemu("db1"), "the source's QEMU to end")
    runs_on(beta)
    domain.audit()


# Orders of an agent that has missed an abort.


@contextlib.contextmanager
def aborted_with_a_pause_on_its_way(domain, source, destination):
    """As Nova's force-complete, and then its abort. QEMU gets to that pause as this ends."""
    move = Move(domain, source, destination, "--postcopy", *CRAWL)
    move.await_progress()
    with callbacks_held(source.qemu("db1")):
        source.virsh("migrate-postcopy", "db1")
        source.agent.wait("db1", lambda migration: migration.phase == "handover")
        source.agent.pause()
        source.virsh("domjobabort", "db1")
        assert "canceled by client" in move.fail()
        yield


@pytest.mark.parametrize("moment", ["in precopy", "with a pause on its way"])
def test_an_aborted_move_is_not_called_lost_when_its_domain_is_saved(cloud, hosts, moment):
    alpha, beta = hosts
    domain = booted(cloud)
    if moment == "in precopy":
        move = Move(domain, alpha, beta, *CRAWL)
        move.await_progress()
        alpha.agent.pause()
        move.abort()
        move.fail()
    else:
        with aborted_with_a_pause_on_its_way(domain, alpha, beta):
            pass
    alpha.virsh("save", "db1", file := cloud.storage / "saved")
    alpha.agent.resume()
    assert alpha.agent.wait("db1").outcome == ("cancelled" if moment == "in precopy" else "unknown")
    alpha.virsh("restore", file)
    domain.audit()


def test_a_domain_that_is_paused_after_an_abort_stays_so(cloud, hosts):
    alpha, beta = hosts
    with aborted_with_a_pause_on_its_way(booted(cloud), alpha, beta):
        alpha.virsh("suspend", "db1")
    alpha.agent.resume()
    alpha.agent.wait("db1")
    assert '"running":false' in alpha.virsh("qemu-monitor-command", "db1", "query-status")


def test_the_pause_of_an_aborted_move_is_not_taken_for_that_of_the_next(cloud, hosts):
    alpha, beta = hosts
    domain = booted(cloud)
    with aborted_with_a_pause_on_its_way(domain, alpha, beta):
        with until_told(alpha, "migrate"):
            retry = Move(domain, alpha, beta, "--postcopy", *CRAWL)
        alpha.virsh("qemu-monitor-command", "db1", "query-status")
    time.sleep(1)
    assert '"pre-switchover"' not in retry.dialogue(alpha)
    alpha.agent.resume()
    with contextlib.suppress(VirshError):
        alpha.virsh("domjobabort", "db1")
    retry.fail()
    runs_on(alpha)
    domain.audit()
