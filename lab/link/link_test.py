"""What pageferry-link does to real connections. Times are only ever checked from below."""

import contextlib
import os
import random
import signal
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from emulator import Emulator, Ends

MIB = 1 << 20
CLASSES = ("urgent", "bulk", "control")
PATIENCE_S = 30


class Lab:
    """An emulator with a route and a listening target for each class."""

    def __init__(self, stack, packets=None, flags=None, **options):
        flags = flags or ["--threads=3" if packets is None else "--threads=7"]
        self.keep, self.ends = stack.enter_context, Ends(packets)
        far = self.ends.target
        self.servers = {
            name: self.keep(far.run(socket.create_server, (far.listen, 0))) for name in CLASSES
        }
        targets = [(name, server.getsockname()[1]) for name, server in self.servers.items()]
        self.link = self.keep(Emulator(targets, self.ends, flags=flags, **options))
        self.do = self.link.do
        self.start = self.keep(ThreadPoolExecutor(64)).submit

    def dial(self, name="bulk", dscp=0, patience=PATIENCE_S):
        client = self.keep(self.ends.client.run(socket.socket))
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        client.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, dscp << 2)
        client.settimeout(patience)
        client.connect((self.link.host, self.link.ports[CLASSES.index(name)]))
        return client

    def accept(self, name="bulk"):
        self.servers[name].settimeout(PATIENCE_S)
        target = self.keep(self.servers[name].accept()[0])
        target.settimeout(PATIENCE_S)
        return target

    def connect(self, name="bulk"):
        return self.dial(name), self.accept(name)

    def carry(self, sender, receiver, data):
        self.start(sender.sendall, data)
        return receive(receiver, len(data))

    @contextlib.contextmanager
    def held_up(self):
        self.link.process.send_signal(signal.SIGSTOP)
        os.waitpid(self.link.process.pid, os.WUNTRACED)
        try:
            yield
        finally:
            self.link.process.send_signal(signal.SIGCONT)

    def descriptors(self):
        self.do("stats")
        return len(os.listdir(f"/proc/{self.link.process.pid}/fd"))


@pytest.fixture(name="make_lab")
def make_lab_fixture():
    with contextlib.ExitStack() as stack:
        yield lambda **options: Lab(stack, **options)


@pytest.fixture(name="either_lab", params=[None, []], ids=["proxy", "packets"])
def either_lab_fixture(request, make_lab):
    return lambda **options: make_lab(packets=request.param, **options)


def receive(connection, count):
    data = bytearray()
    while len(data) < count and (more := connection.recv(min(count - len(data), MIB))):
        data += more
    return bytes(data)


def is_silent(connection):
    connection.settimeout(0.1)
    try:
        connection.recv(1)
    except TimeoutError:
        return True
    return False


def wait_until(condition):
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.005)


def fill(connection):
    """Sends until the connection pushes back, and returns how much it took."""
    connection.settimeout(0.3)
    sent = 0
    with contextlib.suppress(TimeoutError):
        while sent < 1024 * MIB:
            sent += connection.send(bytes(MIB))
    return sent


def seconds_since(reply):
    return (time.monotonic_ns() - reply["at_ns"]) / 1e9


@pytest.mark.parametrize("gbit", [0, 2, 25])
def test_bytes_arrive_intact_in_both_directions(either_lab, gbit):
    lab = either_lab(gbit=gbit)
    pairs = [lab.connect(name) for name in CLASSES * 3]
    flows = [(*ends, os.urandom(4 * MIB)) for pair in pairs for ends in (pair, pair[::-1])]
    carried = [lab.start(lab.carry, *flow) for flow in flows]
    assert all(job.result() == data for job, (_, _, data) in zip(carried, flows))
    stats = lab.do("stats")
    assert stats["bytes"] - stats["repeated_bytes"] == len(pairs) * 4 * MIB


