"""Links that are reset, go silent, stall or corrupt bytes cost time, and nothing else."""

import contextlib

import pytest
from rig import wait_until
from support import assert_moved, spec, wait_until_vcpus_run, wire
from support.hostile import fake_destination
from support.relay import Relay, all_but, final_memory, nothing
from support.staging import HUGE_STORM, SMALL, SMALL_STORM, Staged, restart
from support.wire import ALL_BLOCKS, CHUNK, Ack, Chunk, CleanRange, Lane, Status

FAULTS = ["reset", "blackhole", "stall", "corrupt"]
LANES = {"urgent": 8, "bulk": 8, "all": 16}  # The defaults.
GARBAGE = b"\xa5" * CHUNK
# It writes all over the lower half of its memory, and leaves the rest alone.
LOWER_HALF = dict(vcpus=1, range=[0, 0.5], pattern="sequential", record="64KiB", write_fraction=1)
LAST_PAGE = dict(vcpus=1, range=[31 / 32, 1], record="4KiB", write_fraction=1)


def wait_for_lanes(relay, channel):
    wait_until(lambda: len(relay.lanes(channel)) == LANES[channel], f"{channel} lanes to be up")
    return relay.lanes(channel)


def strike_twice(relay, link, fault, channel):
    """Strikes a channel that is up, and again as soon as the source has given a lane up."""
    struck = wait_for_lanes(relay, channel)
    link.fault(fault, channel=channel)

    def given_up(how_many):
        if fault == "stall":  # It lasts for as long as it is renewed.
            link.fault(fault, channel=channel, for_ms=100)
        return how_many(not connection.open for connection in struck)

    wait_until(lambda: given_up(any), "a lane to be given up")
    link.fault(fault, channel=channel, for_ms=30)
    wait_until(lambda: given_up(all), "all lanes to be given up")
    wait_for_lanes(relay, channel)


@pytest.mark.parametrize("channel", LANES)
@pytest.mark.parametrize("fault, tls", [(fault, True) for fault in FAULTS] + [("corrupt", False)])
def test_a_fault_in_every_phase_and_again_during_recovery(rig, fault, tls, channel):
    a, b = (rig.host(name, {"link.silence": "500ms"}, tls=tls) for name in "ab")
    link = rig.link(b)
    with Staged(rig, a, b, HUGE_STORM if fault == "reset" else SMALL_STORM, over=link) as move:
        relay = move.relay
        for point in ("prepare", "precopy", "state", "loaded", "given-up"):
            move.reach(point)
            strike_twice(relay, link, fault, channel)

        move.reach("postcopy")
        wait_until(lambda: len(relay.requested()) >= 50, "50 requests in flight")
        strike_twice(relay, link, fault, channel)
        wait_until(lambda: len(relay.requested(channel)) >= 50, "the requests to be repeated")
        relay.hold(nothing)
        link.fault(fault, channel=channel, for_ms=30)

        move.reach("finish")
        link.fault(fault, channel=channel, for_ms=100)
        assert move.assert_moves()["faults"]["count"] >= 50


def test_every_lane_comes_up_though_each_answer_takes_longer_than_a_heartbeat(rig):
    a, b = (rig.host(name, {"link.silence": "1s"}) for name in "ab")
    with Staged(rig, a, b, over=rig.link(b, delay_us=110_000)) as move:
        move.reach("prepare")
        wait_for_lanes(move.relay, "all")
        move.assert_moves()


@pytest.mark.parametrize("tls", [True, False])
@pytest.mark.parametrize("fault", FAULTS)
def test_a_migration_that_begins_during_a_fault_outlasts_it(rig, fault, tls):
    a, b = (rig.host(name, {"link.silence": "500ms"}, tls=tls) for name in "ab")
    link, vm = rig.link(b), rig.vm(SMALL_STORM)
    leaving, arriving = vm.boot(a), vm.expect(b)
    link.fault(fault, for_ms=600)
    a.migrate(vm.name, link, precopy_passes=1)
    assert_moved(vm, a, b, leaving, arriving)


def test_by_default_a_lane_is_given_up_before_250ms_of_silence(rig):
    del rig.config["link.silence"]
    a, vm = rig.host("a"), rig.vm(SMALL)
    vm.boot(a)
    b = rig.host("b", start=False)
    with fake_destination() as (server, endpoint):
        a.migrate(vm.name, endpoint)
        lanes = []

        def answer_once_and_listen():
            try:
                lanes.append(Lane(server.accept()[0], b.config, server=True))
                lanes[-1].send(Status(wire.Stage.PREPARING, attempt=1))
            except OSError:
                pass  # That attempt had run out of patience.
            return "nothing heard for 200" in a.log.read_text()

        wait_until(answer_once_and_listen, "the source to notice")


