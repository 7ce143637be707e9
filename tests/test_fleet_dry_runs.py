"""A drain's dry run promises only what the drain can do."""

import pytest
from known import known_issue, the_known_issue
from libvirt import Cloud
from rig import wait_until
from test_libvirt_attempts import join_a_fleet
from test_libvirt_dimms import paused, with_slots

pytestmark = pytest.mark.heavy


@known_issue("a dry run does not know of pageferry's own refusals of a domain")
def test_a_dry_run_promises_no_domain_that_pageferry_refuses(rig):
    operate, alpha, _ = join_a_fleet(rig, cloud := Cloud(rig))
    dimm = with_slots(cloud, alpha, "")
    with paused(alpha):
        alpha.virsh("attach-device", "db1", dimm)
    refused = alpha.agent.cli("migrate", "db1", "--to", "beta")
    assert refused.returncode == 10 and "backends have changed" in refused.stdout

    def rehearse():
        """The destination may be silent for a moment, or still list the QEMU of that move."""
        said = operate("drain", "alpha", "--dry-run")
        is_of_db1 = "beta" in said.stdout or "backends have changed" in said.stdout
        return is_of_db1 and said

    said = wait_until(rehearse, "a destination or the domain's own obstacle", every=0.2)
    with the_known_issue():
        assert said.returncode == 13
