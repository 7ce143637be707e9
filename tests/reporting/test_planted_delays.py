"""`pageferry explain` names each delay that is planted from outside the agents.

A planted delay is far longer than a busy machine's own, and none of this asserts on speed.
"""


import pytest
import support.reporting.planted_delays
from rig import wait_until
from support import ENDLESS, assert_moved, slow_link, spec
from support.relay import Relay, final_memory
from support.reporting.planted_delays import (
    PLANTED_MS,
    READER,
    Move,
    RewrittenMove,
    explain,
    largest_but_cores,
    let_planted_time_pass,
    stop,
)

planted = support.reporting.planted_delays.planted
one_urgent_lane = support.reporting.planted_delays.one_urgent_lane

pytestmark = pytest.mark.own_cores
# No later fault can be slower by chance.
ONE_FAULT = spec("4MiB", "4KiB", [{**READER, "range": [0.5, 0.5 + 1 / 1024]}])


def test_a_stopped_agent_at_the_source(rig, a, b):
    move = Move(rig, a, b)
    stop(a)
    move.run_until_it_waits()
    let_planted_time_pass()
    a.resume()
    move.assert_covers_the_delay("core at source")


def test_a_stopped_agent_at_the_destination(rig, a, b):
    move = Move(rig, a, b, vm_spec=ONE_FAULT)
    # The answer must not come before the agent has stopped.
    stop(a)
    move.run_until_it_waits()
    stop(b)
    a.resume()
    let_planted_time_pass()
    b.resume()
    a.set_max_rate(0, move.vm.name)
    # A lane that sleeps learns of the stop only from its next frame or deadline.
    move.assert_blames("core at destination")


def test_a_thread_that_stops_at_the_source(rig, planted, b):
    move = RewrittenMove(rig, planted("a"), b)
    move.a.plant("hashing sleeps")
    move.run()
    move.assert_covers_the_delay("core at source")


def test_a_thread_that_stops_at_the_destination(rig, a, planted):
    move = Move(rig, a, planted("b"))
    move.b.plant("placing sleeps")
    move.run()
    move.assert_covers_the_delay("core at destination")


def test_a_held_lock(rig, planted, b):
    move = Move(rig, planted("a"), b)

    def take_the_lock():
        move.a.plant("lock sleeps")
        wait_until(move.a.is_delayed, "the lock to be taken")

    move.assert_blames("lock at source", held_ms=move.run_into(take_the_lock))


def test_slow_hashing(rig, one_urgent_lane, planted, b):
    move = RewrittenMove(rig, planted("a"), b)
    move.a.plant("hashing spins")
    move.run()
    move.assert_covers_the_delay("comparing")


def test_slow_hashing_while_bulk_is_late(rig, one_urgent_lane, planted, b, request):
    relay = Relay(a := planted("a"), b)
    request.addfinalizer(relay.close)
    relay.hold(final_memory, "bulk")
    move = RewrittenMove(rig, a, b, over=relay)
    relay.wait_for_held()
    a.plant("hashing spins")
    move.run()
    wait_until(a.is_delayed, "the delay to begin")
    relay.release()
    move.assert_covers_the_delay("comparing")


def test_slow_placing(rig, a, planted):
    move = Move(rig, a, planted("b"))
    move.b.plant("placing spins")
    move.run()
    move.assert_covers_the_delay("placing")


def test_stalled_lanes(rig, a, b):
    link = rig.link(b)
    move = Move(rig, a, b, over=link)
    held_ms = move.run_into(lambda: link.fault("stall", for_ms=PLANTED_MS))
    move.assert_blames("network", held_ms=held_ms)


def test_a_cut(rig, a, b):
    link = rig.link(b)
    move = Move(rig, a, b, over=link)
    held_ms = move.run_into(lambda: link.fault("reset", for_ms=PLANTED_MS))
    move.assert_blames("no_lane", held_ms=held_ms)


def test_urgent_lanes_that_deliver_nothing(rig, a, b, request):
    # The longer the path, the longer a frame is waited for.
    relay = Relay(a, b, over=rig.link(b, delay_us=50_000))
    request.addfinalizer(relay.close)
    move = Move(rig, a, b, over=relay, vm_spec=ONE_FAULT)
    relay.hold(final_memory, "urgent")
    move.run()
    b.wait(move.vm.name, lambda now: now.faults.count > 0)
    relay.release()
    a.set_max_rate(0, move.vm.name)
    move.assert_blames("resend", held_ms=None)


def test_loss(rig):
    a, b = (rig.host(name, own_network=True) for name in "ab")
    link = rig.packet_link(b, {"loss": 0.1}, delay_us=20_000)
    move = Move(rig, a, b, over=link, vm_spec=spec("2MiB", "2MiB", [READER]))
    move.run()
    assert largest_but_cores(move.slowest_fault(None))["cause"] in ("network", "resend")


def test_a_page_that_is_long_on_the_wire(rig, a, b):
    link = slow_link(rig, a, b, gbit=0.01)
    move = Move(rig, a, b, over=link, vm_spec=spec("2MiB", "2MiB", [READER]))
    move.run()
    move.assert_blames("wire", held_ms=move.wire_ms(0.01))


def test_a_storm(rig, a, b):
    link = slow_link(rig, a, b, gbit=0.2)
    move = Move(rig, a, b, over=link, vm_spec=spec("64MiB", "2MiB", [{**READER, "vcpus": 32}]))
    move.run()
    move.assert_blames("behind_faults", held_ms=move.wire_ms(0.2))


def test_a_frame_of_bulk_on_a_crawling_link(rig, a, b):
    link = slow_link(rig, a, b, gbit=0.01)
    move = Move(rig, a, b, over=link, vm_spec=spec("4MiB", "4KiB", [READER]), bulk_gbit=0)
    move.run()
    # A frame takes only a fifth of a second, so a busy machine may make another fault the slowest.
    move.slowest_fault(None)
    faults = [largest_but_cores(fault["time"]) for fault in explain(a, move.vm)["slow_faults"]]
    assert max(faults, key=lambda part: part["ms"])["cause"] == "behind_bulk"


def idled_for(host, vm):
    parts = explain(host, vm)["link_before_pause"]["parts"]
    return next(part["cause"] for part in parts if part["cause"] != "busy")


def test_a_link_that_idles_for_a_cap(rig, a, b):
    vm = rig.vm(spec("4MiB", "4KiB"))
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b, precopy_passes=1, max_rate_gbit=0.016)
    assert_moved(vm, a, b, leaving, arriving)
    assert idled_for(a, vm) == idled_for(b, vm) == "rate_cap"


def test_a_link_that_idles_for_the_vmms_dirty_log(rig, a, b):
    vm = rig.vm(spec("4MiB", "4KiB", dirty_log=True))
    leaving, arriving = vm.boot(a, "--on", f"collect={PLANTED_MS}ms"), vm.expect(b)
    a.migrate(vm.name, b, ENDLESS)
    a.wait(vm.name, lambda now: now.passes > 0)
    leaving.ask("on", point="collect", action="none")
    a.switch_over(vm.name)
    assert_moved(vm, a, b, leaving, arriving)
    assert idled_for(a, vm) == idled_for(b, vm) == "scan"
