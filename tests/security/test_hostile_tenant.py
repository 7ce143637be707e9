"""A VMM that may stand for its own VM alone cannot take the agent from the others."""

import contextlib
import ctypes
import errno
import fcntl
import mmap
import os
import re
import select
import signal
import socket
import struct
import subprocess
import threading
import time
from pathlib import Path

import fake_vmm
import pytest
from fake_vmm import ATTACH, END, REPLY, RESUME, FakeVmm, message
from rig import procfs, wait_until
from rig.network import loopback_address
from rig.process import Process
from rig.units import GiB, MiB
from support import ENDLESS, is_stopped, need_hugetlb, spec
from support.fleets import happens
from support.known import known_issue, the_known_issue
from support.relay import Relay, final_memory
from support.shims import preloading
from support.staging import SMALL, SMALL_STORM, STORM, Staged
from support.wire import Stage

pytestmark = pytest.mark.heavy

# Far more than it takes without the attacker, which is some milliseconds.
ENOUGH_S = 20
DETACH = 11


def attach_as_gone(host, size):
    """Attaches the VM "tenant" once more, with a file that is all holes. Returns the connection."""
    with contextlib.ExitStack() as stack:
        files = [fake_vmm.memfd(b""), fake_vmm.userfaultfd(), open("/proc/self/pagemap", "rb")]
        for file in files:
            stack.enter_context(file)
        files[0].truncate(size)
        body = struct.pack("=H6sBQQQ16x6BHQ", 6, b"tenant", 1, 0, size, 0, 0, 0, 1, 0, 0, 0, 0, 0)
        connection = fake_vmm.connect(host)
        connection.settimeout(2)
        socket.send_fds(connection, [message(ATTACH, body)], [file.fileno() for file in files])
    with contextlib.suppress(OSError):
        if connection.recv(1000) == message(REPLY, bytes(2)):
            return connection


@contextlib.contextmanager
def address_space_taken(host):
    held, size = [], 16 * 1024 * GiB
    while size >= MiB:
        if connection := attach_as_gone(host, size):
            held.append(connection)
        else:
            size //= 2
    try:
        yield len(held)
    finally:
        for connection in held:
            connection.send(message(DETACH, b""))


def test_a_vmm_that_attaches_many_times_leaves_room_for_a_vm_in_postcopy(rig, a, b):
    with Staged(rig, a, b, SMALL_STORM) as staged:
        staged.reach("postcopy")
        # The agent restarts, and the tenant is the quicker to attach.
        staged.arriving.process.signal(signal.SIGSTOP)
        b.kill()
        b.start()
        with address_space_taken(b) as count:
            staged.arriving.process.signal(signal.SIGCONT)
            staged.go_on()
            arrived = staged.arriving.await_event("ended", timeout=ENOUGH_S)
        staged.assert_moves()  # The control: it goes on once the tenant has let go.
        assert arrived, f"the guest was frozen for {ENOUGH_S} s, by {count} empty attachments"


def test_a_vmm_that_attaches_many_times_leaves_the_agent_able_to_move_others(rig, a, b):
    vm = rig.vm(SMALL)
    vm.boot(a), vm.expect(b)
    with address_space_taken(a):
        moved = a.cli("migrate", vm.name, *b.endpoint.cli_flags())
    assert moved.returncode == 0, moved.stderr


def test_a_vmm_that_is_turned_away_takes_no_address_space_meanwhile(rig, a):
    """Or a flood of such calls would take all of it."""
    largest = 16 * 1024 * GiB
    with attach_as_gone(a, largest):
        assert not attach_as_gone(a, largest)
        forger = FakeVmm(bytes(MiB), "forger")
        forger.ledger = fake_vmm.memfd(b"")
        forger.ledger.truncate(largest)
        fcntl.fcntl(forger.ledger, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_GROW)
        assert not forger.attach(a)
    status = Path(f"/proc/{a.process.pid}/status").read_text()
    assert int(status.split("VmPeak:")[1].split()[0]) << 10 < 1.1 * largest