def test_a_destination_that_keeps_every_caller_waiting_costs_only_time(rig):
    rig.config["link.silence"] = "500ms"
    a, b, vm = rig.host("a"), rig.host("b"), rig.vm(spec("1MiB", "4KiB"))
    leaving, arriving = vm.boot(a), vm.expect(b)
    leaving.ask("start")
    with contextlib.closing(Relay(a, b)) as relay:
        relay.answers_after_s = 2.5
        a.migrate(vm.name, relay, precopy_passes=1)
        assert_moved(vm, a, b, leaving, arriving)


def test_a_destination_that_never_answers_is_called_again_by_three_lanes_of_a_channel(rig):
    a, vm = rig.host("a", {"link.silence": "200ms"}, tls=False), rig.vm(SMALL)
    vm.boot(a)
    callers = []
    with fake_destination() as (server, endpoint), contextlib.ExitStack() as calls:
        a.migrate(vm.name, endpoint)
        while len(callers) < 30:
            call = calls.enter_context(server.accept()[0])
            with contextlib.suppress(ConnectionError):  # That call had run out of patience.
                call.sendall(call.recv(4096))  # Without TLS, both sides begin with the same word.
                if hello := call.recv(4096):
                    callers.append(wire.decode(hello).lane)
    assert {lane % 8 for lane in callers if callers.count(lane) > 1} <= {0, 1, 2}


def test_a_lane_comes_up_though_a_round_trip_is_longer_than_the_silence(rig):
    rig.config["link.silence"] = "500ms"
    a, b, vm = rig.host("a"), rig.host("b"), rig.vm(spec("1MiB", "4KiB"))
    leaving, arriving = vm.boot(a), vm.expect(b)
    leaving.ask("start")
    a.migrate(vm.name, rig.link(b, delay_us=260_000), precopy_passes=1)
    assert_moved(vm, a, b, leaving, arriving)


@pytest.mark.parametrize("final", [False, True])
def test_without_tls_a_damaged_payload_is_sent_again(rig, final):
    a, b = (rig.host(name, tls=False) for name in "ab")
    with Staged(rig, a, b, spec("16MiB", groups=[LOWER_HALF])) as move:
        damaged = []

        def mangle(frame, payload):
            if len(damaged) == 5 or not payload or getattr(frame, "final", None) != final:
                return payload
            damaged.append(frame)
            return payload[:100] + bytes([payload[100] ^ 1]) + payload[101:]

        move.reach("postcopy" if final else "precopy")
        move.relay.mangle = mangle
        move.assert_moves()
        assert damaged


def upper_half(vm):
    """The final cargo that would complete the upper half of the VM, which it never touches."""
    middle = vm.memory // CHUNK // 2
    return lambda frame: final_memory(frame) and getattr(frame, "chunk", middle) >= middle


def garbage(chunk, sequence, final=True):
    return wire.encode(Chunk(sequence, chunk, final=final)) + GARBAGE


def send_and_wait(host, migration, lane, part_of_a_chunk):
    before = host.status(migration).transferred_bytes
    lane.send(part_of_a_chunk)
    host.wait(migration, lambda now: now.transferred_bytes >= before + CHUNK)


