"""`virsh migrate` takes a domain only to its own images, and only if QEMU can let go of them."""

import re
import shutil
import signal

import pytest
from libvirt import Cloud, LoadedDomain, Move
from libvirt.domain import Domain
from libvirt.host import QEMU_UID
from qemu import versions
from rig import wait_until
from support.libvirt.basics import booted, held_at_the_offer, moved
from support.libvirt.disks import create, execute
from support.libvirt.handover import with_a_busy_disk
from support.qemu.images import NO_COPY, REPLACED, run
from support.qemu.storage import StoragePath

pytestmark = pytest.mark.heavy


@pytest.fixture(params=["libvirt9", "libvirt11"])
def cloud(request, rig):
    if request.param == "libvirt9":
        return Cloud(rig)
    try:
        return Cloud(rig, packages=versions.newer_libvirt(rig.programs))
    except versions.NoSuchQemu as error:
        pytest.skip(str(error))


def on_a_base(cloud):
    """Returns a domain whose guest has yet to run, and its base."""
    domain, base = Domain(cloud, memory="small"), create(cloud.storage / "base")
    create(domain.disk, "-b", base, "-F", "qcow2")
    cloud.members[0].virsh("create", "--paused", domain.xml())
    return domain, base


def test_a_domain_whose_base_was_replaced_moves_only_with_a_copy_of_its_disk(cloud):
    alpha, beta = cloud.hosts("alpha", "beta")
    domain, base = on_a_base(cloud)
    alpha.allow_cleartext_fallback()
    run("qemu-io", "-c", "write 0 64k", new := create(cloud.storage / "new"))
    new.replace(base)
    assert REPLACED in Move(domain, alpha, beta).fail()

    thin = create(cloud.storage / "thin", "-b", base, "-F", "qcow2")
    xml = domain.changed_xml({domain.disk: thin})
    assert REPLACED in Move(domain, alpha, beta, "--copy-storage-inc", "--xml", xml).fail()

    xml = domain.changed_xml({domain.disk: create(cloud.storage / "whole")})
    xml.write_text(re.sub("(?s)<backingStore .*</backingStore>", "", xml.read_text()))
    moved(domain, alpha, beta, "--copy-storage-all", "--xml", xml).by_pageferry()


def test_it_moves_to_other_paths_of_its_disk_and_to_a_copy_of_its_base(cloud):
    alpha, beta = cloud.hosts("alpha", "beta")
    domain, base = on_a_base(cloud)
    (link := cloud.storage / "link").symlink_to(domain.disk)
    shutil.chown(copy := shutil.copy(base, f"{base}.copy"), QEMU_UID)
    below = (
        f"<backingStore type='file'><format type='qcow2'/><source file='{copy}'/></backingStore>"
    )
    xml = domain.changed_xml({domain.disk: link})
    text = re.sub("(?s)<backingStore .*</backingStore>", "", xml.read_text())
    xml.write_text(text.replace("<target dev='vda'", f"{below}<target dev='vda'"))

    run("qemu-io", "-c", "write 0 64k", copy)
    assert NO_COPY in Move(domain, alpha, beta, "--xml", xml).fail()
    shutil.copy(base, copy)
    moved(domain, alpha, beta, "--xml", xml).by_pageferry()
    assert execute(beta, "query-block")[0]["inserted"]["image"]["backing-image"]["filename"] == copy


def test_it_stays_during_a_backup_and_moves_before_a_stream_is_dismissed(cloud):
    alpha, beta = cloud.hosts("alpha", "beta")
    domain, base = on_a_base(cloud)
    alpha.allow_cleartext_fallback()
    node = execute(alpha, "query-block")[0]["inserted"]["node-name"]
    bitmap = {"node": node, "name": "since-monday", "persistent": True, "disabled": True}
    execute(alpha, "block-dirty-bitmap-add", bitmap)
    address = {"type": "unix", "data": {"path": "backup", "abstract": True}}
    execute(alpha, "nbd-server-start", {"addr": address})
    execute(alpha, "nbd-server-add", {"device": node, "bitmap": "since-monday"})
    assert "uses the dirty bitmap since-monday" in Move(domain, alpha, beta).fail()
    execute(alpha, "nbd-server-stop")

    job = {"device": node, "job-id": "pull", "base": str(base), "auto-dismiss": False}
    execute(alpha, "block-stream", job)
    wait_until(lambda: execute(alpha, "query-jobs")[0]["status"] == "concluded", "the job to end")
    moved(domain, alpha, beta).by_pageferry()


def test_it_keeps_its_disk_although_the_destinations_connection_was_reset(cloud):
    alpha, beta = cloud.hosts("alpha", "beta")
    domain = LoadedDomain(cloud, memory="small")
    here, there = (StoragePath(cloud.rig, domain.disk, cloud.storage / name) for name in "ab")
    source = f"<source protocol='nbd'><host transport='unix' socket='{here.socket}'/></source>"
    text = re.sub("<source file=.*</source>", source, domain.template.read_text())
    domain.template = cloud.storage / "template.xml"
    domain.template.write_text(text.replace("<disk type='file'", "<disk type='network'"))
    domain.boot(alpha)
    xml = domain.changed_xml({here.socket: there.socket})
    move = held_at_the_offer(domain, alpha, beta, "--xml", xml)
    there.reset()
    beta.signal_libvirtd(signal.SIGCONT)
    move.succeed()
    move.by_pageferry()
    reads = domain.audit()["disk_reads"]
    wait_until(lambda: domain.audit()["disk_reads"] > reads + 200, "reads of the disk")


def test_it_keeps_its_checkpoints_if_the_destination_can_take_only_its_first_disk(cloud):
    alpha, beta = cloud.hosts("alpha", "beta")
    second = create(cloud.storage / "second")
    source = f"<source file='{second}'><seclabel model='dac' relabel='no'/></source>"
    parts = f"<driver name='qemu' type='qcow2'/>{source}<target dev='vdb' bus='virtio'/>"
    domain = booted(cloud, memory="small", devices=f"<disk type='file'>{parts}</disk>")
    alpha.virsh("checkpoint-create-as", "db1", "monday")
    move = held_at_the_offer(domain, alpha, beta)
    domain.disk = second
    reader = with_a_busy_disk(domain)
    beta.signal_libvirtd(signal.SIGCONT)
    wait_until(lambda: not beta.qemu("db1"), "the destination to refuse the domain")
    reader.kill()
    move.fail()
    if alpha.state("db1").startswith("paused"):  # libvirt has tried while the disk was busy.
        alpha.virsh("resume", "db1")
    for disk in execute(alpha, "query-block"):
        (bitmap,) = disk["inserted"]["dirty-bitmaps"]
        assert "inconsistent" not in bitmap