def test_a_vmm_that_has_once_arrived_cannot_take_all_the_room_for_migrations(rig, a, b):
    tenant = FakeVmm(bytes(MiB), "tenant", incoming=True)
    assert FakeVmm(bytes(MiB), "tenant").attach(a) and tenant.attach(b)
    a.migrate("tenant", b)
    assert a.wait("tenant").outcome == b.wait("tenant").outcome == "completed"
    time.sleep(0.5)

    # The ledger's name does not vouch for the attempt or the stage.
    ledger, held = tenant.ledger.fileno(), []
    for attempt in range(1, 33):
        for record in (16, 16 + 1152):
            os.pwrite(ledger, struct.pack("=Q", attempt), record + 16)
            os.pwrite(ledger, bytes([Stage.HANDED_OVER]), record + 280)
        os.pwrite(ledger, bytes(os.fstat(ledger).st_size - 4088), 4088)
        held.append(copy := FakeVmm(bytes(MiB), "tenant", incoming=True))
        copy.ledger = tenant.ledger
        copy.attach(b)
    vm = rig.vm(SMALL)
    vm.boot(a), vm.expect(b)
    assert a.dry_run(vm.name, b).obstacles == []


def lingering():
    """A TCP socket whose last close waits for as long as the second one lives."""
    with socket.create_server(("127.0.0.1", 0)) as server:
        server.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        near = socket.create_connection(server.getsockname())
        near.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 4096)
        far = server.accept()[0]
    near.setblocking(False)
    with contextlib.suppress(BlockingIOError):
        while True:
            near.send(bytes(65536))
    near.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 3600))
    return near, far


def test_a_vmm_that_passes_a_lingering_socket_blocks_only_its_own_migration(rig, a):
    address = loopback_address()
    b = rig.host(address, {"link.listen": address})  # A manager names a host by its address.
    b.endpoint = b.endpoint._replace(address=address)
    tenant = FakeVmm(bytes(MiB), "tenant", ticket=7)
    waiting = FakeVmm(bytes(MiB), "tenant", incoming=True, ticket=7)
    assert tenant.attach(a) and waiting.attach(b)
    tenant.steer(0, 1, address, max_downtime_ms=0)
    wait_until(a.migrations, "the tenant's move to begin")
    vm = rig.vm(SMALL)
    vm.boot(a), vm.expect(b)

    near, far = lingering()
    a.pause()  # Only so that the tenant's own close is not the last. It could also just try again.
    wait_until(lambda: is_stopped(a.process), "the agent to stop")
    tenant.socket.send(message(ATTACH, b""))  # At this the agent hangs up,
    socket.send_fds(tenant.socket, [b"x"], [near.fileno()])  # and the kernel drops this.
    near.close()
    a.resume()
    time.sleep(0.5)
    waiting.socket.send(message(DETACH, b""))  # So that the agent has news for the tenant.
    time.sleep(0.5)
    with far:
        answer = a.cli("migrate", vm.name, *b.endpoint.cli_flags(), "--patience", "10s")
    assert answer.returncode == 0, answer.stderr


def test_mere_connections_cannot_take_all_places_for_good(rig, a, b):
    """The caller need stand for no VM. Its user only has to be in local.vmm_users."""
    with Staged(rig, a, b, SMALL_STORM) as staged:
        staged.reach("postcopy")
        staged.arriving.process.signal(signal.SIGSTOP)
        b.kill()
        b.start()
        with contextlib.ExitStack() as held:
            b.pause()  # As above.
            wait_until(lambda: is_stopped(b.process), "the agent to stop")
            for _ in range(600):
                near, far = lingering()
                held.enter_context(far)
                with near, fake_vmm.connect(b) as caller:
                    socket.send_fds(caller, [b"x"], [near.fileno()])
            b.resume()
            staged.arriving.process.signal(signal.SIGCONT)
            staged.go_on()
            arrived = staged.arriving.await_event("ended", timeout=ENOUGH_S)
        staged.assert_moves()  # The control: it goes on once those sockets have been reset.
        assert arrived, f"the guest was frozen for {ENOUGH_S} s"


