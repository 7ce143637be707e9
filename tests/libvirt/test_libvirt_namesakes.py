"""Another domain of a kept domain's name does not cost it, also once that one has gone again."""

import os
import signal
import time

import pytest
from libvirt import NATIVE, Cloud, LoadedDomain
from rig import wait_until
from support.libvirt.basics import booted, held_at_the_offer
from support.libvirt.handover import held_before_the_offer, start_a_namesake
from support.libvirt.second_attempt import (
    await_domain,
    await_the_question,
    hooked,
    kill,
    kill_both,
    xml_of,
)

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("namesake", ["lives", "has gone", "has come back"])
def test_a_kept_domain_is_brought_back_after_another_of_its_name(rig, namesake):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    domain = booted(cloud)
    held_at_the_offer(domain, alpha, beta)
    kill_both(alpha, beta)
    await_the_question(alpha)
    start_a_namesake(cloud, alpha)
    time.sleep(2)
    if namesake != "lives":
        alpha.virsh("destroy", "db1")
    if namesake == "has come back":
        start_a_namesake(cloud, alpha)
    await_domain(cloud, beta, xml_of(beta, "migrate"))
    alpha.agent.retry("db1")
    assert alpha.agent.wait("db1").outcome == beta.agent.wait("db1").outcome == "completed"
    beta.virsh("resume", "db1")
    domain.audit()


def send_one(cloud, source, destination, **definition):
    start_a_namesake(cloud, source, **definition)
    wait_until(lambda: any(vm.presence_id for vm in source.agent.vms().values()), "it to attach")
    wait_until(lambda: "db1" not in destination.virsh("list", "--all"), "the name to be free")
    source.virsh("migrate", "--live", "db1", destination.uri)
    wait_until(
        lambda: "completed" in [m.outcome for m in destination.agent.migrations()], "its end"
    )


@pytest.mark.parametrize("way", ["comes", "goes"])
@pytest.mark.parametrize("is_another", [True, False])
def test_also_if_that_one_moves_by_pageferry(rig, way, is_another):
    alpha, beta, gamma = hooked(cloud := Cloud(rig), "alpha", "beta", "gamma")
    domain = booted(cloud)
    same = "" if is_another else f"<uuid>{alpha.virsh('domuuid', 'db1')}</uuid>"
    held_at_the_offer(domain, alpha, beta)
    kill_both(alpha, beta)
    await_the_question(alpha)
    kept = alpha.agent.status("db1").id
    source, destination = (gamma, alpha) if way == "comes" else (alpha, gamma)
    send_one(cloud, source, destination, more=same)
    destination.virsh("destroy", "db1")
    wait_until(lambda: not alpha.agent.vms(), "the agent to notice")
    await_domain(cloud, beta, xml_of(beta, "migrate"))
    said = alpha.agent.cli("retry", kept, "--not-started-elsewhere")
    if not is_another:
        assert said.returncode == 5 and ("is stale" in said.stderr or "ended" in said.stderr), said
        return
    assert said.returncode == 0, said
    assert alpha.agent.wait(kept).outcome == beta.agent.wait(kept).outcome == "completed"
    beta.virsh("resume", "db1")
    domain.audit()


def test_an_old_copy_is_not_handed_over_once_the_domain_has_come_here_again(rig):
    alpha, beta, gamma = (cloud := Cloud(rig)).hosts("alpha", "beta", "gamma")
    domain = booted(cloud)
    same = f"<uuid>{alpha.virsh('domuuid', 'db1')}</uuid>"
    held_before_the_offer(domain, alpha, beta)
    old = alpha.agent.status("db1").id
    alpha.agent.set_max_rate(0.001, old)
    alpha.agent.set_max_rate(0)
    kill(alpha)
    send_one(cloud, gamma, alpha, more=same)
    alpha.agent.set_max_rate(0, old)
    assert alpha.agent.wait(old).outcome == "lost"