def test_more_small_writes_than_a_pipe_holds_stay_in_order(make_lab):
    client, target = make_lab(delay_us=300_000).connect()
    draw = random.Random(1)
    pieces = [draw.randbytes(draw.randrange(1, 100)) for _ in range(3000)]
    for piece in pieces:
        client.sendall(piece)
        time.sleep(20e-6)
    assert receive(target, sum(map(len, pieces))) == b"".join(pieces)


def test_connections_share_the_rate_and_idle_time_earns_no_burst(either_lab):
    lab = either_lab(gbit=0.4)
    pairs = [lab.connect(name) for name in CLASSES]
    time.sleep(0.1)
    start = time.monotonic()
    for job in [lab.start(lab.carry, *pair, bytes(4_000_000)) for pair in pairs]:
        job.result()
    assert time.monotonic() - start >= 0.24


def test_opening_data_and_end_all_see_the_delay(make_lab):
    lab = make_lab(delay_us=30_000)
    start = time.monotonic()
    client, target = lab.connect()
    assert time.monotonic() - start >= 0.09
    for sender, receiver in ((client, target), (target, client)):
        start = time.monotonic()
        assert lab.carry(sender, receiver, b"x") == b"x"
        assert time.monotonic() - start >= 0.03
        start = time.monotonic()
        sender.shutdown(socket.SHUT_WR)
        assert receiver.recv(1) == b""
        assert time.monotonic() - start >= 0.03


def test_connections_reach_the_target_in_the_order_in_which_they_were_made(make_lab):
    lab = make_lab()
    with lab.held_up():
        for number in range(30):
            lab.dial().sendall(bytes([number]))
    assert [lab.accept().recv(1)[0] for _ in range(30)] == list(range(30))


def test_urgent_waits_its_turn_and_the_bulk_ahead_is_measured(make_lab):
    lab = make_lab(gbit=0.04)
    urgent, bulk = lab.connect("urgent"), lab.connect("bulk")
    start = time.monotonic_ns()
    bulk[0].sendall(bytes(4_000_000))
    wait_until(lambda: (s := lab.do("stats"))["queue_max_kib"] * 1024 + s["bytes"] >= 4_000_000)
    time.sleep(0.1)
    draining = lab.start(receive, bulk[1], 4_000_000)
    sent_before = lab.do("stats")["bytes"]
    urgent[0].sendall(b"x")
    wait_until(lambda: lab.do("stats")["bulk_ahead_samples"] == 1)
    sent_after = lab.do("stats")["bytes"] + 1500  # A slice counts only once it has left.
    assert urgent[1].recv(1) == b"x"
    assert time.monotonic_ns() - start >= 0.8e9
    draining.result()
    ahead = lab.do("stats")["bulk_ahead_max_kib"] * 1024
    assert 4_000_000 - sent_after <= ahead <= 4_000_000 - sent_before
    window = [start - 10**9, start + 99 * 10**9]
    stats = lab.do("stats", windows=[window], series=True)
    assert stats["busy_share"] == pytest.approx(0.008, rel=1e-3)
    assert sum(row[1] for row in stats["series"]) == stats["window_bytes"] == 4_000_001


def test_the_queue_is_deep_and_then_pushes_back(make_lab):
    lab = make_lab(gbit=0.001)
    client, _ = lab.connect()
    assert fill(client) < 100 * MIB
    wait_until(lambda: lab.do("stats")["queue_max_kib"] >= 16 * 1024)


def test_a_receiver_that_does_not_read_holds_up_only_itself(make_lab):
    lab = make_lab()
    client, target = lab.connect()
    sent = fill(client)
    assert sent < 200 * MIB
    assert lab.carry(*lab.connect(), bytes(30 * MIB)) == bytes(30 * MIB)
    client.close()
    assert len(receive(target, sent + 1)) == sent


def test_a_reset_by_one_end_follows_its_last_words(either_lab):
    client, target = either_lab(delay_us=10_000).connect()
    client.sendall(b"bye")
    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    client.close()
    assert receive(target, 3) == b"bye"
    with pytest.raises(ConnectionResetError):
        target.recv(1)


