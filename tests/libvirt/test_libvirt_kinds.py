"""Each kind of domain that moves without pageferry moves with it, as its verdict says, unseen."""

import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import pytest
from libvirt import EMULATOR, NATIVE, Cloud
from libvirt.wiretap import Wiretap
from qemu import versions
from rig.units import MiB
from support.libvirt import kinds
from support.libvirt.attempts import SCRAPE
from support.libvirt.kinds import HUGE, Kind, assert_is_whole, await_verdict, moving, start

pytestmark = pytest.mark.heavy

# Its memory is a file of the domain's own, which stays private.
ON_A_FILE = Kind("qemu", "is private", backing="<source type='file'/>")
KINDS = {
    "huge": Kind("pageferry", backing=HUGE + "<access mode='shared'/>"),
    "private-huge": Kind("pageferry", backing=HUGE),
    "ordinary": Kind("pageferry", backing=""),
    "ordinary-grown": Kind("pageferry", backing="", size=kinds.SLOTS, plugged=kinds.DIMM),
    "old-machine": Kind("pageferry", backing="", machine="pc-i440fx-3.1"),
    "local-disk": Kind("pageferry", backing="", has_local_disk=True),
    "parallel": Kind("pageferry", flags="--parallel"),
    "compressed": Kind("pageferry", flags="--compressed", mover="qemu"),
    "checkpoint": Kind("pageferry", has_local_disk=True, has_checkpoint=True, mover="qemu"),
    "megasas": Kind("postcopy_only", "megasas", devices=kinds.MEGASAS, mover="qemu"),
    "on-a-file": replace(ON_A_FILE, flags="--parallel"),
    "vhost-user": Kind("pageferry", devices=kinds.VHOST_USER),
    "lsi": Kind("cannot_move", "controller is busy", backing="", devices=kinds.ON_LSI),
}


@pytest.fixture(params=[9, 11])
def cloud(rig, request):
    try:
        packages = versions.newer_libvirt(rig.programs) if request.param == 11 else ""
    except versions.NoSuchQemu as error:
        pytest.skip(str(error))
    return Cloud(rig, packages=packages)


def test_each_kind_still_moves_once_its_hosts_are_adopted(rig, cloud):
    if not rig.reserve(2 * MiB, 96 * MiB):
        pytest.skip("this machine has too few huge pages")
    alpha, beta = hosts = kinds.with_default_settings(cloud)
    for host in hosts:
        kinds.serve_a_disk(cloud, host)

    def before_adoption(name):
        domain = start(cloud, alpha, name, KINDS[name], emulator=NATIVE)
        flags = domain.kind.flags.split()
        moving(domain, alpha, beta, *flags).succeed()
        assert "not started by pageferry-qemu" in await_verdict(beta, name, "qemu")["reason"]
        moving(domain, beta, alpha, *flags, emulator=EMULATOR).succeed()
        return domain

    def after_adoption(domain):
        name, kind = domain.name, domain.kind
        if kind.plugged:
            kinds.plug(domain, alpha, kind.plugged)
        if kind.has_checkpoint:
            alpha.virsh("checkpoint-create-as", name, "nightly")
        verdict = await_verdict(alpha, name, kind.verdict)
        assert kind.because in verdict["reason"]
        assert bool(verdict["remedy"]) == (kind.verdict != "pageferry")
        move = moving(domain, alpha, beta, "--p2p", *kind.flags.split())
        if kind.verdict == "cannot_move":
            assert kind.because in move.fail()
            return assert_is_whole(domain, alpha)
        move.succeed()
        if (kind.mover or kind.verdict) == "pageferry":
            move.by_pageferry()
        else:
            assert not move.migrations(alpha) and verdict["reason"] in move.why_native()
        assert_is_whole(domain, beta)
        assert await_verdict(beta, name, kind.verdict) == verdict

    with Wiretap(cloud, alpha) as wiretap, ThreadPoolExecutor(3) as threads:
        domains = list(threads.map(before_adoption, KINDS))
        assert "the guest's kernel" in wiretap.take_secrets()
        list(threads.map(after_adoption, domains))
        assert not wiretap.take_secrets()

    # Memory that the emulator has shared still goes to a host without pageferry.
    beta.cleartext_for_unsupported.touch()
    for domain in domains:
        if domain.name in ("private-huge", "ordinary-grown", "old-machine"):
            moving(domain, beta, alpha, emulator=NATIVE).succeed()
            assert_is_whole(domain, alpha)


