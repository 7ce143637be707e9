"""With page lending a VM runs on single blocks, and every promise still holds."""

import re
import resource
from pathlib import Path

import pytest
from rig import wait_until
from rig.units import KiB, MiB
from support import (
    QUERIES,
    REWRITER,
    assert_moved,
    assert_runs_on,
    move,
    need_hugetlb,
    slow_link,
    spec,
)
from support.relay import final_memory
from support.staging import BEFORE_HANDOVER, POINTS, STORM, Staged, restart
from support.wire import ALL_BLOCKS, Borrow, CleanRange, Patches, Prefetch, Request

FLAT_OUT = dict(vcpus=4, record="8KiB", write_fraction=0.5, phase="after_switchover")
LENT = spec("16MiB", groups=(QUERIES, {**STORM, "vcpus": 8}), lend_pages=True)
BUSY = spec(groups=(QUERIES, FLAT_OUT, REWRITER), lend_pages=True)


def huge(rig, *arguments, **options):
    vm = rig.vm(*arguments, **options)
    need_hugetlb(vm)
    return vm


def staged(rig, a, b, vm_spec=LENT, **options):
    migration = Staged(rig, a, b, vm_spec, **options)
    if migration.vm.backing != "hugetlb":
        migration.relay.close()
    need_hugetlb(migration.vm)
    return migration


def brings_more_than(blocks, frame):
    """Of any one chunk. Loans that share a batch travel as Patches, and count each by itself."""
    if not final_memory(frame):
        return False
    if isinstance(frame, CleanRange):
        return True
    pieces = frame.pieces() if isinstance(frame, Patches) else [(frame.chunk, frame.blocks)]
    return any(mask.bit_count() > blocks for _, mask in pieces)


def bulk(frame):
    """Held back, this keeps pages from becoming whole while the urgent lanes bring blocks."""
    return brings_more_than(ALL_BLOCKS.bit_count() - 1, frame)


def all_but_loans(frame):
    """The rest of a chunk that has lent a little is held too, or its page could become whole."""
    return brings_more_than(32, frame)


def run_on_lent_pages(migration, held=bulk):
    """Returns once the VM has done some work, of which no page is whole."""
    migration.reach("postcopy")
    migration.relay.closed_channels = ("bulk",)
    migration.relay.cut("bulk")
    before = migration.arriving.report()["ops_done"]
    migration.relay.hold(held)
    wait_until(lambda: migration.arriving.report()["ops_done"] > before + 50, "the VM to run")


def mappings(guest):
    """The size and page size of each mapping of the guest's memory."""
    smaps = Path(f"/proc/{guest.process.pid}/smaps").read_text()
    pattern = r"memfd:guest-memory.*\nSize: *(\d+) kB\nKernelPageSize: *(\d+) kB"
    return sorted((int(size) * KiB, int(page) * KiB) for size, page in re.findall(pattern, smaps))


