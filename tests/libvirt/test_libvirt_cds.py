"""A manager may give the destination another CD, as when it makes a config drive anew."""

import pytest
from libvirt import Cloud, Domain, Move
from rig import wait_until
from support.bare_domains import WITHOUT_A_GUEST

pytestmark = pytest.mark.heavy


def is_ready(host, unit):
    """Gives that drive of the first IDE bus a TEST UNIT READY, as a guest's driver would."""
    writes = [f"o /b 0x1f6 {0xA0 + 0x10 * unit}", "o /b 0x1f7 0xa0", *["o /h 0x1f0 0"] * 6]
    commands = (f"qemu-monitor-command db1 --hmp '{each}'" for each in [*writes, "i /b 0x1f7"])
    status = int(host.virsh("; ".join(commands)).split()[-1], 16)
    return status & 1 == 0


def test_a_domain_moves_onto_another_cd_and_its_guest_is_told_of_that_one_only(rig):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")

    def cd(name, data):
        (file := cloud.storage / name).write_bytes(data.ljust(1 << 20, b"\0"))
        return file

    at_the_destination = {
        cd("config-here", b"monday"): cd("config-there", b"tuesday"),
        cd("tools-here", b"tools"): cd("tools-there", b"tools"),
    }
    drives = "".join(
        f"""<disk type='file' device='cdrom'><driver type='raw'/><source file='{file}'/>
        <target dev='{name}' bus='ide'/><readonly/></disk>"""
        for name, file in zip(("hda", "hdb"), at_the_destination)
    )
    domain = Domain(cloud, mib=128, memory="small", devices=drives)
    domain.template = cloud.storage / "template"
    domain.template.write_text(WITHOUT_A_GUEST.replace("q35", "i440fx"))
    alpha.virsh("create", "--paused", domain.xml())
    wait_until(lambda: "(libvirt)" in alpha.agent.cli("list", "--vms").stdout, "QEMU to attach")
    assert is_ready(alpha, 0) and is_ready(alpha, 1)

    move = Move(domain, alpha, beta, "--xml", domain.changed_xml(at_the_destination))
    assert move.process.wait() == 0, move.said()
    move.by_pageferry()
    assert not is_ready(beta, 0) and is_ready(beta, 1)