def test_a_target_that_refuses_gives_a_reset(make_lab):
    lab = make_lab()
    lab.servers["bulk"].close()
    with pytest.raises(ConnectionResetError):
        lab.dial().recv(1)


def test_reset_drops_queued_bytes_and_spares_other_channels(make_lab):
    lab = make_lab(gbit=0.001)
    urgent, bulk = lab.connect("urgent"), lab.connect("bulk")
    bulk[0].sendall(bytes(10 * MIB))  # Longer on this link than the test's patience.
    lab.do("reset", channel="bulk")
    for end in bulk:
        with pytest.raises(ConnectionResetError):
            receive(end, 10 * MIB)
    assert lab.carry(*urgent, b"x") == b"x"
    assert lab.carry(*lab.connect("bulk"), b"x") == b"x"


def test_a_lasting_reset_hits_new_connections_of_every_class(either_lab):
    lab = either_lab()
    lab.do("reset", for_ms=100_000)
    for name in CLASSES:
        with pytest.raises(ConnectionResetError):
            lab.dial(name).recv(1)


def test_blackhole_is_for_good_and_only_later_connections_work(make_lab):
    lab = make_lab()
    client, target = lab.connect()
    lab.do("blackhole", for_ms=1000)
    during = lab.dial()
    time.sleep(1)
    lab.do("reset")
    for end in (client, target, during):
        end.sendall(b"x")
    assert all(map(is_silent, (client, target, during)))
    client.close()
    assert is_silent(target)
    assert lab.carry(*lab.connect(), b"later") == b"later"


def test_stall_holds_old_and_new_connections_and_loses_nothing(make_lab):
    lab = make_lab(gbit=0.2)
    urgent, (client, target) = lab.connect("urgent"), lab.connect("bulk")
    data = os.urandom(2 * MIB)
    client.sendall(data)
    stall = lab.do("stall", channel="bulk", for_ms=400)

    def timed(*flow):
        return lab.carry(*flow), seconds_since(stall) >= 0.4

    back = lab.start(timed, target, client, b"back")
    forward = lab.start(lambda: (receive(target, len(data)), timed(client, target, b"x")))
    assert timed(*lab.connect(), b"new") == (b"new", True)
    assert back.result() == (b"back", True)
    assert forward.result() == (data, (b"x", True))
    lab.do("stall", channel="bulk", for_ms=100_000)
    assert lab.carry(*urgent, b"x") == b"x"


def test_corrupt_flips_one_bit_toward_the_destination(either_lab):
    lab = either_lab()
    urgent, (client, target) = lab.connect("urgent"), lab.connect("bulk")
    lab.do("corrupt", channel="bulk")
    assert lab.carry(target, client, bytes(MIB)) == bytes(MIB)
    assert lab.carry(*urgent, bytes(MIB)) == bytes(MIB)
    assert int.from_bytes(lab.carry(client, target, bytes(MIB)), "big").bit_count() == 1


def test_throttle_slows_the_link_and_then_ends(either_lab):
    lab = either_lab()
    pair = lab.connect()
    throttle = lab.do("throttle", gbit=0.001, for_ms=300)
    lab.carry(*pair, bytes(10 * MIB))  # Throttled for good, it would take 84 s.
    assert 0.3 <= seconds_since(throttle) < 80


def test_ended_connections_leave_nothing_open(make_lab):
    lab = make_lab()
    before = lab.descriptors()
    for fault in (None, "reset", "blackhole", "stall"):
        client, target = lab.connect()
        client.sendall(bytes(MIB))
        target.sendall(b"unread")
        if fault:
            lab.do(fault)
        client.close()
        target.close()
    wait_until(lambda: lab.descriptors() == before)


