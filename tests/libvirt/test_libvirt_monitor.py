"""What an operator passes to a domain's monitor is not taken for libvirt's own word."""

import json
import re
import signal

import pytest
import support.libvirt.basics
import support.libvirt.libvirt_11
from support.libvirt.basics import booted, held_at_the_offer
from support.libvirt.handover import until_told
from support.libvirt.last_steps import await_virsh

pytestmark = pytest.mark.heavy

cloud, newer_cloud = support.libvirt.basics.cloud, support.libvirt.libvirt_11.cloud


def setting_the_rate(rate):
    return json.dumps({"execute": "migrate-set-parameters", "arguments": {"max-bandwidth": rate}})


def about_to_end_the_source(cloud, rate=None):
    """The destination has finished a paused move, and virsh is stopped before its last step."""
    alpha, beta = cloud.hosts("alpha", "beta")
    domain = booted(cloud, memory="small", vcpus=1)
    if rate:
        assert "error" not in alpha.virsh("qemu-monitor-command", "db1", setting_the_rate(rate))
    move = held_at_the_offer(domain, alpha, beta, "--suspend")
    await_virsh(beta)
    move.process.signal(signal.SIGSTOP)
    with until_told(beta, "migrate-set-capabilities"):
        beta.signal_libvirtd(signal.SIGCONT)
    return move, alpha, beta


def turning_off(names):
    change = {"capabilities": [{"capability": name, "state": False} for name in names]}
    return json.dumps({"execute": "migrate-set-capabilities", "arguments": change})


def test_a_cont_and_a_capability_at_the_end_of_a_paused_move_lose_no_domain(cloud):
    move, alpha, beta = about_to_end_the_source(cloud)
    for _ in range(2):  # In either order.
        assert "in progress" in alpha.virsh("qemu-monitor-command", "db1", turning_off(["xbzrle"]))
        alpha.virsh("qemu-monitor-command", "db1", "cont")
    move.process.signal(signal.SIGCONT)
    assert move.process.wait() == 0
    assert beta.agent.wait("db1").outcome == "completed"
    beta.virsh("resume", "db1")
    move.domain.audit()


@pytest.mark.parametrize(
    "version, rate",
    [("cloud", None), ("newer_cloud", None), ("cloud", 10**9)],
    ids=["libvirt 9", "libvirt 11", "no whole MiB"],
)
def test_nor_do_all_the_commands_with_which_libvirt_gives_a_move_up(request, version, rate):
    move, alpha, beta = about_to_end_the_source(request.getfixturevalue(version), rate)
    names = set(re.findall(r'"capability":"([^"]+)"', move.dialogue(alpha)))
    shown = json.loads(alpha.virsh("qemu-monitor-command", "db1", "query-migrate-parameters"))
    parameters = setting_the_rate(shown["return"]["max-bandwidth"])
    for command in ("cont", turning_off(names), parameters, "cont"):
        assert "error" not in alpha.virsh("qemu-monitor-command", "db1", command)
    move.process.signal(signal.SIGCONT)
    assert move.process.wait() == 0
    assert beta.agent.wait("db1").outcome == "completed"
    beta.virsh("resume", "db1")
    move.domain.audit()


@pytest.mark.parametrize("version", ["cloud", "newer_cloud"], ids=["libvirt 9", "libvirt 11"])
def test_but_libvirts_own_run_the_domain_before_virsh_returns(request, version):
    cloud = request.getfixturevalue(version)
    alpha, beta = cloud.hosts("alpha", "beta")
    move = held_at_the_offer(booted(cloud, memory="small", vcpus=1), alpha, beta, "--suspend")
    await_virsh(beta)
    beta.kill_libvirtd()
    move.fail()
    assert alpha.state("db1").startswith("running")
    assert alpha.monitor("db1").execute("query-migrate-parameters")["max-bandwidth"] == 128 << 20
    move.domain.audit()
