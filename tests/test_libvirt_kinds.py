"""Each kind of domain in docs/support.md gets its verdict, and a real move then does the same."""

import json
import mmap
import os
import re
import subprocess
import sys
import zlib
from dataclasses import dataclass
from types import SimpleNamespace

import pytest
from libvirt import EMULATOR, NATIVE, Cloud, Move
from qemu import versions
from rig import procfs, wait_until
from rig.process import Process
from rig.units import MiB
from test_libvirt import moved
from test_libvirt_attempts import SCRAPE, join_a_fleet

pytestmark = pytest.mark.heavy

# Only firmware runs in it, so it starts at once.
XML = """<domain type='qemu' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
<name>{name}</name>{k.size}<memoryBacking>{k.backing}</memoryBacking>
<os><type machine='{k.machine}'>hvm</type></os><features><acpi/></features>
<devices><emulator>{k.emulator}</emulator>{k.devices}</devices>
<qemu:commandline>{options}</qemu:commandline></domain>"""
SHARED = "<source type='memfd'/><access mode='shared'/>"
HUGE = "<hugepages><page size='2' unit='MiB'/></hugepages>"
SLOTS = """<maxMemory slots='4' unit='GiB'>2</maxMemory>
<cpu><numa><cell id='0' cpus='0' memory='16' unit='MiB'/></numa></cpu>"""
TWO_CELLS = """<vcpu>2</vcpu><cpu><numa><cell id='0' cpus='0' memory='8' unit='MiB'/>
<cell id='1' cpus='1' memory='8' unit='MiB'/></numa></cpu>"""
DIMM = "<memory model='dimm'><target><size unit='MiB'>8</size><node>0</node></target></memory>"
MEGASAS = "<controller type='scsi' model='lsisas1078'/>"
ON_LSI = """<controller type='scsi' model='lsilogic'/>
<disk type='file' device='cdrom'><target dev='sda' bus='scsi'/></disk>"""
VHOST_USER = """<disk type='vhostuser'><driver name='qemu' type='raw'/>
<source type='unix' path='/run/pageferry/disk.sock'/><target dev='vda' bus='virtio'/></disk>"""


def card(model):
    return f"<interface type='user'><model type='{model}'/><rom enabled='no'/></interface>"


@dataclass
class Kind:
    verdict: str
    because: str = ""
    backing: str = SHARED
    size: str = "<memory unit='MiB'>16</memory>"
    machine: str = "pc-q35-7.2"
    devices: str = ""
    options: str = ""
    emulator: str = EMULATOR
    plugged: str = ""


KINDS = {
    "shared": Kind("pageferry"),
    "huge": Kind("pageferry", backing=HUGE + "<access mode='shared'/>"),
    "two-cells": Kind("pageferry", size=TWO_CELLS),
    "private-huge": Kind("pageferry", backing=HUGE),
    "grown": Kind("pageferry", size=SLOTS, plugged=DIMM),
    "private-huge-grown": Kind("pageferry", backing=HUGE, size=SLOTS, plugged=DIMM),
    "igb": Kind("pageferry", devices=card("igb")),
    "megasas": Kind("postcopy_only", "megasas", devices=MEGASAS),
    "private": Kind("qemu", "is private", backing=""),
    "odd-size": Kind("qemu", "whole number", backing=HUGE, size="<memory unit='MiB'>17</memory>"),
    "vhost-user": Kind("qemu", "vhost-user", devices=VHOST_USER),
    "another-emulator": Kind("qemu", "not started by pageferry-qemu", emulator=NATIVE),
    "lsi": Kind("cannot_move", "controller is busy", devices=ON_LSI),
    "nvme": Kind("cannot_move", "non-migratable", options="-device nvme,serial=1,addr=0x10"),
}


# These go otherwise from QEMU 8 on.
NEWER_KINDS = "grown", "private-huge", "igb"


@pytest.fixture
def cloud(rig, request):
    if not rig.reserve(2 * MiB, 96 * MiB):
        pytest.skip("this machine has too few huge pages")
    is_newer = getattr(request, "param", "") == "newer"
    try:
        return Cloud(rig, packages=versions.newer_libvirt(rig.programs) if is_newer else "")
    except versions.NoSuchQemu as error:
        pytest.skip(str(error))


