"""Agents keep idle cores from sleeping deeply, but only while there are faults to serve."""

import os

import pytest
from rig import procfs, wait_until
from staging import Staged

DEVICE = "/dev/cpu_dma_latency"


def keeps_vigil(host):
    return bool(procfs.descriptors(host.process.pid, DEVICE))


@pytest.mark.skipif(
    len(os.sched_getaffinity(0)) < 8 or not os.access(DEVICE, os.W_OK),
    reason="agents keep no vigil on this machine",
)
def test_cores_are_kept_awake_in_postcopy_while_the_peer_is_in_reach(rig):
    a, b = (rig.host(name, {"threads.realtime": True}) for name in "ab")
    with Staged(rig, a, b) as migration:
        migration.reach("precopy")
        assert not keeps_vigil(a) and not keeps_vigil(b)
        migration.reach("postcopy")
        wait_until(lambda: keeps_vigil(a) and keeps_vigil(b), "both hosts to keep cores awake")
        a.kill()
        wait_until(lambda: not keeps_vigil(b), "the destination to let cores sleep")
        a.start()
        wait_until(lambda: keeps_vigil(a) and keeps_vigil(b), "both to keep them awake again")
        migration.assert_moves()
    wait_until(lambda: not keeps_vigil(a) and not keeps_vigil(b), "both to let cores sleep")
