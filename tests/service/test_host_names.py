"""Hosts with several addresses or names."""

import pytest
from libvirt import Cloud
from rig import wait_until
from rig.network import Namespace
from support import assert_moved, spec
from support.libvirt.basics import booted, moved

pytestmark = pytest.mark.heavy

WITH_OUR_NAMES = 'mount --bind "$0/hosts" /etc/hosts; mount --bind "$0/nss" /etc/nsswitch.conf; '


def dual_stack_hosts(rig, addresses_of_b, listen="0.0.0.0"):
    (rig.directory / "hosts").write_text("".join(f"{one} b\n" for one in addresses_of_b))
    (rig.directory / "nss").write_text("passwd: files\ngroup: files\nhosts: files\n")
    networks = Namespace(rig), Namespace(rig)
    networks[0].ip(f"link add eth0 type veth peer eth0 netns {networks[1].pid}")
    hosts = [rig.host(name, start=False) for name in "ab"]
    for number, (host, network) in enumerate(zip(hosts, networks), 1):
        network.ip(
            "link set lo up",
            f"address add 10.9.0.{number}/24 dev eth0",
            f"address add fd09::{number}/64 dev eth0 nodad",
            "link set eth0 up",
        )
        host.move_to(network)
        host.config["link.listen"] = listen
        script = WITH_OUR_NAMES + 'exec env RESOLV_MULTI=on "$@"'
        host.agent_wrapper = ["unshare", "--mount", "sh", "-ec", script, rig.directory]
        host.start()
    return hosts


@pytest.mark.parametrize(
    "addresses, listen",
    [
        pytest.param(["fd09::2", "10.9.0.2"], "0.0.0.0", id="IPv6 refuses"),
        pytest.param(["fd09::7", "10.9.0.7", "10.9.0.2"], "0.0.0.0", id="two are silent"),
        pytest.param(["fd09::2"], "::", id="only IPv6"),
    ],
)
def test_a_vm_moves_to_the_address_that_answers(rig, addresses, listen):
    a, b = dual_stack_hosts(rig, addresses, listen)
    vm = rig.vm(spec("16MiB", "4KiB"))
    leaving, arriving = vm.boot(a), vm.expect(b)
    leaving.ask("start")
    for flags in ["--dry-run"], []:
        done = a.cli("migrate", vm.name, "--to", "b", *flags)
        assert done.returncode == 0, done.stdout + done.stderr
    assert_moved(vm, a, b, leaving, arriving)


def test_if_none_does_each_is_named(rig):
    a, _ = dual_stack_hosts(rig, ["fd09::2", "10.8.0.2"])
    (vm := rig.vm(spec("16MiB", "4KiB"))).boot(a)
    done = a.cli("migrate", vm.name, "--to", "b", "--dry-run")
    told = " ".join((done.stdout + done.stderr).split())
    assert done.returncode != 0
    assert "[fd09::2]:7420: Connection refused" in told
    assert "10.8.0.2:7420: Network is unreachable" in told


@pytest.mark.parametrize(
    "lines",
    ["beta.example.test beta", "compute-2 beta", "beta.example.test\n10.1.0.2 beta"],
    ids=["full name first", "alias", "short name"],
)
def test_a_domain_moves_to_a_host_whose_certificate_has_another_of_its_names(rig, lines):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    (alpha.folder / "etc/hosts").write_text(f"10.1.0.1 alpha\n10.1.0.2 {lines}\n")
    assert moved(booted(cloud), alpha, beta).by_pageferry()
    assert wait_until(lambda: alpha.agent.status("db1").peer, "its record") == "beta"