@contextlib.contextmanager
def inode_locked(file, offset=0):
    """A thread writes to the file from a page that traps, and so sleeps with its lock."""
    trap, page = fake_vmm.userfaultfd(features=0), mmap.mmap(-1, 4096, mmap.MAP_PRIVATE)
    address = ctypes.addressof(ctypes.c_char.from_buffer(page))
    fcntl.ioctl(trap, 0xC020AA00, struct.pack("QQQQ", address, 4096, 1, 0))  # UFFDIO_REGISTER
    writer = threading.Thread(target=os.pwrite, args=[file.fileno(), page, offset])
    writer.start()
    select.select([trap], [], [])
    with trap:
        yield
    writer.join()


def test_a_vmm_that_holds_its_files_lock_cannot_keep_the_agent_from_restarting(rig, a, b):
    tenant = FakeVmm(bytes(MiB), "tenant")
    waiting = FakeVmm(bytes(MiB), "tenant", incoming=True)
    assert tenant.attach(a) and waiting.attach(b)
    with Staged(rig, a, b, SMALL_STORM) as staged:
        staged.reach("postcopy")
        with inode_locked(waiting.memory):
            a.migrate("tenant", b)
            time.sleep(1)
            dying = b.process
            dying.signal(signal.SIGKILL)
            with contextlib.suppress(subprocess.TimeoutExpired):
                dying.wait(ENOUGH_S)
            has_died = not dying.alive
            b.spawn()
            with contextlib.suppress(subprocess.TimeoutExpired):
                b.process.wait(2)
            has_heir = b.process.alive
        dying.wait()
        (b.connect if has_heir else b.start)()
        staged.assert_moves()  # The control: it goes on once the tenant has let go.
    assert has_heir, f"the next agent cannot start, and the killed one has gone: {has_died}"


def replace_agent(host):
    host.process.signal(signal.SIGKILL)
    host.process.wait(ENOUGH_S)
    host.start()


@pytest.mark.parametrize("locked", ["source", "destination", "ledger"])
def test_no_call_that_waits_for_a_vmms_lock_keeps_the_agent_alive(rig, a, b, locked):
    """The agent looks for holes, empties a file that has data, or drops the fingerprints."""
    tenant = FakeVmm(b"x" * MiB, "tenant")
    waiting = FakeVmm(b"y" * MiB, "tenant", incoming=True)
    assert tenant.attach(a) and waiting.attach(b)
    with Staged(rig, a, b, SMALL_STORM) as staged:
        staged.reach("postcopy")
        if locked == "ledger":
            a.migrate("tenant", b, precopy_passes=ENDLESS * 1000)
            wait_until(lambda: tenant.ledger, "the ledger")
        files = dict(source=tenant.memory, destination=waiting.memory, ledger=tenant.ledger)
        with inode_locked(files[locked]):
            if locked == "ledger":
                a.cancel("tenant")
                wait_until(lambda: END in tenant.commands, "the ending")
            else:
                a.migrate("tenant", b)
            time.sleep(1)
            replace_agent(b if locked == "destination" else a)
            staged.assert_moves()


def test_a_hole_that_a_dead_agent_punches_late_takes_nothing_that_has_arrived_since(rig, a, b):
    tenant = FakeVmm(b"x" * MiB, "tenant")
    waiting = FakeVmm(bytes(MiB), "tenant", incoming=True)
    assert tenant.attach(a) and waiting.attach(b)
    a.migrate("tenant", b, precopy_passes=ENDLESS * 1000)
    wait_until(lambda: waiting.read() == tenant.read(), "the first pass")
    with inode_locked(waiting.memory, offset=MiB):
        tenant.mapping[:4096] = bytes(4096)
        b.wait("tenant", lambda now: "the lock on its memory's file" in now.waiting_for)
        replace_agent(b)
        tenant.mapping[:4096] = b"z" * 4096
        assert not waiting.attach(b)
    wait_until(lambda: waiting.attach(b), "the VMM to be admitted")
    a.switch_over("tenant")
    assert a.wait("tenant").outcome == "completed"
    assert waiting.read() == tenant.read()


