"""A path that is long, or slower than `link.rate`, costs its own time and no more."""

import contextlib
import socket
import threading
import time

import pytest
from rig import Endpoint, wait_until
from rig.network import loopback_address
from rig.units import MiB
from support import QUERIES, assert_moved, need_hugetlb, spec
from support.known import known_issue, the_known_issue
from support.transfer.dirty_log import LOG, Precopy, await_hold
from support.wire import BLOCK, CHUNK

pytestmark = [pytest.mark.heavy, pytest.mark.own_cores]

STORM = dict(vcpus=16, pattern="distinct", record="4KiB", phase="after_switchover")


# The agents' own TCP meets this path. It and their patience are scaled up, for a busy machine.
@pytest.mark.parametrize("round_trip_ms", [100, 900])
def test_no_lane_is_given_up_while_tcp_waits_for_a_round_trip(rig, round_trip_ms):
    rig.config |= {"link.rate": "1Gbit", "link.silence": "1s", "log_level": "debug"}
    rig.config["link.congestion_control"] = ["cubic"]  # It sends each window at once.
    a, b = (rig.host(name, own_network=True) for name in "ab")
    link = rig.packet_link(b, {}, gbit=1, delay_us=round_trip_ms * 500)
    vm = rig.vm(spec("4MiB", "4KiB", [QUERIES]))
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, link, precopy_passes=1)
    a.wait(vm.name, lambda now: now.outcome or "nothing heard" in b.log.read_text())
    assert "nothing heard" not in b.log.read_text()
    assert_moved(vm, a, b, leaving, arriving)


@known_issue("a cut cannot be told from TCP's own wait for a round trip")
def test_a_cut_of_a_long_path_is_noticed_within_link_silence(rig):
    rig.config |= {"link.rate": "1Gbit", "link.silence": "1s", "log_level": "debug"}
    a, b = (rig.host(name, own_network=True) for name in "ab")
    link = rig.packet_link(b, {}, gbit=1, delay_us=450_000)
    vm = rig.vm(spec("4MiB", "4KiB", [QUERIES]))
    vm.boot(a), vm.expect(b)
    a.migrate(vm.name, link, precopy_passes=10**9)
    a.wait(vm.name, lambda now: now.passes > 0)
    link.fault("blackhole", for_ms=5000)
    wait_until(lambda: "nothing heard" in b.log.read_text(), "the silence to be noticed")
    with the_known_issue():
        assert "nothing heard for 800 ms" in b.log.read_text()


# The first is the control.
@pytest.mark.parametrize("round_trip_ms", [150, 300])
def test_postcopy_ends_on_a_long_path(rig, round_trip_ms):
    rig.config["link.rate"] = "0.5Gbit"
    a, b = rig.host("a"), rig.host("b")
    link = rig.link(b, gbit=0.5, delay_us=round_trip_ms * 500)
    vm = rig.vm(spec("128MiB", "2MiB", [{**QUERIES, "vcpus": 16}]))
    need_hugetlb(vm)
    leaving, arriving = vm.boot(a), vm.expect(b)
    began = time.monotonic()
    a.migrate(vm.name, link, precopy_passes=0)

    # The link carries the VM in about 2 s. This counts bytes, so a slow machine does no harm.
    now = a.wait(vm.name, lambda now: now.outcome or now.transferred_bytes > 10 * vm.memory)
    there = b.status(vm.name)
    assert now.outcome == "completed", (
        f"after {time.monotonic() - began:.0f} s, {now.transferred_bytes >> 20} MiB are sent of a "
        f"VM of {vm.memory >> 20}; {there.remaining_bytes >> 20} MiB are still missing, and "
        f"{there.waiting_vcpus} vCPUs wait"
    )
    assert_moved(vm, a, b, leaving, arriving)


