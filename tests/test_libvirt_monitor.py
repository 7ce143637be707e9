"""What an operator passes to a domain's monitor is not taken for libvirt's own word."""

import json
import re
import signal

import pytest
import test_libvirt
from known import known_issue, the_known_issue
from test_libvirt import booted, held_at_the_offer
from test_libvirt_handover import until_told
from test_libvirt_last_steps import await_virsh

pytestmark = pytest.mark.heavy

cloud = test_libvirt.cloud


def about_to_end_the_source(cloud):
    """The destination has finished a paused move, and virsh is stopped before its last step."""
    alpha, beta = cloud.hosts("alpha", "beta")
    move = held_at_the_offer(booted(cloud, memory="small", vcpus=1), alpha, beta, "--suspend")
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


@known_issue("a copy of libvirt's own last commands loses a domain that moves paused")
def test_nor_do_a_cont_and_all_the_capabilities_that_libvirt_names(cloud):
    move, alpha, beta = about_to_end_the_source(cloud)
    names = set(re.findall(r'"capability":"([^"]+)"', move.dialogue(alpha)))
    for command in ("cont", turning_off(names)):
        alpha.virsh("qemu-monitor-command", "db1", command)
    move.process.signal(signal.SIGCONT)
    assert move.process.wait() == 0
    outcome = beta.agent.wait("db1").outcome
    with the_known_issue():
        assert outcome == "completed"
