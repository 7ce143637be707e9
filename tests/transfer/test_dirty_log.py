"""A VMM's dirty log saves comparing, and whatever goes wrong with it, no stale byte arrives."""

import pytest
from rig import wait_until
from rig.units import SMALL_PAGE, MiB
from support import (
    ENDLESS,
    QUERIES,
    REWRITER,
    assert_moved,
    assert_runs_on,
    need_hugetlb,
    slow_link,
    spec,
)
from support.known import known_issue, the_known_issue
from support.relay import Relay, final_memory
from support.staging import BEFORE_HANDOVER, POINTS, STORM, Staged, restart
from support.transfer.dirty_log import LOG, Precopy, await_hold, kept_blocks, logged
from support.wire import CHUNK, Chunk, CleanRange, Patches

PAGE_SIZES = ["4KiB", "2MiB"]
# No vCPU of logged() writes here, so nothing makes up for a write that the mover loses.
QUIET = 12 * MiB


def delivered_blocks(relay, offset):
    """How many different blocks from that offset on have reached the destination."""
    masks = {}
    for frame in relay.delivered(Chunk):
        masks[frame.chunk] = masks.get(frame.chunk, 0) | frame.blocks
    return sum(mask.bit_count() for chunk, mask in masks.items() if chunk * CHUNK >= offset)


def brings_the_quiet_chunk(frame):
    """It may share a frame with the small pieces that the guest has written."""
    if isinstance(frame, Patches):
        return QUIET // CHUNK in memoryview(frame.updates).cast("Q")[::4]
    return isinstance(frame, Chunk) and frame.chunk == QUIET // CHUNK


def is_logging(guest):
    return guest.report()["dirty_log"]["on"]


@pytest.mark.parametrize(
    "memory, page_size",
    [("16MiB", "4KiB"), ("16MiB", "2MiB"), pytest.param("1GiB", "1GiB", marks=pytest.mark.heavy)],
)
def test_only_the_written_blocks_are_compared_after_the_pause(rig, a, b, relay, memory, page_size):
    # They write a 32nd of memory, and some of every huge page.
    writers = [{**QUERIES, "vcpus": 1, "range": [n / 8, n / 8 + 1 / 256]} for n in range(8)]
    vm = rig.vm(spec(memory, page_size, writers, **LOG))
    if page_size != "4KiB":
        need_hugetlb(vm)
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, relay, precopy_passes=2)
    assert_moved(vm, a, b, leaving, arriving)
    assert kept_blocks(relay) >= vm.memory // SMALL_PAGE * 31 // 32
    assert (a.status(vm.name).tracking, a.status(vm.name).tracking_note) == ("log", "")
    assert "the VMM's dirty log" in a.cli("status", vm.name).stdout
    assert leaving.wait("log_stopped")["at_ns"] < leaving.wait("ended")["at_ns"]


@pytest.mark.parametrize("flags", [[], ["--untracked-writes"]], ids=["tracked", "untracked"])
def test_a_vm_that_writes_flat_out_moves_again_and_again(rig, a, b, flags):
    groups = [dict(vcpus=2, record="256B", write_fraction=0.9), REWRITER]
    regions = ["--regions", "134MiB:2MiB,12KiB:4KiB,2MiB:2MiB,8MiB:4KiB"]
    vm = rig.vm(spec("144MiB", groups=groups, **LOG), flags=regions + flags)
    leaving = vm.boot(a)
    for source, destination, passes, verify in [(a, b, 3, 0), (b, a, 3, 1), (a, b, None, 0)]:
        arriving = vm.expect(destination, "--load-touches", "16")
        started = source.migrate(vm.name, destination, passes, verify=verify)
        assert_moved(vm, source, destination, leaving, arriving)
        status = source.status(started.id)
        assert (status.tracking, status.missed_blocks) == ("log", 0)
        leaving = arriving


def test_pure_postcopy_leaves_the_log_off(rig, a, b):
    vm = rig.vm(logged())
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b, precopy_passes=0)
    assert_moved(vm, a, b, leaving, arriving)
    assert not leaving.events("log_started")


