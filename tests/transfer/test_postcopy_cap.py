"""A cap on postcopy: it is met or the VM stays, and the throttle never outlasts its reason."""

import contextlib
import json

import pytest
from rig import wait_until
from support import ENDLESS, assert_moved, assert_runs_on, spec
from support.relay import Relay, final_memory
from support.transfer.postcopy_cap import GBIT, LOADER, Move, held

CAP = dict(max_postcopy_s=0.25)


@pytest.mark.heavy
def test_a_guest_that_outruns_the_link_is_slowed_until_it_fits(rig, a, b):
    move, limit = Move(rig, a, b), "the heaviest writers held to"
    said = move.cli("--max-postcopy", "250ms", "--give-up-after", "1h")
    assert said.returncode == 0 and limit in said.stdout and "the cap is 250 ms" in said.stdout
    migration = move.assert_moved()
    assert migration.postcopy_forecast_s <= 0.25 and not migration.throttle.active
    assert move.leaving.events("throttled")
    page = rig.directory / "report.html"
    a.cli("report", move.name, "-o", page)
    assert f"Throttle: {limit}" in page.read_text() and "Forecast: " in page.read_text()


@pytest.mark.heavy
@pytest.mark.parametrize("cap", [None, dict(max_postcopy_s=3600)])
def test_no_guest_is_slowed_unless_a_cap_needs_it(rig, a, b, cap):
    move = Move(rig, a, b, [LOADER])
    move.outrun_the_link()
    move.start(cap)
    assert move.assert_moved().postcopy_forecast_s > 0.25
    assert not move.leaving.events("throttled")


@pytest.mark.heavy
@pytest.mark.parametrize(
    "way, flags, why",
    [
        ("writers", ["--no-throttle"], "the guest writes too fast"),
        ("none", [], "the VMM cannot slow the guest"),
        ("writers", ["--no-throttle", "--give-up-after", "3s"], "deadline of 3.00 s"),
    ],
)
def test_a_vm_that_is_not_slowed_stays_and_is_told_why(rig, a, b, way, flags, why):
    move = Move(rig, a, b, throttle=way)
    assert why in move.cli("--max-postcopy", "100ms", *flags).stdout
    move.assert_stayed("failed")
    assert not move.leaving.events("throttled") and not move.leaving.events("paused")


@pytest.mark.heavy
def test_a_dry_run_says_how_long_queries_and_writers_would_be_slow(rig, a, b):
    move = Move(rig, a, b)

    def predict(*options):
        said = move.cli("--dry-run", "--sample-time", "500ms", "--json", *options)
        return json.loads(said.stdout)

    plain, capped = predict(), predict("--max-postcopy", "100ms")
    assert plain["slow_s"] > 0.1 and plain["throttled_s"] == 0
    assert capped["slow_s"] == 0.1 and capped["throttled_s"] > 0 and capped["fits"]
    refused = predict("--max-postcopy", "100ms", "--no-throttle")
    assert not refused["fits"] and "over the cap" in refused["obstacles"][0]


def test_the_cap_counts_memory_that_is_put_back_behind_a_pass(simulate):
    """At some of these speeds, a lap frees all that was set aside just after a pass has left it."""
    for ops_per_s in range(4000, 9000, 500):
        loader = dict(LOADER, ops_per_s=ops_per_s)
        capped = spec("8MiB", "4KiB", [loader], dirty_log=True, max_postcopy_ms=250)
        (vm,) = simulate(capped, link=dict(gbit=GBIT))
        assert vm["postcopy_s"] <= 0.25 and vm["throttled_s"] > 0, ops_per_s


def test_a_cap_of_twice_the_whole_vm_slows_no_guest_that_writes_in_a_loop(simulate):
    """Laps put the same memory back again and again within one pass."""
    for ops_per_s in (150, 200, 300, 1000, 2000, 4000, 8000):
        loader = dict(LOADER, vcpus=2, ops_per_s=ops_per_s)
        capped = spec("32MiB", "4KiB", [loader], dirty_log=True, max_postcopy_ms=5400)
        (vm,) = simulate(capped, link=dict(gbit=GBIT))
        assert vm["throttled_s"] == 0, ops_per_s


def test_the_deadline_lifts_the_throttle(rig, a, b):
    a.config["migration.max_blackout"] = "0ms"
    move = Move(rig, a, b)
    move.start(dict(max_postcopy_s=0, deadline_s=3))
    assert "deadline of 3.00 s" in move.assert_stayed("failed").reason


def test_a_cancel_lifts_the_throttle(rig, a, b):
    move = held(rig, a, b)
    a.cancel(move.name)
    move.assert_stayed("cancelled")


def test_a_pause_that_fails_lifts_the_throttle(rig, a, b):
    move = held(rig, a, b)
    move.arriving.ask("on", point="load", action="fail")
    a.switch_over(move.name)
    move.assert_stayed("failed")


def test_a_destination_that_is_gone_lifts_the_throttle(rig, a, b):
    move = held(rig, a, b)
    move.arriving.process.kill()
    move.assert_stayed("failed")


def test_the_vmm_lifts_the_throttle_of_a_killed_agent_and_the_next_keeps_the_cap(rig, a, b):
    move = held(rig, a, b)
    a.kill()
    wait_until(lambda: not move.leaving.report()["throttled"], "the throttle to be lifted")
    assert_runs_on(move.leaving)
    a.start()
    wait_until(a.migrations, "the agent to find its migration")
    a.wait(move.name, lambda migration: migration.throttle.active)
    assert not move.leaving.events("paused")
    a.switch_over(move.name)
    move.assert_moved()


def test_the_throttle_of_a_stopped_agent_lapses(rig, a, b):
    move = held(rig, a, b, throttle="all_vcpus")
    assert "all vCPUs slowed to" in a.cli("status", move.name).stdout
    a.pause()
    wait_until(lambda: not move.leaving.report()["throttled"], "the throttle to lapse")
    a.resume()
    wait_until(lambda: move.leaving.report()["throttled"], "the throttle to be set again")
    a.switch_over(move.name)
    move.assert_moved()


@pytest.mark.heavy
def test_the_cap_is_met_through_cuts(rig, a, b):
    move = Move(rig, a, b)
    move.start(dict(CAP, deadline_s=3600))
    move.leaving.wait("throttled")
    for channel in ("bulk", "all"):
        move.link.fault("reset", channel=channel)
    assert move.assert_moved().postcopy_forecast_s <= 0.25


def test_an_overrun_is_reported_and_postcopy_goes_on(rig, a, b):
    vm = rig.vm(spec("8MiB", "4KiB", [LOADER], dirty_log=True))
    leaving, arriving = vm.boot(a), vm.expect(b)
    with contextlib.closing(Relay(a, b)) as relay:
        relay.hold(final_memory)
        a.migrate(vm.name, relay, precopy_passes=ENDLESS, cap=CAP)
        a.wait(vm.name, lambda migration: migration.passes > 0)
        a.switch_over(vm.name)
        assert a.wait(vm.name, lambda migration: migration.cap_overrun).phase == "postcopy"
        relay.release()
        assert_moved(vm, a, b, leaving, arriving)
    assert "OVER THE CAP" in a.cli("status", vm.name).stdout
