"""A disk that libvirt copies is trusted only where the copy went, and for the images it had."""

import os
import shutil
import signal

import pytest
import support.libvirt.libvirt_11
from libvirt import Cloud, Move
from libvirt.host import QEMU_UID
from rig import procfs, wait_until
from rig.process import Process
from rig.units import MiB
from support.known import known_issue, the_known_issue
from support.libvirt.basics import CRAWL, FLAT_OUT, held_at_the_offer, moved
from support.libvirt.halted import halted
from support.libvirt.second_attempt import (
    await_domain,
    await_the_question,
    hooked,
    kill_both,
    xml_of,
)
from support.qemu.hanging_reads import HangingReads
from support.qemu.images import NO_COPY, run

newer_cloud = support.libvirt.libvirt_11.cloud
pytestmark = pytest.mark.heavy

DISK = """<disk type='file'><driver name='qemu' type='{format}'/><target dev='vda' bus='virtio'/>
<source file='{file}'><seclabel model='dac' relabel='no'/></source></disk>"""
VOLUME = """<disk type='network'><driver name='qemu' type='{format}'/>
<target dev='vda' bus='virtio'/>
<source protocol='nbd' name='db1'><host transport='unix' socket='{file}'/></source></disk>"""
NOT_THE_COPY = "is not known to hold that copy"
OTHER_CHAIN = "with the VM's present images"


def create(file, format="qcow2", base=None, pattern=None):
    file.parent.mkdir(exist_ok=True)
    run("qemu-img", "create", "-f", format, *(["-Fraw", "-b", base] if base else []), file, "8M")
    if pattern:  # No sample has these bytes.
        run("qemu-io", "-f", format, "-c", f"write -P {pattern} 100k 4k", file)
    shutil.chown(file, QEMU_UID)
    return file


def serve(rig, file, *flags):
    """Returns a socket at which that file is a network volume."""
    socket, ready = file.with_suffix(".sock"), file.with_suffix(".pid")
    server = ["qemu-nbd", "-fraw", "-te4", "-xdb1", "-k", socket, "--pid-file", ready, file]
    rig.adopt(Process([*server, *flags], rig.directory / "storage.log"))
    wait_until(ready.exists, "the storage")
    socket.chmod(0o666)
    return socket


def disk_on(file, format):
    return (VOLUME if file.is_socket() else DISK).format(file=file, format=format)


def on_disk(source, file, format="qcow2"):
    """Returns virsh's flags for a destination that has that image."""
    text = source.virsh("dumpxml", "--migratable", "db1")
    before, after = text[: text.index("<disk ")], text[text.index("</disk>") + len("</disk>") :]
    (xml := file.with_suffix(".xml")).write_text(before + disk_on(file, format) + after)
    return "--xml", xml


def assert_same_data(one, other):
    run("qemu-img", "compare", "-U", one, other)


def check_bases(cloud):
    alpha, beta = cloud.hosts("alpha", "beta")

    def overlay(name, pattern):
        base = create(cloud.storage / name / "base", "raw", pattern=pattern) if pattern else None
        return create(cloud.storage / name / "top", base=base)

    first = overlay("first", 1)
    domain = halted(cloud, alpha, DISK.format(file=first, format="qcow2"))
    other, flat, same = overlay("other", 2), overlay("flat", None), overlay("same", 1)
    for top, why in (other, NO_COPY), (flat, OTHER_CHAIN):
        assert why in Move(domain, alpha, beta, "--copy-storage-inc", *on_disk(alpha, top)).fail()
    moved(domain, alpha, beta, "--copy-storage-inc", *on_disk(alpha, same)).by_pageferry()
    moved(domain, beta, alpha, "--copy-storage-all", *on_disk(beta, other)).by_pageferry()
    assert_same_data(first, other)


def test_a_copy_of_the_top_image_alone_needs_the_same_base(rig):
    check_bases(Cloud(rig))


