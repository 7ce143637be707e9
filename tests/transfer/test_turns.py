"""VMs that share a link take turns. What that gains is checked on the simulator's exact time."""

import re
from contextlib import closing
from http.client import HTTPConnection

import pytest
from rig import wait_until
from support import QUERIES, assert_moved, assert_runs_on, spec

READER = spec("128MiB", "4KiB", [dict(QUERIES, write_fraction=0)])
# At this rate a turn lasts for many minutes, and no stall of the machine passes for a dead host.
CRAWLS = {"link.max_rate": "1Mbit", "link.silence": "10s"}
METRICS_PORT = 7422


def start(rig, source, destination, **options):
    """Begins a move, and returns what assert_moved() takes."""
    vm = rig.vm(READER)
    leaving, arriving = vm.boot(source), vm.expect(destination)
    leaving.ask("start")
    source.migrate(vm.name, destination, **options)
    return vm, source, destination, leaving, arriving


def under_way(rig, source, destination):
    vm, *_ = move = start(rig, source, destination)
    source.wait(vm.name, lambda m: m.transferred_bytes > 0)
    return move


def queued(rig, source, destination, **options):
    vm, *_ = move = start(rig, source, destination, **options)
    for host in (source, destination):
        host.wait(vm.name, lambda m: m.awaits_turn)
    return move


@pytest.fixture
def busy(rig):
    """Two hosts, and two moves that have their turns on the link between them."""
    a, b = rig.host("a", CRAWLS), rig.host("b", CRAWLS)
    return a, b, [under_way(rig, a, b) for _ in range(2)]


def test_a_third_move_says_that_it_waits_and_then_takes_its_turn(rig, busy):
    a, b, moves = busy
    vm, *_ = third = queued(rig, a, b)
    status = a.status(vm.name)
    assert (status.phase, status.transferred_bytes) == ("precopy", 0)
    assert "its turn, after other VMs that leave this host" in a.cli("status", vm.name).stdout
    a.set_max_rate(0)
    for move in (*moves, third):
        assert_moved(*move)
    assert a.status(vm.name).turn_wait_s > 0 and not a.status(vm.name).awaits_turn


def test_only_real_trouble_of_a_move_that_waits_reaches_the_alert(rig):
    a, b = rig.host("a", CRAWLS, start=False), rig.host("b", CRAWLS)
    a.config["metrics.listen"] = a.endpoint.address
    a.start()
    for _ in range(2):
        under_way(rig, a, b)
    c = rig.host("c", CRAWLS)
    vm, *_ = queued(rig, a, c)

    def is_stuck():
        with closing(HTTPConnection(a.endpoint.address, METRICS_PORT)) as server:
            server.request("GET", "/metrics")
            series = rf'^pageferry_migration_waiting{{.*vm="{vm.name}".* ([01])$'
            return re.search(series, server.getresponse().read().decode(), re.M)[1] == "1"

    assert not is_stuck()
    c.kill()
    wait_until(is_stuck, "the alert's series to rise")
    status = a.status(vm.name)
    assert not status.awaits_turn and "its turn" not in status.waiting_for


def test_a_move_that_waits_can_be_cancelled(rig, busy):
    a, b, _ = busy
    vm, _, _, leaving, _ = queued(rig, a, b)
    a.cancel(vm.name)
    assert a.wait(vm.name).outcome == "cancelled"
    assert_runs_on(leaving)


def test_an_order_to_switch_over_ends_the_wait(rig, busy):
    a, b, _ = busy
    vm, *_ = third = queued(rig, a, b)
    a.switch_over(vm.name)
    a.wait(vm.name, lambda m: m.phase in ("postcopy", "ended"))
    a.set_max_rate(0)
    assert_moved(*third)


def test_a_destination_has_other_hosts_wait_but_not_for_one_that_has_died(rig):
    a, c = rig.host("a", CRAWLS), rig.host("c", {"link.silence": "10s"})
    b = rig.host("b", {"link.rate": "10Mbit", "link.silence": "10s"})
    for _ in range(2):
        vm, *_ = under_way(rig, a, b)
    wait_until(lambda: b.status(vm.name).transferred_bytes > 0, "the second move to get there")
    vm, *_ = third = queued(rig, c, b)
    assert c.status(vm.name).waiting_for == "its turn, after other VMs that go to b"
    a.kill()
    assert_moved(*third)
