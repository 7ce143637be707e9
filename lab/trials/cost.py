"""Measures the CPU of idle agents, and the highest rate on a link with no limit."""

import time
from pathlib import Path

from rig import Rig, RigError
from roofline.window import cpu_seconds

from . import common

_IDLE_S = 10


def add_arguments(add):
    common.add_runs(add)
    add("--lanes", type=int, nargs="+", default=[3, 6, 8], help="values of link.bulk_lanes [3 6 8]")


def run(arguments):
    _idle()
    for lanes in arguments.lanes * arguments.runs:
        common.show(f"unshaped, {lanes} bulk lanes", **_top_rate(lanes))


def _idle():
    with Rig() as rig:
        fresh, left, holding = (rig.host(name) for name in ("fresh", "left", "holding"))
        _move(rig, "256MiB", left, holding)
        time.sleep(2)
        hosts = {"that is new": fresh, "after sending": left, "that holds a VM": holding}
        before = {name: _scheduled(host) for name, host in hosts.items()}
        time.sleep(_IDLE_S)
        for name, host in hosts.items():
            cpu_ns, wakeups = (now - then for now, then in zip(_scheduled(host), before[name]))
            common.show(f"{_IDLE_S} s of an agent {name}", cpu_ms=cpu_ns / 1e6, wakeups=wakeups)


def _cpu_ns(host):
    return 1e9 * cpu_seconds(host.process.pid)


def _scheduled(host):
    """An idle agent's CPU time, and how often its threads were given a core."""
    files = Path(f"/proc/{host.process.pid}/task").glob("*/schedstat")
    return _cpu_ns(host), sum(int(file.read_text().split()[2]) for file in files)


def _top_rate(lanes):
    config = {"link.rate": "1000Gbit", "link.bulk_ahead": "64MiB", "link.bulk_lanes": lanes}
    with Rig(config=config) as rig:
        return _move(rig, "8GiB", rig.host("source"), rig.host("destination"))


def _move(rig, memory, source, destination):
    """Moves an idle VM by pure postcopy, directly over loopback. The figures are of postcopy."""
    vm = rig.vm({"memory": memory, "page_size": "2MiB"})
    if vm.backing != "hugetlb":
        raise RigError(f"huge pages for two copies of {memory} cannot be had")
    rig.warm()
    vm.boot(source)
    arriving = vm.expect(destination)
    source.migrate(vm.name, destination, precopy_passes=0)
    began = arriving.wait("resumed")["at_ns"]
    before = [_cpu_ns(host) for host in (source, destination)]
    took = arriving.wait("ended")["at_ns"] - began
    after = [_cpu_ns(host) for host in (source, destination)]
    if source.wait(vm.name).outcome != "completed" or not arriving.verify()["identical"]:
        raise RigError(f"{vm.name} did not arrive whole")
    cores = [(now - then) / took for now, then in zip(after, before)]
    return dict(gbit=vm.memory * 8 / took, source_cores=cores[0], destination_cores=cores[1])
