"""A domain whose QEMUs have both died in the pause is brought back, under two real libvirtds."""

import shutil
import signal
import subprocess
import time

import pytest
import support.libvirt.libvirt_11
from libvirt import Cloud, VirshError
from libvirt.host import QEMU_UID
from libvirt.vcpu_log import VcpuLog
from rig import wait_until
from support.libvirt.basics import booted, held_at_the_offer, moved
from support.libvirt.handover import (
    held_at_the_offer_with_postcopy,
    held_before_the_offer,
    promised_with_a_busy_disk,
    start_a_namesake,
    with_a_uuid,
)
from support.libvirt.second_attempt import (
    await_domain,
    await_the_question,
    bring_back,
    hooked,
    kill,
    kill_both,
    xml_of,
)
from support.qemu.images import NO_COPY, run

newer_cloud = support.libvirt.libvirt_11.cloud
pytestmark = pytest.mark.heavy


@pytest.mark.parametrize(
    "hold", [held_before_the_offer, held_at_the_offer, held_at_the_offer_with_postcopy]
)
def test_a_domain_is_brought_back_after_both_qemus_have_died(rig, hold):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    domain = booted(cloud)
    hold(domain, alpha, beta)
    kill_both(alpha, beta)
    bring_back(domain, alpha, beta)
    moved(domain, beta, alpha).by_pageferry()
    domain.audit()


def test_also_under_libvirt_11(newer_cloud):
    alpha, beta = hooked(newer_cloud, "alpha", "beta")
    domain = booted(newer_cloud)
    held_before_the_offer(domain, alpha, beta)
    kill_both(alpha, beta)
    bring_back(domain, alpha, beta)


def test_also_by_the_sources_xml_and_with_a_disk_that_was_plugged_in(rig):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    domain = booted(cloud, devices="<controller type='scsi' model='virtio-scsi'/>")
    subprocess.run(["truncate", "-s", "1M", disk := cloud.storage / "data"], check=True)
    alpha.virsh("attach-disk", "db1", disk, "sda", "--cache", "none")
    held_before_the_offer(domain, alpha, beta)
    kill_both(alpha, beta)
    wait_until(xml_of(alpha, "stopped").exists, "the hook")
    bring_back(domain, alpha, beta, xml_of(alpha, "stopped"))


def test_but_not_by_xml_that_names_another_disk(rig):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    domain = booted(cloud, memory="small", vcpus=1)
    shutil.chown(old := shutil.copy(domain.disk, cloud.storage / "old"), QEMU_UID)
    run("qemu-io", "-c", "write -P 1 0 1M", old)
    held_before_the_offer(domain, alpha, beta)
    kill_both(alpha, beta)
    await_the_question(alpha)
    text = xml_of(beta, "migrate").read_text().replace(str(domain.disk), str(old))
    (wrong := cloud.storage / "wrong.xml").write_text(text)
    await_domain(cloud, beta, wrong)
    alpha.agent.retry("db1")
    wait_until(lambda: NO_COPY in beta.domain_log("db1"), "the load to fail")
    bring_back(domain, alpha, beta)


def test_also_on_another_host(rig):
    alpha, beta, gamma = hooked(cloud := Cloud(rig), "alpha", "beta", "gamma")
    domain = booted(cloud)
    held_at_the_offer(domain, alpha, beta)
    kill_both(alpha, beta)
    await_the_question(alpha)
    beta.agent.kill()
    wait_until(xml_of(alpha, "stopped").exists, "the hook")
    bring_back(domain, alpha, gamma, xml_of(alpha, "stopped"), to=gamma.agent)


def test_also_after_the_destination_had_given_it_back(rig):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    domain = booted(cloud)
    _, reader = promised_with_a_busy_disk(domain, alpha, beta)
    alpha.agent.wait("db1", lambda migration: "to resume the VM" in migration.waiting_for)
    kill_both(alpha, beta)
    reader.kill()
    bring_back(domain, alpha, beta)


def test_also_if_the_sources_agent_was_down_and_finds_its_note_of_the_offer(rig):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    domain = booted(cloud)
    held_at_the_offer(domain, alpha, beta)
    wait_until(lambda: list(alpha.folder.glob("*.offer")), "the note")
    alpha.agent.kill()
    kill(alpha)
    kill(beta)
    beta.signal_libvirtd(signal.SIGCONT)
    beta.agent.wait("db1", lambda now: now.kept_in)
    alpha.agent.start()
    bring_back(domain, alpha, beta)


