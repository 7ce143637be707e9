"""A hostile peer reads and writes nothing, and ends only its own connections."""

import contextlib
import random
import struct

import pytest
from rig import wait_until
from support import assert_runs_on, move, wire
from support.hostile import CHUNKS, NEVER_LAUNCHES, PAGES, fake_destination
from support.staging import SMALL, SMALL_STORM, Staged
from support.wire import (
    CHUNK,
    Ack,
    Chunk,
    CleanRange,
    Lane,
    Reject,
    Request,
    Stage,
    StatePart,
    Status,
)

pytestmark = pytest.mark.usefixtures("posing_as_a_peer")


def poison():
    """Frames that would fill a SMALL VM with garbage, for good."""
    for chunk in range(CHUNKS):
        yield wire.encode(Chunk(10**9 + chunk, chunk, final=True)) + b"\xa5" * CHUNK


def assert_undisturbed(staged):
    staged.reach("postcopy")
    assert staged.a.status(staged.id).reconnects == 0
    staged.assert_moves()


# Certificates.


def test_only_the_source_of_a_migration_can_join_it(rig, a, b):
    with Staged(rig, a, b, SMALL_STORM) as staged:
        staged.reach("postcopy")
        hello = wire.hello_for(staged.vm, b.status(staged.id))
        other_host = rig.certificate("c")
        impostors = {
            "no certificate": (None, hello),
            "another authority": (rig.certificate("a", authority="other"), hello),
            "another host": (other_host, hello),
            "another host, anew": (other_host, hello._replace(attempt=0, may_begin=True)),
            "another host, as an heir": (other_host, hello._replace(epoch=99)),
            "another migration": (a.config, hello._replace(id=hello.id ^ 1)),
            "another attempt": (a.config, hello._replace(attempt=hello.attempt ^ 2)),
            "a dead agent": (a.config, hello._replace(epoch=0)),
        }
        for who, (certificate, greeting) in impostors.items():
            for host in (a, b):
                lane = Lane.dial(host, certificate, greeting)
                lane.send(Status(Stage.CANCELLED), Request(0), *poison())
                assert all(isinstance(frame, Reject) for frame in lane.drain()), who
        assert_undisturbed(staged)


def test_a_new_migration_cannot_write_into_the_vmm_of_another(rig, a, b):
    with Staged(rig, a, b) as staged:
        staged.reach("precopy")

        def is_told_that_it_failed():
            # A migration may end before its first lane is served. Like a source, we then ask again.
            lane = Lane.dial(b, rig.certificate("c"), wire.hello_for(staged.vm, id=7))
            lane.send(*poison())
            stages = set()
            with lane.socket:
                for frame in iter(lane.receive, None):
                    stages.add(frame.stage)
                    if frame.stage == Stage.FAILED:
                        lane.send(*poison())
            assert stages <= {Stage.PREPARING, Stage.FAILED}
            return Stage.FAILED in stages

        wait_until(is_told_that_it_failed, "the intruder's migration to fail")
        assert_undisturbed(staged)


@pytest.mark.parametrize("name, authority", [("c", "ca"), ("b", "other")])
def test_a_source_sends_nothing_to_an_impostor(rig, a, name, authority):
    vm = rig.vm(SMALL)
    guest = vm.boot(a)
    with fake_destination() as (server, endpoint):
        a.migrate(vm.name, endpoint, precopy_passes=0)
        server.settimeout(0.01)

        def is_refused():
            with contextlib.suppress(OSError):
                lane = Lane(server.accept()[0], rig.certificate(name, authority), server=True)
                lane.send(Status(Stage.COPYING, attempt=1), Request(0))
                assert lane.drain() == []
            return a.status(vm.name).outcome

        assert wait_until(is_refused, "the source to give up") == "failed"
    assert "certificate" in a.status(vm.name).reason
    assert_runs_on(guest)


# Frames.


def flip(data, at):
    return data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :]


def number_of(kind):
    return wire.TYPES.index(kind)


MALFORMED = {
    "noise": random.Random(1).randbytes(100),
    "a damaged length": flip(wire.encode(Request(0)), 2),
    "a damaged body": flip(wire.encode(Status(Stage.COPYING)), 9),
    "an unknown type": wire.wrap(len(wire.TYPES), b""),
    "too long": wire.prefix(number_of(Status), 0xFFFF),
    "too short": wire.wrap(number_of(Chunk), bytes(7)),
    "an unknown stage": Status(Stage.LOST + 1),
    "an endless reason": Status(Stage.COPYING, reason=b"x" * 401),
    "a list longer than its frame": wire.wrap(
        number_of(CleanRange), struct.pack("<QQQH", 1, 0, 500, 500)
    ),
    "too many exceptions": CleanRange(
        1, 0, 4096, b"".join(struct.pack("<QQ", i, 0) for i in range(2049))
    ),
    "a retired type": wire.Retired(),
    "an empty range": CleanRange(1, 1, 1),
    "an exception outside its range": CleanRange(1, 0, 1, struct.pack("<QQ", 1, 0)),
    "no blocks": Chunk(1, 0, blocks=0, data=0),
    "data outside its blocks": Chunk(1, 0, blocks=1, data=3),
    "data that is zeros too": Chunk(1, 0, zeros=1),
    "a flag that is neither": Chunk(1, 0, final=2),
    "too much state": StatePart(1, wire.MAX_STATE + 1),
    "a part beyond its state": StatePart(1, CHUNK, CHUNK),
    "no waiters": Request(0, waiters=0),
    "a time before time": Ack(1, delay=-1),
    "a grant of nothing": Ack(1, grant=bytes(32)),
}


