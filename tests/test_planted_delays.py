"""`pageferry explain` names each delay that is planted from outside the agents.

A planted delay is far longer than a busy machine's own, and none of this asserts on speed.
"""

import json
import os
import time

import pytest
from relay import Relay, final_memory
from rig import wait_until
from shims import library
from support import ENDLESS, assert_moved, is_stopped, need_hugetlb, slow_link, spec

pytestmark = pytest.mark.own_cores

PLANTED_MS = 2000
# With bulk capped to next to nothing, each page is fetched by a fault.
TRICKLE_GBIT = 0.001
READER = dict(vcpus=1, pattern="distinct", record="4KiB", phase="after_switchover")
# No later fault can be slower by chance.
ONE_FAULT = spec("4MiB", "4KiB", [{**READER, "range": [0.5, 0.5 + 1 / 1024]}])


def explain(host, vm):
    answer = host.cli("explain", vm.name, "--json")
    assert answer.returncode == 0, answer.stderr
    print(host.cli("explain", vm.name).stdout)
    return json.loads(answer.stdout)


class Move:
    """A VM that is handed over, and that takes its first fault when the test lets it run."""

    def __init__(self, rig, a, b, over=None, vm_spec=None, passes=0, bulk_gbit=TRICKLE_GBIT):
        self.a, self.b = a, b
        self.vm = rig.vm(vm_spec or spec("8MiB", "2MiB", [READER]))
        if self.vm.spec["page_size"] != "4KiB":
            need_hugetlb(self.vm)
        self.leaving, self.arriving = self.vm.boot(a), self.vm.expect(b)
        self.arriving.hold("resume")
        self.leaving.hold("pause")
        self.leaving.ask("start")
        a.migrate(self.vm.name, over or b, passes)
        self.leaving.wait("held")
        self.before_last_scan()
        a.set_max_rate(bulk_gbit, self.vm.name)
        self.leaving.release()
        self.arriving.wait("held")

    def before_last_scan(self):
        pass

    def run(self):
        self.arriving.release()

    def run_until_it_waits(self):
        self.run()
        self.b.wait(self.vm.name, lambda now: now.waiting_vcpus > 0)

    def slowest_fault(self):
        """Ends the move. Both hosts give the same account, which is nearly whole."""
        assert_moved(self.vm, self.a, self.b, self.leaving, self.arriving)
        here, there = (explain(host, self.vm) for host in (self.a, self.b))
        assert here["slow_faults"] == there["slow_faults"] and not here.get("missing")
        slowest = here["slow_faults"][0]["time"]
        assert slowest["explained"] >= 0.9
        assert sum(part["ms"] for part in slowest["parts"]) == pytest.approx(
            slowest["total_ms"], 0.01
        )
        return slowest

    def assert_blames(self, cause, host=""):
        largest = self.slowest_fault()["largest"]
        assert (largest["cause"], largest.get("host", "")) == (cause, host)

    def assert_blames_work(self, cause):
        part = largest_but_cores(self.slowest_fault())
        assert part["cause"] == cause and part["ms"] >= 0.9 * PLANTED_MS


def largest_but_cores(account):
    """On a busy machine, a thread that works for long or wakes often also waits long for a core."""
    return next(part for part in account["parts"] if part["cause"] != "core")


def let_planted_time_pass():
    time.sleep(PLANTED_MS / 1000)


@pytest.fixture
def planted(rig):
    """Makes a host whose `plant(order)` delays its agent, as plant_delay.c says."""
    shim = library(rig, "plant_delay.c")
    # AddressSanitizer would insist on being the first library.
    asan = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"

    def make(name):
        host, file = rig.host(name, start=False), rig.directory / f"plant-{name}"
        host.agent_wrapper = ["env", f"LD_PRELOAD={shim}", f"PLANT={file}", f"ASAN_OPTIONS={asan}"]
        host.plant = lambda order: file.write_text(f"{order} {PLANTED_MS}")
        host.is_delayed = lambda: not file.exists()
        host.start()
        return host

    return make


