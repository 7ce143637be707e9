"""Clean memory is told of, settled and opened in ranges, and none of them is off by a block."""

import re
from pathlib import Path

import pytest
from rig import wait_until
from rig.units import MiB
from support import QUERIES, assert_moved, need_hugetlb, spec, wire
from support.relay import nothing
from support.staging import restart
from support.transfer.dirty_log import LOG, Precopy, await_hold, kept_blocks
from support.wire import Chunk, CleanRange, Patches, Stage, Status

MEMORY, PAGE = 64 * MiB, 2 * MiB
# Each has one block written: the first or the last of its page, next to a clean one.
DIRTY = {0: 0, 9: PAGE - 4096, 10: 0, 20: 4096, 31: PAGE - 4096}


def final_data(frame):
    return isinstance(frame, (Chunk, Patches)) and frame.final


def trapping_bytes(guest):
    """How much of the VM's memory is still registered with its userfaultfd."""
    smaps = Path(f"/proc/{guest.process.pid}/smaps").read_text()
    mappings = re.findall(r"^Size: +(\d+) kB.*?^VmFlags:([^\n]*)", smaps, re.M | re.S)
    return sum(int(kib) << 10 for kib, flags in mappings if "ui" in flags.split())


def pause_with_a_few_blocks_written(rig, a, b, relay):
    readers = {**QUERIES, "phase": "after_switchover"}
    move = Precopy(rig, a, b, relay, spec("64MiB", "2MiB", [readers], **LOG))
    need_hugetlb(move.vm)
    await_hold(move.leaving, "pause", move.switch_over)
    for page, offset in DIRTY.items():
        move.leaving.ask("refill", offset=page * PAGE + offset, block=True)
    return move


def claiming_that_the_rest_is_delivered(frame):
    is_status = isinstance(frame, Status)
    return wire.encode(frame._replace(rest_is_delivered=True) if is_status else frame)


def open_all_but_the_written_pages(rig, a, b, relay):
    """A restarted agent does not know what the last has mapped, and so opens every sealed run."""
    move = pause_with_a_few_blocks_written(rig, a, b, relay)
    relay.encode = claiming_that_the_rest_is_delivered
    relay.hold(final_data, "bulk")
    relay.let_hear(destination=Stage.PAUSED)
    move.leaving.release()
    b.wait(move.id, lambda now: 0 < now.remaining_bytes < PAGE and now.phase == "handover")
    wait_until(lambda: relay.source_stage == Stage.HANDED_OVER, "the source to hand over")
    b.kill()
    relay.hold(final_data)
    restart(b)
    relay.let_hear(destination=Stage.LOST)
    move.arriving.wait("resumed")
    assert trapping_bytes(move.arriving) == len(DIRTY) * PAGE
    return move


@pytest.mark.parametrize("victim", ["nobody", "source", "destination"])
def test_only_sealed_pages_are_opened_and_the_rest_still_arrive(rig, a, b, relay, victim):
    move = open_all_but_the_written_pages(rig, a, b, relay)
    b.wait(move.id, lambda now: now.waiting_vcpus > 0)
    if host := {"source": a, "destination": b}.get(victim):
        host.kill()
        restart(host)
    relay.hold(nothing)
    assert_moved(move.vm, a, b, move.leaving, move.arriving)


def test_one_frame_tells_of_all_but_the_written_blocks(rig, a, b, relay):
    move = pause_with_a_few_blocks_written(rig, a, b, relay)
    move.leaving.release()
    move.assert_moves()
    assert len({frame.exceptions for frame in relay.delivered(CleanRange)}) == 1
    assert kept_blocks(relay) == MEMORY // 4096 - len(DIRTY)