def test_a_copy_of_the_top_image_alone_needs_the_same_base_under_libvirt_11(newer_cloud):
    check_bases(newer_cloud)


def prolong_precopy(host):
    with open(procfs.descriptors(host.qemu("db1"), "memory-backend")[0], "r+b") as memory:
        os.pwrite(memory.fileno(), b"\1" * (32 * MiB), 16 * MiB)


def kept_after_a_copy(cloud, alpha, beta, own, copy, format, own_format=None, writes=()):
    domain = halted(cloud, alpha, disk_on(own, own_format or format))
    for write in writes:
        command = f'qemu-io -d virtio-disk0/virtio-backend "write {write}"'
        assert not alpha.virsh("qemu-monitor-command", "db1", "--hmp", command).strip()
    prolong_precopy(alpha)
    held_at_the_offer(domain, alpha, beta, "--copy-storage-all", *on_disk(alpha, copy, format))
    kill_both(alpha, beta)


def retries_on(cloud, alpha, beta, copy, file, why=NO_COPY):
    """Returns whether a QEMU that has `file` in place of the copy takes the domain."""
    await_the_question(alpha)
    text = xml_of(beta, "migrate").read_text().replace(str(copy), str(file))
    (xml := cloud.storage / "retry.xml").write_text(text)
    await_domain(cloud, beta, xml)
    refusals = beta.domain_log("db1").count(why)
    alpha.agent.retry("db1")

    def is_refused():
        return beta.domain_log("db1").count(why) > refusals

    wait_until(lambda: is_refused() or alpha.agent.status("db1").outcome, "the attempt to end")
    return alpha.agent.status("db1").outcome == "completed"


def test_a_retry_takes_the_image_that_got_the_copy_and_no_older_one(rig):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    base = create(cloud.storage / "base", "raw", pattern=2)
    old = create(cloud.storage / "old", base=base, pattern=1)
    own = create(cloud.storage / "own", base=base, pattern=3)
    copy = create(cloud.storage / "copy")
    kept_after_a_copy(cloud, alpha, beta, own, copy, "qcow2")
    assert not retries_on(cloud, alpha, beta, copy, old)
    assert retries_on(cloud, alpha, beta, copy, copy)
    assert_same_data(own, copy)


def test_a_retry_refuses_a_copy_that_was_made_anew_until_it_has_the_data_again(newer_cloud):
    alpha, beta = hooked(cloud := newer_cloud, "alpha", "beta")
    own = create(cloud.storage / "own", "raw", pattern=1)
    copy = create(cloud.storage / "copy", "raw")
    kept_after_a_copy(cloud, alpha, beta, own, copy, "raw")
    copy.write_bytes(bytes(copy.stat().st_size))
    assert not retries_on(cloud, alpha, beta, copy, copy)
    shutil.copy2(own, copy)
    assert retries_on(cloud, alpha, beta, copy, copy)


def test_a_retry_takes_the_file_that_got_the_copy_of_a_volume_and_no_empty_one(rig):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    own = create(cloud.storage / "own", "raw", pattern=1)
    copy, empty = (create(cloud.storage / name, "raw") for name in ("copy", "empty"))
    kept_after_a_copy(cloud, alpha, beta, serve(rig, own), copy, "raw")
    assert not retries_on(cloud, alpha, beta, copy, empty)
    assert retries_on(cloud, alpha, beta, copy, copy)


def two_volumes(rig, cloud):
    return (serve(rig, create(cloud.storage / name, "raw")) for name in ("copy", "empty"))


def check_retries_on_volumes(rig, cloud, format, is_served):
    alpha, beta = hooked(cloud, "alpha", "beta")
    own = create(cloud.storage / "own", format, pattern=1)
    copy, empty = two_volumes(rig, cloud)
    kept_after_a_copy(
        cloud, alpha, beta, serve(rig, own) if is_served else own, copy, "raw", format
    )
    assert not retries_on(cloud, alpha, beta, copy, empty, NOT_THE_COPY)
    assert retries_on(cloud, alpha, beta, copy, copy, NOT_THE_COPY)
    assert_same_data(own, cloud.storage / "copy")


