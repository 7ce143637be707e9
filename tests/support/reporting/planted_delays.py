"""What test_planted_delays.py shares with other tests."""

import json
import os
import time

import pytest
from rig import wait_until
from support import assert_moved, is_stopped, need_hugetlb, spec
from support.shims import library

PLANTED_MS = 2000
# With bulk capped to next to nothing, each page is fetched by a fault.
TRICKLE_GBIT = 0.001
READER = dict(vcpus=1, pattern="distinct", record="4KiB", phase="after_switchover")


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

    def run_into(self, begin_delay):
        """Runs the VM in a delay of PLANTED_MS. Returns how many of those its fault has waited."""
        began = time.monotonic()
        begin_delay()
        self.run()
        self.b.wait(self.vm.name, lambda now: now.waiting_vcpus or now.faults and now.faults.count)
        return PLANTED_MS - 1000 * (time.monotonic() - began)

    def slowest_fault(self, held_ms=PLANTED_MS):
        """Ends the move. Both hosts give the same account, which explains the planted time.

        The fault has waited for at least `held_ms`, and a busy machine may add anything to that.
        With None nothing is known, and the account must explain all that the fault took.
        """
        assert_moved(self.vm, self.a, self.b, self.leaving, self.arriving)
        here, there = (explain(host, self.vm) for host in (self.a, self.b))
        assert here["slow_faults"] == there["slow_faults"] and not here.get("missing")
        slowest = here["slow_faults"][0]["time"]
        held_ms = slowest["total_ms"] if held_ms is None else held_ms
        assert slowest["explained"] * slowest["total_ms"] >= 0.9 * held_ms, slowest
        assert sum(part["ms"] for part in slowest["parts"]) == pytest.approx(
            slowest["total_ms"], 0.01
        )
        return slowest

    def assert_blames(self, *causes, held_ms=PLANTED_MS):
        """No cause has more of the `held_ms` than one of these, which are as in ms_by_cause()."""
        slowest = self.slowest_fault(held_ms)
        ms = ms_by_cause(slowest)
        assert slowest["largest"]["ms"] == max(ms.values())
        outside_ms = 0 if held_ms is None else max(0, slowest["total_ms"] - held_ms)
        named_ms = max(ms.get(cause, 0) for cause in causes)
        assert named_ms > 0 and named_ms >= max(ms.values()) - outside_ms, slowest

    def assert_covers_the_delay(self, cause):
        """For a delay that lies wholly within the fault."""
        slowest = self.slowest_fault()
        assert ms_by_cause(slowest).get(cause, 0) >= 0.9 * PLANTED_MS, slowest

    def wire_ms(self, gbit):
        """Ends the move. Returns what the link needs for the bytes that were waited for at once."""
        self.b.wait(self.vm.name)
        floor = explain(self.a, self.vm)["floor"]
        return floor["pages"] * floor["bytes"] * 8 / (gbit * 1e6)


def ms_by_cause(account):
    """A cause that has a host is called like "core at source"."""
    return {
        " at ".join(filter(None, [part["cause"], part.get("host")])): part["ms"]
        for part in account["parts"]
    }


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


@pytest.fixture
def one_urgent_lane(rig):
    """For a delay in hashing: the lanes that the shim holds meanwhile then have none of the page.

    It has to be asked for before any host. On a busy machine the delay, which counts CPU time, can
    outlast the usual silence.
    """
    rig.config["link.silence"] = "1min"
    rig.config["link.urgent_lanes"] = 1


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

    def slowest_fault(self, held_ms=PLANTED_MS):
        self.b.wait(self.vm.name, lambda now: now.faults.count >= 4)
        self.a.set_max_rate(0, self.vm.name)
        return super().slowest_fault(held_ms)


def stop(host):
    host.pause()
    wait_until(lambda: is_stopped(host.process), "the agent to stop")
