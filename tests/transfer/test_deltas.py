"""Blocks that have changed in part travel as patches, and whatever befalls those, none is wrong."""

import random
import time

import pytest
from fake_vmm import FakeVmm
from rig import wait_until
from support import ENDLESS, QUERIES, REWRITER, assert_moved, spec
from support.handover.last_word import stall
from support.staging import Staged, restart
from support.wire import BLOCK, Chunk, Mismatch, Patches, TagReply, TagRequest

ROW_UPDATES = {**QUERIES, "record": "256B", "touches": 8}
TAGS = {"kept": {}, "asked": {"migration.tag_memory": "0B"}}


def rows(page_size="2MiB", **more):
    return spec("16MiB", page_size, (ROW_UPDATES,), **more)


@pytest.fixture(params=TAGS)
def a(rig, request):
    return rig.host("a", TAGS[request.param])


class Precopy:
    """A migration that goes on with precopy until it is told."""

    def __init__(self, rig, a, b, relay, vm_spec, is_halted=False):
        self.a, self.b, self.relay, self.vm = a, b, relay, rig.vm(vm_spec)
        self.leaving, self.arriving = self.vm.boot(a), self.vm.expect(b)
        self.leaving.ask("start")
        if is_halted:
            self.leaving.verify()
        self.id = a.migrate(self.vm.name, relay, ENDLESS).id

    def await_patches(self):
        before = len(self.relay.delivered(Patches))
        wait_until(lambda: len(self.relay.delivered(Patches)) > before + 8, "patches")

    def assert_moves(self):
        self.a.switch_over(self.id)
        assert_moved(self.vm, self.a, self.b, self.leaving, self.arriving)


def count_pieces(patches):
    return len(patches.updates) // 32


def count_blocks(patches):
    return sum(mask.bit_count() for mask in memoryview(patches.updates).cast("Q")[2::4])


@pytest.mark.parametrize("page_size", ["4KiB", "2MiB"])
@pytest.mark.parametrize("dirty_log", [False, True])
def test_row_updates_travel_as_patches(rig, a, b, relay, page_size, dirty_log):
    precopy = Precopy(rig, a, b, relay, rows(page_size, dirty_log=dirty_log))
    precopy.await_patches()
    precopy.assert_moves()
    frames = relay.delivered(Patches)
    assert sum(frame.size for frame in frames) < sum(map(count_blocks, frames)) * BLOCK * 7 / 8
    assert bool(relay.delivered(TagRequest)) == ("migration.tag_memory" in a.config)


def test_rows_that_shift_within_their_blocks_are_not_sent_again(a, b, relay):
    blocks, draw = 512, random.Random(1)
    leaving = FakeVmm(draw.randbytes(blocks * BLOCK))
    arriving = FakeVmm(bytes(leaving.size), incoming=True)
    assert leaving.attach(a) and arriving.attach(b)
    a.migrate("fake", relay, ENDLESS)

    # Tags that are asked for may come late, so this goes on until some frame has had them.
    def shift_and_look():
        at = draw.randrange(blocks) * BLOCK
        leaving.mapping[at : at + BLOCK] = (
            draw.randbytes(200) + leaving.mapping[at : at + BLOCK - 200]
        )
        return len(moved) > 8

    def note_moves(frame, payload):
        if isinstance(frame, Patches) and any(payload[2:4]):
            moved.append(frame)
        return payload

    moved = []
    relay.mangle = note_moves
    wait_until(shift_and_look, "patches that move slices")
    a.switch_over("fake")
    assert a.wait("fake").outcome == "completed"
    assert arriving.read() == leaving.read()
    assert len(relay.answered(Mismatch)) < len(moved)


def test_data_that_is_all_new_travels_whole(a, b, relay):
    size, draw = 4096 * BLOCK, random.Random(1)
    leaving, arriving = FakeVmm(draw.randbytes(size)), FakeVmm(bytes(size), incoming=True)
    assert leaving.attach(a) and arriving.attach(b)
    a.migrate("fake", relay, ENDLESS)

    def await_copy():
        wait_until(lambda: arriving.read() == leaving.read(), "all to be sent", every=0.05)

    await_copy()
    while len(relay.delivered(Chunk)) <= 500:
        data = draw.randbytes(size)
        stall(a)  # A block that it read half written would rightly be patched.
        leaving.mapping[:size] = data
        a.resume()
        await_copy()
    a.switch_over("fake")
    assert a.wait("fake").outcome == "completed"
    assert arriving.read() == leaving.read()
    # A batch without data has that frame too, to tell of its clean blocks.
    assert not any(frame.size or count_blocks(frame) for frame in relay.delivered(Patches))