def test_a_retry_takes_the_volume_that_got_the_copy_and_no_empty_namesake(rig):
    check_retries_on_volumes(rig, Cloud(rig), "raw", is_served=True)


def test_a_retry_takes_the_raw_volume_that_got_the_copy_of_a_qcow2(rig, newer_cloud):
    check_retries_on_volumes(rig, newer_cloud, "qcow2", is_served=False)


def test_a_disk_is_copied_while_the_storage_of_its_base_hangs(rig):
    cloud = Cloud(rig)
    alpha, beta = cloud.hosts("alpha", "beta")

    def overlay(name):
        # QEMU itself would wait for a flush of a writable export.
        socket = serve(rig, create(cloud.storage / name / "base", "raw"), "--read-only")
        return create(cloud.storage / name / "top", base=f"nbd+unix:///db1?socket={socket}")

    here, there = overlay("here"), overlay("there")
    domain = halted(cloud, alpha, disk_on(here, "qcow2"))
    server = int(here.with_name("base.pid").read_text())
    os.kill(server, signal.SIGSTOP)
    moved(domain, alpha, beta, "--copy-storage-inc", *on_disk(alpha, there)).by_pageferry()
    os.kill(server, signal.SIGCONT)


def test_a_disk_is_copied_although_its_own_storage_hangs_once_the_mirror_is_ready(rig):
    cloud = Cloud(rig)
    alpha, beta = cloud.hosts("alpha", "beta")
    own, copy = create(cloud.storage / "own", "raw", pattern=1), create(
        cloud.storage / "copy", "raw"
    )
    storage = HangingReads(serve(rig, own))
    domain = halted(cloud, alpha, disk_on(storage.socket, "raw"))
    prolong_precopy(alpha)
    move = Move(domain, alpha, beta, *CRAWL, "--copy-storage-all", *on_disk(alpha, copy, "raw"))
    move.await_progress()
    storage.hang()
    alpha.virsh("migrate-setspeed", "db1", FLAT_OUT)
    wait_until(lambda: alpha.agent.status("db1").outcome == "completed", "the move to complete")
    assert_same_data(own, copy)


def full_disks(rig, cloud):
    """Returns an image, an empty volume, and a volume that holds the same as the image."""
    own = create(cloud.storage / "own")
    copy, old = two_volumes(rig, cloud)
    run("qemu-io", "-fqcow2", "-c", "write -P 1 0 8M", own)
    run("qemu-io", "-fraw", "-c", "write -P 1 0 8M", f"nbd+unix:///db1?socket={old}")
    return own, copy, old


def test_a_retry_refuses_a_volume_that_lacks_the_guests_last_write(rig):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    own, copy, old = full_disks(rig, cloud)
    kept_after_a_copy(cloud, alpha, beta, own, copy, "raw", "qcow2", writes=["-P 2 100k 4k"])
    assert not retries_on(cloud, alpha, beta, copy, old, NOT_THE_COPY)
    assert retries_on(cloud, alpha, beta, copy, copy, NOT_THE_COPY)


@known_issue("a retry takes an old volume if the source's QEMU has seen none of the later writes")
def test_a_retry_refuses_a_volume_that_lacks_a_write_from_before_the_boot(rig):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    own, copy, old = full_disks(rig, cloud)
    run("qemu-io", "-fqcow2", "-c", "write -P 2 100k 4k", own)
    kept_after_a_copy(cloud, alpha, beta, own, copy, "raw", "qcow2")
    is_taken = retries_on(cloud, alpha, beta, copy, old, NOT_THE_COPY)
    with the_known_issue():
        assert not is_taken
