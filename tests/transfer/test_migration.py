"""A VM moves, whatever its shape."""

import contextlib
import json
import mmap
import random
import socket

import pytest
from fake_vmm import FakeVmm
from rig import wait_until
from rig.process import PATIENCE_S
from rig.units import MiB
from support import (
    ENDLESS,
    QUERIES,
    REWRITER,
    assert_moved,
    assert_runs_on,
    file_on_a_full_tmpfs,
    is_stopped,
    move,
    need_hugetlb,
    slow_link,
    spec,
)
from support.relay import Relay
from support.wire import CHUNK, Chunk


@pytest.mark.parametrize("passes", [0, 1, 3])
@pytest.mark.parametrize("page_size", ["4KiB", "2MiB"])
def test_a_busy_vm_moves_after_exactly_the_passes_asked_for(rig, a, b, page_size, passes):
    vm = rig.vm(spec(page_size=page_size, groups=[QUERIES, REWRITER]))
    move(vm, a, b, precopy_passes=passes)
    status = a.status(vm.name)
    assert (status.passes, status.tls, status.memory_bytes) == (passes, True, vm.memory)


@pytest.mark.heavy
@pytest.mark.parametrize("passes", [0, 1])
def test_a_vm_on_1gib_pages_moves(rig, a, b, passes):
    vm = rig.vm(spec("1GiB", "1GiB"))
    need_hugetlb(vm)
    assert move(vm, a, b, precopy_passes=passes)["backing"] == "hugetlb"


@pytest.mark.heavy
def test_a_fault_on_the_page_that_bulk_is_sending_moves_only_the_rest(rig, a, b):
    link = slow_link(rig, a, b, gbit=1.5)
    vm = rig.vm(spec("1GiB", "1GiB"))
    need_hugetlb(vm)
    leaving, arriving = vm.boot(a), vm.expect(b)
    arriving.hold("resume")
    a.migrate(vm.name, link, precopy_passes=0)
    wait_until(lambda: link.stats()["bytes"] > 0.4 * vm.memory, "bulk to be well into the page")
    arriving.release()
    assert assert_moved(vm, a, b, leaving, arriving)["faults"]["count"] > 0
    # Starting the page again would take 1.4 times its size. Pieces that are late may go twice, so
    # the limit of 1.05 is on virtual time, in lab/sim/limits_test.cc.
    assert link.stats()["bytes"] < 1.4 * vm.memory


@pytest.mark.parametrize("passes", [0, 1])
def test_regions_of_different_page_sizes_move_together(rig, a, b, passes):
    vm = rig.vm(spec(), flags=["--regions", "32MiB:2MiB,12KiB:4KiB,16MiB:2MiB,8MiB:4KiB"])
    move(vm, a, b, precopy_passes=passes)
    assert [region.bytes for region in b.vms()[vm.name].regions] == [
        32 * MiB,
        12 * 1024,
        16 * MiB,
        8 * MiB,
    ]


def test_writes_that_the_kernel_cannot_track_arrive(rig, a, b):
    vm = rig.vm(spec(groups=[QUERIES, REWRITER]), flags=["--untracked-writes"])
    move(vm, a, b, precopy_passes=1)


@pytest.mark.parametrize("passes_since", [0, 2])
def test_a_hole_that_is_punched_and_then_read_arrives(rig, a, b, passes_since):
    leaving, arriving = FakeVmm(b"\xab" * (8 * MiB)), FakeVmm(bytes(8 * MiB), incoming=True)
    assert leaving.attach(a) and arriving.attach(b)
    pages = range(0, leaving.size, 4096)
    assert all(leaving.mapping[page] for page in pages)
    a.migrate("fake", b, precopy_passes=ENDLESS * 1000)
    a.wait("fake", lambda migration: migration.passes >= 2)

    # No scan may find the holes while they are still open.
    a.pause()
    wait_until(lambda: is_stopped(a.process), "the agent to stop")
    for page in pages[::3]:
        leaving.mapping.madvise(mmap.MADV_REMOVE, page, 4096)
        assert leaving.mapping[page] == 0
    a.resume()
    passes = a.status("fake").passes + passes_since
    a.wait("fake", lambda migration: migration.passes >= passes)

    a.switch_over("fake")
    assert a.wait("fake").outcome == "completed"
    assert arriving.read().count(0) == len(pages[::3]) * 4096