def start(cloud, host, name, kind):
    options = "".join(f"<qemu:arg value='{word}'/>" for word in kind.options.split())
    (xml := cloud.storage / "some.xml").write_text(XML.format(name=name, k=kind, options=options))
    for each in cloud.members:
        each.keep_log(name)
    # Under TCG, a `device_add` can hang QEMU 7.2 while a vCPU runs.
    host.virsh("create", "--paused", xml)
    if kind.plugged:
        xml.write_text(kind.plugged)
        host.virsh("attach-device", name, xml)
    host.virsh("resume", name)
    return SimpleNamespace(cloud=cloud, name=name)


def await_verdict(host, name, word):
    def poll():
        vms = json.loads(host.agent.cli("--json", "list", "--vms").stdout)["vms"]
        (verdict,) = (vm.get("verdict", {}) for vm in vms if vm["name"] == name)
        return verdict.get("kind") == f"KIND_{word.upper()}" and verdict

    return wait_until(poll, f"{name} to get the verdict {word}", every=0.05)


def marks(host, name, plant=False):
    """A sum of one block in each of the domain's memory files, which no firmware touches."""
    files = [procfs.descriptors(host.qemu(name), part) for part in ("backend-memfd", "qemu_back")]
    sums = []
    for path in {file.stat().st_ino: file for file in sum(files, [])}.values():
        with open(path, "r+b") as file, mmap.mmap(file.fileno(), 0) as memory:
            if plant:
                memory[3 * MiB : 3 * MiB + 4096] = os.urandom(4096)
            sums.append(zlib.crc32(memory[3 * MiB : 3 * MiB + 4096]))
    assert sums
    return sorted(sums)


def carried(domain, source, destination, *flags):
    planted = marks(source, domain.name, plant=True)
    moved(domain, source, destination, *flags).by_pageferry()
    assert marks(destination, domain.name) == planted


def serve_a_disk(cloud, host):
    socket = host.folder / "disk.sock"
    export = f"vhost-user-blk,id=e,node-name=d,writable=on,addr.type=unix,addr.path={socket}"
    command = ["qemu-storage-daemon", "--blockdev", "null-co,node-name=d", "--export", export]
    cloud.rig.adopt(Process(command, cloud.rig.directory / f"{host.name}-disk.log"))
    wait_until(socket.exists, "the disk's server")
    socket.chmod(0o666)


@pytest.mark.parametrize(
    "cloud, names", [("usual", KINDS), ("newer", NEWER_KINDS)], ["cloud"], ids=["usual", "newer"]
)
def test_each_kind_moves_as_its_verdict_says(cloud, names):
    alpha, beta = hosts = cloud.hosts("alpha", "beta")
    for host in hosts:
        serve_a_disk(cloud, host)
    # Each of these is a kind only in some versions of QEMU.
    left_out = ("odd-size", "nvme") if cloud.packages else ("igb",)
    for name, kind in KINDS.items():
        if name not in names or name in left_out:
            continue
        domain = start(cloud, alpha, name, kind)
        verdict = await_verdict(alpha, name, kind.verdict)
        assert kind.because in verdict["reason"]
        assert bool(verdict["remedy"]) == (kind.verdict != "pageferry")
        if kind.verdict in ("cannot_move", "postcopy_only"):
            assert kind.because in Move(domain, alpha, beta).fail()
        if kind.verdict in ("pageferry", "postcopy_only"):
            carried(domain, alpha, beta, *["--postcopy"] * (kind.verdict != "pageferry"))
        if kind.verdict == "qemu":
            move = moved(domain, alpha, beta)
            assert not move.migrations(alpha)
            assert kind.emulator == NATIVE or verdict["reason"] in move.why_native()
        owner = alpha if kind.verdict == "cannot_move" else beta
        assert await_verdict(owner, name, kind.verdict) == verdict
        assert owner.state(name).startswith("running")
        owner.virsh("destroy", name)


