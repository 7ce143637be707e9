"""Domains on an RBD image of a real Ceph, with default settings."""

import os
import signal
import uuid

import pytest
from ceph import Ceph
from libvirt import Cloud, Domain, Move, VirshError
from rig import wait_until
from rig.units import MiB

pytestmark = pytest.mark.heavy

# It runs only its firmware. The noise in its memory makes a slow move last.
XML = """<domain type='qemu' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
<name>$name</name><uuid>$uuid</uuid><memory unit='MiB'>$mib</memory>
<memoryBacking>$backing</memoryBacking><os><type machine='pc-i440fx-7.2'>hvm</type></os>
<devices><emulator>$emulator</emulator>$devices</devices>
<qemu:commandline><qemu:arg value='-device'/>
<qemu:arg value='loader,file=$noise,addr=0x1000000,force-raw=on'/></qemu:commandline></domain>"""


def on_rbd(cloud, memory, **settings):
    (ceph := Ceph(cloud.rig, **vars(cloud.place()), **settings)).create_image("disk")
    (noise := cloud.storage / "noise").write_bytes(os.urandom(32 * MiB))
    domain = Domain(cloud, mib=64, memory=memory, devices=ceph.disk_xml("disk"))
    domain.fields |= {"noise": noise, "uuid": uuid.uuid4()}
    domain.template = cloud.storage / "template"
    domain.template.write_text(XML)
    cloud.members[0].virsh("create", domain.xml())
    return domain


def runs(host):
    return (host.state("db1") or "").startswith("running")


def test_a_move_does_not_run_its_copy_after_a_start_on_a_third_host(rig):
    """As in an evacuation during a move that is stuck. Every agent is up. The start gets in only
    once the source's QEMU has been silent for its lease."""
    alpha, beta, gamma = hosts = (cloud := Cloud(rig)).hosts("alpha", "beta", "gamma")
    domain = on_rbd(cloud, memory="small", watch_timeout_s=5)
    alpha.virsh("migrate-setmaxdowntime", "db1", 60_000)
    move = Move(domain, alpha, beta, "--bandwidth", "1", "--p2p")
    move.await_progress()
    beta.signal_libvirtd(signal.SIGSTOP)
    alpha.virsh("migrate-setspeed", "db1", 100_000)
    wait_until(lambda: "manager" in alpha.agent.status("db1").waiting_for, "the offer")
    with pytest.raises(VirshError, match="has it stopped or paused"):
        gamma.virsh("create", domain.xml())
    os.kill(leaving := alpha.qemu("db1"), signal.SIGSTOP)
    gamma.virsh("create", domain.xml())
    os.kill(leaving, signal.SIGCONT)
    beta.signal_libvirtd(signal.SIGCONT)
    assert move.process.wait() != 0
    assert [host.name for host in hosts if runs(host)] == ["gamma"], move.said()


@pytest.mark.parametrize("memory, mover", [("small", "pageferry"), ("private", "QEMU")])
def test_a_domain_that_has_moved_starts_nowhere_else_until_it_is_destroyed(rig, memory, mover):
    alpha, beta, gamma = (cloud := Cloud(rig)).hosts("alpha", "beta", "gamma")
    domain = on_rbd(cloud, memory=memory)
    (move := Move(domain, alpha, beta, "--p2p")).succeed()
    assert bool(move.why_native()) == (mover == "QEMU")
    beta.virsh("suspend", "db1")
    beta.virsh("resume", "db1")
    with pytest.raises(VirshError, match="would run twice: another VMM has locked rbd:vms/disk"):
        gamma.virsh("create", domain.xml())
    assert runs(beta)
    beta.virsh("destroy", "db1")
    gamma.virsh("create", domain.xml())
    assert runs(gamma)