# So it is with huge pages that a balloon gave back, and that another VM has taken since.
@pytest.mark.parametrize("found_in", ["precopy", "postcopy"])
def test_holes_that_cannot_be_filled_again_arrive_as_zeros(rig, a, b, found_in):
    content = random.Random(1).randbytes(8 * MiB)
    file, take_room = file_on_a_full_tmpfs(rig, content)
    leaving, arriving = FakeVmm(content, file=file), FakeVmm(bytes(8 * MiB), incoming=True)
    assert leaving.attach(a) and arriving.attach(b)
    assert leaving.mapping[:] == content
    with contextlib.closing(Relay(a, b)) as relay:
        # The holes are in the first chunk, which the first pass has read by the time it is held.
        relay.hold(lambda frame: getattr(frame, "chunk", None) == 0)
        a.migrate("fake", relay, precopy_passes=3 if found_in == "precopy" else 1)
        relay.wait_for_held(Chunk)
        leaving.mapping.madvise(mmap.MADV_REMOVE, 4096, 8192)
        take_room(8192)
        relay.release()
        assert a.wait("fake").outcome == "completed"
    assert arriving.read() == content[:4096] + bytes(8192) + content[12288:]


def test_a_large_state_arrives_and_loading_it_may_touch_memory(rig, a, b):
    vm = rig.vm(spec(), flags=["--state-bytes", "20MiB", "--load-touches", "16"])
    move(vm, a, b, precopy_passes=0)


def test_several_vms_cross_at_once_in_both_directions(rig, a, b):
    links = {a: rig.link(b), b: rig.link(a)}
    trips = []
    for index, (source, destination) in enumerate([(a, b), (b, a)] * 3):
        vm = rig.vm(spec("32MiB", "4KiB" if index < 2 else "2MiB"), seed=index)
        trips.append((vm, source, destination, vm.boot(source), vm.expect(destination)))
    for index, (vm, source, _, leaving, _) in enumerate(trips):
        leaving.hold("pause")
        source.migrate(vm.name, links[source], precopy_passes=index % 3)
    # No VM gets past its pause until all six are under way.
    for *_, leaving, _ in trips:
        leaving.wait("held")
    for *_, leaving, _ in trips:
        leaving.release()
    for trip in trips:
        assert_moved(*trip)


@pytest.mark.parametrize("page_size", ["4KiB", "2MiB"])
def test_a_moved_vm_moves_back_and_on_again(rig, a, b, page_size):
    vm = rig.vm(spec(page_size=page_size, groups=[QUERIES, REWRITER]))
    leaving = vm.boot(a)
    for source, destination, passes in [(a, b, 0), (b, a, 1), (a, b, None)]:
        arriving = vm.expect(destination)
        source.migrate(vm.name, destination, passes)
        assert_moved(vm, source, destination, leaving, arriving)
        leaving = arriving
    assert_runs_on(leaving)


def test_a_vm_moves_without_tls_when_both_agents_are_told_so(rig):
    a, b, vm = rig.host("a", tls=False), rig.host("b", tls=False), rig.vm(spec())
    move(vm, a, b, precopy_passes=1)
    assert not a.status(vm.name).tls


