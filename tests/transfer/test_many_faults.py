"""After a cut every outstanding fault is served, however many there are."""

import contextlib
import fcntl

import pytest
from rig import RigError, wait_until
from support import assert_moved, need_hugetlb, spec
from support.handover.last_word import stall


@pytest.fixture(autouse=True)
def one_at_a_time():
    """Each case has nearly 9,000 threads, and a machine may have only 32,768 process ids."""
    with open(__file__) as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        yield


# The first is the control.
@pytest.mark.heavy
@pytest.mark.parametrize("threads, lends", [(4000, False), (4400, False), (4400, True)])
def test_every_fault_of_an_outage_is_served_after_it(rig, a, b, threads, lends):
    pattern = "uniform" if lends else "distinct"
    once_each = dict(pattern=pattern, record="4KiB", burst_every_ms=1_000_000)
    halves = [
        dict(once_each, vcpus=threads // 2, range=half, phase="after_switchover")
        for half in ([0, 0.5], [0.5, 1])
    ]
    vm = rig.vm(spec("256MiB", "2MiB" if lends else "4KiB", halves, lend_pages=lends))
    if lends:
        need_hugetlb(vm)
    leaving, arriving = vm.boot(a), vm.expect(b)
    link = rig.link(b)
    arriving.hold("resume")
    # Faults pass a cap. It stands for a large VM, whose sweep takes minutes to reach their pages.
    a.migrate(vm.name, link, precopy_passes=0, max_rate_gbit=0.001, lend_pages=lends)
    arriving.wait("held")
    stall(a)  # A thread that has yet to stop would serve faults.
    arriving.release()
    try:
        wait_until(lambda: arriving.report()["waiting_vcpus"] > threads - 50, "the vCPUs to fault")
    finally:
        a.resume()

    with contextlib.suppress(RigError):
        wait_until(lambda: arriving.report()["waiting_vcpus"] == 0, "all faults", timeout=30)
    still_waiting = arriving.report()["waiting_vcpus"]
    assert still_waiting == 0, f"{b.status(vm.name).faults.count} faults are served"
    a.set_max_rate(0, vm.name)
    assert_moved(vm, a, b, leaving, arriving)
