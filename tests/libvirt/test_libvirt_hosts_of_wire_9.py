"""Domains with private memory between today's hosts and those of the release before last."""

import pytest
from libvirt import Cloud
from libvirt.host import LibvirtHost
from rig import wait_until
from support.known import known_issue, the_known_issue
from support.libvirt.kinds import Kind, start
from support.released import install, taken_from

pytestmark = pytest.mark.heavy

PRIVATE = Kind("qemu", backing="")
MIGRATE = ["virsh", "migrate", "--live", "--p2p", "db1", "qemu+tcp://beta/system"]


def start_hosts(rig, programs, ages, *flags):
    cloud, addresses = Cloud(rig), {"alpha": "10.1.0.1", "beta": "10.1.0.2"}
    for name, age in zip(addresses, ages):
        with taken_from(rig, programs[age]):
            config = {"libvirt.migrate_command": [*MIGRATE, *flags]}
            cloud.members.append(LibvirtHost(cloud, name, addresses, config))
            cloud.members[-1].start()
    return cloud, *cloud.members


def migrate(source):
    wait_until(lambda: "db1" in source.agent.vms(), "its agent to list the domain")
    return source.agent.cli("migrate", "db1", "--to", "beta")


@known_issue("without a key, QEMU 7.2's refusal of postcopy ends the move", is_certain=False)
def test_a_domain_on_shared_small_pages_moves_to_the_older_release(rig, wire_9_programs):
    """The packaged mover permits postcopy for it. Newer QEMUs, and a sysctl, avoid the refusal."""
    cloud, alpha, _ = start_hosts(rig, wire_9_programs, ["today", "released"], "--postcopy")
    alpha.share_small_pages()
    start(cloud, alpha, "db1", PRIVATE)
    said = migrate(alpha)
    assert said.returncode == 0 or "postcopy" in said.stdout.lower(), said.stdout
    with the_known_issue():
        assert said.returncode == 0


@known_issue("the adapter that it has started with takes no key")
def test_a_domain_of_the_older_release_moves_without_leave_for_clear_text(rig, wire_9_programs):
    cloud, alpha, beta = start_hosts(rig, wire_9_programs, ["released", "today"])
    start(cloud, alpha, "db1", PRIVATE)
    install(alpha.agent, wire_9_programs["today"])
    alpha.agent.start()
    for host in (alpha, beta):
        host.cleartext_for_unsupported.unlink()
    said = migrate(alpha)
    assert said.returncode == 0 or "cleartext" in said.stdout, said.stdout
    with the_known_issue():
        assert said.returncode == 0
