"""A fleet's command tries again if its answer is lost, and still takes effect only once."""

import os
import signal
import time

import pytest
from rig import wait_until
from support.fleet.answers import drain_into_postcopy
from support.fleet.retries import Unanswered
from support.fleets import CELL, ROLLOUT, fail_over, start_fleet, status

pytestmark = [pytest.mark.heavy, pytest.mark.usefixtures("grpc_over_tls")]


def test_a_drain_ends_no_later_cordon(rig):
    plane, a, b, c = start_fleet(rig, dict(a=[], b=[], c=[]))
    drain = Unanswered(rig, plane, "drain a", "--detach")
    plane.ask("uncordon", "a")
    plane.ask("cordon", "a")
    assert drain.finish() == 0
    assert plane.hosts()["a"]["state"] == "STATE_CORDONED"


def test_an_uncordon_that_changed_nothing_ends_no_later_cordon(rig):
    plane, a, b, c = start_fleet(rig, dict(a=[], b=[], c=[]))
    uncordon = Unanswered(rig, plane, "uncordon a")
    plane.ask("cordon", "a")
    assert uncordon.finish() == 0
    assert plane.hosts()["a"]["state"] == "STATE_CORDONED"


def test_a_host_is_forgotten_once(rig):
    plane, a, b, c = start_fleet(rig, dict(a=[], b=[], c=[]))
    a.host.kill()
    wait_until(lambda: plane.hosts()["a"]["silent"], "silence", every=0.2)
    forget = Unanswered(rig, plane, "uncordon a --forget")
    a.host.start()
    plane.await_hosts(3)
    plane.ask("cordon", "a")
    a.host.kill()
    assert forget.finish() == 0
    assert plane.hosts()["a"]["state"] == "STATE_CORDONED"


@pytest.mark.parametrize("words, code", [("rollout abort", 0), ("rollout start", 14)])
def test_an_order_about_one_rollout_neither_ends_nor_watches_the_next(rig, words, code):
    plane, a, b, c = start_fleet(rig, dict(a=[], b=[], c=[]))
    plane.ask(*ROLLOUT, "--detach")
    order = Unanswered(rig, plane, words, *ROLLOUT[2:] * (words == "rollout start"))
    plane.ask("rollout", "abort")
    plane.ask("rollout", "start", "--name", "july", "--detach")
    assert order.finish() == code
    assert status(plane)["rollout"]["state"] == "STATE_RUNNING"


def test_a_resume_that_was_refused_over_a_loss_stays_refused(rig):
    plane, a, b = drain_into_postcopy(rig)
    plane.ask("rollout", "pause")
    os.kill(b.vmms.needed()["db"].pid, signal.SIGKILL)
    wait_until(lambda: plane.hosts()["a"]["losses"], "the loss", every=0.2)
    assert Unanswered(rig, plane, "rollout resume").finish() == 5
    plane.ask("rollout", "resume")


def test_one_accept_intent_lifts_one_stop(rig):
    plane, a, b, c = start_fleet(rig, dict(a=[], b=[], c=[]))
    (etcd,), snapshot = plane.etcd, rig.directory / "snapshot"
    etcd.ctl("snapshot", "save", snapshot).check_returncode()
    a.host.kill()
    plane.ask("cordon", "b")

    def go_back():
        b.host.kill()
        c.host.kill()
        etcd.restore(snapshot)
        etcd.start()
        a.host.start()

    fail_over(plane, go_back)
    plane.await_hosts(1)
    accept = Unanswered(rig, plane, "accept-intent")
    b.host.start()
    wait_until(lambda: "were lost" in status(plane)["doubt"], "the second stop", every=0.2)
    accept.finish()
    assert "were lost" in status(plane)["doubt"]


def test_an_uncordon_that_changed_nothing_is_known_to_the_next_planner_too(rig):
    plane, *machines = start_fleet(rig, dict(a=[], b=[], c=[]))
    time.sleep(2)  # The witnesses are chosen.
    for machine in machines:
        machine.host.pause()
    wait_until(lambda: "witnesses" in plane.cli("hosts").stdout, "the cell to stop", every=0.2)
    order = Unanswered(rig, plane, "uncordon a")
    time.sleep(1)
    asked = plane.active_planner(CELL)
    for planner in plane.planners[CELL]:
        planner.kill()
    asked.start()
    for machine in machines:
        machine.host.resume()
    plane.ask("cordon", "a")
    assert order.finish() == 0
    assert plane.hosts()["a"]["state"] == "STATE_CORDONED"
