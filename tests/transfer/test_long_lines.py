"""What moves hold while they only wait for their turn."""

from pathlib import Path

import pytest
from rig import wait_until
from support import ENDLESS, QUERIES, spec

CRAWLS = {"link.max_rate": "1Mbit", "link.silence": "10s"}
READER = dict(QUERIES, vcpus=1, write_fraction=0)
ESTABLISHED = "01"
ALL_LANES = 16


def begin(rig, a, b, memory="8MiB", **options):
    vm = rig.vm(spec(memory, "4KiB", [READER]))
    vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b, **options)
    return vm.name


def line_up(rig, a, b, count):
    """Returns the first two moves. They have their turns, which last for many minutes."""
    first = []
    for _ in range(2):
        first.append(begin(rig, a, b, "128MiB"))
        a.wait(first[-1], lambda move: move.transferred_bytes > 0)
    for name in [begin(rig, a, b) for _ in range(count - 2)]:
        a.wait(name, lambda move: move.awaits_turn)
    return first


def lanes_into(host):
    address = bytes(map(int, host.endpoint.address.split(".")))[::-1].hex().upper()
    ports = [f"{address}:{p:04X}" for p in (host.endpoint.urgent_port, host.endpoint.bulk_port)]
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    # The file can list a socket twice while others come and go.
    return len({(row[1], row[2]) for row in rows if row[1] in ports and row[3] == ESTABLISHED})


@pytest.mark.heavy
def test_moves_that_find_no_seat_wait_their_turn_and_leave_one_to_another_host(rig):
    rig.config |= CRAWLS | {"link.urgent_lanes": 1, "link.bulk_lanes": 1, "link.silence": "5s"}
    a, b, c, d = (rig.host(name) for name in "abcd")
    seated = line_up(rig, a, b, 24)
    unseated = [(a, begin(rig, a, b))]  # One host may have 24 seats, and all that can wait 28.
    for _ in range(4):
        name = begin(rig, c, b)
        wait_until(lambda: any(move.vm == name for move in b.migrations()), "a seat")
    unseated += [(c, begin(rig, c, b)) for _ in range(4)]
    for source, name in unseated:
        move = source.wait(name, lambda m: m.awaits_turn or "under way already" in m.waiting_for)
        assert (move.phase, move.waiting_for) == (
            "prepare",
            "its turn, after other VMs that go to b",
        )

    d.set_max_rate(0)
    assert d.wait(begin(rig, d, b, precopy_passes=1)).outcome == "completed"
    assert len([move for move in b.migrations() if not move.outcome]) == 28
    for host in (a, c):
        host.set_max_rate(0)
    for source, name in [(a, seated[0]), *unseated]:
        assert source.wait(name).outcome == "completed"


@pytest.mark.parametrize("waits_at", ["source", "destination"])
def test_a_move_has_one_lane_of_each_channel_until_its_turn(rig, waits_at):
    # A destination ends a turn after a time that goes by its own link's rate.
    a, b, c = (rig.host(name, CRAWLS | {"link.rate": "10Mbit"}) for name in "abc")
    ahead = line_up(rig, a, b, 2)
    source, to, others = (a, c, 0) if waits_at == "source" else (c, b, 2 * ALL_LANES)
    name = begin(rig, source, to)
    source.wait(name, lambda move: move.awaits_turn)
    # A later move waits for no turn. Once it has all its lanes, the first could have had its own.
    later = begin(rig, source, to, precopy_passes=ENDLESS)
    source.wait(later, lambda move: move.transferred_bytes > 0)
    wait_until(lambda: lanes_into(to) >= others + 2 + ALL_LANES, "the later move's lanes")
    source.cancel(later), source.wait(later), to.wait(later)
    wait_until(lambda: lanes_into(to) == others + 2, "one lane of each channel to be left")
    assert source.status(name).awaits_turn

    for other in ahead:
        a.cancel(other), a.wait(other), b.wait(other)
    source.wait(name, lambda move: move.transferred_bytes > 0)
    wait_until(lambda: lanes_into(to) == ALL_LANES, "all lanes")
