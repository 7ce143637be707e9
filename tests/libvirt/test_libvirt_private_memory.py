"""A domain with private memory behaves as it does without pageferry, even if that is shared."""

import contextlib
import json
import mmap
import os
import re
import subprocess
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import pytest
import support.libvirt.libvirt_11
from libvirt import EMULATOR, NATIVE, Cloud, LoadedDomain
from rig import RigError, procfs, wait_until
from rig.units import MiB
from support.known import known_issue, the_known_issue
from support.libvirt import kinds
from support.libvirt.kinds import HUGE, Kind, assert_is_whole, await_verdict, moving, plug, start

newer_cloud = support.libvirt.libvirt_11.cloud
pytestmark = pytest.mark.heavy

# An odd number of MiB, on a machine type where QEMU chooses virtio-mem's features by its backend.
THIN = Kind("", backing="", size=kinds.SLOTS.replace("'16'", "'129'"), machine="pc-i440fx-7.2")
VIRTIO_MEM = """<memory model='virtio-mem'><alias name='ua-more'/>
<address type='pci' bus='0' slot='9'/><target><node>0</node><size unit='MiB'>8</size>
<block unit='MiB'>2</block><requested unit='MiB'>0</requested></target></memory>"""
ON_HUGE_PAGES = Kind("", backing=HUGE)


def ask_qemu(host, name, command, **arguments):
    line = json.dumps({"execute": command, "arguments": arguments})
    return json.loads(host.virsh("qemu-monitor-command", name, line))["return"]


def memory_files(host, name):
    return procfs.descriptors(host.qemu(name), "qemu_back_mem")


def figures_of_ram(host, name, mib):
    """What the kernel says of the mapping of that size, in KiB."""
    blocks = Path(f"/proc/{host.qemu(name)}/smaps").read_text().split("\nSize:")
    (block,) = (each for each in blocks[1:] if int(each.split()[0]) == mib << 10)
    return {key: int(value) for key, value in re.findall(r"(\w+): +(\d+) kB", block)}


def is_thin(host, name):
    private = figures_of_ram(host, name, 129)["Anonymous"] << 10
    shared = sum(file.stat().st_blocks * 512 for file in memory_files(host, name))
    return private + shared <= 16 * MiB


def comes_true(condition):
    with contextlib.suppress(RigError):
        return bool(wait_until(condition, "that", timeout=20, every=0.05))
    return False


def has_the_feature_of_shared_memory(host, name, side="host-features"):
    path = "/machine/peripheral/ua-more/virtio-backend"
    return "INACCESSIBLE" in str(ask_qemu(host, name, "x-query-virtio-status", path=path)[side])


def saved(host, name):
    host.virsh("save", name, file := f"/var/lib/libvirt/qemu/{name}.saved")
    return file


def life_of(domain, here, there):
    """Returns all that the domain's owner, its guest and its hosts can tell, step by step."""
    name, seen = domain.name, {}
    ram = figures_of_ram(here, name, 129)
    seen["has huge pages"] = ram["AnonHugePages"] + ram["ShmemPmdMapped"] > 0

    def note(step, host):
        seen[f"is thin after {step}"] = comes_true(lambda: is_thin(host, name))
        assert_is_whole(domain, host)

    here.virsh("domdirtyrate-calc", name, "--seconds", 1)
    wait_until(lambda: "status=2" in here.virsh("domstats", "--dirtyrate", name), "it", every=0.2)
    note("a measurement", here)
    dump = f"/var/lib/libvirt/qemu/{name}.dump"
    here.virsh("dump", "--memory-only", "--format", "kdump-zlib", name, dump)
    note("a dump", here)
    here.virsh("restore", saved(here, name))
    note("a restore", here)
    moving(domain, here, there, "--compressed").succeed()
    note("QEMU's own migration", there)
    moving(domain, there, here, "--compressed", "--postcopy").succeed()
    note("one that had no need of its postcopy", here)
    moving(domain, here, there).succeed()
    note("a plain migration", there)
    here, there = there, here

    plug(domain, here, kinds.DIMM.replace(">8<", ">9<"))
    seen["takes an odd DIMM"] = "model='dimm'" in here.virsh("dumpxml", name)
    plug(domain, here, VIRTIO_MEM)
    seen["has other features"] = has_the_feature_of_shared_memory(here, name)
    here.virsh("restore", saved(here, name))
    moving(domain, here, there).succeed()
    assert_is_whole(domain, there)
    seen["keeps its features"] = comes_true(
        lambda: has_the_feature_of_shared_memory(there, name) == seen["has other features"]
    )
    return seen


