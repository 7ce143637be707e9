"""What test_libvirt_handover.py shares with other tests."""

import contextlib
import ctypes
import os
import signal
import subprocess
import uuid

from libvirt import EMULATOR, LoadedDomain, Move
from rig import procfs, wait_until
from rig.process import Process
from support.libvirt.basics import CRAWL, booted, held_at_the_offer

PTRACE_DETACH, PTRACE_SEIZE, PTRACE_INTERRUPT, WALL = 17, 0x4206, 0x4207, 0x40000000


def told(host, command):
    """How often the host's libvirtd has given a QEMU that command."""
    return sum(f'"execute":"{command}"' in line for line in host.dialogue())


@contextlib.contextmanager
def until_told(host, command):
    before = told(host, command)
    yield
    wait_until(lambda: told(host, command) > before, f"libvirt's {command}", every=0.02)


def let_it_claim(destination):
    with until_told(destination, "cont"):
        destination.signal_libvirtd(signal.SIGCONT)


def held_at_the_offer_with_postcopy(domain, source, destination, *flags):
    move = Move(domain, source, destination, "--postcopy", *CRAWL, *flags)
    move.await_progress()
    destination.signal_libvirtd(signal.SIGSTOP)
    source.virsh("migrate-setspeed", domain.name, 20, "--postcopy")
    source.virsh("migrate-postcopy", domain.name)
    wait_until(lambda: "manager" in source.agent.status(domain.name).waiting_for, "the offer")
    return move


def both_copies_paused(domain, source, destination):
    """`virsh migrate --suspend` has succeeded, and the source's libvirtd missed its last step."""
    move = held_at_the_offer(domain, source, destination, "--suspend")
    source.kill_libvirtd()
    destination.signal_libvirtd(signal.SIGCONT)
    assert move.process.wait() == 0
    with until_told(source, "migrate-set-capabilities"):
        source.start_libvirtd()
    source.virsh("qemu-monitor-command", domain.name, "query-status")


def runs_on(host):
    """Returns once libvirt takes the domain for an ordinary one that runs."""

    def is_ordinary():
        state = host.state("db1")
        is_running = state and state.startswith("running") and "post-copy" not in state
        return is_running and not host.job("db1")["Job type"]

    wait_until(is_ordinary, f"the domain to run on {host.name}", every=0.05)


@contextlib.contextmanager
def agents_cut_off(source):
    """The agents cannot reach each other, and libvirt's own connections are left alone."""
    rule = "ipproto tcp dport 7420-7421 prohibit"
    script = f"ip rule add {rule}; ss -tK dport = :7420 or dport = :7421"
    subprocess.run([*source.wrapper, "sh", "-c", script], capture_output=True, check=True)
    yield
    subprocess.run([*source.wrapper, "sh", "-c", f"ip rule delete {rule}"], check=True)


@contextlib.contextmanager
def callbacks_held(qemu):
    """Stops libpageferry's thread for callbacks, only so that the moment can be picked."""
    (thread,) = (t for t, name in procfs.threads(qemu, "comm").items() if "pf-callback" in name)
    ptrace = ctypes.CDLL(None).ptrace
    assert ptrace(PTRACE_SEIZE, int(thread), None, None) == 0
    assert ptrace(PTRACE_INTERRUPT, int(thread), None, None) == 0
    os.waitpid(int(thread), WALL)
    yield
    ptrace(PTRACE_DETACH, int(thread), None, None)


# Between the save and the offer.


def held_before_the_offer(domain, source, destination, *flags):
    """The destination has loaded the domain, and the last of its memory crawls."""
    source.virsh("migrate-setmaxdowntime", domain.name, 2_000_000)
    source.limit(100)
    move = Move(domain, source, destination, *flags)
    move.await_progress()
    source.agent.wait("db1", lambda now: now.phase == "handover")
    source.agent.set_max_rate(0.001)
    source.agent.wait("db1", lambda now: "the rest of its memory" in now.waiting_for)
    return move


def with_a_uuid(cloud):
    """Boots a domain that has the same one each time."""
    domain = LoadedDomain(cloud)
    text = domain.template.read_text().replace("</name>", f"</name><uuid>{uuid.uuid4()}</uuid>")
    domain.template = cloud.storage / "template.xml"
    domain.template.write_text(text)
    domain.boot(cloud.members[0])
    return domain


def start_a_namesake(cloud, host, emulator=EMULATOR, more=""):
    (xml := cloud.storage / "namesake.xml").write_text(
        f"""<domain type='qemu'><name>db1</name>{more}<memory unit='MiB'>32</memory>
        <memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>
        <os><type arch='x86_64' machine='pc-q35-7.2'>hvm</type></os>
        <devices><emulator>{emulator}</emulator></devices></domain>"""
    )
    wait_until(lambda: "db1" not in host.virsh("list", "--all"), "the name to be free")
    host.virsh("create", xml)


# After the step that libvirt cannot take back.


def with_a_busy_disk(domain):
    """Opens it as a backup would, and returns that process."""
    command = ["qemu-io", "-r", "-c", "read 0 512", "-c", "sleep 600000", domain.disk]
    log = domain.cloud.rig.directory / "reader.out"
    reader = domain.cloud.rig.adopt(Process(["stdbuf", "-oL", *command], log))
    wait_until(lambda: "read 512" in log.read_text(), "the reader")
    return reader


def promised_with_a_busy_disk(domain, source, destination):
    """Returns the move and the reader. The destination refuses the domain some seconds later."""
    move = held_at_the_offer(domain, source, destination)
    reader = with_a_busy_disk(domain)
    let_it_claim(destination)
    destination.agent.wait("db1", lambda migration: "its disks" in migration.waiting_for)
    return move, reader


def with_a_disk_without_locks(cloud):
    """The disk has lazy refcounts, which whoever opens it repairs, and its storage has no locks."""
    image, socket = cloud.storage / "data.qcow2", cloud.storage / "data.sock"
    create = ["qemu-img", "create", "-qf", "qcow2", "-o", "lazy_refcounts=on", image, "64M"]
    subprocess.run(create, check=True)
    os.truncate(image, 64 << 20)  # NBD cannot grow a file.
    server = ["qemu-nbd", "-f", "raw", "--shared", 4, "--persistent", "-k", socket, image]
    cloud.rig.adopt(Process(server, cloud.rig.directory / "storage.log"))
    wait_until(socket.exists, "the storage")
    socket.chmod(0o666)
    disk = f"""<disk type='network'><driver name='qemu' type='qcow2' cache='none'/>
        <source protocol='nbd'><host transport='unix' socket='{socket}'/></source>
        <target dev='vdb' bus='virtio'/></disk>"""
    domain = booted(cloud, devices=disk)
    # Only the data disk is shared, or the lock on the other would keep the destination out.
    own = cloud.storage / "own.qcow2"
    subprocess.run(["qemu-img", "convert", "-UO", "qcow2", domain.disk, own], check=True)
    own.chmod(0o666)
    return domain, image, domain.changed_xml({domain.disk: own})


def write_to_it(host):
    for order in ("write -P 0x5A 0 1M", "flush"):
        line = f'qemu-io -d /machine/peripheral/virtio-disk1/virtio-backend "{order}"'
        host.virsh("qemu-monitor-command", "--hmp", "db1", line)
