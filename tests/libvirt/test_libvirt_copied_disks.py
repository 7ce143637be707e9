"""Disks that libvirt copies in a move cross under a key from the agents, or by permission."""

import socket
import stat
import subprocess

import pytest
from libvirt import Cloud, Move
from libvirt.host import QEMU_UID, LibvirtHost
from libvirt.wiretap import Wiretap
from qemu import versions
from rig import wait_until
from support.libvirt.halted import halted
from support.released import taken_from

pytestmark = pytest.mark.heavy

DATA = b"Linux version ".ljust(512, b".") * 2048  # The wiretap knows these words.
TARGETS = ("vda", "vdb")
DISK = """<disk type='file'><driver name='qemu' type='raw'/><target dev='{target}' bus='virtio'/>
<source file='{image}'><seclabel model='dac' relabel='no'/></source></disk>"""


def images(cloud, host):
    return [cloud.storage / f"{target}-on-{host.name}" for target in TARGETS]


def write_images(cloud, host, data):
    for image in images(cloud, host):
        image.write_bytes(data)
        image.chmod(0o666)


def created(cloud, host):
    """A domain with two disks, whose guest only halts."""
    write_images(cloud, host, DATA)
    disks = "".join(DISK.format(target=t, image=i) for t, i in zip(TARGETS, images(cloud, host)))
    return halted(cloud, host, disks)


def copying(domain, source, destination, *flags):
    write_images(domain.cloud, destination, bytes(len(DATA)))
    text = source.virsh("dumpxml", "--migratable", "db1")
    xml = domain.cloud.storage / "there.xml"
    xml.write_text(text.replace(f"-on-{source.name}", f"-on-{destination.name}"))
    return Move(domain, source, destination, "--copy-storage-all", "--xml", xml, *flags)


def copied(domain, source, destination, *flags):
    (move := copying(domain, source, destination, *flags)).succeed()
    assert all(image.read_bytes() == DATA for image in images(domain.cloud, destination))
    return move


def keys_on(host):
    return list(host.folder.glob("lib/qemu/domain-*/*/keys.psk"))


@pytest.mark.parametrize("libvirt", [9, 11])
def test_disks_cross_encrypted_with_no_set_up(rig, libvirt):
    try:
        cloud = Cloud(rig, packages=versions.newer_libvirt(rig.programs) if libvirt == 11 else "")
    except versions.NoSuchQemu as error:
        pytest.skip(str(error))
    alpha, beta = cloud.hosts("alpha", "beta")
    domain = created(cloud, alpha)
    with Wiretap(cloud, alpha) as wiretap:
        copied(domain, alpha, beta, "--p2p").by_pageferry()
        assert not keys_on(beta)
        copied(domain, beta, alpha).by_pageferry()
        assert not wiretap.take_secrets()

    # The server of a backup still takes a client that has no key.
    backup = cloud.storage / "backup.xml"
    backup.write_text(
        "<domainbackup mode='pull'><server name='127.0.0.1' port='10809'/><disks>"
        "<disk name='vda' type='file'><scratch file='/var/lib/libvirt/qemu/scratch'/></disk>"
        "</disks></domainbackup>"
    )
    alpha.virsh("backup-begin", "db1", backup)
    compare = ["qemu-img", "compare", "-f", "raw", "-F", "raw", "nbd://127.0.0.1/vda"]
    subprocess.run([*alpha.wrapper, *compare, images(cloud, beta)[0]], check=True)


def test_a_key_is_for_qemus_user_alone_and_for_one_move(rig):
    alpha, beta = hosts = (cloud := Cloud(rig)).hosts("alpha", "beta")
    domain = created(cloud, alpha)
    keys = set()
    for _ in range(2):
        alpha.limit(1)  # So that the copy lasts until it is aborted.
        move = copying(domain, alpha, beta, "--p2p")
        wait_until(lambda: "blockdev-mirror" in move.dialogue(alpha), "the copy to begin")
        files = [file for host in hosts for file in keys_on(host)]
        assert len(files) == 2 and files[0].read_text() == files[1].read_text()
        keys.add(files[0].read_text())
        for path in (*files, *(file.parent for file in files)):
            assert path.stat().st_uid == QEMU_UID and stat.S_IMODE(path.stat().st_mode) & 0o77 == 0
        move.abort()
        alpha.limit(1000)
        move.fail()
        wait_until(lambda: not keys_on(alpha) + keys_on(beta), "the keys to go")
    assert len(keys) == 2


def test_whoever_cuts_the_agents_off_gets_no_disk_in_the_clear(rig):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    domain = created(cloud, alpha)
    alpha.block_port(alpha.agent.endpoint.bulk_port)
    with Wiretap(cloud, alpha) as wiretap:
        said = copying(domain, alpha, beta, "--p2p").fail()
        assert not wiretap.take_secrets()
        assert "no agent on beta answered" in said and "allow-cleartext-fallback" in said
        assert alpha.agent.status("db1").outcome == "failed"

        alpha.allow_cleartext_fallback()
        copied(domain, alpha, beta, "--p2p")
        assert "the guest's kernel" in wiretap.take_secrets()


def test_a_host_of_b1b81e6d_sends_disks_and_gets_them_only_by_permission(rig, wire_9_programs):
    cloud, addresses = Cloud(rig), {"alpha": "10.1.0.1", "beta": "10.1.0.2"}
    for name, age in zip(addresses, ["released", "today"]):
        with taken_from(rig, wire_9_programs[age]):
            cloud.members.append(LibvirtHost(cloud, name, addresses, None))
            cloud.members[-1].start()
    alpha, beta = cloud.members
    domain = created(cloud, alpha)
    copied(domain, alpha, beta).by_pageferry()
    assert "upgrade the older, which is the destination" in copying(domain, beta, alpha).fail()
    beta.allow_cleartext_fallback()
    copied(domain, beta, alpha).by_pageferry()


def test_no_key_goes_to_a_process_that_is_no_qemu_or_comes_from_an_unlisted_host(rig):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta", config={"migration.sources": []})
    domain = created(cloud, alpha)
    with socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET) as stranger:
        stranger.connect(str(alpha.folder / "vmm.sock.keys"))
        assert stranger.recv(100) == b""
    said = copying(domain, alpha, beta).fail()
    assert "migration.sources" in said and "Without a key" in said