class RewrittenMove(Move):
    """All of its memory has to be compared after the pause."""

    def __init__(self, rig, a, b, over=None):
        # Bulk's first frame leaves at once. Were it of a page that is read, the delay might fall on
        # a second copy of that frame, which nobody waits for.
        upper_half = spec("16MiB", "2MiB", [{**READER, "range": [0.5, 1]}])
        super().__init__(rig, a, b, over, upper_half, passes=1)

    def before_last_scan(self):
        for offset in range(0, self.vm.memory, 2 << 20):
            self.leaving.ask("refill", offset=offset)

    def slowest_fault(self):
        self.b.wait(self.vm.name, lambda now: now.faults.count >= 4)
        self.a.set_max_rate(0, self.vm.name)
        return super().slowest_fault()


def stop(host):
    host.pause()
    wait_until(lambda: is_stopped(host.process), "the agent to stop")


def test_a_stopped_agent_at_the_source(rig, a, b):
    move = Move(rig, a, b)
    stop(a)
    move.run_until_it_waits()
    let_planted_time_pass()
    a.resume()
    move.assert_blames("core", "source")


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
    move.assert_blames("core", "destination")


def test_a_thread_that_stops_at_the_source(rig, planted, b):
    move = RewrittenMove(rig, planted("a"), b)
    move.a.plant("hashing sleeps")
    move.run()
    move.assert_blames("core", "source")


def test_a_thread_that_stops_at_the_destination(rig, a, planted):
    move = Move(rig, a, planted("b"))
    move.b.plant("placing sleeps")
    move.run()
    move.assert_blames("core", "destination")


def test_a_held_lock(rig, planted, b):
    move = Move(rig, planted("a"), b)
    move.a.plant("lock sleeps")
    wait_until(move.a.is_delayed, "the lock to be taken")
    move.run()
    move.assert_blames("lock", "source")


def test_slow_hashing(rig, planted, b):
    move = RewrittenMove(rig, planted("a"), b)
    move.a.plant("hashing spins")
    move.run()
    move.assert_blames_work("comparing")


def test_slow_hashing_while_bulk_is_late(rig, planted, b, request):
    relay = Relay(a := planted("a"), b)
    request.addfinalizer(relay.close)
    relay.hold(final_memory, "bulk")
    move = RewrittenMove(rig, a, b, over=relay)
    relay.wait_for_held()
    a.plant("hashing spins")
    move.run()
    wait_until(a.is_delayed, "the delay to begin")
    relay.release()
    move.assert_blames_work("comparing")


def test_slow_placing(rig, a, planted):
    move = Move(rig, a, planted("b"))
    move.b.plant("placing spins")
    move.run()
    move.assert_blames_work("placing")


def test_stalled_lanes(rig, a, b):
    link = rig.link(b)
    move = Move(rig, a, b, over=link)
    link.fault("stall", for_ms=PLANTED_MS)
    move.run()
    move.assert_blames("network")


def test_a_cut(rig, a, b):
    link = rig.link(b)
    move = Move(rig, a, b, over=link)
    link.fault("reset", for_ms=PLANTED_MS)
    move.run()
    move.assert_blames("no_lane")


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
    move.assert_blames("resend")


def test_loss(rig):
    a, b = (rig.host(name, own_network=True) for name in "ab")
    link = rig.packet_link(b, {"loss": 0.1}, delay_us=20_000)
    move = Move(rig, a, b, over=link, vm_spec=spec("2MiB", "2MiB", [READER]))
    move.run()
    assert largest_but_cores(move.slowest_fault())["cause"] in ("network", "resend")


def test_a_page_that_is_long_on_the_wire(rig, a, b):
    link = slow_link(rig, a, b, gbit=0.01)
    move = Move(rig, a, b, over=link, vm_spec=spec("2MiB", "2MiB", [READER]))
    move.run()
    move.assert_blames("wire")


def test_a_storm(rig, a, b):
    link = slow_link(rig, a, b, gbit=0.2)
    move = Move(rig, a, b, over=link, vm_spec=spec("64MiB", "2MiB", [{**READER, "vcpus": 32}]))
    move.run()
    move.assert_blames("behind_faults")


def test_a_frame_of_bulk_on_a_crawling_link(rig, a, b):
    link = slow_link(rig, a, b, gbit=0.01)
    move = Move(rig, a, b, over=link, vm_spec=spec("4MiB", "4KiB", [READER]), bulk_gbit=0)
    move.run()
    # A frame takes only a fifth of a second, so a busy machine may make another fault the slowest.
    move.slowest_fault()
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