def test_a_domain_lives_the_same_life_with_and_without_pageferry(rig):
    cloud = Cloud(rig, qemu_user="root")
    alpha, beta = hosts = cloud.hosts("alpha", "beta")
    for host in hosts:
        host.cleartext_for_unsupported.unlink()
    with ThreadPoolExecutor(2) as threads:
        plain = start(cloud, alpha, "plain", THIN, emulator=NATIVE)
        private = start(cloud, alpha, "private", THIN)
        assert not memory_files(alpha, "private")
        expected, seen = threads.map(lambda each: life_of(each, alpha, beta), (plain, private))
    assert seen == expected

    for host in hosts:
        host.share_small_pages()
    shared = start(cloud, alpha, "shared", THIN)
    assert memory_files(alpha, "shared")
    assert life_of(shared, alpha, beta) == expected


def take_the_feature(host, name):
    """As a driver would, through the window in the device's configuration space."""
    window = 0x80000000 | 9 << 11 | 0x84
    bar, guest_features = 4, 0xC
    for field, value in (4, bar), (8, guest_features), (12, 4), (16, 0b10):
        for port, word in (0xCF8, window + field), (0xCFC, value):
            host.virsh("qemu-monitor-command", name, "--hmp", f"o /w {port} {word}")


def test_a_guest_whose_virtio_mem_was_on_shared_memory_is_restored_and_moves(rig):
    """The last release shared a plugged virtio-mem, to the same effect as this option."""
    option = "virtio-mem.unplugged-inaccessible=on"
    cloud = Cloud(rig)
    alpha, beta = cloud.hosts("alpha", "beta")
    domain = start(cloud, alpha, "db1", replace(THIN, options=f"-global {option}"))
    plug(domain, alpha, VIRTIO_MEM)
    take_the_feature(alpha, "db1")
    file = saved(alpha, "db1")
    text = re.sub(r".*'(-global|virtio-mem\..*)'.*", "", alpha.virsh("save-image-dumpxml", file))
    (xml := cloud.storage / "today.xml").write_text(text)
    alpha.virsh("restore", file, "--xml", xml)
    moving(domain, alpha, beta).succeed()
    assert_is_whole(domain, beta)
    assert option not in Path(f"/proc/{beta.qemu('db1')}/cmdline").read_text()
    for side in ("host-features", "guest-features"):
        assert has_the_feature_of_shared_memory(beta, "db1", side)


def test_a_snapshot_with_an_odd_dimm_is_loaded(newer_cloud):
    """The last release let private memory take such a DIMM, as memory that is shared does."""
    (alpha,) = (cloud := newer_cloud).hosts("alpha")
    domain = start(cloud, alpha, "db1", replace(THIN, backing=kinds.SHARED, has_local_disk=True))
    plug(domain, alpha, kinds.DIMM.replace(">8<", ">9<"))
    alpha.virsh("snapshot-create-as", "db1", "monday")
    own, snapshot = cloud.storage / "own.xml", cloud.storage / "snapshot.xml"
    for file, words in (own, "dumpxml --migratable db1"), (snapshot, "snapshot-dumpxml db1 monday"):
        file.write_text(re.sub("(?s)<memoryBacking>.*?</memoryBacking>", "", alpha.virsh(words)))
    alpha.virsh("destroy", "db1")
    alpha.virsh("define", own)
    alpha.virsh("snapshot-create", "--redefine", "db1", snapshot)
    alpha.virsh("snapshot-revert", "db1", "monday")
    assert "memoryBacking" not in alpha.virsh("dumpxml", "db1")
    assert_is_whole(domain, alpha)


def arriving_slowly(cloud, alpha, beta, kind, data_at=4 * MiB):
    """By QEMU's own migration, as on a domain's first move to an adopted host."""
    (file := cloud.storage / "data").write_bytes(data := b"\xff" + os.urandom(11 * MiB))
    kind = replace(kind, options=f"-device loader,file={file},addr={data_at},force-raw=on")
    domain = start(cloud, alpha, "db1", kind, emulator=NATIVE)
    file.write_bytes(bytes(len(data)))
    flags = "--postcopy", "--bandwidth", 1
    move = moving(domain, alpha, beta, *flags, emulator=EMULATOR, downtime_ms=1)
    move.await_progress(lambda job: job.get("memory_processed", 0) > 128 << 10)
    return move, data


