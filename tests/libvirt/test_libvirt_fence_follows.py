"""The fence follows a domain that changes its name, and knows the images that it has left."""

import os
import shutil
import struct

import pytest
from ceph import Ceph
from libvirt import Cloud, Move, VirshError
from libvirt.domain import EMULATOR
from libvirt.host import QEMU_UID, LibvirtHost
from rig import wait_until
from support.libvirt.bare_domain import PRIVATE, BareDomain, create_image, file_disk
from support.released import taken_from
from support.shims import library

pytestmark = pytest.mark.heavy

MARK = "user.pageferry.fence"
LEFT = 16  # The digest of the entry that says so.


def with_ceph(rig, *images):
    hosts = (cloud := Cloud(rig)).hosts("alpha", "beta")
    ceph = Ceph(rig, **vars(cloud.place()))
    for image in images:
        ceph.create_image(image)
    return cloud, ceph, *hosts


def test_a_domain_on_rbd_is_not_started_under_its_former_name(rig):
    """No agent runs, so the fence alone decides."""
    cloud, ceph, alpha, beta = with_ceph(rig, "disk")
    domain = BareDomain(cloud, ceph.disk_xml("disk")).start(alpha)
    for host in alpha, beta:
        host.agent.kill(), host.allow_cleartext_fallback()
    move = Move(domain, alpha, beta, "--dname", "db2")
    assert move.process.wait() == 0, move.said()
    wait_until(lambda: not alpha.qemu("db1"), "the source's QEMU to end")
    for name in "db1", "db 3":
        domain.assert_is_refused(alpha, "another VMM has locked", name=name)
    beta.virsh("destroy", "db2")
    domain.start(alpha)


def test_a_domain_that_was_started_paused_is_not_resumed_beside_itself_under_another_name(rig):
    cloud, ceph, alpha, beta = with_ceph(rig, "disk")
    alpha.virsh("create", (domain := BareDomain(cloud, ceph.disk_xml("disk"))).xml(), "--paused")
    wait_until(lambda: [vm for vm in alpha.agent.vms().values() if vm.presence_id], "it to attach")
    domain.start(beta, name="db2")
    with pytest.raises(VirshError, match="another VMM has locked"):
        alpha.virsh("resume", "db1")
    beta.virsh("destroy", "db2")
    alpha.virsh("resume", "db1")


def shareable_disk(cloud):
    """QEMU's own locks keep no second QEMU off it."""
    disk = file_disk(create_image(cloud.storage / "disk"))
    return disk.replace("</disk>", "<shareable/></disk>").replace("'raw'", "'raw' cache='none'")


def test_a_domain_that_arrived_paused_under_a_new_name_is_stale_after_a_run_under_the_old(rig):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    domain = BareDomain(cloud, shareable_disk(cloud), PRIVATE).start(alpha)
    before = os.getxattr(image := cloud.storage / "disk", MARK)
    for host in alpha, beta:
        host.agent.kill()
    assert Move(domain, alpha, beta, "--dname", "db2", "--suspend").process.wait() == 0
    wait_until(lambda: len(names_in(os.getxattr(image, MARK)) - names_in(before)), "its entry")
    domain.start(alpha)
    alpha.virsh("destroy", "db1")
    with pytest.raises(VirshError, match="this copy is stale"):
        beta.virsh("resume", "db2")


def names_in(mark):
    return {key for (key,) in struct.iter_unpack("<16xI4x", mark[8:])} - {0}


def test_a_source_runs_on_if_a_destination_with_a_new_name_dies_in_the_flush_of_its_mark(rig):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    domain = BareDomain(cloud, file_disk(image := create_image(cloud.storage / "disk")), PRIVATE)
    domain.start(alpha)
    (signals := cloud.storage / "signals").mkdir(), signals.chmod(0o777)
    shim = shutil.copy(library(rig, "troubled_storage.c"), signals)
    (emulator := signals / "emulator").write_text(
        f"#!/bin/sh\nexport LD_PRELOAD={shim} STORAGE={image} TROUBLE='slow to flush' "
        f'TROUBLE_WHILE={signals}/switch\nexec {EMULATOR} "$@"\n'
    )
    emulator.chmod(0o755), (signals / "switch").touch()
    renamed = "--dname", "db2", "--xml", domain.xml(emulator=emulator)
    move = Move(domain, alpha, beta, *renamed)
    wait_until((signals / "switch.met").exists, "the flush")
    beta.kill_qemu("db2")
    move.process.wait()
    wait_until(lambda: not beta.qemu("db2"), "the destination's QEMU to end")
    assert alpha.virsh("domstate", "db1") == "running"


def test_a_renamed_domain_starts_beside_a_new_one_of_the_last_release_with_its_old_name(
    rig, programs
):
    cloud, addresses = Cloud(rig), {"alpha": "10.1.0.1", "beta": "10.1.0.2"}
    for name, age in zip(addresses, ["today", "released"]):
        with taken_from(rig, programs[age]):
            cloud.members.append(LibvirtHost(cloud, name, addresses, None))
            cloud.members[-1].start()
    alpha, beta = cloud.members
    domain = BareDomain(cloud, disk := shareable_disk(cloud)).start(alpha)
    alpha.virsh("destroy", "db1")
    BareDomain(cloud, disk).start(beta)
    domain.start(alpha, name="db2")
    assert beta.virsh("domstate", "db1") == "running"


def mirror(cloud, host, target):
    (xml := cloud.storage / "target.xml").write_text(target)
    flags = "--reuse-external", "--wait", "--pivot", "--transient-job"
    host.virsh("blockcopy", "db1", "vda", "--xml", xml, *flags)


@pytest.mark.parametrize("storage", ["a file that goes back to root", "rbd"])
def test_no_boot_in_silence_on_an_image_that_a_mirror_has_left(rig, storage):
    if storage == "rbd":
        cloud, ceph, alpha, beta = with_ceph(rig, "first", "second")
        first, second = ceph.disk_xml("first"), ceph.disk_xml("second")
    else:
        alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
        second = file_disk(create_image(cloud.storage / "second"))
        (image := create_image(cloud.storage / "first")).chmod(0o600)
        first = file_disk(image).replace("relabel='no'", "relabel='yes'")
    domain = BareDomain(cloud, first).start(alpha)
    domain.move(alpha, beta).by_pageferry()
    if storage != "rbd":  # The source's libvirt does not know that the folder is shared.
        shutil.chown(image, QEMU_UID)
    mirror(cloud, beta, second)
    if storage != "rbd":
        assert image.owner() == "root"
        assert struct.unpack_from("<Q", os.getxattr(image, MARK), 16) == (LEFT,)
    beta.agent.kill()
    domain.assert_is_refused(alpha, "was sent to beta, which has not ruled that out")

    beta.virsh("destroy", "db1")
    domain.start(alpha, disk=second)
