"""A host does not start a domain that has left it and may run elsewhere, however the domain went,
whatever it is called now, and whatever cannot be read."""

import os
import re
import shutil
import subprocess

import pytest
import support.libvirt.libvirt_11
from libvirt import Cloud, Move, VirshError
from rig import wait_until
from support.libvirt.bare_domain import (
    PRIVATE,
    BareDomain,
    create_image,
    file_disk,
    network_disk,
    record_of,
)
from support.libvirt.kinds import VHOST_USER, serve_a_disk
from support.libvirt.second_attempt import hooked

pytestmark = pytest.mark.heavy
cloud = support.libvirt.libvirt_11.cloud

RUNS_THERE = "has moved to beta and runs there"
IS_SILENT = "was sent to beta, which has not ruled that out"
MARK = "user.pageferry.fence"


def unfenced(cloud, **options):
    alpha, beta = cloud.hosts("alpha", "beta")
    return BareDomain(cloud, network_disk(cloud), **options).start(alpha), alpha, beta


def test_a_host_owns_up_to_a_domain_that_is_not_attached_or_has_another_name(rig):
    domain, alpha, beta = unfenced(Cloud(rig))
    domain.move(alpha, beta).by_pageferry()
    for name, backing in ("db1", PRIVATE), ("db2", domain.fields["backing"]), ("db 3", PRIVATE):
        beta.virsh("destroy", domain.fields["uuid"])
        domain.start(beta, name=name, backing=backing)
        domain.assert_is_refused(alpha, RUNS_THERE)
    beta.virsh("destroy", domain.fields["uuid"])
    domain.start(alpha)


def test_the_record_of_a_departure_follows_the_uuid(rig):
    domain, alpha, beta = unfenced(cloud := Cloud(rig))
    domain.move(alpha, beta).by_pageferry()
    for name in "db2", "db 3":
        domain.assert_is_refused(alpha, RUNS_THERE, name=name)

    first = record_of(alpha, "db1")
    beta.virsh("destroy", "db1")
    domain.start(beta, name="db2")
    namesake = BareDomain(cloud, disk="").start(alpha)
    namesake.move(alpha, beta).by_pageferry()
    assert record_of(alpha, "db1") != first
    alpha.agent.stop()
    shutil.rmtree(alpha.folder / "vmm.sock.left")  # As a reboot does.
    alpha.agent.start()
    domain.assert_is_refused(alpha, RUNS_THERE)
    namesake.assert_is_refused(alpha, RUNS_THERE)

    beta.agent.kill()
    beta.virsh("destroy", "db2")
    assert alpha.agent.cli("abandon", "db1", "--not-running-elsewhere").returncode == 0
    domain.start(alpha)


def test_namesakes_that_go_by_their_uuids_are_two_domains(rig):
    domain, alpha, beta = unfenced(cloud := Cloud(rig), name="web server")
    identity = str(domain.fields["uuid"])
    wait_until(alpha.agent.vms, "the domain to be listed")
    assert Move(domain, alpha, beta).process.wait() == 0
    wait_until(lambda: record_of(alpha, identity), "the record of the departure")
    wait_until(lambda: not alpha.virsh("list", "--name"), "the source's QEMU to end")
    domain.assert_is_refused(alpha, RUNS_THERE)
    BareDomain(cloud, disk="", name="web server").start(alpha)


def test_a_departure_counts_after_a_rename_between_names_that_look_like_uuids(rig):
    first, second, third = (f"00000000-0000-4000-8000-00000000000{digit}" for digit in (1, 2, 3))
    domain, alpha, beta = unfenced(Cloud(rig), name=first)
    domain.move(alpha, beta).by_pageferry()
    wait_until(lambda: not alpha.virsh("list", "--name"), "the source's QEMU to end")
    domain.assert_is_refused(alpha, RUNS_THERE, name=second)
    beta.virsh("destroy", first)
    domain.start(beta, name=third)
    domain.assert_is_refused(alpha, RUNS_THERE, name=second)
    beta.virsh("destroy", third)
    domain.start(alpha, name=second)


def test_a_record_that_qemu_cannot_read_is_left_to_the_agent(rig):
    domain, alpha, beta = unfenced(cloud := Cloud(rig))
    domain.move(alpha, beta).by_pageferry()
    (alpha.folder / "vmm.sock.left").chmod(0o700)
    domain.assert_is_refused(alpha, RUNS_THERE)
    BareDomain(cloud, disk="", name="db2").start(alpha)
    alpha.agent.kill()
    domain.assert_is_refused(alpha, "vmm.sock.left/db1: Permission denied")