def test_under_load_faults_only_ever_cut_a_stream_short(make_lab):
    lab = make_lab(gbit=10)
    before = lab.descriptors()
    data = os.urandom(8 * MIB)
    draw = random.Random(1)

    def is_prefix(sender, receiver):
        sending = lab.start(sender.sendall, data)
        received = bytearray()
        with contextlib.suppress(ConnectionResetError):
            while len(received) < len(data) and (more := receiver.recv(MIB)):
                received += more
        assert not isinstance(sending.exception(), TimeoutError)
        return data.startswith(received)

    for _ in range(6):
        pairs = [lab.connect(name) for name in CLASSES * 2]
        jobs = [lab.start(is_prefix, *ends) for pair in pairs for ends in (pair, pair[::-1])]
        for _ in range(5):
            time.sleep(draw.random() / 100)
            lab.do("throttle", gbit=draw.uniform(0.1, 9), for_ms=draw.random() * 10)
            lab.do("stall", channel=draw.choice(["urgent", "all"]), for_ms=draw.random() * 10)
        lab.do("reset", channel=draw.choice(["urgent", "bulk"]))
        assert all(job.result() for job in jobs)
        for end in sum(pairs, ()):
            end.close()
    wait_until(lambda: lab.descriptors() == before)


def wait_until_late(lab, seconds):
    wait_until(lambda: lab.do("stats")["late_max_us"] >= seconds * 1e6)


def test_reading_late_counts_as_lateness_until_that_is_forgotten(either_lab):
    lab = either_lab()
    client, target = lab.connect()
    with lab.held_up():
        client.sendall(b"x")
        time.sleep(0.11)
    assert target.recv(1) == b"x"
    wait_until_late(lab, 0.1)
    wait_until(lambda: lab.do("forget_lateness") and lab.do("stats")["late_max_us"] == 0)


def test_a_newer_byte_does_not_hide_how_late_the_proxy_read_an_older_one(make_lab):
    lab = make_lab(flags=["--precise", "--threads=1"])
    client, target = lab.connect()
    with lab.held_up():
        client.sendall(b"x")
        time.sleep(0.31)
        client.sendall(b"y")
    assert receive(target, 2) == b"xy"
    wait_until_late(lab, 0.3)


def test_ending_a_stall_late_counts_as_lateness(make_lab):
    lab = make_lab()
    client, target = lab.connect()

    def is_late_by_a_stall():
        lab.do("stall", for_ms=100)
        client.sendall(b"x")
        time.sleep(0.05)
        with lab.held_up():
            time.sleep(0.31)
        return target.recv(1) and lab.do("stats")["late_max_us"] >= 200_000

    wait_until(is_late_by_a_stall)


def test_a_packet_that_is_read_within_the_delay_joins_the_queue_on_time(make_lab):
    delay_ns = 200_000_000
    lab = make_lab(packets=[], delay_us=delay_ns // 1000)
    client, target = lab.connect("urgent")

    def joins_on_time():  # It cannot if the machine holds the link up for the whole delay.
        with lab.held_up():
            began = time.monotonic_ns()
            client.sendall(b"x")
            window = [began + delay_ns - 1000, time.monotonic_ns() + delay_ns + 1000]
            time.sleep(0.02)
        return target.recv(1) and lab.do("stats", windows=[window])["bulk_ahead_samples"] == 1

    wait_until(joins_on_time)


def segments_sent(connection):
    """By the kernel's own count: all that held data, and those of them that it sent again."""
    info = connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 160)
    return struct.unpack_from("I", info, 156)[0], struct.unpack_from("I", info, 100)[0]


def test_packets_take_the_delay_each_way(make_lab):
    lab = make_lab(packets=[], delay_us=30_000)
    start = time.monotonic()
    lab.dial()
    assert time.monotonic() - start >= 0.06


def test_single_packets_are_lost_at_the_rate_asked_for(make_lab):
    lab = make_lab(packets=["--loss=0.02"], delay_us=0)
    client, target = lab.connect()
    data = os.urandom(8 * MIB)
    assert lab.carry(client, target, data) == data
    stats, (sent, _) = lab.do("stats"), segments_sent(client)
    # Six standard deviations, and acknowledgements are lost too.
    assert 0.009 < 1 - stats["bytes"] / 1448 / sent < 0.04
    assert 0.009 < stats["lost"] / sent < 0.06
    assert stats["bytes"] - stats["repeated_bytes"] == len(data)


