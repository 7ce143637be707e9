"""The fence follows a domain that changes its name, and knows the images that it has left."""

import contextlib
import os
import shutil
import struct

import pytest
from ceph import Ceph
from libvirt import Cloud, Move, VirshError
from libvirt.host import QEMU_UID
from rig import wait_until
from support.known import known_issue, the_known_issue
from support.libvirt.bare_domain import BareDomain, create_image, file_disk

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


@known_issue("a QEMU reads the domain's last name only once")
def test_nor_is_one_resumed_that_was_started_paused(rig):
    cloud, ceph, alpha, beta = with_ceph(rig, "disk")
    alpha.virsh("create", (domain := BareDomain(cloud, ceph.disk_xml("disk"))).xml(), "--paused")
    wait_until(lambda: [vm for vm in alpha.agent.vms().values() if vm.presence_id], "it to attach")
    domain.start(beta, name="db2")
    with contextlib.suppress(VirshError):
        alpha.virsh("resume", "db1")
    with the_known_issue():
        assert alpha.virsh("domstate", "db1") != "running"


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