def test_traps_are_read_while_their_lane_waits_for_the_vmms_lock(rig, b):
    a = rig.host("a", {"link.urgent_lanes": 1})
    tenant = FakeVmm(bytes(4096) + b"x" * (MiB - 4096), "tenant")
    waiting = FakeVmm(bytes(MiB), "tenant", incoming=True)
    assert tenant.attach(a) and waiting.attach(b)
    register = struct.pack("QQQQ", waiting.address, MiB, 1 | 4, 0)  # Missing and minor faults.
    fcntl.ioctl(waiting.userfaultfd, 0xC020AA00, register)

    def touch(page):
        """From the kernel, so that Python's other threads can run meanwhile."""
        block = memoryview(waiting.mapping)[page * 4096 :][:4096]
        copy = fake_vmm.memfd(b"")
        reader = threading.Thread(target=copy.write, args=[block], daemon=True)
        reader.start()
        return reader

    with contextlib.closing(Relay(a, b)) as relay:
        relay.hold(final_memory, "bulk")
        a.migrate("tenant", relay, precopy_passes=0)
        wait_until(lambda: RESUME in waiting.commands, "postcopy")
        os.pwrite(waiting.memory.fileno(), b"y", 0)  # So that the zeros have a hole to punch.
        with inode_locked(waiting.memory, offset=MiB):
            readers = [touch(0)]
            b.wait("tenant", lambda now: "the lock on its memory's file" in now.waiting_for)
            readers.append(touch(200))
            wait_until(lambda: 200 in relay.requested(), "a request for the next page")
        relay.release()
        assert a.wait("tenant").outcome == "completed"
    for reader in readers:
        reader.join()
    assert waiting.read() == tenant.read()


# Whoever else wants the lock on the file waits for all of these threads, or jumps their queue.
ZEROER = r"""
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <unistd.h>
void* run(void* punches) {
  for (;;) fallocate(0, punches ? FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE : 0, 0, 256 << 20);
}
int main(void) {
  pthread_t thread;
  for (long i = 0; i < 1000; ++i) pthread_create(&thread, 0, run, (void*)(i % 2)), usleep(300);
  puts("ready"), fflush(stdout);
  pause();
}
"""


def offer_huge_pages(host, file):
    files = [file, fake_vmm.userfaultfd(), open("/proc/self/pagemap", "rb")]
    size = os.fstat(file.fileno()).st_size
    body = struct.pack("=H6sBQQQ16x6BHQ", 6, b"tenant", 1, 0, size, 0, 0, 0, 1, 0, 0, 0, 0, 0)
    connection = fake_vmm.connect(host)
    socket.send_fds(connection, [message(ATTACH, body)], [file.fileno() for file in files])
    return connection


@pytest.fixture
def huge_file(rig):
    if not rig.reserve(2 * MiB, 256 * MiB):
        pytest.skip("huge pages cannot be had")
    with open(os.memfd_create("huge", os.MFD_HUGETLB), "r+b", buffering=0) as file:
        file.truncate(256 * MiB)
        yield file


def keep_locked(rig, file):
    zeroer, log = rig.directory / "zeroer", rig.directory / "zeroer.log"
    subprocess.run(
        ["cc", "-pthread", "-o", zeroer, "-xc", "-"], input=ZEROER, text=True, check=True
    )
    zeroing = rig.adopt(Process([zeroer], log, stdin=file))
    wait_until(lambda: "ready" in log.read_text(), "the threads")
    return zeroing


def host_with_a_mapping_gate(rig):
    """Its agent writes to the gate when it maps huge pages, and goes on once the gate is gone."""
    (gate := rig.directory / "gate").touch()
    host = rig.host("a", start=False)
    host.agent_wrapper = preloading(rig, "late_mapping.c", MAPPING_GATE=gate)
    host.start()
    return host, gate


def looks_at_a_lock(host):
    with contextlib.suppress(OSError):
        children = procfs.children(host.process.pid)
        return any(Path(f"/proc/{pid}/comm").read_text() == "pageferry-punch\n" for pid in children)


def test_a_vmm_that_keeps_its_huge_pages_locked_as_it_attaches_stops_nobody_else(rig, huge_file):
    """The other VMM gets in while the tenant still has its lock, and still waits for its answer."""
    a, gate = host_with_a_mapping_gate(rig)
    zeroing = keep_locked(rig, huge_file)
    with offer_huge_pages(a, huge_file) as tenant:
        wait_until(lambda: gate.read_text() or looks_at_a_lock(a), "the agent to come to that file")
        assert not gate.read_text(), "it maps the file, and so waits with its address space locked"
        assert FakeVmm(bytes(MiB)).attach(a)
        assert zeroing.alive and not select.select([tenant], [], [], 0)[0] and not gate.read_text()
        gate.unlink()
        zeroing.kill()
        wait_until(lambda: "tenant" in a.vms(), "the tenant to get in once it has let go")


