"""A fleet whose wall clocks differ, or are stepped."""

import time

import pytest
from rig import wait_until
from support.fleets import CELL, ROLLOUT, fail_over, start_fleet, status
from support.known import known_issue, the_known_issue
from support.shims import preloading

pytestmark = [pytest.mark.heavy, pytest.mark.usefixtures("grpc_over_tls")]


class Clock:
    """The wall clock of whatever is started under its `wrapper`."""

    def __init__(self, rig):
        self._link = rig.directory / "clock"
        self.wrapper = preloading(rig, "step_wall_clock.c", STEPPED_CLOCK=self._link)

    def step(self, seconds):
        self._link.symlink_to(str(seconds))


def give_a_clock(rig, machine):
    clock = Clock(rig)
    machine.host.kill()
    machine.host.agent_wrapper = clock.wrapper
    machine.host.start()
    return clock


def test_an_agent_finds_the_next_planner_after_its_clock_was_set_back(rig):
    plane, a = start_fleet(rig, dict(a=[]))
    calls = a.host.process.log.read_text().count("attending a planner")
    clock = give_a_clock(rig, a)

    def count(words):
        return a.host.process.log.read_text().count(words)

    wait_until(lambda: count("attending a planner") > calls, "its call")
    searches = count("looking for the active planner")

    def step_while_no_planner_listens():
        wait_until(lambda: count("looking for the active planner") > searches, "its search")
        time.sleep(1)  # By now gRPC waits before it tries either again.
        clock.step(-3600)
        time.sleep(1)

    fail_over(plane, step_while_no_planner_listens)
    plane.await_hosts(1)


@pytest.mark.parametrize("wrong", ["host", "planner"])
def test_a_rollout_counts_no_earlier_failure_though_a_clock_was_stepped(rig, wrong):
    plane, a, b, _ = start_fleet(rig, dict(a=["db"], b=[], c=[]), b={"launcher.command": ["false"]})
    planners, a.host.config["fleet.planners"] = a.host.config["fleet.planners"], [a.place.address]
    clock = give_a_clock(rig, a)
    assert a.host.wait(a.host.migrate("db", b.host).id).outcome == "failed"
    fail_over(plane)
    plane.ask(*ROLLOUT, "--max-failures", "1", "--detach")

    def step_and_let_it_be_heard():
        clock.step(-3600 if wrong == "host" else 3600)
        if wrong == "planner":
            a.host.agent_wrapper = []
            for planner in plane.planners[CELL]:
                planner.place.wrapper = clock.wrapper
        a.host.kill()
        a.host.config["fleet.planners"] = planners
        a.host.start()

    fail_over(plane, step_and_let_it_be_heard)
    plane.await_hosts(3)
    assert int(status(plane)["rollout"]["moves_failed"]) == 0


@known_issue("only the wall clock dates a move from before its host's last boot")
def test_nor_if_its_host_has_rebooted_with_a_clock_that_is_behind(rig):
    plane, a, b, _ = start_fleet(rig, dict(a=["db"], b=[], c=[]), b={"launcher.command": ["false"]})
    planners, a.host.config["fleet.planners"] = a.host.config["fleet.planners"], [a.place.address]
    clock = give_a_clock(rig, a)
    assert a.host.wait(a.host.migrate("db", b.host).id).outcome == "failed"
    fail_over(plane)
    plane.ask(*ROLLOUT, "--max-failures", "1", "--detach")
    clock.step(-3600)
    a.host.config["fleet.planners"] = planners
    a.reboot()
    plane.await_hosts(3)
    failures = int(status(plane)["rollout"]["moves_failed"])
    with the_known_issue():
        assert failures == 0
