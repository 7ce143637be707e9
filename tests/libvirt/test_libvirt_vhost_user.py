"""A domain moves on pageferry while another process writes its memory, and misses no write."""

import json
import re
import signal
import subprocess

import pytest
from libvirt import Cloud, LoadedDomain, Move, VirshError
from libvirt.host import QEMU_UID
from qemu import versions
from rig import wait_until
from rig.process import Process
from support.fleets import happens
from support.libvirt.basics import A_MINUTE_MS, CRAWL, moved
from support.libvirt.kinds import VHOST_USER

pytestmark = pytest.mark.heavy

# pageferry cannot carry memory that lies in a file on disk, so QEMU's own migration is used.
IN_A_FILE = {"backing": "<source type='file'/><access mode='shared'/>"}


@pytest.fixture(params=[9, 11])
def cloud(rig, request):
    try:
        packages = versions.newer_libvirt(rig.programs) if request.param == 11 else ""
    except versions.NoSuchQemu as error:
        pytest.skip(str(error))
    return Cloud(rig, packages=packages)


def serve(cloud, host, backend):
    """As QEMU's user and among its processes, so that the adapter finds this writer."""
    socket = host.folder / "lib/qemu/disk.sock"
    inside = "/var/lib/libvirt/qemu/disk.sock"
    export = f"vhost-user-blk,id=e,node-name=d,writable=on,addr.type=unix,addr.path={inside}"
    command = [*host.wrapper, *host.among_processes, "-S", QEMU_UID, "-G", QEMU_UID]
    command += ["qemu-storage-daemon", *backend, "--export", export]
    cloud.rig.adopt(Process(command, cloud.rig.directory / f"{host.name}-disk.log"))
    wait_until(socket.exists, "the disk's server")
    return VHOST_USER.replace("/run/pageferry/disk.sock", inside)


def plain(cloud, image):
    return ["--blockdev", f"file,node-name=d,filename={image},locking=off"]


def throttled(cloud, image):
    """The guest has four readers, so some of their requests are always in flight."""
    file = f"file.driver=file,file.filename={image},file.locking=off"
    group = ["--object", "throttle-group,id=slow,x-iops-total=20"]
    return [*group, "--blockdev", f"throttle,node-name=d,throttle-group=slow,{file}"]


class Stallable:
    """Storage behind an NBD `server`. While that is stopped, the daemon still answers QEMU."""

    def __call__(self, cloud, image):
        socket = cloud.storage / "nbd.sock"
        command = ["qemu-nbd", "--persistent", "--shared=2", "-f", "raw", "-k", socket, image]
        self.server = cloud.rig.adopt(Process(command, cloud.rig.directory / "nbd.log"))
        wait_until(socket.exists, "the NBD server")
        socket.chmod(0o666)
        self._cloud = cloud
        return ["--blockdev", f"nbd,node-name=d,server.type=unix,server.path={socket}"]

    def stall(self):
        """Returns once a request waits for the server."""

        def has_unread_request():
            sockets = subprocess.check_output(
                [*self._cloud.members[0].wrapper, "ss", "-xH"], text=True
            )
            return re.search(r"ESTAB +[1-9]\d* .*nbd\.sock", sockets)

        def is_caught():
            self.server.signal(signal.SIGSTOP)
            if happens(has_unread_request, 2):
                return True
            # It may have read the requests of all the guest's readers, and then no other comes.
            self.server.signal(signal.SIGCONT)
            return False

        wait_until(is_caught, "a request to the stopped server", every=0.05)


def booted(cloud, backend, **fields):
    """A guest on the first host, whose disk each host serves from `backend`."""
    domain = LoadedDomain(cloud, memory="small", vcpus=1)
    domain.fields.update(fields)
    image = cloud.storage / "disk.raw"
    subprocess.run(["qemu-img", "convert", domain.disk, image], check=True)
    image.chmod(0o666)
    arguments = backend(cloud, image)
    (disk,) = {serve(cloud, host, arguments) for host in cloud.members}
    text = re.sub("<disk .*</disk>", disk, domain.template.read_text(), flags=re.S)
    domain.template = cloud.storage / "template.xml"
    domain.template.write_text(text)
    domain.boot(cloud.members[0])
    return domain


def await_reads(domain, count=200):
    reads = domain.audit()["disk_reads"]
    wait_until(lambda: domain.audit()["disk_reads"] > reads + count, "disk reads")


def check_verified(move):
    migration = move.by_pageferry()
    status = json.loads(move.source.agent.cli("status", "db1", "--json").stdout)
    assert (migration.tracking, int(status["missed_blocks"])) == ("log", 0)


def check_no_late_request(cloud):
    """The daemon panics when it completes a request of a queue that has stopped."""
    for host in cloud.members:
        assert "vu_panic" not in (cloud.rig.directory / f"{host.name}-disk.log").read_text()