def waits_behind_a_mapping(host, size):
    """Whether one thread sleeps in the mmap() of that size, and others cannot be woken either."""
    calls = procfs.threads(host.process.pid, "syscall").values()
    states = procfs.threads(host.process.pid, "status").values()
    is_mapping = any(call.split()[:3:2] == ["9", hex(size)] for call in calls)
    return is_mapping and sum("State:\tD" in state for state in states) > 1


@known_issue("mmap() takes the file's lock with our own locked")
def test_a_vmm_that_locks_its_huge_pages_just_as_they_are_mapped_stops_nobody_else(rig, huge_file):
    a, gate = host_with_a_mapping_gate(rig)
    with offer_huge_pages(a, huge_file):
        wait_until(gate.read_text, "the agent to be mapping")
        zeroing = keep_locked(rig, huge_file)

        def another_vmm_waits():
            fake_vmm.connect(a).close()  # The agent starts a thread for each caller.
            return waits_behind_a_mapping(a, 256 * MiB)

        is_held_up = happens(another_vmm_waits, 60)
        gate.unlink()
        zeroing.kill()
        wait_until(lambda: "tenant" in a.vms(), "the tenant to get in once it has let go")
    with the_known_issue():
        assert not is_held_up


def test_a_lock_that_is_had_only_by_jumping_its_queue_is_not_taken_for_free(rig):
    if not rig.reserve(2 * MiB, 2 * MiB):
        pytest.skip("huge pages cannot be had")
    a = rig.host("a", start=False)
    a.agent_wrapper = preloading(rig, "jumped_queue.c")
    a.start()
    with open(os.memfd_create("huge", os.MFD_HUGETLB), "r+b", buffering=0) as file:
        file.truncate(2 * MiB)
        with offer_huge_pages(a, file):
            wait_until(lambda: '"vm":"tenant"' in a.log.read_text(), "the agent to judge it")
    assert "keeps the lock on its memory's file busy" in a.log.read_text()


VM = spec("256MiB", "2MiB", (STORM | {"vcpus": 128},))
CHUNKS = 1024

# It does what a thread of the VMM could. The ledger's map of settled blocks begins at 4 KiB, with
# a bit for each chunk that is whole, a bit for each that is there in part, and their masks.
FLIPPER = r"""
#include <stdint.h>
#include <sys/mman.h>
int main(void) {
  volatile uint64_t* ledger = mmap(0, 16384, 3, MAP_SHARED, 0, 0);
  volatile uint64_t *whole = ledger + 512, *in_part = whole + CHUNKS / 64;
  for (;;) {
    for (int i = 0; i < CHUNKS; ++i) in_part[CHUNKS / 64 + i] = 0xffffff;
    for (int i = 0; i < CHUNKS / 64; ++i) in_part[i] = ~0ull;
    for (int round = 0; round < 1000; ++round)
      for (int i = 0; i < CHUNKS / 64; ++i) whole[i] = round % 2 ? 0 : ~0ull;
  }
}
"""


def ledger_of(guest):
    for link in Path(f"/proc/{guest.process.pid}/fd").iterdir():
        if link.is_symlink() and "pageferry-ledger" in os.readlink(link):
            return link


