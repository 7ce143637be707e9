"""A VM's memory stays as it was laid out: holes stay holes, and a NUMA binding holds."""

import contextlib
import mmap
import os
import random
import re
import sys
from pathlib import Path

import pytest
from fake_vmm import FakeVmm, memfd
from rig import wait_until
from rig.units import MiB
from support import ENDLESS, QUERIES, assert_moved, file_on_a_full_tmpfs, need_hugetlb, spec
from support.known import known_issue, the_known_issue
from support.relay import Relay
from support.wire import BLOCK, Chunk

SIZE = 256 * MiB
# Single blocks, a run across chunks, and the very end.
EXTENTS = [(0, BLOCK), (5 * BLOCK, BLOCK), (64 * MiB - BLOCK, MiB), (SIZE - BLOCK, BLOCK)]


def thin_vmm(incoming=False, file=None, extents=EXTENTS):
    file = file or memfd(b"")
    file.truncate(SIZE)
    for offset, size in [] if incoming else extents:
        os.pwrite(file.fileno(), random.Random(offset).randbytes(size), offset)
    return FakeVmm(bytes(SIZE), incoming=incoming, file=file)


def allocated(vmm):
    return os.fstat(vmm.memory.fileno()).st_blocks * 512


@pytest.mark.parametrize("passes", [0, 2])
def test_holes_stay_holes_at_both_ends(rig, a, b, passes):
    leaving, arriving = thin_vmm(), thin_vmm(incoming=True)
    assert leaving.attach(a) and arriving.attach(b)
    before = allocated(leaving)
    with contextlib.closing(Relay(a, b)) as relay:
        a.migrate("fake", relay, precopy_passes=passes)
        assert a.wait("fake").outcome == "completed"
        chunks = {chunk.chunk for chunk in relay.delivered(Chunk)}
    assert (allocated(leaving), allocated(arriving)) == (before, before)
    assert arriving.read() == leaving.read()
    assert len(chunks) == 7


@pytest.mark.parametrize("restart", [False, True])
def test_holes_that_come_and_go_in_precopy_arrive(rig, a, b, restart):
    leaving, arriving = thin_vmm(), thin_vmm(incoming=True)
    assert leaving.attach(a) and arriving.attach(b)
    a.migrate("fake", b, precopy_passes=ENDLESS * 1000)
    a.wait("fake", lambda migration: migration.passes >= 2)
    if restart:
        a.kill()
    leaving.mapping.madvise(mmap.MADV_REMOVE, 64 * MiB, MiB)
    leaving.mapping[200 * MiB] = 1
    if restart:
        a.start()
        assert leaving.attach(a)
        a.wait("fake", lambda migration: migration.phase == "precopy")
    a.switch_over("fake")
    assert a.wait("fake").outcome == "completed"
    assert arriving.read() == leaving.read()
    assert allocated(arriving) == allocated(leaving) == 5 * BLOCK


def resident(guest):
    """What the memfds of a stand-in guest's memory hold."""
    fds = Path(f"/proc/{guest.process.pid}/fd").iterdir()
    files = {fd.stat().st_ino: fd.stat() for fd in fds if "memfd:guest-memory" in os.readlink(fd)}
    assert files
    return sum(file.st_blocks * 512 for file in files.values())


def test_a_guest_that_touches_holes_in_postcopy_is_given_only_those(rig, a, b):
    users = {**QUERIES, "range": [0, 1 / 16]}
    vm = rig.vm(spec("64MiB", "4KiB", [users], zero_fraction=0.875))
    leaving, arriving = vm.boot(a), vm.expect(b)
    arriving.hold("resumed")
    a.migrate(vm.name, b, precopy_passes=0)
    arriving.wait("held")
    done = arriving.report()["ops_done"]
    wait_until(lambda: arriving.report()["ops_done"] > done + 200, "the vCPUs to run")
    assert resident(arriving) < vm.memory / 4
    arriving.release()
    assert_moved(vm, a, b, leaving, arriving)


def test_a_refused_move_allocates_nothing(rig, a, b):
    vm = rig.vm(spec("64MiB", "4KiB", [{**QUERIES, "range": [0, 1 / 16]}]))
    guest = vm.boot(a)
    for offset in range(32 * MiB, 33 * MiB, BLOCK):
        guest.ask("punch", offset=offset)
    before = resident(guest)
    a.migrate(vm.name, b)
    assert a.wait(vm.name).outcome == "failed"
    assert guest.ending() == "stayed"
    assert resident(guest) == before < vm.memory


