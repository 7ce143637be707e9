"""Page lending on a single bulk lane, while the urgent channel is silent."""

import time

import pytest
from support import assert_moved, need_hugetlb, spec
from support.known import known_issue, the_known_issue

pytestmark = pytest.mark.heavy
READER = dict(vcpus=1, record="4KiB", write_fraction=0, ops_per_s=50, phase="after_switchover")
# A loan is lost only if it is taken just as the lane fails, as in most tries.
TRIES = 20


def gets_on(guest):
    """Whether the guest makes ten more reads, with never ten times link.silence between two."""
    done = guest.report()["ops_done"]
    enough, since = done + 10, time.monotonic()
    while done < enough and time.monotonic() < since + 2.5:
        time.sleep(0.02)
        if (now := guest.report()["ops_done"]) > done:
            done, since = now, time.monotonic()
    return done >= enough


@known_issue("a loan that is lost with its lane is not sent again")
def test_the_only_bulk_lane_serves_a_loan_that_the_urgent_channel_has_lost(rig):
    rig.config |= {"link.silence": "250ms", "link.bulk_lanes": 1, "link.urgent_lanes": 2}
    a, b = rig.host("a"), rig.host("b")
    for _ in range(TRIES):
        link = rig.link(b, gbit=10)
        vm = rig.vm(spec("64MiB", groups=[READER], lend_pages=True))
        need_hugetlb(vm)
        leaving, arriving = vm.boot(a), vm.expect(b)
        a.migrate(vm.name, link, precopy_passes=0, lend_pages=True, max_rate_gbit=0.01)
        arriving.wait("resumed")
        assert gets_on(arriving)
        link.fault("blackhole", channel="urgent", for_ms=60_000)
        with the_known_issue():
            assert gets_on(arriving)
        a.set_max_rate(0, vm.name)
        assert_moved(vm, a, b, leaving, arriving)
        arriving.process.kill()
