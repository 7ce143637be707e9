"""What pageferry does not support goes by QEMU's own migration, but not in the clear unasked."""

import pytest
import support.libvirt.basics
from libvirt import Move
from support.libvirt.basics import A_MINUTE_MS, booted, moved

cloud, hosts, wiretap = (
    support.libvirt.basics.cloud,
    support.libvirt.basics.hosts,
    support.libvirt.basics.wiretap,
)
pytestmark = pytest.mark.heavy


@pytest.mark.parametrize(
    "memory, flags, reason",
    [("private", [], "shared"), ("small", ["--parallel"], "no agent")],
    ids=["private", "parallel"],
)
def test_without_a_key_it_needs_tls_or_permission(cloud, hosts, wiretap, memory, flags, reason):
    alpha, beta = hosts
    for host in hosts:
        host.cleartext_for_unsupported.unlink()
        host.block_port(host.agent.endpoint.bulk_port)
    domain = booted(cloud, memory=memory)
    alpha.virsh("migrate-setmaxdowntime", "db1", A_MINUTE_MS)
    said = Move(domain, alpha, beta, *flags).fail()
    assert reason in said and "allow-cleartext-unsupported" in said
    assert not wiretap.take_secrets()
    assert alpha.state("db1").startswith("running")

    for host in hosts:
        host.set_up_migration_tls()
    assert reason in moved(domain, alpha, beta, "--tls", *flags).why_native()
    assert not wiretap.take_secrets()

    beta.cleartext_for_unsupported.touch()
    assert reason in moved(domain, beta, alpha, *flags).why_native()
    domain.audit()