def start_one_before_the_keeper_attaches(cloud, domain, alpha, beta, **definition):
    held_at_the_offer(domain, alpha, beta)
    kill_both(alpha, beta)
    await_the_question(alpha)
    alpha.agent.kill()
    keepers = alpha.agent.keepers()
    for keeper in keepers:
        os.kill(keeper, signal.SIGSTOP)
    alpha.agent.start()
    attached = alpha.agent.log.read_text().count("VMM attached")
    start_a_namesake(cloud, alpha, **definition)
    wait_until(lambda: alpha.agent.log.read_text().count("VMM attached") > attached, "its QEMU")
    alpha.virsh("destroy", "db1")
    for keeper in keepers:
        os.kill(keeper, signal.SIGCONT)


def test_a_fresh_start_that_comes_before_the_keeper_bars_the_retry(rig):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")  # No hook notes its UUID.
    domain = booted(cloud)
    same = f"<uuid>{alpha.virsh('domuuid', 'db1')}</uuid>"
    start_one_before_the_keeper_attaches(cloud, domain, alpha, beta, more=same)
    await_the_question(alpha)
    said = alpha.agent.cli("retry", "db1", "--not-started-elsewhere")
    assert said.returncode == 5 and "is stale" in said.stderr, said


def test_another_domain_of_its_name_does_not(rig):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    domain = booted(cloud)
    start_one_before_the_keeper_attaches(cloud, domain, alpha, beta)
    await_the_question(alpha)
    await_domain(cloud, beta, xml_of(beta, "migrate"))
    alpha.agent.retry("db1")
    assert alpha.agent.wait("db1").outcome == beta.agent.wait("db1").outcome == "completed"
    beta.virsh("resume", "db1")
    domain.audit()


@pytest.mark.parametrize("namesake", ["lives", "has gone"])
def test_nor_is_it_given_up_by_an_agent_that_restarts_during_the_retry(rig, namesake):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    domain = booted(cloud)
    held_at_the_offer(domain, alpha, beta)
    kill_both(alpha, beta)
    await_the_question(alpha)
    start_a_namesake(cloud, alpha)
    time.sleep(2)
    await_domain(cloud, beta, xml_of(beta, "migrate"))
    alpha.agent.set_max_rate(0.001)
    alpha.agent.retry("db1")
    if namesake == "has gone":
        alpha.virsh("destroy", "db1")
    alpha.agent.kill()
    alpha.agent.start()
    time.sleep(3)
    alpha.agent.set_max_rate(0)
    now = alpha.agent.wait("db1", lambda m: m.outcome or m.waiting_for.startswith("retry or"))
    assert now.outcome != "lost", now.reason


def test_a_domain_that_came_and_went_while_the_agent_was_away_is_not_missed(rig):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    domain = booted(cloud)
    move = held_at_the_offer(domain, alpha, beta, "--suspend")
    wait_until(lambda: '"status":"completed"' in move.dialogue(alpha), "libvirt to go on")
    alpha.agent.kill()
    beta.signal_libvirtd(signal.SIGCONT)
    move.succeed()
    start_a_namesake(cloud, alpha, NATIVE)  # So only the hook can tell.
    alpha.virsh("destroy", "db1")
    alpha.agent.start()
    now = alpha.agent.wait("db1", lambda now: now.outcome or "another domain" in now.waiting_for)
    assert not now.outcome
    alpha.agent.retry("db1")
    assert beta.agent.wait("db1").outcome == "completed"
    beta.virsh("resume", "db1")
    domain.audit()


def test_if_it_had_the_same_uuid_no_operators_word_runs_the_old_copy(rig):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    domain = booted(cloud)
    uuid = alpha.virsh("domuuid", "db1")
    move = held_at_the_offer(domain, alpha, beta)
    wait_until(lambda: '"status":"completed"' in move.dialogue(alpha), "libvirt to go on")
    alpha.agent.kill()
    alpha.kill_qemu("db1")
    start_a_namesake(cloud, alpha, more=f"<uuid>{uuid}</uuid>")  # It needs no huge pages.
    alpha.virsh("destroy", "db1")
    alpha.agent.start()
    now = alpha.agent.wait("db1", lambda now: now.outcome or "another domain" in now.waiting_for)
    assert now.outcome == "lost" and "started afresh" in now.reason


