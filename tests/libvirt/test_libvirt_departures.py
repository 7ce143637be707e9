"""A host does not start a domain that it has sent away, while another says that it runs it."""

import pytest
from libvirt import Cloud, VirshError
from rig import wait_until
from support.libvirt.basics import booted, moved
from support.libvirt.handover import start_a_namesake

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("there", ["it has stopped", "another has its name", "no agent answers"])
def test_a_domain_is_started_again_only_once_no_host_says_that_it_runs(rig, there):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    moved(booted(cloud), alpha, beta)
    assert alpha.agent.wait("db1").outcome == beta.agent.wait("db1").outcome == "completed"
    # It has no disk, and so no fence.
    same = f"<uuid>{beta.virsh('domuuid', 'db1')}</uuid>"
    start_a_namesake(cloud, alpha)
    alpha.virsh("destroy", "db1")
    with pytest.raises(VirshError, match="would run twice"):
        start_a_namesake(cloud, alpha, more=same)

    beta.virsh("destroy", "db1")
    if there == "another has its name":
        start_a_namesake(cloud, beta)
    elif there == "no agent answers":
        beta.agent.kill()
    start_a_namesake(cloud, alpha, more=same)


def test_nor_is_it_restored(rig):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    start_a_namesake(cloud, alpha)
    alpha.virsh("save", "db1", saved := cloud.storage / "saved")
    alpha.virsh("restore", saved)

    def send_away():
        wait_until(alpha.agent.vms, "it to attach")
        alpha.virsh("migrate", "--live", "db1", beta.uri)
        assert alpha.agent.wait("db1").outcome == beta.agent.wait("db1").outcome == "completed"

    send_away()
    with pytest.raises(VirshError, match="would run twice"):
        alpha.virsh("restore", saved)
    beta.virsh("destroy", "db1")
    alpha.virsh("restore", saved)
    assert "running" in alpha.state("db1")