@pytest.mark.parametrize("writer", [REWRITER, QUERIES], ids=["dense", "scattered"])
def test_so_does_all_new_data_that_a_dirty_log_tells_of(rig, a, b, relay, writer):
    vm_spec = spec("16MiB", groups=[writer], dirty_log=True)
    precopy = Precopy(rig, a, b, relay, vm_spec, is_halted=True)

    def await_copy():
        passes = a.status(precopy.id).passes
        a.wait(precopy.id, lambda now: now.passes > passes + 2 and not now.remaining_bytes)

    def pieces():
        batched = sum(count_pieces(frame) for frame in relay.delivered(Patches) if frame.size)
        return len(relay.delivered(Chunk)) + batched

    await_copy()
    while pieces() <= 500:
        stall(a)
        precopy.leaving.verify(resume=True)
        time.sleep(0.1)  # The guest writes.
        precopy.leaving.verify()
        a.resume()
        await_copy()
    assert a.status(precopy.id).tracking == "log"
    frames = [frame for frame in relay.delivered(Patches) if frame.size or count_blocks(frame)]
    assert writer is QUERIES or not frames
    # Only many small pieces share a frame, in which each block is a patch with all of its slices.
    for frame in frames:
        assert count_pieces(frame) >= 4 and count_blocks(frame) <= 16 * count_pieces(frame)
        assert frame.size == (BLOCK + 84) * count_blocks(frame)
    precopy.leaving.verify(resume=True)
    precopy.assert_moves()


def test_a_block_that_its_patch_does_not_make_right_is_sent_whole(rig, a, b, relay):
    # A frame this short has no whole block, so its last byte is one that the fingerprint covers.
    def spoil(frame, payload):
        is_partial = isinstance(frame, Patches) and 0 < frame.size < BLOCK
        return payload[:-1] + bytes([payload[-1] ^ 1]) if is_partial else payload

    relay.mangle = spoil
    slow_rows = {**ROW_UPDATES, "vcpus": 1, "touches": 1}
    precopy = Precopy(rig, a, b, relay, spec("16MiB", groups=[slow_rows], dirty_log=True))
    wait_until(lambda: len(relay.answered(Mismatch)) > 8, "blocks to be refused")
    precopy.assert_moves()


@pytest.mark.parametrize("a", ["asked"], indirect=True)
@pytest.mark.parametrize("fault", ["wrong", "lost"])
def test_tags_that_are_wrong_or_never_come_cost_only_bytes(rig, a, b, relay, fault):
    encode, spoilt = relay.encode, []

    def spoil(frame):
        if not isinstance(frame, TagReply):
            return encode(frame)
        spoilt.append(frame)
        return encode(frame._replace(tags=frame.tags[::-1])) if fault == "wrong" else b""

    relay.encode = spoil
    precopy = Precopy(rig, a, b, relay, rows(dirty_log=True))
    wait_until(lambda: len(spoilt) > 3, "answers")
    precopy.assert_moves()


@pytest.mark.parametrize("mishap", ["cut", "source", "destination"])
def test_patches_in_precopy_survive_cuts_and_killed_agents(rig, a, b, relay, mishap):
    precopy = Precopy(rig, a, b, relay, rows(dirty_log=True))
    for _ in range(3):
        precopy.await_patches()
        if mishap == "cut":
            relay.cut()
        else:
            host = a if mishap == "source" else b
            host.kill()
            restart(host)
    precopy.assert_moves()


@pytest.mark.parametrize("a", ["kept"], indirect=True)
@pytest.mark.parametrize("mishap", ["nothing", "cut", "source", "destination"])
def test_faults_are_served_by_patches(rig, a, b, mishap):
    with Staged(rig, a, b, spec("64MiB", groups=(ROW_UPDATES,))) as staged:
        staged.reach("postcopy").relay.wait_for_held()
        if mishap == "cut":
            staged.relay.cut()
        elif mishap != "nothing":
            host = a if mishap == "source" else b
            host.kill()
            restart(host)
        staged.assert_moves()
        # Tags die with the source's agent.
        assert mishap == "source" or any(f.final for f in staged.relay.delivered(Patches))