def test_a_permitted_postcopy_and_several_connections_keep_no_fallback_from_its_key(cloud):
    """QEMU 7.2 cannot do postcopy here without a sysctl, and QEMU 10 can."""
    alpha, beta = kinds.with_default_settings(cloud)
    domain = start(cloud, alpha, "db1", Kind("pageferry"))
    for host in (alpha, beta):
        host.block_port(host.agent.endpoint.urgent_port)
    with Wiretap(cloud, alpha) as wiretap:
        for source, destination, flags in (
            (alpha, beta, ["--postcopy"]),
            (beta, alpha, ["--parallel", "--parallel-connections", 8]),
        ):
            (move := moving(domain, source, destination, *flags)).succeed()
            assert "urgent port" in move.why_native()
            assert_is_whole(domain, destination)
            assert not list(destination.folder.glob("lib/qemu/domain-*/*/keys.psk"))
        assert not wiretap.take_secrets()


def test_qemus_own_migration_is_refused_where_pageferrys_would_be(rig):
    cloud = Cloud(rig)
    alpha, beta = kinds.with_default_settings(cloud, config={"migration.sources": ["nobody"]})
    domain = start(cloud, alpha, "db1", ON_A_FILE)
    with Wiretap(cloud, alpha) as wiretap:
        assert "migration.sources" in moving(domain, alpha, beta).fail()
        alpha.block_port(alpha.agent.endpoint.bulk_port)
        assert "no agent on beta answered" in moving(domain, alpha, beta).fail()
        assert not wiretap.take_secrets()
    assert_is_whole(domain, alpha)


def test_every_view_has_the_verdicts(rig):
    cloud = Cloud(rig)
    alpha, beta = kinds.with_default_settings(cloud, config={"metrics.listen": "127.0.0.1"})
    some = {name: KINDS[name] for name in ("ordinary", "megasas", "on-a-file", "lsi")}
    for name, kind in some.items():
        start(cloud, alpha, name, kind)
        await_verdict(alpha, name, kind.verdict)

    table = alpha.agent.cli("list", "--vms").stdout
    assert re.search(r"^on-a-file .* QEMU's own$", table, re.M)
    assert "on-a-file: QEMU's own, because the memory backend pc.ram is private" in table
    metrics = subprocess.check_output([*alpha.wrapper, sys.executable, "-c", SCRAPE], text=True)
    told = re.findall(r'^pageferry_vm_verdict\{.*verdict="(\w+)",vm="(.+)"\} 1$', metrics, re.M)
    assert set(told) == {(kind.verdict, name) for name, kind in some.items()}
    check = alpha.agent.cli_command("check", "--config", alpha.agent.config_file)
    said = subprocess.run([*alpha.wrapper, *check], capture_output=True, text=True).stdout
    assert "1 QEMU's own, 1 cannot move, 1 pageferry, 1 postcopy only" in said

    def dry_run(name, *options):
        options += "--to", "beta", "--dry-run", "--sample-time", "50ms"
        said = alpha.agent.cli("migrate", name, *options)
        return said.returncode, said.stdout + said.stderr

    for name, code, text in (
        ("ordinary", 0, "ordinary would move to beta in about"),
        ("megasas", 0, "postcopy only, because the device megasas"),
        ("on-a-file", 0, "by QEMU's own migration"),
        ("lsi", 16, "controller is busy"),
    ):
        said = dry_run(name)
        assert said[0] == code and text in said[1], said
    assert dry_run("ordinary", "--verify")[0] == 5
    assert not alpha.agent.migrations() and not beta.agent.vms()
    beta.agent.kill()
    assert dry_run("ordinary")[0] == dry_run("on-a-file")[0] == 16