def test_a_small_buffer_overflows(make_lab):
    lab = make_lab(packets=["--buffer=8000"], gbit=0.01)
    client, target = lab.connect()
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
    data = os.urandom(MIB // 4)
    assert lab.carry(client, target, data) == data
    stats, (_, sent_again) = lab.do("stats"), segments_sent(client)
    assert 0 < stats["dropped"] <= sent_again
    assert stats["queue_max_kib"] * 1024 <= 8000 + 1500  # One more is leaving.


def test_tenants_share_the_link_and_only_the_mark_passes_their_queue(make_lab):
    flags = ["--tenant-flows=4", "--priority=46", "--buffer=1000000"]
    lab = make_lab(packets=flags, gbit=0.05)
    urgent = lab.dial("urgent", dscp=46), lab.accept("urgent")
    bulk = lab.connect("bulk")
    wait_until(lambda: lab.do("stats")["tenant_dropped"] > 0)
    lab.do("throttle", gbit=0.001, for_ms=100_000)  # The queue now takes seconds.
    bulk[0].sendall(b"first")
    assert lab.carry(*urgent, b"second") == b"second"
    assert is_silent(bulk[1])
    stats = lab.do("stats")
    assert stats["window_tenant_bytes"] > 0 and stats["bytes"] < 100


def test_a_reset_of_packets_reaches_idle_and_busy_ends_at_once(make_lab):
    lab = make_lab(packets=[], gbit=0.001)
    urgent, idle, busy = lab.connect("urgent"), lab.connect("bulk"), lab.connect("bulk")
    lab.start(busy[0].sendall, bytes(10 * MIB))
    assert receive(busy[1], 10_000) == bytes(10_000)
    lab.do("reset", channel="bulk")
    for end in (*idle, busy[1]):
        with pytest.raises(ConnectionResetError):
            receive(end, 10 * MIB)
    assert lab.carry(*urgent, b"x") == lab.carry(*lab.connect("bulk"), b"x") == b"x"


def test_a_stall_holds_packets_both_ways_and_new_calls_too(make_lab):
    lab = make_lab(packets=[])
    urgent, bulk = lab.connect("urgent"), lab.connect("bulk")
    stall = lab.do("stall", channel="bulk", for_ms=300)

    def timed(step, *arguments):
        return step(*arguments), seconds_since(stall) >= 0.3

    jobs = [lab.start(timed, lab.carry, *ends, b"late") for ends in (bulk, bulk[::-1])]
    assert timed(lab.dial)[1]
    assert [job.result() for job in jobs] == [(b"late", True)] * 2
    lab.do("stall", channel="bulk", for_ms=100_000)
    assert lab.carry(*urgent, b"x") == b"x"


def test_a_blackhole_of_packets_is_for_good_and_swallows_new_calls(make_lab):
    lab = make_lab(packets=[])
    client, target = lab.connect()
    lab.do("blackhole", channel="bulk")
    lab.do("blackhole", channel="urgent", for_ms=100_000)
    lab.do("reset")
    with pytest.raises(TimeoutError):
        lab.dial("urgent", patience=0.2)
    assert lab.carry(*lab.connect(), b"later") == b"later"
    for end in (client, target):
        end.sendall(b"x")
    assert is_silent(client) and is_silent(target)


@pytest.mark.parametrize(
    ("verb", "keys", "named"),
    [
        ("explode", {}, "do"),
        ("reset", {"channel": 3}, "channel"),
        ("stall", {"for_ms": "long"}, "for_ms"),
        ("stall", {"for": 1}, "for"),
        ("throttle", {}, "gbit"),
        ("stats", {"windows": [[2, 1]]}, "windows"),
    ],
)
def test_a_bad_command_names_its_key(make_lab, verb, keys, named):
    assert f"'{named}'" in make_lab().do(verb, **keys)["error"]