def hide_processes_from(agent):
    hide = "mount -t proc -o hidepid=noaccess,gid=4242 proc /proc"
    drop = 'exec setpriv --bounding-set=-sys_ptrace --inh-caps=-sys_ptrace "$@"'
    agent.stop()
    agent.agent_wrapper = ["unshare", "--mount", "sh", "-c", f"{hide} && {drop}", "sh"]
    agent.start()


def test_a_domain_that_the_agent_cannot_look_at_does_not_pass_for_another(rig):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    hide_processes_from(alpha.agent)
    domain = booted(cloud)

    def restore():
        wait_until(lambda: "db1" not in alpha.virsh("list", "--all"), "the domain to go")
        alpha.virsh("restore", saved)
        wait_until(lambda: alpha.agent.vms()["db1"].presence_id, "QEMU to attach")

    alpha.virsh("save", "db1", saved := cloud.storage / "saved")
    restore()
    held_at_the_offer(domain, alpha, beta)
    kill_both(alpha, beta)
    await_the_question(alpha)
    kept = alpha.agent.status("db1").id
    os.removexattr(domain.disk, "user.pageferry.fence")  # It would refuse so old a state.
    restore()
    said = alpha.agent.cli("retry", kept, "--not-started-elsewhere")
    assert said.returncode == 5 and "is stale" in said.stderr, said


def test_its_xml_outlasts_another_domain_of_its_name(rig):
    (alpha,) = hooked(cloud := Cloud(rig), "alpha")
    alpha.virsh("create", LoadedDomain(cloud).xml())
    uuid = alpha.virsh("domuuid", "db1")
    alpha.virsh("destroy", "db1")
    text = xml_of(alpha, "stopped").read_text()
    start_a_namesake(cloud, alpha)
    alpha.virsh("destroy", "db1")
    assert xml_of(alpha, f"stopped.{uuid}").read_text() == text
    assert uuid not in xml_of(alpha, "stopped").read_text()


@pytest.mark.parametrize("choice", ["take-over", "destroy", "abandon"])
def test_a_doubt_outlives_the_agent_and_its_keeper_until_an_operator_acts(rig, choice):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    domain = booted(cloud)
    move = held_at_the_offer(domain, alpha, beta, "--suspend")
    wait_until(lambda: list(alpha.folder.glob("*.offer")), "the note")
    wait_until(lambda: '"status":"completed"' in move.dialogue(alpha), "libvirt to go on")
    alpha.agent.pause()
    beta.signal_libvirtd(signal.SIGCONT)
    move.succeed()
    start_a_namesake(cloud, alpha)
    alpha.agent.resume()
    alpha.agent.wait("db1", lambda now: "another domain" in now.waiting_for)
    alpha.virsh("destroy", "db1")
    alpha.agent.kill()
    alpha.agent.kill_keepers()
    alpha.agent.start()
    now = alpha.agent.wait("db1", lambda now: now.outcome or "how it ended" in now.waiting_for)
    assert not now.outcome and not beta.agent.status("db1").outcome

    if choice == "destroy":
        beta.virsh("destroy", "db1")
    elif choice == "abandon":
        abandon = "abandon", "db1", "--yes"
        wait_until(lambda: alpha.agent.cli(*abandon).returncode == 0, "the abandon", every=0.2)
    else:
        take_over = "take-over", "db1", "--source-is-powered-off"
        wait_until(lambda: beta.agent.cli(*take_over).returncode == 0, "the take-over", every=0.2)
    assert alpha.agent.wait("db1").outcome == ("completed" if choice == "take-over" else "unknown")