def test_memory_that_the_emulator_shares_goes_to_a_host_without_pageferry_and_back(cloud):
    """Machine types before 4.0 name their memory otherwise."""
    alpha, beta = hosts = cloud.hosts("alpha", "beta")
    for host in hosts:
        host.share_small_pages()
        host.allow_cleartext_fallback()

    def with_emulator(host, name, emulator):
        text = host.virsh("dumpxml", "--migratable", name)
        xml = cloud.storage / "changed.xml"
        xml.write_text(re.sub("<emulator>.*<", f"<emulator>{emulator}<", text))
        return "--xml", xml

    for name, kind in {
        "huge": KINDS["private-huge"],
        "small": Kind("", backing="", size=SLOTS, plugged=DIMM),
        "old": Kind("", backing="", machine="pc-i440fx-3.1"),
    }.items():
        domain = start(cloud, alpha, name, kind)
        await_verdict(alpha, name, "pageferry")
        planted = marks(alpha, name, plant=True)
        assert moved(domain, alpha, beta, *with_emulator(alpha, name, NATIVE)).why_native()
        moved(domain, beta, alpha, *with_emulator(beta, name, EMULATOR))
        assert marks(alpha, name) == planted
        carried(domain, alpha, beta)
        beta.virsh("destroy", name)


@pytest.mark.parametrize("cloud", ["usual", "newer"], indirect=True)
def test_a_parallel_move_is_carried_and_can_still_fall_back(cloud):
    alpha, beta = hosts = cloud.hosts("alpha", "beta")
    domain = start(cloud, alpha, "db1", KINDS["shared"])
    parallel = "--parallel", "--parallel-connections", 8
    carried(domain, alpha, beta, *parallel)
    carried(domain, beta, alpha, *parallel, "--p2p", "--suspend")
    alpha.virsh("resume", "db1")

    alpha.block_port(beta.agent.endpoint.urgent_port)
    assert "in the clear" in Move(domain, alpha, beta, *parallel).fail()
    for host in hosts:
        host.set_up_migration_tls()
    planted = marks(alpha, "db1")
    assert "no agent" in moved(domain, alpha, beta, *parallel, "--tls").why_native()
    assert marks(beta, "db1") == planted
    carried(domain, beta, alpha, *parallel, "--tls")


def test_every_view_has_the_verdicts(rig):
    cloud = Cloud(rig)
    operate, alpha, beta = join_a_fleet(rig, cloud, **{"metrics.listen": "127.0.0.1"})
    kinds = {name: KINDS[name] for name in ("shared", "megasas", "private", "lsi")}
    domains = {name: start(cloud, alpha, name, kind) for name, kind in kinds.items()}
    for name, kind in kinds.items():
        await_verdict(alpha, name, kind.verdict)

    table = alpha.agent.cli("list", "--vms").stdout
    assert re.search(r"^private .* QEMU's own$", table, re.M)
    assert "private: QEMU's own, because the memory backend pc.ram is private" in table
    assert "pageferry-memory" in table and "allow-cleartext-fallback" in table
    metrics = subprocess.check_output([*alpha.wrapper, sys.executable, "-c", SCRAPE], text=True)
    told = re.findall(r'^pageferry_vm_verdict\{.*verdict="(\w+)",vm="(\w+)"\} 1$', metrics, re.M)
    assert set(told) == {(kind.verdict, name) for name, kind in kinds.items()}
    check = alpha.agent.cli_command("check", "--config", alpha.agent.config_file)
    said = subprocess.run([*alpha.wrapper, *check], capture_output=True, text=True).stdout
    assert "1 QEMU's own, 1 cannot move, 1 pageferry, 1 postcopy only" in said

    def dry_run(name, *options):
        options += "--to", "beta", "--dry-run", "--sample-time", "50ms"
        said = alpha.agent.cli("migrate", name, *options)
        return said.returncode, said.stdout + said.stderr

    for name, code, text in (
        ("shared", 0, "shared would move to beta in about"),
        ("megasas", 0, "postcopy only, because the device megasas"),
        ("private", 0, "by QEMU's own migration"),
        ("lsi", 16, "controller is busy"),
    ):
        said = dry_run(name)
        assert said[0] == code and text in said[1]
    assert dry_run("shared", "--verify")[0] == 5
    assert not alpha.agent.migrations() and not beta.agent.vms()

    def rehearse():
        said = operate("drain", "alpha", "--dry-run")
        rows = "shared .* pageferry", "megasas .* postcopy only", "private .* QEMU's own"
        rows += ("lsi .* cannot move +stays: .*controller is busy",)
        return all(re.search(row, said.stdout) for row in rows) and said

    assert wait_until(rehearse, "the planner to hear of all", every=0.2).returncode == 13

    alpha.allow_cleartext_fallback()
    assert "by QEMU's own migration" in dry_run("lsi")[1]
    assert "controller is busy" in moved(domains["lsi"], alpha, beta).why_native()
    beta.agent.kill()
    assert dry_run("shared")[0] == 16