def finish_in_postcopy(move, data):
    move.source.virsh("migrate-postcopy", "db1")
    move.succeed()
    assert "postcopy-active" in move.dialogue(move.source)
    (file,) = memory_files(move.destination, "db1")[:1]
    assert file.read_bytes()[4 * MiB :][: len(data)] == data


@contextlib.contextmanager
def each_huge_page_held(file):
    """A pipe keeps a reference to what is spliced into it, as compaction does for a moment."""
    reader, writer = os.pipe()
    with open(reader), open(writer), open(file, "rb") as opened:
        with mmap.mmap(opened.fileno(), 0, prot=mmap.PROT_READ) as view:
            for offset in range(0, len(view), 2 * MiB):
                view[offset]  # This allocates the page.
                os.splice(opened.fileno(), writer, 1, offset_src=offset)
        yield


def test_qemus_postcopy_brings_a_domain_whose_huge_tmpfs_pages_cannot_be_split(rig):
    cloud = Cloud(rig, qemu_user="root")
    alpha, beta = kinds.with_default_settings(cloud)
    move, data = arriving_slowly(cloud, alpha, beta, Kind("", backing=""))
    wait_until(lambda: memory_files(beta, "db1")[0].stat().st_blocks, "the first page")
    with each_huge_page_held(memory_files(beta, "db1")[0]):
        finish_in_postcopy(move, data)


def limit_huge_pages(rig, host, mib):
    """Returns a function that tells how many of them are neither allocated nor reserved."""
    if not rig.reserve(2 * MiB, 2 * mib * MiB):
        pytest.skip("this machine has too few huge pages")
    inside = [*map(str, host.among_processes), "--mount"]
    mount = f"mount -t hugetlbfs -o pagesize=2M,size={mib}M none /dev/hugepages"
    subprocess.run(
        [*inside, "sh", "-ec", f"{mount}; mkdir -p /dev/hugepages/libvirt/qemu"], check=True
    )
    return lambda: int(subprocess.check_output([*inside, "stat", "-fc%f", "/dev/hugepages"]))


def test_private_huge_pages_stay_reserved_through_qemus_postcopy(rig):
    cloud = Cloud(rig, qemu_user="root")
    alpha, beta = cloud.hosts("alpha", "beta")
    free_pages = limit_huge_pages(rig, beta, 16)
    move, data = arriving_slowly(cloud, alpha, beta, ON_HUGE_PAGES)
    wait_until(lambda: '"status": "active"' in move.dialogue(beta), "the stream")
    assert free_pages() == 0
    finish_in_postcopy(move, data)


def test_private_huge_pages_stay_reserved_when_the_guest_reports_them_free(rig):
    cloud = Cloud(rig)
    (host,) = cloud.hosts("alpha")
    free_pages = limit_huge_pages(rig, host, 256)
    domain = LoadedDomain(cloud, load_mib=4, memory="private", vcpus=1)
    domain.fields["backing"] = HUGE
    domain.boot(host)
    reports = dict(path="/machine/peripheral/balloon0/virtio-backend", queue=3)
    wait_until(
        lambda: ask_qemu(host, "db1", "x-query-virtio-queue-status", **reports)["used-idx"],
        "a report of free pages",
        every=0.1,
    )
    assert free_pages() == 0
    domain.audit()


@known_issue("shared small pages are all allocated while QEMU's postcopy may follow")
def test_a_domain_stays_thin_while_it_arrives_with_postcopy_permitted(rig):
    cloud = Cloud(rig, qemu_user="root")
    alpha, beta = kinds.with_default_settings(cloud)
    move, _ = arriving_slowly(cloud, alpha, beta, THIN, data_at=112 * MiB)
    wait_until(lambda: memory_files(beta, "db1")[0].read_bytes()[112 * MiB], "the data")
    with the_known_issue():
        assert is_thin(beta, "db1")


def test_the_verdict_counts_the_permission_that_a_move_would(rig):
    cloud = Cloud(rig)
    alpha, beta = cloud.hosts("alpha", "beta")
    alpha.share_small_pages()
    domain = start(cloud, alpha, "db1", Kind("", backing="", devices=kinds.ON_LSI))
    await_verdict(alpha, "db1", "qemu")
    moving(domain, alpha, beta).succeed()