def set_upon_ledger(rig, program, guest):
    """Starts the program with that VMM's own descriptor of its ledger as its standard input."""
    with open(procfs.borrow(wait_until(lambda: ledger_of(guest), "the ledger"))) as ledger:
        return rig.adopt(Process([program], program.with_suffix(".log"), stdin=ledger))


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="it is a race between two cores")
def test_a_vmm_that_flips_bits_in_its_ledger_cannot_crash_the_agent(rig, a, b):
    flipper = rig.directory / "flipper"
    command = ["cc", "-O2", f"-DCHUNKS={CHUNKS}", "-o", flipper, "-xc", "-"]
    subprocess.run(command, input=FLIPPER, text=True, check=True)
    vm = rig.vm(VM)
    need_hugetlb(vm)
    for attempt in range(20):
        vm.name = f"vm{attempt}"
        leaving, arriving = vm.boot(a), vm.expect(b)
        leaving.hold("save")
        a.migrate(vm.name, b, precopy_passes=0, max_rate_gbit=0.1)
        leaving.wait("held")
        flipping = set_upon_ledger(rig, flipper, leaving)
        leaving.release()
        arriving.await_event("ended", timeout=1.5)
        assert flipping.alive
        for process in (flipping, leaving.process, arriving.process):
            process.kill()
        assert a.process.alive, f"the agent died in move {attempt + 1}: {a.log.read_text()[-200:]}"
        wait_until(lambda: not a.vms() and not b.vms(), "the VMMs to go")


