"""An agent with cores of its own survives its lanes connecting again.

The window is a few instructions in the C library, so this makes many handshakes.
"""

import os
import time

import pytest
from rig import ApiError
from support import ENDLESS, spec

CUTS = 300


@pytest.mark.heavy
@pytest.mark.parametrize("cores", [1, 2])
def test_lanes_that_connect_again_do_not_hang_a_realtime_agent(rig, b, realtime_cores, cores):
    usable = realtime_cores
    if len(usable) <= cores or os.cpu_count() < 2 * cores:
        pytest.skip("the agent would have no cores of its own")
    cpus = ",".join(map(str, usable[-cores:] if cores == 1 else usable[-cores - 1 : -1]))
    a = rig.host("a", {"threads.realtime": True, "threads.cpus": cpus})
    link = rig.link(b)
    for _ in range(3):
        vm = rig.vm(spec("4MiB", "4KiB", groups=[]))
        vm.boot(a), vm.expect(b)
        move = a.migrate(vm.name, link, ENDLESS).id
        a.wait(move, lambda now: now.passes > 0)

    for cut in range(1, CUTS + 1):
        link.fault("reset", channel="all", for_ms=60)
        time.sleep(0.1)
        try:
            if cut % 10 == 0:
                a.status(move, timeout=20)
        except ApiError:
            used = a.cpu_seconds()
            time.sleep(1)
            busy = a.cpu_seconds() - used
            a.kill()
            pytest.fail(f"20 s after cut {cut} the agent is silent, and spins on {busy:.1f} cores")
    passes = a.status(move).passes
    a.wait(move, lambda now: now.passes > passes + 1)
