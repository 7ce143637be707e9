"""Moves to a host whose name has an IPv6 and an IPv4 address. Its agent listens at the second."""

import pytest
from libvirt import Cloud
from rig import network
from support.libvirt import kinds
from support.libvirt.kinds import Kind, assert_is_whole, moving, start

pytestmark = pytest.mark.heavy


def with_two_addresses(cloud):
    hosts = kinds.with_default_settings(cloud)
    names = cloud.storage / "names"
    names.write_text("".join(f"{host.address} {host.name}\n" for host in hosts))
    for host, address in zip(hosts, ("fd00::a", "fd00::b")):
        network.ip(f"address add {address}/64 dev eth0 nodad", wrapper=host.wrapper)
        names.write_text(f"{address} {host.name}\n{names.read_text()}")
        host.replace_file("/etc/hosts", names)
    return hosts


def test_a_destination_listens_at_each_address_of_a_name(rig):
    here, there = with_two_addresses(cloud := Cloud(rig))
    domain = start(cloud, here, "db1", Kind("pageferry"))
    for flags in [], ["--compressed"], ["--parallel"]:
        if "--parallel" in flags:  # So QEMU's own migration takes it.
            here.block_port(there.agent.endpoint.urgent_port)
        addresses = "--listen-address", there.name, "--migrateuri", f"tcp://{there.address}"
        (move := moving(domain, here, there, *addresses, *flags)).succeed()
        assert bool(move.why_native()) == bool(flags)
        assert_is_whole(domain, there)
        here, there = there, here


def test_a_source_tries_each_address_of_a_name(rig):
    alpha, beta = with_two_addresses(cloud := Cloud(rig))
    domain = start(cloud, alpha, "db1", Kind("pageferry"))
    (move := moving(domain, alpha, beta, "--listen-address", beta.address, "--parallel")).succeed()
    assert not move.why_native()
    assert_is_whole(domain, beta)