def test_a_sparse_saved_file_is_a_restore(cloud):
    domain, alpha, beta = unfenced(cloud)
    alpha.virsh("save", "db1", saved := cloud.storage / "saved", "--image-format", "sparse")
    alpha.virsh("restore", saved)
    domain.move(alpha, beta).by_pageferry()
    with pytest.raises(VirshError, match=RUNS_THERE):
        alpha.virsh("restore", saved)


def test_a_vhost_user_disk_is_a_disk_without_a_fence(rig):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    serve_a_disk(cloud, alpha), serve_a_disk(cloud, beta)
    (domain := BareDomain(cloud, VHOST_USER).start(alpha)).move(alpha, beta).by_pageferry()
    assert "a disk by vhost-user-blk" in beta.agent.vms()["db1"].fence.why_none
    beta.agent.kill()
    domain.assert_is_refused(alpha, IS_SILENT)


@pytest.mark.parametrize("flag", ["--compressed", "--tls"])
def test_a_departure_by_qemus_own_migration_counts(rig, flag):
    domain, alpha, beta = unfenced(Cloud(rig), backing=PRIVATE)
    alpha.set_up_migration_tls(), beta.set_up_migration_tls()
    assert domain.move(alpha, beta, flag).why_native()
    domain.assert_is_refused(alpha, RUNS_THERE)
    beta.agent.kill()
    domain.assert_is_refused(alpha, IS_SILENT)

    # Its return counts too, so a silent host that it has been on does not hold a restart up.
    beta.agent.start()
    domain.move(beta, alpha, flag)
    wait_until(lambda: "\nlead " in record_of(alpha, "db1"), "the return to be noted")
    beta.agent.kill()
    alpha.virsh("destroy", "db1")
    domain.start(alpha)


TUNNELLED = "--p2p", "--tunnelled"


def test_a_tunnelled_departure_counts_though_the_host_is_connected_to_another_libvirtd(rig):
    other, alpha, beta = (cloud := Cloud(rig)).hosts("other", "alpha", "beta")
    domain = BareDomain(cloud, network_disk(cloud), PRIVATE).start(alpha)
    alpha.virsh("-c", other.uri, "list")
    domain.move(alpha, beta, *TUNNELLED)
    domain.assert_is_refused(alpha, RUNS_THERE)
    beta.virsh("destroy", "db1")
    domain.start(alpha)


def test_a_tunnel_at_another_port_is_not_taken_for_one_to_the_only_host_at_the_usual(rig):
    other, alpha, beta = hooked(cloud := Cloud(rig), "other", "alpha", "beta")
    with open(beta.folder / "etc/libvirt/libvirtd.conf", "a") as settings:
        settings.write('\ntcp_port = "16600"\n')
    beta.kill_libvirtd(), beta.start_libvirtd()
    beta.uri = "qemu+tcp://beta:16600/system"
    domain = BareDomain(cloud, network_disk(cloud), PRIVATE).start(alpha)
    alpha.virsh("-c", other.uri, "list")
    domain.move(alpha, beta, *TUNNELLED)
    domain.assert_is_refused(alpha, RUNS_THERE)


@pytest.mark.parametrize("flags", [(), TUNNELLED], ids=["direct", "tunnelled"])
def test_a_departure_counts_that_the_sources_agent_has_missed(rig, flags):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    domain = BareDomain(cloud, network_disk(cloud), PRIVATE).start(alpha)
    fenced = BareDomain(cloud, file_disk(create_image(cloud.storage / "disk")), PRIVATE, "db 2")
    fenced.start(alpha)
    alpha.agent.kill()
    for one in domain, fenced:
        assert Move(one, alpha, beta, *flags).process.wait() == 0
    domain.assert_is_refused(alpha, "start the agent first", name="renamed")
    beta.virsh("destroy", fenced.name)
    fenced.start(alpha)

    alpha.agent.start()
    domain.assert_is_refused(alpha, RUNS_THERE)
    wait_until(lambda: "\nlead " in (record_of(alpha, str(fenced.fields["uuid"])) or ""), "a lead")
    wait_until(lambda: not list(alpha.folder.glob("vmm.sock.left/~*")), "the notes to go")
    beta.virsh("destroy", "db1")
    domain.start(alpha)


