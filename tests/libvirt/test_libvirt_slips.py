"""An operator's slip at a destination costs no more than that attempt."""

import socket
import subprocess

import pytest
import support.libvirt.basics
from libvirt import Move
from rig import wait_until
from support.libvirt.basics import CRAWL, booted, held_at_the_offer
from support.libvirt.second_attempt import (
    await_domain,
    await_the_question,
    bring_back,
    hooked,
    kill_both,
    xml_of,
)

pytestmark = pytest.mark.heavy

cloud = support.libvirt.basics.cloud


def test_a_debugger_cannot_run_a_domain_that_is_arriving(cloud):
    alpha, beta = cloud.hosts("alpha", "beta")
    move = Move(booted(cloud, memory="small", vcpus=1), alpha, beta, *CRAWL)
    wait_until(lambda: '"status":"active"' in move.dialogue(beta), "the domain to be expected")
    listen = "gdbserver unix:/var/lib/libvirt/qemu/gdb,server=on,wait=off"
    beta.monitor("db1").execute("human-monitor-command", {"command-line": listen})
    with socket.socket(socket.AF_UNIX) as debugger:
        debugger.connect(str(beta.folder / "lib/qemu/gdb"))
        debugger.sendall(b"$c#63")
        wait_until(lambda: "vm_state_notify running 1" in beta.domain_log("db1"), "the command")
        wait_until(lambda: "still loading" in beta.domain_log("db1"), "QEMU to refuse it")
    move.fail()
    assert alpha.state("db1").startswith("running")


def test_a_kept_domain_does_not_come_back_on_another_disk(cloud):
    alpha, beta = hooked(cloud, "alpha", "beta")
    held_at_the_offer(domain := booted(cloud, memory="small", vcpus=1), alpha, beta)
    kill_both(alpha, beta)
    await_the_question(alpha)
    other, wrong = cloud.storage / "other.qcow2", cloud.storage / "wrong.xml"
    for command in (["cp", "-a", domain.disk, other], ["touch", "-d", "yesterday", other]):
        subprocess.run(command, check=True)
    wrong.write_text(xml_of(beta, "migrate").read_text().replace(str(domain.disk), str(other)))
    await_domain(cloud, beta, wrong)
    alpha.agent.retry("db1")
    wait_until(lambda: "neither the VM's file" in beta.domain_log("db1"), "the load to fail")
    wait_until(lambda: not beta.virsh("list", "--name"), "that QEMU to exit")
    bring_back(domain, alpha, beta)