def test_a_qemu_that_waits_runs_nothing_unasked_and_a_wrong_xml_costs_only_an_attempt(rig):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    domain = booted(cloud)
    held_at_the_offer(domain, alpha, beta)
    kill_both(alpha, beta)
    await_the_question(alpha)
    assert not list(alpha.folder.glob("*.offer"))

    text = xml_of(beta, "migrate").read_text()
    wrong = cloud.storage / "wrong.xml"
    wrong.write_text(text[: text.index("<rng ")] + text.partition("</rng>")[2])
    await_domain(cloud, beta, wrong)
    with pytest.raises(VirshError, match="has yet to arrive"):
        beta.virsh("resume", "db1")
    time.sleep(2)
    assert beta.monitor("db1").execute("query-status")["status"] == "inmigrate"
    alpha.agent.retry("db1")
    wait_until(lambda: not beta.qemu("db1"), "the load to fail")
    assert not VcpuLog(domain).has_run(beta, 0)
    bring_back(domain, alpha, beta)


def test_a_domain_of_that_name_with_another_uuid_is_not_given_it(rig):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    domain = booted(cloud)
    uuid = alpha.virsh("domuuid", "db1")
    held_before_the_offer(domain, alpha, beta)
    kill_both(alpha, beta)
    await_the_question(alpha)

    other = cloud.storage / "other.xml"
    other.write_text(xml_of(beta, "migrate").read_text().replace(uuid, "0" * 8 + uuid[8:]))
    await_domain(cloud, beta, other)
    before = alpha.agent.status("db1").waiting_for
    alpha.agent.retry("db1")
    alpha.agent.wait("db1", lambda m: m.waiting_for.startswith("retry") and m.waiting_for != before)
    assert beta.qemu("db1")
    beta.virsh("destroy", "db1")
    bring_back(domain, alpha, beta)


def test_the_copy_is_given_up_when_the_domain_is_started_afresh_at_the_source(rig):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    domain = with_a_uuid(cloud)
    held_at_the_offer(domain, alpha, beta)
    kill_both(alpha, beta)
    await_the_question(alpha)
    wait_until(lambda: "db1" not in alpha.virsh("list", "--all"), "libvirt to notice")
    domain.boot(alpha)
    assert alpha.agent.wait("db1").outcome == "lost"
    moved(domain, alpha, beta).by_pageferry()
    domain.audit()


def test_but_not_for_another_domain_of_that_name(rig):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    domain = booted(cloud)
    held_at_the_offer(domain, alpha, beta)
    kill_both(alpha, beta)
    await_the_question(alpha)
    start_a_namesake(cloud, alpha)
    time.sleep(2)
    await_domain(cloud, beta, xml_of(beta, "migrate"))
    alpha.agent.retry("db1")
    assert alpha.agent.wait("db1").outcome == beta.agent.wait("db1").outcome == "completed"
    beta.virsh("resume", "db1")
    domain.audit()


@pytest.mark.parametrize("back", ["before", "after"])
def test_a_libvirtd_that_dies_during_the_retry_costs_nothing(rig, back):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    domain = booted(cloud)
    held_at_the_offer(domain, alpha, beta)
    kill_both(alpha, beta)
    await_the_question(alpha)
    await_domain(cloud, beta, xml_of(beta, "migrate"))
    alpha.agent.set_max_rate(0.001)
    alpha.agent.retry("db1")
    wait_until(lambda: beta.domain_log("db1").count("is arriving") == 2, "the attempt")
    beta.kill_libvirtd()
    if back == "before":
        beta.start_libvirtd()
        beta.virsh("qemu-monitor-command", "db1", "query-status")
    alpha.agent.set_max_rate(0)
    assert alpha.agent.wait("db1").outcome == "completed"
    if back == "after":
        beta.start_libvirtd()
    beta.virsh("resume", "db1")
    domain.audit()


@pytest.mark.parametrize("hold", [held_at_the_offer, held_at_the_offer_with_postcopy])
def test_a_domain_is_kept_if_libvirt_ends_the_qemu_that_was_handed_it_unclaimed(rig, hold):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    domain = booted(cloud)
    hold(domain, alpha, beta)
    kill(alpha)
    beta.agent.wait("db1", lambda now: now.phase != "handover")
    time.sleep(2)
    beta.kill_libvirtd()
    beta.start_libvirtd()
    bring_back(domain, alpha, beta)