# Each mapping makes a punch take longer, and a touch of the hole waits for all of it. This and the
# next program print the errno of each try, or 0, though only one in 10,000 of the refused punches.
PUNCHER = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <sys/mman.h>
#include <sys/stat.h>
int main(void) {
  int ledger = 0, punch = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
  struct stat file;
  if (fstat(ledger, &file) != 0 || (fcntl(ledger, F_GETFL) & O_ACCMODE) != O_RDWR) return 1;
  for (int i = 0; i < 60000; ++i) mmap(0, file.st_size, PROT_READ, MAP_SHARED, ledger, 0);
  for (unsigned tries = 0;; ++tries) {
    int error = fallocate(ledger, punch, 4096, file.st_size) == 0 ? 0 : errno;
    if (error != EPERM || tries % 10000 == 0) printf("%d\n", error), fflush(stdout);
  }
}
"""

COLLAPSER = r"""
#include <errno.h>
#include <stdio.h>
#include <sys/mman.h>
#include <unistd.h>
enum { kHuge = 2 << 20, kCollapse = 25 };
int main(void) {
  for (int i = 0; i < 60000; ++i) mmap(0, kHuge, PROT_READ, MAP_SHARED, 0, 0);
  volatile char* last = mmap((void*)0x100000000000, kHuge, 3, MAP_SHARED | MAP_FIXED, 0, 0);
  for (;; usleep(100000)) {
    for (int at = 0; at < kHuge; at += 4096) last[at];
    printf("%d\n", madvise((void*)last, kHuge, kCollapse) == 0 ? 0 : errno), fflush(stdout);
  }
}
"""


def mapped_ledger_pages(host):
    smaps = Path(f"/proc/{host.process.pid}/smaps").read_text()
    sizes = re.findall(r"pageferry-ledger.*?^Rss: +(\d+) kB", smaps, re.DOTALL | re.MULTILINE)
    return sum(map(int, sizes)) // 4


def assert_delays_no_other_vms_faults(rig, a, b, source, refusal, may_unmap=0):
    """The agent can wait for the tenant only in a fault on a page of the ledger that it has lost.

    So the kernel must refuse every try, and take from the agent no more than `may_unmap` pages.
    """
    program = rig.directory / "attacker"
    subprocess.run(["cc", "-o", program, "-xc", "-"], input=source, text=True, check=True)
    tenant = rig.vm(spec("256MiB", "4KiB"))
    leaving, _ = tenant.boot(a), tenant.expect(b)
    a.migrate(tenant.name, b, precopy_passes=ENDLESS * 1000, max_rate_gbit=0.2)
    a.wait(tenant.name, lambda now: now.transferred_bytes > MiB)

    def tries():
        assert attacker.alive
        return attacker.log.read_text().split("\n")[:-1]

    a.pause()  # Or it would map the lost pages again before they are counted.
    wait_until(lambda: is_stopped(a.process), "the agent to stop")
    had_pages = mapped_ledger_pages(a)
    attacker = set_upon_ledger(rig, program, leaving)
    wait_until(lambda: len(tries()) >= 3, "a few tries")
    lost_pages = had_pages - mapped_ledger_pages(a)
    a.resume()
    assert had_pages > may_unmap and lost_pages <= may_unmap

    reader = dict(vcpus=1, record="4KiB", ops_per_s=200, phase="after_switchover")
    vm = rig.vm(spec("256MiB", "4KiB", [reader]))
    _, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b, precopy_passes=0, max_rate_gbit=0.001)
    arriving.wait("resumed")
    enough = len(tries()) + 30
    b.wait(vm.name, lambda now: now.faults and now.faults.count > 200)
    wait_until(lambda: len(tries()) >= enough, "more tries")
    assert set(tries()) == {str(refusal)}


def test_a_vmm_that_punches_holes_in_its_ledger_delays_no_other_vms_faults(rig, a, b):
    assert_delays_no_other_vms_faults(rig, a, b, PUNCHER, errno.EPERM)


def test_a_vmm_that_collapses_its_ledger_delays_no_other_vms_faults(rig, a, b):
    """The kernel unmaps the first page before it sees that a pipe holds that page."""
    assert_delays_no_other_vms_faults(rig, a, b, COLLAPSER, errno.EAGAIN, may_unmap=1)


COLLAPSES_ONCE = r"""
#include <errno.h>
#include <sys/mman.h>
int main(void) {
  void* ledger = mmap((void*)0x100000000000, 2 << 20, 3, MAP_SHARED | MAP_FIXED, 0, 0);
  for (int i = 0; i < 100; ++i)
    if (madvise(ledger, 2 << 20, 25) == 0) return 0;
  return errno;
}
"""


@pytest.mark.parametrize("restarts", [False, True])
def test_the_kernel_refuses_to_collapse_a_ledger(rig, a, b, restarts):
    program = rig.directory / "collapser"
    subprocess.run(["cc", "-o", program, "-xc", "-"], input=COLLAPSES_ONCE, text=True, check=True)
    tenant = rig.vm(SMALL)
    leaving, _ = tenant.boot(a), tenant.expect(b)
    a.migrate(tenant.name, b, precopy_passes=ENDLESS * 1000, max_rate_gbit=0.2)
    a.wait(tenant.name, lambda now: now.phase == "precopy")
    if restarts:
        replace_agent(a)
        wait_until(lambda: tenant.name in a.vms(), "the VMM to bring its ledger")
    assert set_upon_ledger(rig, program, leaving).wait() == errno.EAGAIN


def can_punch(ledger):
    """By either call that does it."""
    whole = ctypes.c_long(0), ctypes.c_long(os.fstat(ledger.fileno()).st_size)
    keep_size_and_punch = 3
    if ctypes.CDLL(None).fallocate(ledger.fileno(), keep_size_and_punch, *whole) == 0:
        return True
    with mmap.mmap(ledger.fileno(), 4096) as mapping, contextlib.suppress(PermissionError):
        mapping.madvise(mmap.MADV_REMOVE)
        return True
    return False


def test_no_vmm_can_punch_its_ledger_and_yet_its_fingerprints_are_freed(a, b):
    leaving, arriving = FakeVmm(b"x" * (64 * MiB)), FakeVmm(bytes(64 * MiB), incoming=True)
    assert leaving.attach(a) and arriving.attach(b)
    a.migrate("fake", b, precopy_passes=ENDLESS * 1000)
    a.wait("fake", lambda now: now.passes > 1)
    assert not can_punch(leaving.ledger) and not can_punch(arriving.ledger)
    a.kill()
    a.start()
    assert leaving.attach(a)
    held = os.fstat(leaving.ledger.fileno()).st_blocks
    a.cancel("fake")
    wait_until(lambda: os.fstat(leaving.ledger.fileno()).st_blocks < held / 2, "the fingerprints")
    wait_until(lambda: not can_punch(leaving.ledger), "the ledger to be guarded again")


def test_a_file_that_shrinks_under_strict_overcommit_spares_the_agent(rig):
    """The agent mostly sees the new size first, so this runs a unit test that touches a page."""
    refusals = rig.directory / "refusals"
    command = preloading(rig, "refuse_commitment.c", REFUSALS=refusals)
    command += [rig.programs / "memory_test", "--gtest_filter=*SurvivesAShrunkFile*"]
    assert subprocess.run(command).returncode == 0
    assert refusals.exists()
