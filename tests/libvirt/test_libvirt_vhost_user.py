"""A domain moves on pageferry while another process writes its memory, and misses no write."""

import json
import re
import subprocess

import pytest
from libvirt import Cloud, LoadedDomain, Move
from libvirt.host import QEMU_UID
from rig import wait_until
from rig.process import Process
from support.libvirt.basics import CRAWL, moved
from support.libvirt.kinds import VHOST_USER

pytestmark = pytest.mark.heavy


def serve(cloud, host, image):
    """As QEMU's user and among its processes, so that the adapter finds this writer."""
    socket = host.folder / "lib/qemu/disk.sock"
    inside = "/var/lib/libvirt/qemu/disk.sock"
    export = f"vhost-user-blk,id=e,node-name=d,writable=on,addr.type=unix,addr.path={inside}"
    command = [*host.wrapper, *host.among_processes, "-S", QEMU_UID, "-G", QEMU_UID]
    command += ["qemu-storage-daemon", "--export", export]
    command[-2:-2] = ["--blockdev", f"file,node-name=d,filename={image},locking=off"]
    cloud.rig.adopt(Process(command, cloud.rig.directory / f"{host.name}-disk.log"))
    wait_until(socket.exists, "the disk's server")
    return VHOST_USER.replace("/run/pageferry/disk.sock", inside)


def test_a_guest_reads_its_disk_through_qemu_storage_daemon_while_it_moves(rig):
    cloud = Cloud(rig)
    alpha, beta = hosts = cloud.hosts("alpha", "beta", config={"libvirt.verify_one_in": 1})
    domain = LoadedDomain(cloud, memory="small", vcpus=1)
    image = cloud.storage / "disk.raw"
    subprocess.run(["qemu-img", "convert", domain.disk, image], check=True)
    image.chmod(0o666)
    (disk,) = {serve(cloud, host, image) for host in hosts}
    text = re.sub("<disk .*</disk>", disk, domain.template.read_text(), flags=re.S)
    domain.template = cloud.storage / "template.xml"
    domain.template.write_text(text)
    domain.boot(alpha)

    def await_reads():
        reads = domain.audit()["disk_reads"]
        wait_until(lambda: domain.audit()["disk_reads"] > reads + 200, "disk reads")

    crawling = Move(domain, alpha, beta, *CRAWL)
    crawling.await_progress()
    await_reads()
    alpha.virsh("domjobabort", domain.name)
    crawling.fail()

    for source, destination, flags in (alpha, beta, []), (beta, alpha, ["--postcopy"]):
        await_reads()
        migration = moved(domain, source, destination, *flags).by_pageferry()
        status = json.loads(source.agent.cli("status", "db1", "--json").stdout)
        assert (migration.tracking, int(status["missed_blocks"])) == ("log", 0)
    domain.audit()
