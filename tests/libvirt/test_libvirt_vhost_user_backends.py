"""A vhost-user backend hangs up, comes back, is slow or serves another disk."""

import mmap
import os
import signal
import time

import pytest
import support.libvirt.libvirt_11
from libvirt import Cloud, Move
from libvirt.host import QEMU_UID
from rig import procfs, wait_until
from rig.process import Process
from rig.units import SMALL_PAGE, MiB
from support.known import known_issue, the_known_issue
from support.libvirt.basics import A_MINUTE_MS, FLAT_OUT, held_at_the_offer, moved
from support.libvirt.fake_backend import SOCKET, FakeBackend
from support.libvirt.halted import SHARED, halted

newer_cloud = support.libvirt.libvirt_11.cloud
pytestmark = pytest.mark.heavy

RECONNECT = "<reconnect enabled='yes' timeout='1'/>"
SLOT = 9
DISK = f"""<disk type='vhostuser'><driver name='qemu' type='raw'/><target dev='vda' bus='virtio'/>
<source type='unix' path='{SOCKET}'>{RECONNECT}</source>
<address type='pci' slot='{SLOT}'/></disk>"""
CARD = f"""<interface type='vhostuser'><model type='virtio'/><rom enabled='no'/>
<source type='unix' path='{SOCKET}' mode='client'>{RECONNECT}</source></interface>"""
# pageferry cannot carry memory that lies in a file on disk, so QEMU's own migration is used.
BACKINGS = {"pageferry": SHARED, "qemu": "<source type='file'/><access mode='shared'/>"}
DATA = slice(16 * MiB, 48 * MiB)
QUEUE = 8 * MiB  # It has 128 entries.
AVAILABLE_INDEX, USED_INDEX = QUEUE + 16 * 128 + 2, QUEUE + SMALL_PAGE + 2
WATCHDOG = "<watchdog model='ib700' action='pause'/>"
FEED_WATCHDOG = bytes.fromhex("ba4304 b00e ee ebfd")  # For ever: out 0x443, 14, which is 2 s.


@pytest.fixture
def backends(request):
    def start(hosts, size):
        started = [FakeBackend(host, size) for host in hosts]
        for backend in started:
            request.addfinalizer(backend.close)
        return started

    return start


def memory_file(host):
    pid = host.qemu("db1")
    links = procfs.descriptors(pid, "memory-backend") or procfs.descriptors(pid, "pc.ram")
    return open(links[0], "r+b")


def memory_of(host):
    """A store into it leaves no mark, like a backend's whose log QEMU has dropped."""
    with memory_file(host) as file:
        return mmap.mmap(file.fileno(), 0)


def fill(host):
    with memory_of(host) as memory:
        memory[DATA] = b"\1" * (DATA.stop - DATA.start)