@pytest.mark.parametrize("page_size", ["4KiB", "2MiB"])
@pytest.mark.parametrize("bulk", ["down", "stuck"])
def test_faults_are_served_without_bulk_though_a_chunk_is_stuck_halfway(rig, bulk, page_size):
    # No lane is ever given up for its silence, so none of this rests on that. Lane 15 is left free.
    a, b = (rig.host(name, {"link.silence": "1min", "link.bulk_lanes": 6}) for name in "ab")
    with Staged(rig, a, b, spec("16MiB", page_size, [LOWER_HALF]), passes=0) as move:
        relay = move.reach("resume").relay
        stuck = Lane.dial(b, a.config, wire.hello_for(move.vm, b.status(move.id), lane=15))
        stuck.expect(Status)
        late = garbage(chunk=1, sequence=0)
        send_and_wait(b, move.id, stuck, late[: CHUNK // 2])
        if bulk == "down":
            relay.closed_channels = ["bulk"]
            relay.cut("bulk")
            wait_until(lambda: not relay.lanes("bulk"), "bulk to be down")
        relay.hold(final_memory, channel="bulk")
        move.release_guest()
        move.arriving.wait("resumed")
        wait_until_vcpus_run(move.arriving, 1000)
        assert not any(map(final_memory, relay.delivered(wire.CARGO, "bulk")))
        assert not b.status(move.id).outcome

        stuck.send(late[CHUNK // 2 :])
        stuck.expect(Ack)
        move.assert_moves()


def test_a_state_that_is_stuck_on_bulk_goes_again_once_urgent_is_back(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("pause")
        move.relay.closed_channels = ("urgent",)
        move.relay.cut("urgent")
        move.reach("state")
        move.relay.hold(lambda frame: True, "bulk")
        move.relay.closed_channels = ()
        wait_until(
            lambda: move.relay.delivered(wire.StatePart, "urgent"), "the state to be sent again"
        )
        move.arriving.wait("loaded")
        move.assert_moves()


def test_while_urgent_is_down_faults_go_first_on_bulk(rig, b):
    a = rig.host("a", {"link.rate": "1Gbit"})
    with Staged(rig, a, b, spec("64MiB", groups=[LAST_PAGE]), passes=0) as move:
        relay = move.reach("postcopy").relay
        relay.closed_channels = ["urgent"]
        relay.cut()
        wait_until(lambda: relay.requested("bulk") and not relay.lanes("urgent"), "a new request")

        # In its own order, bulk would come to that page after 248 other chunks.
        relay.hold(all_but(200, final_memory))
        wait_until_vcpus_run(move.arriving, 1)
        move.reach("finish").assert_moves()


def test_after_a_cut_outstanding_faults_come_first_and_what_had_arrived_is_kept(rig, b):
    a = rig.host("a", {"link.rate": "1Gbit"})
    with Staged(rig, a, b, spec("64MiB", groups=[LAST_PAGE]), passes=0) as move:
        relay = move.reach("resume").relay
        arrived = set(range(15 * 8 + 4))  # Fifteen pages and a half.
        relay.hold(lambda frame: frame.chunk not in arrived)
        a.wait(move.id, lambda now: now.remaining_bytes == move.vm.memory - len(arrived) * CHUNK)

        move.reach("postcopy")
        before = list(relay.connections)
        relay.cut()
        wait_until(lambda: len(set(relay.lanes()) - set(before)) == LANES["all"], "new lanes")
        # Bulk has 124 other chunks to send before it comes to the page that the vCPU waits for.
        relay.hold(all_but(100, final_memory))
        wait_until_vcpus_run(move.arriving, 1)
        move.assert_moves()
        since = (frame for lane in relay.connections[len(before) :] for frame in lane.delivered)
        assert {frame.chunk for frame in since} == set(range(256)) - arrived


@pytest.mark.usefixtures("seven_lanes")
@pytest.mark.parametrize("page_size", ["4KiB", "2MiB"])
def test_a_chunk_that_comes_twice_or_late_never_touches_a_placed_page(rig, page_size):
    a, b = (rig.host(name, {"link.silence": "1min"}) for name in "ab")
    with Staged(rig, a, b, spec("16MiB", page_size, [LOWER_HALF])) as move:
        relay = move.reach("precopy").relay
        # Like any frame, the three that get stuck are for blocks that the source has to send again.
        relay.hold(lambda frame: frame.chunk >= 32)
        wait_until(lambda: {2, 3, 4} <= {f.chunk for f in relay.delivered(Chunk)}, "three chunks")
        wait_until_vcpus_run(move.leaving)

        def join(lane):
            joined = Lane.dial(b, a.config, wire.hello_for(move.vm, b.status(move.id), lane=lane))
            joined.expect(Status)
            return joined

        def half_send(lane, data):
            lane.send(data[: CHUNK // 2])
            return lane, data[CHUNK // 2 :]

        from_precopy = half_send(join(5), garbage(chunk=2, sequence=0, final=False))
        move.reach("postcopy")
        overtaken = half_send(join(6), garbage(chunk=3, sequence=0))
        given_up = half_send(join(7), garbage(chunk=4, sequence=0))
        repeater = join(7)
        relay.hold(upper_half(move.vm))
        wait_until_vcpus_run(move.arriving, 1000)

        for lane, rest in (from_precopy, overtaken):
            lane.send(rest)
            lane.expect(Ack)
        given_up[0].send(given_up[1])
        assert not any(isinstance(frame, Ack) for frame in given_up[0].drain())

        def repeat_everything():
            for chunk in range(32):
                repeater.send(garbage(chunk, 10**9), garbage(chunk, 10**9, final=False))
                repeater.send(Chunk(10**9, chunk, data=0, zeros=ALL_BLOCKS, final=True))
            repeater.send(CleanRange(10**9 + 1, 0, 32))
            repeater.expect(Ack, sequence=10**9 + 1)
            wait_until_vcpus_run(move.arriving, 1000)
            assert move.arriving.report()["bad_reads"] == 0

        repeat_everything()
        # Which pages are placed outlives the agent.
        b.kill()
        restart(b)
        repeater = join(7)
        repeat_everything()
        move.assert_moves()