@pytest.mark.parametrize(
    "then, tracking",
    [("starts", "log"), ("fails", "comparing"), ("is overtaken", "comparing")],
)
def test_writes_of_a_first_pass_without_the_log_arrive(rig, b, then, tracking, request):
    # However quick the first pass is, it counts as long, and is too long for a blackout.
    a = rig.host("a", {"migration.long_first_pass": "0s", "migration.max_blackout": "0s"})
    vm = rig.vm(logged("2MiB"))
    need_hugetlb(vm)
    leaving, arriving = vm.boot(a), vm.expect(b)
    relay = Relay(a, b)
    request.addfinalizer(relay.close)
    await_hold(leaving, "start_log", lambda: a.migrate(vm.name, relay))
    # A slow first pass sets the rewritten half aside, but the quiet one must be there to go stale.
    assert a.status(vm.name).passes == 1
    assert delivered_blocks(relay, vm.memory // 2) == vm.memory // 2 // SMALL_PAGE
    leaving.ask("refill", offset=QUIET)
    if then == "is overtaken":
        a.switch_over(vm.name)
        a.wait(vm.name, lambda now: now.phase == "handover")
    if then == "fails":
        leaving.ask("on", point="start_log", action="fail")
    leaving.ask("release", fail=then == "fails")
    assert_moved(vm, a, b, leaving, arriving)
    assert a.status(vm.name).tracking == tracking


@pytest.mark.parametrize("page_size", PAGE_SIZES)
def test_holes_that_are_punched_and_filled_in_precopy_arrive(rig, a, b, relay, page_size):
    move = Precopy(rig, a, b, relay, logged(page_size))
    for offset in (QUIET, QUIET + 2 * MiB):
        move.leaving.ask("punch", offset=offset)
    move.make_passes()
    await_hold(move.leaving, "pause", move.switch_over)
    move.leaving.ask("refill", offset=QUIET)
    move.leaving.ask("punch", offset=QUIET - 2 * MiB)
    move.leaving.release()
    assert move.assert_moves().tracking == "log"


@pytest.mark.parametrize("page_size", PAGE_SIZES)
def test_without_its_log_a_vm_is_tracked_by_pages(rig, a, b, relay, page_size):
    vm = rig.vm(logged(page_size))
    # A VM that has just arrived has few of its pages mapped.
    first, leaving = vm.boot(b), vm.expect(a, "--on", "start_log=fail")
    b.migrate(vm.name, a)
    assert (b.wait(vm.name).outcome, leaving.ending()) == ("completed", "arrived")
    assert first.process.wait() == 0

    arriving = vm.expect(b)
    a.migrate(vm.name, relay, ENDLESS)
    a.wait(vm.name, lambda now: now.passes >= 3)
    leaving.ask("refill", offset=QUIET)
    a.switch_over(vm.name)
    assert_moved(vm, a, b, leaving, arriving)
    status = a.status(vm.name)
    assert status.tracking == "pages" and "could not turn its dirty log on" in status.tracking_note
    assert kept_blocks(relay) >= 6 * MiB // SMALL_PAGE


@pytest.mark.parametrize("page_size", PAGE_SIZES)
@pytest.mark.parametrize("admit", ["at_once", "after_pause"])
def test_a_log_that_may_have_missed_a_write_vouches_for_nothing(rig, a, b, relay, admit, page_size):
    move = Precopy(rig, a, b, relay, logged(page_size))
    move.leaving.ask("on", point="start_log", action="fail")
    move.leaving.ask("miss", offset=QUIET, admit=admit)
    assert (move.make_passes().tracking == "log") == (admit == "after_pause")
    assert is_logging(move.leaving) == (admit == "after_pause")
    move.switch_over()
    status = move.assert_moves()
    why = "may have missed a write" if admit == "after_pause" else "could not turn its dirty log on"
    assert status.tracking == "comparing" and why in status.tracking_note
    assert why in a.cli("status", move.id).stdout
    assert kept_blocks(relay) == 0


@pytest.mark.parametrize("page_size", PAGE_SIZES)
@pytest.mark.parametrize("refuses", [False, True], ids=["at once", "after refusals"])
def test_a_failed_log_starts_again_and_vouches_for_nothing_from_before(
    rig, a, b, relay, refuses, page_size
):
    move = Precopy(rig, a, b, relay, logged(page_size))
    guest = move.leaving
    for starts, offset in enumerate([QUIET, QUIET + 2 * MiB], 2):
        guest.ask("on", point="start_log", action="fail" if refuses else "none")
        guest.ask("miss", offset=offset, admit="at_once")
        if refuses:
            a.wait(move.id, lambda now: "could not turn its dirty log on" in now.tracking_note)
            guest.ask("refill", offset=offset - 4 * MiB)
            guest.ask("on", point="start_log", action="none")
        guest.wait("log_started", starts)
        move.make_passes()
    move.switch_over()
    status = move.assert_moves()
    assert (status.tracking, status.tracking_note) == ("log", "")
    assert kept_blocks(relay) >= 6 * MiB // SMALL_PAGE


def test_a_cap_that_is_lifted_in_a_first_pass_without_the_log_loses_no_write(rig, a, b):
    # Scans run ahead of the link, so it takes a VM this large to leave some behind and have more.
    vm = rig.vm(spec("512MiB", "2MiB", [{**QUERIES, "range": [0.9, 1]}], **LOG))
    need_hugetlb(vm)
    leaving, arriving = vm.boot(a), vm.expect(b)
    flags = [*b.endpoint.cli_flags(), "--max-rate", "10Mbit", "--detach"]
    assert a.cli("migrate", vm.name, *flags).returncode == 0
    a.wait(vm.name, lambda now: now.transferred_bytes > MiB)
    leaving.ask("refill", offset=0)
    assert a.cli("max-rate", "none", vm.name).returncode == 0
    assert_moved(vm, a, b, leaving, arriving)


def test_a_write_that_is_missed_in_silence_arrives_stale(rig, a, b, relay):
    """This is what the other tests would see if the mover trusted a log that it must not."""
    move = Precopy(rig, a, b, relay, logged())
    move.leaving.ask("miss", offset=QUIET, admit="never")
    move.switch_over()
    assert move.arriving.ending() == "arrived"
    assert move.arriving.verify()["bad_units"] == 1


@known_issue("memory that the log calls clean is read again only once the move has completed")
def test_a_write_that_the_log_misses_early_in_precopy_arrives(rig, a, b, relay):
    move = Precopy(rig, a, b, relay, logged())
    move.leaving.ask("miss", offset=QUIET, admit="never")
    move.make_passes()
    move.switch_over()
    assert move.arriving.ending() == "arrived"
    bad_units = move.arriving.verify()["bad_units"]
    with the_known_issue():
        assert bad_units == 0


@pytest.mark.parametrize("page_size", PAGE_SIZES)
@pytest.mark.parametrize("missed", [0, 3])
def test_verify_delivers_and_counts_what_the_log_missed(rig, a, b, relay, missed, page_size):
    move = Precopy(rig, a, b, relay, logged(page_size), verify=True)
    for offset in [QUIET, QUIET + SMALL_PAGE, 16 * MiB - SMALL_PAGE][:missed]:
        move.leaving.ask("miss", offset=offset, admit="never")
    move.make_passes()
    move.switch_over()
    status = move.assert_moves()
    assert (status.tracking, status.missed_blocks) == ("log", missed)
    assert ("MISSED 3 BLOCKS" if missed else "missed no block") in a.cli("status", move.id).stdout


def test_verify_counts_a_missed_block_that_the_destination_reads_while_loading(rig, a, b, relay):
    move = Precopy(rig, a, b, relay, logged(), verify=True, flags=["--load-touches", "4"])
    move.leaving.ask("miss", offset=QUIET, admit="never")
    await_hold(move.leaving, "pause", move.switch_over)
    move.leaving.ask("on", point="collect", action="200ms")
    move.leaving.release()
    status = move.assert_moves()
    assert (status.tracking, status.missed_blocks) == ("log", 1)


@pytest.mark.parametrize("paused", [False, True], ids=["precopy", "paused"])
@pytest.mark.parametrize("bits_with", ["log", "library", "agent"])
def test_an_agent_that_dies_with_collected_bits_loses_no_write(rig, a, b, relay, bits_with, paused):
    move = Precopy(rig, a, b, relay, logged())
    guest = move.leaving
    await_hold(guest, *(("pause", move.switch_over) if paused else ("collect",)))
    guest.ask("refill", offset=QUIET)
    if paused:
        await_hold(guest, "collect", guest.release)
    if bits_with == "library":
        await_hold(guest, "collected", guest.release)
    if bits_with == "agent":
        relay.hold(brings_the_quiet_chunk)
        guest.release()
        relay.wait_for_held((Chunk, Patches))

    a.kill()
    relay.cut()
    relay.release()
    if bits_with != "agent":
        guest.release()
    wait_until(lambda: not is_logging(guest), "the log to be turned off")
    restart(a)
    if not paused:
        move.make_passes()
        move.switch_over()
    # An agent that starts after the pause does not speak for the tracking of the last one.
    assert move.assert_moves().tracking == (None if paused else "log")


@pytest.mark.parametrize("page_size", PAGE_SIZES)
def test_writes_while_there_is_no_agent_and_no_log_arrive(rig, a, b, relay, page_size):
    move = Precopy(rig, a, b, relay, logged(page_size))
    assert is_logging(move.leaving)
    a.kill()
    wait_until(lambda: not is_logging(move.leaving), "the log to be turned off")
    move.leaving.ask("refill", offset=QUIET)
    # The next agent pauses the VM before it has looked at any block.
    await_hold(move.leaving, "log_started", lambda: restart(a))
    move.switch_over()
    move.leaving.release()
    move.assert_moves()


@pytest.mark.parametrize("page_size", PAGE_SIZES)
@pytest.mark.parametrize("harm", ["kill a", "kill b", "cut"])
def test_one_migration_survives_harm_at_every_point(rig, a, b, harm, page_size):
    with Staged(rig, a, b, logged(page_size, groups=(QUERIES, STORM)), passes=2) as move:
        for point in POINTS:
            move.reach(point)
            if harm == "cut":
                move.relay.cut()
            else:
                host = a if harm == "kill a" else b
                host.kill()
                restart(host)
        move.assert_moves()
        assert move.leaving.events("log_started")


@pytest.mark.parametrize("page_size", PAGE_SIZES)
def test_blocks_and_news_that_are_lost_in_a_cut_go_again(rig, a, b, relay, page_size):
    move = Precopy(rig, a, b, relay, logged(page_size))
    relay.hold(brings_the_quiet_chunk)
    move.leaving.ask("refill", offset=QUIET)
    relay.wait_for_held((Chunk, Patches))
    relay.cut()
    relay.hold(final_memory)
    move.switch_over()
    relay.wait_for_held(CleanRange)
    relay.cut()
    relay.release()
    assert move.assert_moves().tracking == "log"


@pytest.mark.parametrize("point", BEFORE_HANDOVER[1:])
def test_a_cancel_turns_the_log_off_and_the_next_move_starts_it_anew(rig, a, b, point):
    with Staged(rig, a, b, logged()) as move:
        move.reach(point)
        assert is_logging(move.leaving) and not move.tracks_writes()
        a.cancel(move.id)
        move.assert_stays("cancelled")
        assert not is_logging(move.leaving)
        b.wait(move.id)
    move.arriving.process.kill()
    wait_until(lambda: not b.vms(), "the first VMM to be gone")
    arriving = move.vm.expect(b)
    a.migrate(move.vm.name, b, precopy_passes=1)
    assert_moved(move.vm, a, b, move.leaving, arriving)
    assert len(move.leaving.events("log_started")) == 2


@pytest.mark.parametrize("point, ending", [("loaded", "stayed"), ("postcopy", "discarded")])
def test_the_log_is_off_before_the_vmm_hears_that_a_move_has_failed(rig, a, b, point, ending):
    with Staged(rig, a, b, logged(groups=(QUERIES, STORM))) as move:
        move.reach(point).arriving.process.kill()
        b.wait(move.id, lambda now: now.outcome or now.kept_in)
        move.go_on()
        assert move.leaving.ending() == ending
        assert move.leaving.wait("log_stopped")["at_ns"] < move.leaving.wait("ended")["at_ns"]


def test_a_collect_that_hangs_in_precopy_is_named_and_can_be_cancelled(rig, a, b, relay):
    move = Precopy(rig, a, b, relay, logged())
    await_hold(move.leaving, "collect")
    a.wait(move.id, lambda now: "to hand in its dirty log" in now.waiting_for)
    assert_runs_on(move.leaving)
    a.cancel(move.id)
    assert a.wait(move.id).outcome == "cancelled"
    move.leaving.release()
    assert move.leaving.ending() == "stayed"
    assert not is_logging(move.leaving)


def test_the_bits_of_a_collect_that_the_switchover_overtakes_are_kept(rig, a, b, relay):
    move = Precopy(rig, a, b, relay, logged())
    await_hold(move.leaving, "collect")
    move.leaving.ask("refill", offset=QUIET)
    await_hold(move.leaving, "collected", move.leaving.release)
    move.switch_over()
    a.wait(move.id, lambda now: now.phase == "handover")
    move.leaving.release()
    assert move.assert_moves().tracking == "log"


@pytest.mark.parametrize("fate", ["hangs", "dies"])
@pytest.mark.parametrize("point", ["collect", "collected"])
def test_a_vm_arrives_though_its_log_is_never_handed_in(rig, a, b, relay, point, fate):
    move = Precopy(rig, a, b, relay, logged())
    await_hold(move.leaving, "pause", move.switch_over)
    move.leaving.ask("refill", offset=QUIET)
    await_hold(move.leaving, point, move.leaving.release)
    if fate == "dies":
        move.leaving.process.kill()
    assert move.arriving.ending() == "arrived"
    assert_runs_on(move.arriving)
    status = a.wait(move.id)
    assert (status.outcome, status.tracking) == ("completed", "comparing")
    assert "did not hand in its dirty log" in status.tracking_note


@pytest.mark.parametrize("verify", [False, True], ids=["trusting", "verifying"])
def test_pages_are_lent_to_a_logged_vm(rig, a, b, verify):
    link = slow_link(rig, a, b, gbit=0.5)
    groups = [dict(vcpus=4, record="8KiB", write_fraction=0.5, ops_per_s=5000)]
    vm = rig.vm(spec("32MiB", groups=groups, lend_pages=True, **LOG))
    need_hugetlb(vm)
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, link, precopy_passes=1, lend_pages=True, verify=verify)
    assert_moved(vm, a, b, leaving, arriving)
    status = a.status(vm.name)
    assert (status.tracking, status.missed_blocks) == ("log", 0)
    assert status.lending.peak_bytes > 0


def test_a_log_that_failed_to_start_is_started_again(rig, a, b):
    vm = rig.vm(spec("32MiB", dirty_log=True))
    leaving, arriving = vm.boot(a), vm.expect(b)
    leaving.ask("start")
    leaving.hold("start_log")
    a.migrate(vm.name, b, ENDLESS)
    leaving.wait("held")
    leaving.ask("on", point="start_log", action="none")
    leaving.ask("release", fail=True)
    assert leaving.await_event("log_started", timeout=25), a.cli("status", vm.name).stdout
    a.switch_over(vm.name)
    assert_moved(vm, a, b, leaving, arriving)
