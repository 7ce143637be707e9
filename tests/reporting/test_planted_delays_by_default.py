"""With the default `link.silence`, lanes go down in a stall. `explain` still blames its host."""

import time

import pytest
import support.reporting.planted_delays
from support.reporting.planted_delays import Move, RewrittenMove, let_planted_time_pass, stop

planted = support.reporting.planted_delays.planted

pytestmark = [pytest.mark.heavy, pytest.mark.own_cores]

# Its lanes fall silent, so either is true.
THE_SOURCES_FAULT = "core at source", "no_lane"
# It depends on which lanes are back by the time that the page is.
MOVES = 6


@pytest.fixture
def b(rig):
    del rig.config["link.silence"]
    return rig.host("b")


def test_a_stopped_agent_at_the_source(rig, b):
    a = rig.host("a")
    for _ in range(MOVES):
        move = Move(rig, a, b)
        stop(a)
        move.run_until_it_waits()
        let_planted_time_pass()
        a.resume()
        move.assert_blames(*THE_SOURCES_FAULT)


def test_a_thread_that_stops_at_the_source(rig, b, planted):  # noqa: F811
    a = planted("a")
    for _ in range(MOVES):
        move = RewrittenMove(rig, a, b)
        a.plant("hashing sleeps")
        move.run()
        move.assert_blames(*THE_SOURCES_FAULT)


def test_a_source_that_was_stopped_well_before_the_fault(rig):
    """For longer than a heartbeat, but not yet for so long that its lanes are given up."""
    rig.config["link.silence"] = "2s"
    a, b = rig.host("a"), rig.host("b")
    move = Move(rig, a, b)
    stop(a)
    time.sleep(0.7)
    move.run_until_it_waits()
    let_planted_time_pass()
    a.resume()
    move.assert_blames(*THE_SOURCES_FAULT)