def verifying_hosts(cloud):
    return cloud.hosts("alpha", "beta", config={"libvirt.verify_one_in": 1})


def test_a_guest_reads_its_disk_through_qemu_storage_daemon_while_it_moves(rig):
    cloud = Cloud(rig)
    alpha, beta = verifying_hosts(cloud)
    domain = booted(cloud, plain)

    # At this rate the guest outruns the link.
    alpha.agent.cli("max-rate", "10Mbit").check_returncode()
    foretold = alpha.agent.cli("--json", "migrate", "db1", "--to", "beta", "--dry-run").stdout
    assert json.loads(foretold)["passes"] and not json.loads(foretold)["postcopy_s"]
    alpha.agent.set_max_rate(0)

    crawling = Move(domain, alpha, beta, *CRAWL)
    crawling.await_progress()
    await_reads(domain)
    alpha.virsh("domjobabort", domain.name)
    crawling.fail()

    for source, destination, flags in (alpha, beta, []), (beta, alpha, ["--postcopy"]):
        await_reads(domain)
        check_verified(moved(domain, source, destination, *flags))
    domain.audit()


@pytest.mark.parametrize("mover", ["pageferry", "qemu"])
def test_reads_in_flight_at_the_pause_complete_before_the_queue_stops(cloud, mover):
    alpha, beta = verifying_hosts(cloud)
    domain = booted(cloud, throttled, **(IN_A_FILE if mover == "qemu" else {}))

    for source, destination, is_paused in (alpha, beta, False), (beta, alpha, True):
        await_reads(domain, 8)
        if is_paused:
            source.virsh("suspend", domain.name)
        move = moved(domain, source, destination)
        if is_paused:
            destination.virsh("resume", domain.name)
        check_no_late_request(cloud)
        if mover == "qemu":
            assert move.why_native()
        else:
            check_verified(move)
    await_reads(domain, 8)


def test_a_domain_stays_and_runs_while_its_disk_completes_no_request(rig):
    cloud, storage = Cloud(rig), Stallable()
    alpha, beta = verifying_hosts(cloud)
    domain = booted(cloud, storage)
    storage.stall()
    alpha.virsh("migrate-setmaxdowntime", domain.name, A_MINUTE_MS)
    Move(domain, alpha, beta).fail()
    assert "vhost-user disk has not completed its requests" in alpha.domain_log(domain.name)
    status = json.loads(alpha.agent.cli("status", "db1", "--json").stdout)
    assert status["blackout_ms"] >= 4000  # The vCPUs stood still for the whole wait.
    assert alpha.state(domain.name).startswith("running")

    storage.server.signal(signal.SIGCONT)
    await_reads(domain)
    check_verified(moved(domain, alpha, beta))
    await_reads(domain)
    check_no_late_request(cloud)


def test_qemus_own_migration_is_cancelled_if_the_disk_completes_no_request(cloud):
    storage = Stallable()
    alpha, beta = verifying_hosts(cloud)
    domain = booted(cloud, storage, **IN_A_FILE)
    storage.stall()
    alpha.virsh("migrate-setmaxdowntime", domain.name, A_MINUTE_MS)
    move = Move(domain, alpha, beta)
    move.fail()
    assert move.why_native()
    assert "stops with requests in flight" in alpha.domain_log(domain.name)
    wait_until(lambda: alpha.state(domain.name).startswith("running"), "the domain to run")

    storage.server.signal(signal.SIGCONT)
    await_reads(domain)


@pytest.mark.parametrize("mover", ["pageferry", "qemu"])
def test_a_domain_that_was_paused_with_requests_in_flight_stays_until_it_has_run(rig, mover):
    cloud, storage = Cloud(rig), Stallable()
    alpha, beta = verifying_hosts(cloud)
    alpha.cleartext_for_unsupported.unlink()  # With that file, the operator takes such risks.
    domain = booted(cloud, storage, **(IN_A_FILE if mover == "qemu" else {}))
    storage.stall()
    alpha.virsh("suspend", domain.name)
    Move(domain, alpha, beta).fail()
    assert "had requests in flight" in alpha.domain_log(domain.name)
    assert "had requests in flight" in Move(domain, alpha, beta, "--p2p", "--tunnelled").fail()
    with pytest.raises(VirshError, match="had requests in flight"):
        alpha.virsh("save", domain.name, cloud.storage / "saved")

    alpha.virsh("resume", domain.name)
    storage.server.signal(signal.SIGCONT)
    await_reads(domain)
    assert bool(moved(domain, alpha, beta).why_native()) == (mover == "qemu")
    await_reads(domain)
    check_no_late_request(cloud)