def in_stripes(regions):
    """Without lending, stripes of huge pages stay apart. In a small region, each is one page."""
    huge_pages = [
        (page, page) for size, page in regions if page > 4 * KiB for _ in range(size // page)
    ]
    return sorted(huge_pages + [region for region in regions if region[1] == 4 * KiB])


@pytest.mark.parametrize("passes", [0, 1])
def test_a_vm_that_writes_flat_out_moves(rig, a, b, passes):
    link = slow_link(rig, a, b, gbit=1)
    move(huge(rig, BUSY), a, b, link, precopy_passes=passes, lend_pages=True)


def test_a_vm_runs_while_none_of_its_pages_is_whole(rig, a, b):
    with staged(rig, a, b, passes=0) as migration:
        run_on_lent_pages(migration)
        status = b.status(migration.id)
        assert status.lending.lent_bytes > 0 and status.remaining_bytes > 8 * MiB
        assert not migration.relay.answered(Request)
        assert migration.assert_moves()["faults"]["count"] > 50
        ended = a.status(migration.id).lending
        assert ended.peak_bytes >= status.lending.lent_bytes and ended.lent_bytes == 0


@pytest.mark.heavy
def test_a_vm_on_1gib_pages_moves(rig, a, b):
    vm = huge(rig, {**BUSY, "memory": "1GiB", "page_size": "1GiB"})
    move(vm, a, b, precopy_passes=0, lend_pages=True)
    assert mappings(vm.guests[-1]) == [(vm.memory, vm.page_bytes)]


def test_a_vm_ends_in_the_mappings_that_it_began_with_and_moves_again(rig, a, b):
    vm = huge(rig, BUSY, flags=["--regions", "58MiB:2MiB,12KiB:4KiB,2MiB:2MiB,8MiB:4KiB"])
    leaving = vm.boot(a)
    at_first = mappings(leaving)
    assert len(at_first) == 4
    for source, destination, passes, lend in [(a, b, 0, True), (b, a, 1, True), (a, b, 1, False)]:
        arriving = vm.expect(destination, "--load-touches", "16")
        source.migrate(vm.name, destination, passes, lend)
        assert_moved(vm, source, destination, leaving, arriving)
        assert mappings(arriving) == (at_first if lend else in_stripes(at_first))
        leaving = arriving
    assert_runs_on(leaving)


def test_mappings_stay_within_their_limit_however_pages_arrive(rig, a):
    b = rig.host("b", {"lending.mappings": 4, "lending.least_budget": "1MiB"})
    link = slow_link(rig, a, b, gbit=1)
    vm = huge(rig, BUSY)
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, link, 0, lend_pages=True)
    # Before that, the VMM covers its first mapping stripe by stripe, and the rest has any size.
    arriving.wait("resumed")
    sizes = set()
    wait_until(lambda: sizes.update(mappings(arriving)) or arriving.events("ended"), "the end")
    assert all(size % (vm.memory // 4) == 0 for size, _ in sizes)
    assert_moved(vm, a, b, leaving, arriving)


def test_beyond_the_budget_faults_wait_for_whole_pages_even_after_a_restart(rig, a):
    b = rig.host("b", {"lending.budget_percent": 0, "lending.least_budget": "512KiB"})
    with staged(rig, a, b, passes=0) as migration:
        run_on_lent_pages(migration, all_but_loans)
        wait_until(lambda: migration.relay.answered(Request), "a whole page to be asked for")
        b.kill()
        restart(b)
        wait_until(lambda: b.status(migration.id).lending.over_budget, "the vCPUs to trap again")
        assert b.status(migration.id).lending.lent_bytes == 512 * KiB
        migration.assert_moves()


def test_a_scan_borrows_more_and_more_and_has_bulk_go_ahead_of_it(rig, a, b):
    scan = {**REWRITER, "phase": "after_switchover"}
    with staged(rig, a, b, spec("16MiB", groups=[scan], lend_pages=True), passes=0) as migration:
        migration.reach("postcopy").relay.hold(bulk)
        wait_until(lambda: migration.relay.answered(Prefetch), "a page to be prefetched")
        wait_until(
            lambda: any(f.blocks.bit_count() > 32 for f in migration.relay.answered(Borrow)),
            "the scan to borrow much at once",
        )
        migration.assert_moves()


def test_a_vmm_that_does_not_allow_it_is_refused_and_the_vm_stays(rig, a, b):
    vm = rig.vm(spec(), flags=["--untracked-writes"])
    leaving, _ = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b, lend_pages=True)
    migration = a.wait(vm.name)
    assert migration.outcome == "failed" and "does not allow page lending" in migration.reason
    assert_runs_on(leaving)


@pytest.mark.heavy  # A sanitizer needs the usual layout.
@pytest.mark.parametrize("address_space", ["unlimited", "limited"])
def test_nothing_is_lent_to_a_vmm_whose_mappings_get_the_lowest_gap(rig, a, b, address_space):
    b.wrapper = ["setarch", "--addr-compat-layout"]
    vm = rig.vm(spec())
    need_hugetlb(vm)
    leaving, arriving = vm.boot(a), vm.expect(b)
    if address_space == "limited":  # To one trial mapping, of a little over 1 GiB.
        pid = arriving.process.pid
        limit = int(Path(f"/proc/{pid}/statm").read_text().split()[0]) * 4 * KiB + 1800 * MiB
        resource.prlimit(pid, resource.RLIMIT_AS, (limit, limit))
    a.migrate(vm.name, b, lend_pages=True)
    migration = a.wait(vm.name)
    assert migration.outcome == "failed" and "the kernel's usual layout" in migration.reason
    assert_runs_on(leaving)


@pytest.mark.parametrize("side", ["a", "b", "ab"])
def test_it_survives_a_kill_at_every_point(rig, a, b, side):
    hosts = [dict(a=a, b=b)[name] for name in side]
    with staged(rig, a, b) as migration:
        for point in POINTS:
            migration.reach(point)
            for host in hosts:
                host.kill()
            for host in hosts:
                restart(host)
        migration.assert_moves()


@pytest.mark.parametrize("blow", ["kill a", "kill b", "cut"])
def test_writes_to_lent_pages_survive(rig, a, b, blow):
    with staged(rig, a, b, passes=0) as migration:
        run_on_lent_pages(migration)
        if blow == "cut":
            migration.relay.cut()
        else:
            host = a if blow == "kill a" else b
            host.kill()
            restart(host)
        before = migration.arriving.report()["ops_done"]
        wait_until(lambda: migration.arriving.report()["ops_done"] > before + 50, "more loans")
        migration.assert_moves()


def test_kills_while_pages_are_being_taken_back_lose_no_write(rig, a, b):
    link = slow_link(rig, a, b, gbit=0.5)
    vm = huge(rig, BUSY)
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, link, 0, lend_pages=True)
    arriving.wait("resumed")
    for eighths in range(7, 0, -1):
        left = vm.memory * eighths // 8
        wait_until(lambda: b.status(vm.name).remaining_bytes <= left, "more pages to arrive")
        b.kill()
        restart(b)
    assert_moved(vm, a, b, leaving, arriving)


@pytest.mark.parametrize("point", BEFORE_HANDOVER)
def test_a_cancel_leaves_the_vm_at_the_source(rig, a, b, point):
    with staged(rig, a, b) as migration:
        migration.reach(point)
        a.cancel(migration.id)
        migration.assert_stays("cancelled")
        assert migration.arriving.ending() == "discarded"
