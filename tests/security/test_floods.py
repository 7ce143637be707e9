"""A flood costs an agent bounded memory, and stops no other migration."""

import collections
import contextlib
import itertools
import os
import socket
import ssl
import struct

import pytest
from fake_vmm import FakeVmm
from rig import wait_until
from rig.units import GiB
from support import assert_runs_on, is_stopped, move, spec, wire
from support.hostile import CHUNKS, NEVER_LAUNCHES, fake_destination
from support.security.floods import endless, flooding
from support.staging import SMALL, SMALL_STORM
from support.wire import CHUNK, Chunk, Hello, Lane, Reject, Request, Stage, StatePart, Status

pytestmark = pytest.mark.usefixtures("posing_as_a_peer")


@pytest.fixture
def few_cores(realtime_cores):
    """The worst case for a neighbour: lanes keep their cores at will, and outnumber them."""
    return {"threads.realtime": True, "threads.cpus": ",".join(map(str, realtime_cores))}


def test_a_flood_of_strangers_stops_no_migration(rig, a, b):
    callers = collections.deque(maxlen=600)
    openings = itertools.cycle([b"", b"\x16\x03\x01\x3f\xff" + bytes(8000), b"GET / HTTP/1.1\r\n"])

    def call():
        for port in b.endpoint[2:]:
            if len(callers) == callers.maxlen:
                callers.popleft().close()
            callers.append(socket.create_connection((b.endpoint.address, port)))
            with contextlib.suppress(ConnectionError):
                callers[-1].sendall(next(openings))

    with flooding(b, call):
        wait_until(lambda: len(callers) > 550, "the flood to rise")
        move(rig.vm(SMALL_STORM), a, b, precopy_passes=1)
        assert len(os.listdir(f"/proc/{b.process.pid}/fd")) < 400
    for caller in callers:
        caller.close()


def test_one_peer_cannot_take_all_the_room_for_migrations(rig, a):
    b, certificate = rig.host("b", NEVER_LAUNCHES), rig.certificate("c")
    largest = struct.pack("<QQ", 16 * 1024 * GiB, 4096)
    hellos = (
        Hello(id=n, may_begin=True, vm=b"x%d" % n, shapes=largest) for n in itertools.count(1)
    )
    kept = [Lane.dial(b, certificate, next(hellos)) for _ in range(40)]
    assert {type(lane.receive()) for lane in kept} == {Status, Reject}

    with flooding(b, lambda: Lane.dial(b, certificate, next(hellos)).drain()):
        move(rig.vm(SMALL_STORM), a, b, precopy_passes=1)


def test_a_flood_of_migrations_that_fail_stops_no_other(rig, a, b):
    certificate, ids = rig.certificate("c"), itertools.count(1)
    hello = wire.hello_for(rig.vm(SMALL))
    with flooding(b, lambda: Lane.dial(b, certificate, hello._replace(id=next(ids))).drain()):
        wait_until(lambda: len(b.migrations()) > 40, "the flood to rise")
        move(rig.vm(SMALL_STORM), a, b, precopy_passes=1)


def begin_as(certificate, vm, host, lanes):
    """Begins a migration to a VMM that waits, and returns that many of its lanes."""
    vm.expect(host)
    opened = [Lane.dial(host, certificate, wire.hello_for(vm, id=7, lane=n)) for n in range(lanes)]
    for lane in opened:
        lane.expect(Status, stage=Stage.COPYING)
    return opened


def test_a_source_that_floods_and_never_reads_stops_no_other(rig, a, few_cores):
    b = rig.host("b", few_cores)
    lanes = begin_as(rig.certificate("c"), rig.vm(SMALL), b, lanes=16)
    # These cost the sender next to nothing, and the destination a chunk's worth of writing.
    zeros = (Chunk(1, chunk, data=0, zeros=wire.ALL_BLOCKS) for chunk in range(CHUNKS))
    floods = [endless(lane, [Status(Stage.COPYING), next(zeros)]) for lane in lanes]
    with flooding(b, *floods):
        move(rig.vm(SMALL_STORM), a, b, precopy_passes=1)


def test_a_source_that_floods_many_migrations_stops_no_other(rig, a, few_cores):
    # These lanes share no lock, so they never have to wait for one another.
    b, certificate = rig.host("b", few_cores), rig.certificate("c")
    lanes = []
    for number in range(1, 11):
        vmm = FakeVmm(bytes(CHUNK), f"flooded{number}", incoming=True)
        assert vmm.attach(b)
        shapes = struct.pack("<QQ", CHUNK, 4096)
        hello = Hello(id=number, may_begin=True, vm=vmm.name.encode(), shapes=shapes)
        lanes.append(Lane.dial(b, certificate, hello))
        lanes[-1].expect(Status, stage=Stage.COPYING)
    zeros = Chunk(1, 0, data=0, zeros=wire.ALL_BLOCKS)
    with flooding(b, *(endless(lane, [zeros]) for lane in lanes)):
        move(rig.vm(SMALL_STORM), a, b, precopy_passes=1)


@pytest.mark.heavy
def test_a_source_that_sends_a_state_on_every_lane_is_given_room_for_one(rig, a, b):
    lanes = begin_as(rig.certificate("c"), rig.vm(SMALL), b, lanes=16)
    offsets = range(0, wire.MAX_STATE, CHUNK)
    parts = b"".join(wire.encode(StatePart(1, wire.MAX_STATE, at)) + bytes(CHUNK) for at in offsets)
    with flooding(b):
        for lane in lanes:
            lane.send(parts[:-1])
        move(rig.vm(SMALL), a, b)


def test_a_destination_that_floods_requests_and_never_reads_stops_no_other(rig, b, few_cores):
    a, vm = rig.host("a", few_cores), rig.vm(spec("64MiB", "4KiB"))
    guest = vm.boot(a)
    with fake_destination() as (server, endpoint):
        a.migrate(vm.name, endpoint, precopy_passes=0)
        lanes = {}
        while len(lanes) < 7:
            lane = Lane(server.accept()[0], b.config, server=True)
            lanes[lane.expect(Hello).lane] = lane
            lane.send(Status(Stage.COPYING, attempt=1))
        lanes[0].expect(Status, stage=Stage.PAUSED)

        requests = [Request(page, waiters=2**32 - 1) for page in range(0, 16384, 2)]
        with flooding(a, *(endless(lane, requests) for lane in lanes.values())):
            move(rig.vm(SMALL_STORM), a, b, precopy_passes=1)
        a.cancel(vm.name)
    assert a.wait(vm.name).outcome == "cancelled"
    assert_runs_on(guest)


def test_no_handshake_is_spent_on_a_caller_that_has_given_up(a, b):
    hello = ssl.MemoryBIO()
    client = wire.tls_context(a.config).wrap_bio(ssl.MemoryBIO(), hello, server_hostname="b")
    with pytest.raises(ssl.SSLWantReadError):
        client.do_handshake()
    b.pause()
    wait_until(lambda: is_stopped(b.process), "the agent to stop")
    with socket.create_connection((b.endpoint.address, b.endpoint.urgent_port)) as caller:
        caller.sendall(hello.read())
        caller.shutdown(socket.SHUT_WR)
        b.resume()
        with contextlib.suppress(ConnectionResetError):
            assert caller.recv(1) == b""
    # A handshake that had begun would have failed, and been complained of.
    assert b.stop() == 0 and "turned a connection away" not in b.log.read_text()
