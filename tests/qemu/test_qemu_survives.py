"""Our code inside QEMU never ends it: not for a log line, a thread, or a guest's events."""

import contextlib
import os
import re
import signal
from pathlib import Path
from types import SimpleNamespace

import pytest
from libvirt import Cloud, LoadedDomain, Move
from libvirt.domain import EMULATOR
from rig import RigError, shortage, wait_until
from rig.units import MiB
from support.counting import Counting
from support.qemu.survives import BARE
from support.relay import Relay
from support.wire import Stage

pytestmark = pytest.mark.heavy


def restart_virtlogd(host):
    """It holds the other end of each QEMU's stderr, which it also closes when its disk is full."""
    (pid,) = (pid for pid, words in host._daemons().items() if words[0].endswith("/virtlogd"))
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: pid not in host._daemons(), "virtlogd to die")
    host._daemonize("virtlogd")


def test_a_domain_stays_and_moves_though_its_log_cannot_be_written_on_either_host(rig):
    cloud = Cloud(rig)
    alpha, beta = cloud.hosts("alpha", "beta")
    domain = LoadedDomain(cloud, memory="small")
    domain.boot(alpha)
    restart_virtlogd(alpha)

    move = Move(domain, alpha, beta, "--bandwidth", 1)
    move.await_progress()
    alpha.virsh("domjobabort", "db1")
    assert "canceled by client" in move.fail()
    domain.audit()

    move = Move(domain, alpha, beta, "--postcopy", "--bandwidth", 1)
    move.await_progress()
    restart_virtlogd(beta)
    alpha.virsh("migrate-postcopy", "db1")
    move.succeed()
    domain.audit()


def is_at_the_gate(vm):
    """Its main thread then waits on a futex, and not for its descriptors."""
    return not vm.process.alive or "futex" in Path(f"/proc/{vm.process.pid}/wchan").read_text()


def test_a_held_cont_does_not_kill_a_qemu_whose_log_is_full(rig, a, b, qemu):
    (rig.directory / "qemu-on-a.log").symlink_to("/dev/full")
    try:
        leaving = Counting(rig, a, qemu)
    finally:
        (rig.directory / "qemu-on-a.log").unlink()
    Counting(rig, b, qemu, incoming=True)
    leaving.await_counting()
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.COPYING, destination=Stage.PAUSED)
        a.migrate("db1", relay, precopy_passes=0)
        wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the VM to be loaded")
        leaving.await_end_of_save()
        leaving.monitor.send("cont")
        with contextlib.suppress(RigError):  # Not every kernel tells.
            wait_until(lambda: is_at_the_gate(leaving), "QEMU to take the command", timeout=2)
        a.cancel("db1")
    leaving.monitor.answer("cont")
    leaving.await_counting()


@contextlib.contextmanager
def no_more_threads(pid):
    """As when its scope has reached TasksMax. RLIMIT_NPROC would not bind root."""
    top = Path("/sys/fs/cgroup/pids")
    (group := top / f"pageferry-{pid}").mkdir()
    try:
        (group / "cgroup.procs").write_text(str(pid))
        (group / "pids.max").write_text("1")
        yield
    finally:
        with contextlib.suppress(OSError):
            (top / "cgroup.procs").write_text(str(pid))
        wait_until(lambda: not (group / "tasks").read_text(), "the cgroup to empty")
        group.rmdir()


def test_a_domain_that_arrives_natively_needs_no_new_thread(rig):
    if not os.access("/sys/fs/cgroup/pids", os.W_OK):
        pytest.skip("this needs the pids controller of cgroup v1")
    cloud = Cloud(rig, qemu_user="root")  # QEMU 7.2's own postcopy needs that.
    alpha, beta = cloud.hosts("alpha", "beta")
    for host in (alpha, beta):
        host.keep_log("db1")
    (noise := cloud.storage / "noise").write_bytes(os.urandom(32 * MiB))
    (xml := cloud.storage / "db1.xml").write_text(BARE.format(EMULATOR, noise))
    alpha.virsh("create", xml)
    flags = "--postcopy", "--postcopy-bandwidth", "1", "--bandwidth", "1"
    move = Move(SimpleNamespace(cloud=cloud, name="db1"), alpha, beta, *flags)
    move.await_progress()
    alpha.virsh("migrate-postcopy", "db1")
    wait_until(lambda: beta.state("db1") == "running (post-copy)", "postcopy")
    with no_more_threads(beta.qemu("db1")):
        alpha.virsh("migrate-setspeed", "db1", 100_000, "--postcopy")
        move.process.wait()
        states = alpha.state("db1"), beta.state("db1")
    assert states == (None, "running (migrated)"), (move.said(), beta.domain_log("db1")[-400:])


ALLOWED, REPORTS = 0x2000, 0x2004
# Reports the status of CPU 0 to ACPI for as long as it has made fewer than ALLOWED, and counts in
# REPORTS. QEMU makes an event of each.
REPORT_AS_ALLOWED = bytes.fromhex(
    "ba00af 6631c0 66ef 66ef b205 b002 ee b208  668b1e0420 663b1e0020 73f4  66ef 66ff060420 ebeb"
)


def own_memory(vm):
    status = Path(f"/proc/{vm.process.pid}/status").read_text()
    return int(re.search(r"RssAnon:\s+(\d+)", status)[1]) * 1024


def test_a_guests_events_do_not_pile_up_in_its_qemu(rig, a, qemu):
    """Each would keep some 180 bytes. They come in batches, so a slow reader leaves no backlog."""
    vm = Counting(rig, a, qemu, first=REPORT_AS_ALLOWED)
    wait_until(lambda: vm.status() == "running", "the VM to run")
    vm.monitor.close()
    before = own_memory(vm)
    for allowed in range(20_000, 200_001, 20_000):
        count = allowed.to_bytes(4, "little")
        os.pwrite(vm.memory.fileno(), count, ALLOWED)
        wait_until(lambda: vm.read(REPORTS, 4) == count, "the reports")
        wait_until(lambda: not shortage.all_unread_bytes(vm.process), "the events to be read")
    assert own_memory(vm) - before < 16 * MiB
