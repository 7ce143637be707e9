"""What libvirt does without pageferry, and has to do with it too."""

import signal
import subprocess

import pytest
import support.libvirt.basics
from libvirt import Move
from rig import wait_until
from rig.units import MiB
from support.known import known_issue, the_known_issue
from support.libvirt.adopt import OwnHost
from support.libvirt.basics import A_MINUTE_MS, booted, held_at_the_offer
from support.libvirt.halted import halted
from support.libvirt.handover import until_told

pytestmark = pytest.mark.heavy
cloud, hosts = support.libvirt.basics.cloud, support.libvirt.basics.hosts


@pytest.mark.parametrize("mib, is_too_much", [(8, False), (80, True)])
def test_a_domain_that_uses_its_video_memory_moves(cloud, hosts, mib, is_too_much):
    alpha, beta = hosts
    slot = "<address type='pci' slot='2'/>"
    domain = halted(cloud, alpha, f"<video><model type='vga' vram='131072'/>{slot}</video>")

    def human(command):
        return alpha.virsh("qemu-monitor-command", "db1", "--hmp", command)

    # Map the card's memory as firmware would: set its first BAR, and enable it.
    for register, value in ((0x10, 0xE0000000), (0x04, 2)):
        human(f"o /w 0xcf8 {0x80001000 + register:#x}"), human(f"o /w 0xcfc {value:#x}")
    with open(f"/proc/{alpha.qemu('db1')}/mem", "r+b") as memory:
        memory.seek(int(human("gpa2hva 0xe0000000").split()[-1], 16))
        memory.write(b"\1" * (mib * MiB))

    alpha.virsh("migrate-setmaxdowntime", "db1", A_MINUTE_MS)
    (move := Move(domain, alpha, beta, "--p2p")).succeed()
    assert ("of video memory" in (move.why_native() or "")) == is_too_much


def test_adopt_names_a_domain_whose_user_it_does_not_admit(rig):
    host = OwnHost(rig)
    host.run("mkdir /etc/libvirt/qemu")
    label = "<seclabel type='static' model='dac'><label>+54321:+54321</label></seclabel>"
    xml = f"<domain type='kvm'><name>tenant7</name><devices/>{label}</domain>"
    host.write("/etc/libvirt/qemu/tenant7.xml", xml)
    host.write("/etc/libvirt/qemu/roots.xml", xml.replace("+54321", "root"))
    refused = host.attempt("pageferry adopt")
    assert (refused.returncode, refused.stdout.count("would stop moving")) == (5, 1)
    assert "tenant7 would stop moving" in refused.stdout and "the user 54321" in refused.stdout
    host.run("sed -i 's/^#* *vmm_users = .*/vmm_users = [54321]/' /etc/pageferry/agent.toml")
    assert "would stop moving" not in host.run("pageferry adopt")


@known_issue("the agent asks libvirtd about its job, behind a command that waits for the agent")
def test_a_snapshot_succeeds_as_soon_as_a_paused_domain_has_arrived(rig, cloud, hosts):
    alpha, beta = hosts
    domain = booted(cloud)
    move = held_at_the_offer(domain, alpha, beta, "--suspend")
    # The destination's agent looks at libvirt's job only once the snapshot has begun.
    beta.agent.pause()
    try:
        beta.signal_libvirtd(signal.SIGCONT)
        wait_until(lambda: not move.process.alive, "virsh")
        command = ["snapshot-create-as", "db1", "--no-metadata", "--disk-only"]
        command += ["--diskspec", f"vda,file={cloud.storage}/top"]
        with until_told(beta, "blockdev-add"):
            snapshot = subprocess.Popen(
                beta.virsh_command(*command), stderr=subprocess.PIPE, text=True
            )
    finally:
        beta.agent.resume()
    said = snapshot.communicate(timeout=60)[1]
    assert not said.strip() or "has not handed it over" in said
    with the_known_issue():
        assert snapshot.returncode == 0, said