def test_a_missed_departure_to_a_host_without_an_agent_needs_no_word(rig):
    alpha, beta = hooked(cloud := Cloud(rig), "alpha", "beta")
    domain = BareDomain(cloud, network_disk(cloud), PRIVATE).start(alpha)
    alpha.agent.kill(), beta.agent.kill()
    assert Move(domain, alpha, beta).process.wait() == 0
    beta.virsh("destroy", "db1")
    alpha.agent.start()
    domain.start(alpha)


@pytest.mark.parametrize("why", ["a fence", "no disk", "no agent there"])
def test_a_failover_after_qemus_own_migration_needs_no_word_with(rig, why):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    disks = {"a fence": file_disk(create_image(cloud.storage / "disk")), "no disk": ""}
    disk = disks[why] if why in disks else network_disk(cloud)
    domain = BareDomain(cloud, disk, PRIVATE).start(alpha)
    if why == "no agent there":
        beta.agent.kill()
    assert domain.move(alpha, beta).why_native()
    beta.agent.kill()
    beta.virsh("destroy", "db1")
    domain.start(alpha)


def test_a_fence_that_the_hosts_do_not_share_admits_no_boot_in_silence(rig):
    """Each host has its own copy of the image. One that is made anew is no second copy's."""
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    image, copy = create_image(cloud.storage / "disk"), cloud.storage / "copy"
    domain = BareDomain(cloud, file_disk(image)).start(alpha)
    shutil.copyfile(image, copy)
    copy.chmod(0o666)
    beta.replace_file(image, copy)
    domain.move(alpha, beta, "--copy-storage-all").by_pageferry()
    assert os.getxattr(image, MARK) != os.getxattr(copy, MARK)
    beta.agent.kill()
    domain.assert_is_refused(alpha, IS_SILENT)

    beta.virsh("destroy", "db1")
    domain.start(alpha, disk=file_disk(create_image(cloud.storage / "rebuilt")))


@pytest.mark.parametrize("base", ["is booted", "is left alone"])
def test_a_saved_domain_is_stale_only_after_a_boot_on_its_base(rig, base):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    cloud.storage.chmod(0o777)
    domain = BareDomain(cloud, file_disk(create_image(cloud.storage / "base", "qcow2"), "qcow2"))
    alpha.virsh("define", domain.xml())
    alpha.virsh("start", "db1")
    top = f"vda,snapshot=external,file={cloud.storage}/top"
    alpha.virsh("snapshot-create-as", "db1", "--disk-only", "--no-metadata", "--diskspec", top)
    alpha.virsh("managedsave", "db1")
    if base == "is booted":
        domain.start(beta)
        beta.virsh("destroy", "db1")
        with pytest.raises(VirshError, match="this copy is stale"):
            alpha.virsh("start", "db1")
    else:
        alpha.virsh("start", "db1")
        assert alpha.virsh("domstate", "db1") == "running"


def test_a_saved_domain_is_restored_on_a_new_overlay_above_its_images(rig):
    """As a revert to an external snapshot with memory does. The second disk gets none."""
    (alpha,) = (cloud := Cloud(rig)).hosts("alpha")
    cloud.storage.chmod(0o777)
    base, first, second = (cloud.storage / name for name in ("base", "first", "second"))
    data = file_disk(create_image(cloud.storage / "data")).replace("vda", "vdb")
    domain = BareDomain(cloud, file_disk(create_image(base, "qcow2"), "qcow2") + data).start(alpha)
    disks = "--diskspec", f"vda,snapshot=external,file={first}", "--diskspec", "vdb,snapshot=no"
    alpha.virsh("snapshot-create-as", "db1", "--disk-only", "--no-metadata", *disks)
    alpha.virsh("save", "db1", saved := cloud.storage / "saved")
    overlay = ["qemu-img", "create", "-qf", "qcow2", "-F", "qcow2", "-b", first, second]
    subprocess.run(overlay, check=True)
    first.chmod(0o666), second.chmod(0o666)
    definition = alpha.virsh("save-image-dumpxml", saved).replace(str(first), str(second))
    definition = re.sub("<backingStore type.*</backingStore>", "", definition, flags=re.DOTALL)
    (xml := cloud.storage / "reverted.xml").write_text(definition)
    alpha.virsh("restore", saved, "--xml", xml)
    assert alpha.virsh("domstate", domain.name) == "running"
