"""An order is confirmed only when what the planner has told the hosts has got there."""

import contextlib
import queue
import socket
import threading
import time

import pytest
from rig import wait_until
from rig.network import loopback_address
from support.fleets import CELL, ROLLOUT, patch, start_fleet, status

pytestmark = [pytest.mark.heavy, pytest.mark.usefixtures("grpc_over_tls")]

DELAY_S = 0.5


def in_background(work, *arguments):
    def run():
        with contextlib.suppress(OSError):
            work(*arguments)

    threading.Thread(target=run, daemon=True).start()


def carry(source, sink, delay_s):
    pieces = queue.SimpleQueue()

    def deliver():
        for due, data in iter(pieces.get, None):
            time.sleep(max(0, due - time.monotonic()))
            sink.sendall(data)
        sink.shutdown(socket.SHUT_RDWR)

    in_background(deliver)
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            pieces.put((time.monotonic() + delay_s, data))
    pieces.put(None)


def delay_orders(plane, machine):
    listener = socket.create_server((road := loopback_address(), 7430))
    planner = plane.active_planner(CELL).address

    def accept():
        while near := listener.accept()[0]:
            far = socket.create_connection((planner, 7430))
            in_background(carry, near, far, 0)
            in_background(carry, far, near, DELAY_S)

    in_background(accept)
    machine.host.kill()
    wait_until(lambda: plane.hosts()[machine.name]["silent"], "its silence", every=0.2)
    machine.host.config["fleet.planners"] = [road]
    machine.host.start()
    plane.await_hosts(3)


def test_a_drain_that_is_confirmed_has_closed_its_host(rig):
    plane, a, b, _ = start_fleet(rig, dict(a=["db"], b=[], c=[]))
    delay_orders(plane, b)
    plane.ask("uncordon", "b")  # This waits for its door.
    plane.ask("drain", "b", "--detach")
    assert a.host.cli("migrate", "db", *b.host.endpoint.cli_flags()).returncode == 10


def test_no_move_begins_after_a_pause_is_confirmed(rig):
    plane, a, b, _ = start_fleet(rig, dict(a=["db"], b=[], c=[]))
    plane.ask("cordon", "c")
    plane.ask(*ROLLOUT, "--detach", "--max-out-per-cell", 1)
    delay_orders(plane, a)
    patch(b)
    wait_until(lambda: [it["name"] for it in status(plane)["out"]] == ["a"], "its turn")
    time.sleep(DELAY_S / 3)  # The order for its move is now on its way.
    plane.ask("rollout", "pause")
    moves = len(a.host.migrations())
    plane.ask("cordon", "a")  # This waits until it has had all orders.
    assert len(a.host.migrations()) == moves
