"""Makes a dry run of a VM, then moves it, and prints the two side by side."""

import time

from bench import clock
from bench.move import Move
from rig import Rig, RigError
from rig.units import MiB

from . import common


def _writers(vcpus, record="4KiB", **more):
    return [dict(vcpus=vcpus, record=record, write_fraction=1, **more)]


def _cases():
    database = common.scenario_of("scenarios/database-2m")["vms"][0]
    database = {key: database[key] for key in ("memory", "groups")}
    light = _writers(2, ops_per_s=5000)
    return {
        "idle": {},
        "light": dict(groups=light),
        "hot-range": dict(groups=_writers(4, range=[0, 0.125], ops_per_s=50000)),
        "database": database,
        "database-1-pass": dict(database, precopy_passes=1),
        "logged-database": dict(database, dirty_log=True),
        "logged-light": dict(groups=light, dirty_log=True),
        "rewriting": dict(groups=_writers(8, "64KiB", pattern="sequential")),
        "zeros": dict(zero_fraction=0.75, groups=light),
        "no-precopy": dict(groups=light, precopy_passes=0),
        "1g-pages": dict(page_size="1GiB", memory="2GiB", groups=light),
        "4k-pages": dict(page_size="4KiB", memory="4GiB", groups=light),
        "slow-link": dict(gbit=5, memory="4GiB", groups=_writers(4, ops_per_s=10000)),
    }


def add_arguments(add):
    common.add_runs(add)
    add("--cases", nargs="+", choices=list(_cases()), default=list(_cases()), help="[all]")
    add("--sample-s", type=float, default=4, help="the dry run's --sample-time [4]")


def run(arguments):
    for name in arguments.cases * arguments.runs:
        spec = dict(memory="8GiB", page_size="2MiB", lend_pages=False) | _cases()[name]
        predicted, real, cpu_s = _compare(spec, spec.pop("gbit", 25), arguments.sample_s)
        common.show(f"{name}, predicted", **_figures(predicted), cpu_s=cpu_s)
        common.show(f"{name}, real", **_figures(real))


def _figures(account):
    figures = {key: getattr(account, key) for key in ("total_s", "precopy_s", "passes")}
    return dict(figures, postcopy_ms=account.postcopy_s * 1e3, mib=account.transferred_bytes / MiB)


def _compare(spec, gbit, sample_s):
    with Rig(config={"link.rate": f"{gbit}Gbit"}) as rig:
        vm = rig.vm(spec)
        if vm.backing != "hugetlb" and spec["page_size"] != "4KiB":
            raise RigError(f"huge pages for two copies of {spec['memory']} cannot be had")
        rig.warm()
        link_cores = clock.set_link_cores_aside()
        source, destination = rig.host("source"), rig.host("destination")
        link = rig.link(destination, cores=link_cores, gbit=gbit)
        move = Move(vm, source, destination)
        move.wait_until_ready()
        time.sleep(1)

        cpu_before = source.cpu_seconds()
        predicted = source.dry_run(vm.name, link, spec.get("precopy_passes"), sample_s=sample_s)
        cpu_s = source.cpu_seconds() - cpu_before
        if not predicted.fits:
            raise RigError(f"the dry run says that {vm.name} does not fit: {predicted.obstacles}")
        move.start(link)
        *_, real = source.watch(vm.name)
        if real.outcome != "completed" or not move.arriving.verify()["identical"]:
            raise RigError(f"{vm.name} did not arrive whole")
        return predicted, real, cpu_s
