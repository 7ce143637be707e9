"""Agents keep idle cores from sleeping deeply only while there are faults to serve, and keep none
busy for nothing."""

import os

import pytest
from rig import PROGRAMS, procfs, wait_until
from support import move, spec
from support.staging import Staged

DEVICE = "/dev/cpu_dma_latency"


def keeps_cores_awake(host):
    return bool(procfs.descriptors(host.process.pid, DEVICE))


@pytest.mark.skipif(
    len(os.sched_getaffinity(0)) < 8 or not os.access(DEVICE, os.W_OK),
    reason="agents cannot keep cores awake on this machine",
)
def test_cores_are_kept_awake_in_postcopy_while_the_peer_is_in_reach(rig):
    a, b = (rig.host(name, {"threads.realtime": True}) for name in "ab")
    with Staged(rig, a, b) as migration:
        migration.reach("precopy")
        assert not keeps_cores_awake(a) and not keeps_cores_awake(b)
        migration.reach("postcopy")
        wait_until(
            lambda: keeps_cores_awake(a) and keeps_cores_awake(b), "both hosts to keep cores awake"
        )
        a.kill()
        wait_until(lambda: not keeps_cores_awake(b), "the destination to let cores sleep")
        a.start()
        wait_until(
            lambda: keeps_cores_awake(a) and keeps_cores_awake(b), "both to keep them awake again"
        )
        migration.assert_moves()
    wait_until(
        lambda: not keeps_cores_awake(a) and not keeps_cores_awake(b), "both to let cores sleep"
    )


def test_passes_that_find_nothing_leave_the_only_core_to_others(rig, realtime_cores):
    """Precopy follows these writers for a lap, which a thread of ordinary priority has to end."""
    # A sanitizer's own locks spin, so at realtime priority on one core they never come free.
    realtime = PROGRAMS.parent.name == "release"
    core = str(realtime_cores[-1])
    a = rig.host("a", {"threads.cpus": core, "threads.realtime": realtime, "link.rate": "1Gbit"})
    b = rig.host("b")
    writers = dict(vcpus=4, pattern="sequential", record="64KiB", write_fraction=1, ops_per_s=3000)
    move(rig.vm(spec("64MiB", "4KiB", [writers])), a, b, over=rig.link(b, gbit=1))