def test_the_launcher_starts_the_vmm_that_is_missing(rig, a):
    vm = rig.vm(spec())
    with socket.socket(socket.AF_UNIX) as listener:
        listener.settimeout(PATIENCE_S)
        listener.bind(str(rig.directory / "control"))
        listener.listen()
        command = [*vm.command, "--control", listener.getsockname()]
        b = rig.host("b", {"launcher.command": command})
        vm.boot(a)
        a.migrate(vm.name, b, precopy_passes=1)
        # The launched guest exits when this connection closes.
        connection, _ = listener.accept()
    with connection, connection.makefile("rw") as control:
        assert a.wait(vm.name).outcome == "completed"
        print(json.dumps({"do": "verify"}), file=control, flush=True)
        report = next(event for event in map(json.loads, control) if event["event"] == "report")
    assert (report["identical"], report["bad_reads"]) == (True, 0)


def test_a_vm_that_converges_needs_no_postcopy(rig, b):
    # All of the VM would fit into such a pause, so what counts is how little is left for it.
    a = rig.host("a", {"migration.max_blackout": "1min"})
    vm = rig.vm(spec(groups=[{**QUERIES, "range": [0, 1 / 32]}]))
    with contextlib.closing(Relay(a, b)) as relay:
        report = move(vm, a, b, over=relay)
        after_the_pause = {chunk.chunk for chunk in relay.delivered(Chunk) if chunk.final}
    assert after_the_pause <= set(range(vm.memory // 32 // CHUNK))
    assert a.status(vm.name).postcopy_s == 0
    assert report["faults"]["count"] == 0


@pytest.mark.heavy
def test_precopy_gives_up_by_itself_on_a_vm_that_outruns_the_link(rig, a, b):
    link = slow_link(rig, a, b, gbit=0.2)
    vm = rig.vm(spec("32MiB", groups=[REWRITER]))
    move(vm, a, b, over=link)
    assert a.status(vm.name).postcopy_s > 0
    assert link.stats()["bytes"] < 3.1 * vm.memory


def test_the_postcopy_command_ends_precopy(rig, a, b):
    vm = rig.vm(spec())
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b, ENDLESS)
    a.wait(vm.name, lambda migration: migration.passes >= 1)
    assert not leaving.events("paused")
    assert a.cli("postcopy", vm.name).returncode == 0
    assert_moved(vm, a, b, leaving, arriving)


@pytest.mark.parametrize("passes", [0, 1])
@pytest.mark.parametrize("page_size", ["4KiB", "2MiB"])
def test_zero_pages_carry_no_payload(rig, a, b, page_size, passes):
    link = rig.link(b)
    readers = {**QUERIES, "write_fraction": 0}
    vm = rig.vm(spec("128MiB", page_size, [readers], zero_fraction=0.875))
    move(vm, a, b, over=link, precopy_passes=passes)
    assert 0.02 * vm.memory < link.stats()["bytes"] < 0.25 * vm.memory


@pytest.mark.parametrize("page_size", ["4KiB", "2MiB"])
def test_faults_on_zero_pages_carry_no_payload(rig, a, b, page_size):
    link = rig.link(b)
    readers = dict(vcpus=8, pattern="distinct", phase="after_switchover")
    vm = rig.vm(
        spec("128MiB", page_size, [readers], zero_fraction=1), flags=["--load-touches", "32"]
    )
    move(vm, a, b, over=link, precopy_passes=0)
    assert link.stats()["bytes"] < 0.02 * vm.memory


@pytest.mark.heavy
def test_faults_overtake_bulk(rig, a, b):
    """How much bulk a fault finds ahead is judged on virtual time, in lab/sim/limits_test.cc."""
    link = slow_link(rig, a, b, gbit=0.2)
    prober = dict(vcpus=1, pattern="distinct", burst_every_ms=150, phase="after_switchover")
    vm = rig.vm(spec("256MiB", groups=[prober]))
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, link, precopy_passes=0)
    arriving.wait("resumed")
    b.wait(vm.name, lambda _: arriving.report()["ops_done"] >= 12)
    stats = link.stats()
    # Had they waited their turn, twelve pages drawn at random would have needed nearly all memory.
    assert stats["bytes"] < vm.memory / 2
    assert stats["bulk_ahead_samples"] > 0
    assert assert_moved(vm, a, b, leaving, arriving)["faults"]["count"] >= 6