def start_the_disk(host):
    """As a legacy driver would: it maps the device's ports, sets a queue up, and says that it is
    ready."""
    address, ports = 0x80000000 | SLOT << 11, 0xC000
    writes = [("w", 0xCF8, address | 0x10), ("w", 0xCFC, ports), ("w", 0xCF8, address | 4)]
    writes += [("w", 0xCFC, 5), ("w", ports + 8, QUEUE // SMALL_PAGE), ("b", ports + 18, 7)]
    for size, port, value in writes:
        host.virsh("qemu-monitor-command", "--hmp", "db1", f"o /{size} {port:#x} {value:#x}")


@pytest.mark.parametrize(
    "device, mover", [("disk", "pageferry"), ("card", "pageferry"), ("disk", "qemu")]
)
def test_unlogged_writes_arrive_if_the_backend_hangs_up_in_precopy(rig, backends, device, mover):
    alpha, beta = hosts = (cloud := Cloud(rig)).hosts("alpha", "beta")
    backend, _ = backends(hosts, MiB if device == "disk" else None)
    domain = halted(cloud, alpha, DISK if device == "disk" else CARD, BACKINGS[mover])
    fill(alpha)
    move = Move(domain, alpha, beta, "--bandwidth", 4)
    move.await_progress()
    with memory_file(beta) as there:

        def has_a_quarter():
            data = os.pread(there.fileno(), DATA.stop - DATA.start, DATA.start)
            return data.count(1) > len(data) // 4

        wait_until(has_a_quarter, "some of the data to arrive", every=0.1)
    alpha.virsh("migrate-setspeed", "db1", 1)
    # So few bytes that precopy's own samples of the memory miss most of them.
    places = range(DATA.start + 1234, DATA.stop, MiB)
    with memory_of(alpha) as memory:
        for place in places:
            memory[place] = 2
    backend.hang_up()
    alpha.virsh("migrate-setmaxdowntime", "db1", A_MINUTE_MS)
    alpha.virsh("migrate-setspeed", "db1", FLAT_OUT)
    move.succeed()
    assert bool(move.why_native()) == (mover == "qemu")
    with memory_of(beta) as memory:
        assert {memory[place] for place in places} == {2}


def test_a_disk_that_connects_in_the_pause_starts_only_with_the_guest(newer_cloud, backends):
    """QEMU 7.2 makes no use of a new connection if the old one was lost while the VM stood."""
    alpha, beta = hosts = newer_cloud.hosts("alpha", "beta")
    here, there = backends(hosts, MiB)
    domain = halted(newer_cloud, alpha, DISK)
    start_the_disk(alpha)
    wait_until(here.has_started, "the rings to start")
    fill(alpha)
    move = held_at_the_offer(domain, alpha, beta)
    here.hang_up()
    there.hang_up()
    time.sleep(1)
    assert not here.has_started() and not there.has_started()

    beta.signal_libvirtd(signal.SIGCONT)
    move.succeed()
    move.by_pageferry()
    wait_until(there.has_started, "the rings to start at the destination")
    assert not here.has_started()

    beta.virsh("suspend", "db1")
    there.hang_up()
    there.hang_up()
    time.sleep(0.5)
    assert not there.has_started()
    beta.virsh("resume", "db1")
    wait_until(there.has_started, "the rings to start again")


def test_a_domain_moves_onto_a_disk_that_has_grown_and_onto_no_smaller_one(rig, backends):
    alpha, beta = hosts = (cloud := Cloud(rig)).hosts("alpha", "beta")
    size = 3 << 40  # Its sectors take more than 32 bits.
    here, there = backends(hosts, size)
    domain = halted(cloud, alpha, DISK)
    for there.size in 1 << 40, size - MiB:
        assert f"is {size} at the source, and {there.size} at" in Move(domain, alpha, beta).fail()
    there.size = size
    moved(domain, alpha, beta).by_pageferry()
    here.size = size + MiB
    moved(domain, beta, alpha).by_pageferry()


@known_issue("a vhost-user disk is compared by its size alone")
def test_a_domain_stays_off_a_disk_with_other_data(rig):
    alpha, beta = hosts = (cloud := Cloud(rig)).hosts("alpha", "beta")
    for host in hosts:
        (image := cloud.storage / host.name).write_bytes(host.name.encode().ljust(MiB))
        image.chmod(0o666)
        export = f"vhost-user-blk,id=e,node-name=d,writable=on,addr.type=unix,addr.path={SOCKET}"
        command = [*host.wrapper, *host.among_processes, "-S", QEMU_UID, "-G", QEMU_UID]
        command += ["qemu-storage-daemon", "--blockdev", f"file,node-name=d,filename={image}"]
        rig.adopt(Process([*command, "--export", export], rig.directory / "storage.log"))
        wait_until((host.folder / "lib/qemu/backend.sock").exists, "the disk's server")
    domain = halted(cloud, alpha, DISK)
    alpha.virsh("migrate-setmaxdowntime", "db1", A_MINUTE_MS)
    status = Move(domain, alpha, beta).process.wait()
    with the_known_issue():
        assert status != 0


def test_a_slow_disk_fails_the_move_in_time_and_fires_no_watchdog(rig, backends):
    alpha, beta = hosts = (cloud := Cloud(rig)).hosts("alpha", "beta")
    backends(hosts, MiB)
    domain = halted(cloud, alpha, DISK + WATCHDOG, code=FEED_WATCHDOG)
    start_the_disk(alpha)
    with memory_of(alpha) as memory:
        memory[AVAILABLE_INDEX] = requests = 100
        alpha.virsh("migrate-setmaxdowntime", "db1", A_MINUTE_MS)
        move = Move(domain, alpha, beta)
        while move.process.alive and memory[USED_INDEX] < requests:
            time.sleep(0.5)
            memory[USED_INDEX] += 1
    move.fail()
    assert "has not completed its requests" in alpha.domain_log("db1")
    assert alpha.state("db1").startswith("running") and "WATCHDOG" not in move.dialogue(alpha)


@pytest.mark.parametrize("is_being_suspended", [False, True])
def test_a_destroy_does_not_wait_for_a_busy_disk(rig, backends, is_being_suspended):
    """libvirt would kill QEMU before that had stopped its devices and closed its other disks."""
    (alpha,) = hosts = (cloud := Cloud(rig)).hosts("alpha")
    (backend,) = backends(hosts, MiB)
    halted(cloud, alpha, DISK)
    start_the_disk(alpha)
    with memory_of(alpha) as memory:
        memory[AVAILABLE_INDEX] = 1
    if is_being_suspended:
        rig.adopt(Process(alpha.virsh_command("suspend", "db1"), rig.directory / "suspend.log"))
        dialogue = alpha.folder / "log/monitors.log"
        wait_until(lambda: b'"execute":"stop"' in dialogue.read_bytes(), "libvirt to stop the VM")
    alpha.virsh("destroy", "db1")
    assert backend.has_stopped()
