"""What moves hold while they only wait for their turn."""

import time
from pathlib import Path

import pytest
from rig import wait_until
from support import QUERIES, spec
from support.known import known_issue, the_known_issue

CRAWLS = {"link.max_rate": "1Mbit", "link.silence": "10s"}
READER = dict(QUERIES, vcpus=1, write_fraction=0)
ESTABLISHED = "01"


def begin(rig, a, b, memory="8MiB"):
    vm = rig.vm(spec(memory, "4KiB", [READER]))
    vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b)
    return vm.name


def line_up(rig, a, b, count):
    """The first two moves have their turns, which last for many minutes."""
    for _ in range(2):
        a.wait(begin(rig, a, b, "128MiB"), lambda move: move.transferred_bytes > 0)
    for name in [begin(rig, a, b) for _ in range(count - 2)]:
        a.wait(name, lambda move: move.awaits_turn)


def lanes_into(host):
    address = bytes(map(int, host.endpoint.address.split(".")))[::-1].hex().upper()
    ports = [f"{address}:{p:04X}" for p in (host.endpoint.urgent_port, host.endpoint.bulk_port)]
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    return sum(row[1] in ports and row[3] == ESTABLISHED for row in rows)


@pytest.mark.heavy
@known_issue("a destination that has no seat left counts as out of reach")
def test_the_25th_move_to_a_host_waits_its_turn(rig):
    rig.config |= CRAWLS | {"link.urgent_lanes": 1, "link.bulk_lanes": 1, "link.silence": "5s"}
    a, b = rig.host("a"), rig.host("b")
    line_up(rig, a, b, 24)
    last = a.wait(begin(rig, a, b), lambda m: m.awaits_turn or "under way already" in m.waiting_for)
    with the_known_issue():
        assert last.awaits_turn, last.waiting_for


@known_issue("a move in line opens all its lanes")
def test_a_move_in_line_keeps_one_lane_of_each_channel(rig):
    a, b, c = (rig.host(name, CRAWLS) for name in "abc")
    line_up(rig, a, b, 2)
    name = begin(rig, a, c)
    a.wait(name, lambda move: move.awaits_turn)
    deadline = time.monotonic() + 30  # Only to show that no further lane comes.
    wait_until(lambda: lanes_into(c) > 2 or time.monotonic() > deadline, "more lanes")
    assert a.status(name).awaits_turn
    with the_known_issue():
        assert lanes_into(c) <= 2
