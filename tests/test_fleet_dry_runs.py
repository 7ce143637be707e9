"""A drain's dry run promises only what the drain can do."""

import pytest
from libvirt import Cloud
from rig import wait_until
from test_libvirt_attempts import join_a_fleet
from test_libvirt_dimms import paused, with_slots

pytestmark = pytest.mark.heavy


def test_a_dry_run_promises_no_domain_that_pageferry_refuses(rig):
    operate, alpha, _ = join_a_fleet(rig, cloud := Cloud(rig))
    dimm = with_slots(cloud, alpha, "")

    def await_rehearsal(words):
        def rehearse():
            said = operate("drain", "alpha", "--dry-run")
            return all(it in said.stdout for it in words) and said

        return wait_until(rehearse, f"a dry run that says {words}", every=0.2)

    assert await_rehearsal(["db1", "beta"]).returncode == 0
    with paused(alpha):
        alpha.virsh("attach-device", "db1", dimm)
    assert await_rehearsal(["beta", "backends have changed", "--tls"]).returncode == 13
    refused = alpha.agent.cli("migrate", "db1", "--to", "beta")
    assert refused.returncode == 10 and "backends have changed" in refused.stdout
