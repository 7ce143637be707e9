"""Lanes that read zeros leave their cores to vCPUs, but only until a fault can wait for them."""

import os

import pytest
from rig import procfs, wait_until
from support import host_for_ballast, need_hugetlb, spec

BULK_LANES = {f"{role}-{lane}" for role in ("send", "receive") for lane in range(8, 16)}


def bulk_lanes(host):
    names = procfs.threads(host.process.pid, "comm")
    return [thread for thread, name in names.items() if name in BULK_LANES]


def count_ordinary(threads):
    return sum(os.sched_getparam(thread).sched_priority == 0 for thread in threads)


@pytest.mark.own_cores
def test_lanes_read_zeros_without_realtime_priority_only_before_the_pause(rig, realtime_cores):
    config = {
        "threads.realtime": True,
        "threads.cpus": ",".join(map(str, realtime_cores)),
        "link.bulk_lanes": 1,
        "link.silence": "10s",
    }
    a, b = host_for_ballast(rig, "a", config), host_for_ballast(rig, "b", config)
    vm = rig.vm(spec(ballast="64GiB", groups=[]))
    need_hugetlb(vm)
    vm.boot(a)
    arriving = vm.expect(b)
    a.migrate(vm.name, b)
    # A lane's thread has taken its priority by the time that memory flows.
    a.wait(vm.name, lambda migration: migration.transferred_bytes > 1 << 20)
    for host in (a, b):
        wait_until(lambda: count_ordinary(bulk_lanes(host)) > 0, "a lane to read zeros as ordinary")

    a.switch_over(vm.name)
    arriving.wait("resumed")
    lanes, left = bulk_lanes(a), a.status(vm.name).remaining_bytes
    assert lanes and left > 8 << 30

    def has_read_on():
        assert count_ordinary(lanes) == 0
        return a.status(vm.name).remaining_bytes < left - (4 << 30)

    wait_until(has_read_on, "the source to read more zeros")