def wrong_for_a_destination(point, hello):
    frames = {
        "a chunk past the end": Chunk(1, CHUNKS, final=True),
        "a chunk far past the end": Chunk(1, 2**64 - 1, final=True),
        "a chunk whose offset wraps": Chunk(1, 2**46, final=True),
        "kept blocks past the end": CleanRange(1, CHUNKS - 1, CHUNKS + 1),
        "kept blocks that wrap": CleanRange(1, 2**64 - 1, 1),
        "a range past the end": CleanRange(1, 0, CHUNKS + 1),
        "a second hello": hello,
        "a debrief": wire.Debrief(),
        "a request": Request(0),
        "an acknowledgement": Ack(1),
        "a rejection": Reject(True, b"no"),
        "completion": Status(Stage.COMPLETED),
    }
    if point == "precopy":
        return frames | {"an early handover": Status(Stage.HANDED_OVER)}
    return frames | {stage.name: Status(stage) for stage in (Stage.CANCELLED, Stage.FAILED)}


def wrong_for_a_source(point, hello):
    frames = {
        "a request past the end": Request(PAGES),
        "a request far past the end": Request(2**64 - 1),
        "an acknowledgement of nothing": Ack(2**60),
        "a hello": hello,
        "a debrief": wire.Debrief(),
        "a chunk": Chunk(1, 0),
        "kept blocks": CleanRange(1, 0, 1),
        "state": StatePart(1, 10),
        "another attempt's promise": Status(Stage.CANCELLED, hello.attempt ^ 2),
        "a stage that only a source has": Status(Stage.PAUSING, hello.attempt),
    }
    stages = [Stage.CANCELLED, Stage.FAILED]
    if point == "precopy":
        frames["an early request"] = Request(0)
        stages = [Stage.PAUSED, Stage.HANDED_OVER, Stage.COMPLETED]
    return frames | {stage.name: Status(stage, hello.attempt) for stage in stages}


@pytest.mark.parametrize("point", ["precopy", "postcopy"])
def test_a_bad_frame_to_the_destination_ends_only_its_connection(rig, a, b, point):
    with Staged(rig, a, b) as staged:
        staged.reach(point)
        hello = wire.hello_for(staged.vm, b.status(staged.id))
        for what, frame in (MALFORMED | wrong_for_a_destination(point, hello)).items():
            lane = Lane.dial(b, a.config, hello)
            lane.expect(Status)
            # A lane that had let the frame pass would acknowledge this one.
            lane.send(frame, Chunk(2**62, 0, data=0))
            assert not any(isinstance(answer, Ack) for answer in lane.drain()), what
            assert b.status(staged.id).phase == point, what
        assert_undisturbed(staged)


@pytest.mark.parametrize("point", ["precopy", "postcopy"])
def test_a_bad_frame_to_the_source_ends_only_its_connection(rig, a, b, point):
    with Staged(rig, a, b) as staged:
        relay = staged.reach(point).relay
        hello = wire.hello_for(staged.vm, b.status(staged.id))
        frames = MALFORMED | wrong_for_a_source(point, hello)
        for count, (what, frame) in enumerate(frames.items(), 1):
            wait_until(lambda: len(relay.lanes()) == 7, "all lanes to be up")
            lane = relay.lanes()[-1]
            relay.inject(lane, frame if isinstance(frame, bytes) else wire.encode(frame))
            wait_until(lambda: not lane.open, f"the source to hang up on {what}")
            assert a.wait(staged.id, lambda now: now.reconnects >= count).phase == point, what
        assert a.status(staged.id).reconnects == len(frames)
        staged.assert_moves()


def test_a_bad_first_frame_begins_nothing(rig, a, b):
    vm = rig.vm(SMALL)
    hello = wire.hello_for(vm, id=7)
    first_frames = MALFORMED | {
        "a chunk": Chunk(1, 0),
        "a lane out of range": hello._replace(lane=16),
        "a name that is a path": hello._replace(vm=b"../vm"),
        "no regions": hello._replace(shapes=b""),
        "too many regions": hello._replace(shapes=hello.shapes * 129),
        "an odd page size": hello._replace(shapes=struct.pack("<QQ", 8192, 8192)),
        "a size that wraps": hello._replace(shapes=struct.pack("<QQ", 2**63, 4096) * 2),
        "a version to come": hello._replace(version=999, oldest_version=999),
    }
    for what, frame in first_frames.items():
        lane = Lane.dial(b, a.config, frame)
        assert all(isinstance(answer, Reject) for answer in lane.drain()), what
    assert b.migrations() == []
    move(vm, a, b)


def test_cargo_is_refused_until_there_is_memory_for_it(rig, a):
    b = rig.host("b", NEVER_LAUNCHES)
    for number, cargo in enumerate([Chunk(1, 0), CleanRange(1, 0, 1), StatePart(1, 10)], 1):
        lane = Lane.dial(b, a.config, wire.hello_for(rig.vm(SMALL), id=number))
        lane.send(cargo)
        assert {frame.stage for frame in lane.drain()} <= {Stage.PREPARING}
