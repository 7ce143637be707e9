"""A drain's dry run promises only what the drain can do."""

import pytest
from libvirt import Cloud
from rig import wait_until
from support.libvirt.basics import booted
from support.libvirt.dimms import PRIVATE_DIMM, paused, with_slots
from support.libvirt.kinds import ON_LSI, Kind, start
from support.libvirt_fleets import join_a_fleet

pytestmark = pytest.mark.heavy


def test_a_dry_run_promises_no_domain_that_pageferry_refuses(rig):
    operate, alpha, _ = join_a_fleet(rig, cloud := Cloud(rig))
    dimm = with_slots(cloud, alpha, "")

    def await_rehearsal(words):
        def rehearse():
            said = operate("drain", "alpha", "--dry-run")
            return all(it in said.stdout for it in words) and said

        return wait_until(rehearse, f"a dry run that says {words}", every=0.2)

    assert await_rehearsal(["db1", "beta", "MOVER", "pageferry"]).returncode == 0
    dimm.write_text(PRIVATE_DIMM)
    with paused(alpha):
        alpha.virsh("attach-device", "db1", dimm)
    assert await_rehearsal(["beta", "QEMU's own", "is private"]).returncode == 0

    start(cloud, alpha, "db2", Kind("cannot_move", devices=ON_LSI))
    assert await_rehearsal(["db2", "controller is busy", "--tls"]).returncode == 13
    refused = alpha.agent.cli("migrate", "db2", "--to", "beta")
    assert refused.returncode == 10 and "controller is busy" in refused.stdout


def test_a_dry_run_only_says_that_a_domain_would_be_tried(rig):
    """libvirt has no dry run, and the agent cannot know its command's flags."""
    script = 'virsh -c qemu:///system migrate --live --p2p "$PAGEFERRY_VM" qemu+tcp://beta/system'
    settings = {"libvirt.migrate_command": ["sh", "-c", script]}
    operate, alpha, _ = join_a_fleet(rig, cloud := Cloud(rig), **settings)
    booted(cloud, vcpus=1)
    refused = alpha.agent.cli("migrate", "db1", "--to", "beta")
    assert refused.returncode == 10 and "Unsafe migration" in refused.stdout
    said = operate("drain", "alpha", "--dry-run")
    assert "db1" in said.stdout
    assert "would be tried" in said.stdout and "if every move succeeds" in said.stdout