def test_a_destination_needs_room_only_for_what_is_not_a_hole(rig, a, b):
    file, _ = file_on_a_full_tmpfs(rig, bytes(2 * MiB))
    file.truncate(0)
    too_large = thin_vmm(extents=[(0, 3 * MiB)])
    assert too_large.attach(a) and thin_vmm(incoming=True, file=file).attach(b)
    a.migrate("fake", b, precopy_passes=0)
    refused = a.wait("fake")
    assert (refused.outcome, refused.transferred_bytes) == ("failed", 0)
    assert "no room for 3.00 MiB" in refused.reason

    leaving, arriving = thin_vmm(), thin_vmm(incoming=True, file=file)
    leaving.name = arriving.name = "small"
    assert leaving.attach(a) and arriving.attach(b)
    a.migrate("small", b)
    assert a.wait("small").outcome == "completed"
    assert arriving.read() == leaving.read()


@pytest.mark.parametrize("passes", [0, 1])
def test_room_that_runs_out_fails_precopy_and_only_delays_postcopy(rig, a, b, passes):
    file, take_room = file_on_a_full_tmpfs(rig, bytes(2 * MiB))
    file.truncate(0)
    leaving, arriving = thin_vmm(), thin_vmm(incoming=True, file=file)
    assert leaving.attach(a) and arriving.attach(b)
    with contextlib.closing(Relay(a, b)) as relay:
        relay.hold(lambda frame: isinstance(frame, Chunk))
        a.migrate("fake", relay, precopy_passes=passes)
        relay.wait_for_held(Chunk)
        take_room(2 * MiB)
        relay.release()
        if passes > 0:
            failed = a.wait("fake")
            assert failed.outcome == "failed" and "no room" in failed.reason
            return
        b.wait("fake", lambda migration: "no room" in migration.waiting_for)
        take_room(0)
        assert a.wait("fake").outcome == "completed"
    assert arriving.read() == leaving.read()


def agents_mappings(host, table):
    """The lines of the agent's /proc/PID/`table` that are about a stand-in guest's memory."""
    lines = Path(f"/proc/{host.process.pid}/{table}").read_text().splitlines()
    return [line for line in lines if re.search(r"memfd:(?!pageferry-(ledger|state))", line)]


INTERLEAVE_ON_NODE_0 = """
import ctypes, os, sys
assert ctypes.CDLL(None).syscall(238, 3, ctypes.byref(ctypes.c_ulong(1)), 64) == 0  # set_mempolicy
os.execv(sys.argv[1], sys.argv[1:])
"""


@pytest.mark.skipif(not Path("/proc/self/numa_maps").exists(), reason="the kernel has no NUMA")
@pytest.mark.parametrize("page_size", ["4KiB", "2MiB"])
def test_memory_arrives_under_the_numa_policy_of_its_vmm(rig, a, b, page_size):
    vm = rig.vm(spec(page_size=page_size))
    if page_size != "4KiB":
        need_hugetlb(vm)
    leaving = vm.boot(a)
    vm.command = [sys.executable, "-c", INTERLEAVE_ON_NODE_0, *vm.command]
    arriving = vm.expect(b)
    arriving.hold("resume")
    a.migrate(vm.name, b, precopy_passes=1)
    arriving.wait("held")
    assert [line.split()[1] for line in agents_mappings(b, "numa_maps")] == ["interleave:0"]
    arriving.release()
    assert_moved(vm, a, b, leaving, arriving)


def test_an_agent_can_write_only_to_a_vm_that_is_arriving(rig, a, b):
    def rights(host):
        return {line.split()[1] for line in agents_mappings(host, "maps")}

    vm = rig.vm(spec())
    leaving, arriving = vm.boot(a), vm.expect(b)
    arriving.hold("load")
    a.migrate(vm.name, b)
    arriving.wait("held")
    assert (rights(a), rights(b)) == ({"r--s"}, {"rw-s"})
    arriving.release()
    assert_moved(vm, a, b, leaving, arriving)
    wait_until(lambda: rights(b) == {"r--s"}, "the agent to give up its right to write")


@known_issue("small pages are counted, and not reserved")
def test_the_room_that_a_move_was_promised_is_kept_for_it(a, b):
    leaving, arriving = thin_vmm(), thin_vmm(incoming=True)
    assert leaving.attach(a) and arriving.attach(b)
    with contextlib.closing(Relay(a, b)) as relay:
        relay.hold(lambda frame: isinstance(frame, Chunk))
        a.migrate("fake", relay, precopy_passes=0)
        relay.wait_for_held(Chunk)
        with the_known_issue():
            assert allocated(arriving) >= allocated(leaving)