class FairPath:
    """It loses nothing, and once `mbit` is set it carries that much on each connection."""

    def __init__(self, to):
        self.mbit, self.carried = 0, 0
        address, target = loopback_address(), to.endpoint
        self._servers = [socket.create_server((address, 0)) for _ in range(2)]
        for server, port in zip(self._servers, (target.urgent_port, target.bulk_port)):
            self._spawn(self._accept, server, (target.address, port))
        self.endpoint = Endpoint(to.name, address, *(s.getsockname()[1] for s in self._servers))

    def close(self):
        for server in self._servers:
            server.shutdown(socket.SHUT_RDWR)
            server.close()

    def _spawn(self, work, *arguments):
        threading.Thread(target=work, args=arguments, daemon=True).start()

    def _accept(self, server, target):
        with contextlib.suppress(OSError):
            while True:
                near, far = server.accept()[0], socket.create_connection(target)
                for end in near, far:
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                self._spawn(self._pump, near, far, True)
                self._spawn(self._pump, far, near, False)

    def _pump(self, source, sink, is_forward):
        with contextlib.suppress(OSError):
            while data := source.recv(8192):
                sink.sendall(data)
                if is_forward and self.mbit:
                    self.carried += len(data)
                    time.sleep(8 * len(data) / (self.mbit * 1e6))
        for end in source, sink:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


# A chunk takes 0.1 s, which is the control, or 0.5 s.
@pytest.mark.parametrize("mbit", [20, 4])
def test_one_chunk_arrives_over_slow_connections(rig, a, b, mbit):
    reader = {**QUERIES, "vcpus": 1, "phase": "after_switchover"}
    with contextlib.closing(FairPath(b)) as path:
        move = Precopy(rig, a, b, path, spec("8MiB", "2MiB", [reader], **LOG))
        need_hugetlb(move.vm)
        await_hold(move.leaving, "pause", move.switch_over)
        for offset in range(0, CHUNK, BLOCK):
            move.leaving.ask("refill", offset=offset, block=True)
        path.mbit = mbit
        move.leaving.release()

        now = a.wait(move.id, lambda now: now.outcome or path.carried > 24 * MiB)
        there = b.status(move.id)
        assert now.outcome == "completed", (
            f"{path.carried // CHUNK} chunks' worth have arrived since the pause, yet "
            f"{there.remaining_bytes >> 10} KiB are missing, and {there.waiting_vcpus} vCPU waits"
        )
        move.assert_moves()


def move_in_postcopy(rig, rate, vcpus=16, flags=(), config=None):
    """The link of packets loses nothing at random, has no tenants, and meets no fault."""
    rig.config |= {"link.rate": rate, **(config or {})}
    a, b = (rig.host(name, own_network=True) for name in "ab")
    link = rig.packet_link(b, gbit=0.1)
    vm = rig.vm(spec("32MiB", "2MiB", [STORM | {"vcpus": vcpus}]), flags=flags)
    leaving, arriving = vm.boot(a), vm.expect(b)
    leaving.ask("start")
    a.migrate(vm.name, link, precopy_passes=0)
    assert_moved(vm, a, b, leaving, arriving)
    return int(a.status(vm.name).transferred_bytes) / vm.memory


def test_a_link_whose_rate_is_known_carries_each_page_once(rig):
    """On a busy machine a late frame is sent again. The budget in resends.cc pays for 3/8 more.

    The limit of 1.1 copies is on virtual time, in lab/sim/limits_test.cc.
    """
    assert 1 <= move_in_postcopy(rig, "0.1Gbit") < 1.5


def test_a_slower_link_is_not_sent_each_page_over_and_over(rig):
    """No large frame is prompt here, so copies come out of a budget of bytes: see resends.cc."""
    assert move_in_postcopy(rig, "4Gbit") < 2


def test_a_slower_link_does_not_fail_the_handover(rig):
    """Loading touches most pages. The wire needs 2.7 s for all of them, and the timeout is 5."""
    defaults = {"migration.pause_timeout": "5s", "link.silence": "250ms"}
    move_in_postcopy(rig, "25Gbit", 4, ["--load-touches", "12"], defaults)
