"""What an operator passes to a domain's monitor is not taken for libvirt's own word."""

import json
import signal

import pytest
import test_libvirt
from test_libvirt import booted, held_at_the_offer
from test_libvirt_handover import until_told
from test_libvirt_last_steps import await_virsh

pytestmark = pytest.mark.heavy

cloud = test_libvirt.cloud


def test_a_cont_and_a_capability_at_the_end_of_a_paused_move_lose_no_domain(cloud):
    alpha, beta = cloud.hosts("alpha", "beta")
    domain = booted(cloud, memory="small", vcpus=1)
    move = held_at_the_offer(domain, alpha, beta, "--suspend")
    await_virsh(beta)
    move.process.signal(signal.SIGSTOP)
    with until_told(beta, "migrate-set-capabilities"):
        beta.signal_libvirtd(signal.SIGCONT)
    change = {"capabilities": [{"capability": "events", "state": True}]}
    command = json.dumps({"execute": "migrate-set-capabilities", "arguments": change})
    for _ in range(2):  # In either order.
        assert "in progress" in alpha.virsh("qemu-monitor-command", "db1", command)
        alpha.virsh("qemu-monitor-command", "db1", "cont")
    move.process.signal(signal.SIGCONT)
    assert move.process.wait() == 0
    assert beta.agent.wait("db1").outcome == "completed"
    beta.virsh("resume", "db1")
    domain.audit()
