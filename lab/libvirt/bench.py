"""Moves SQLite on real vCPUs with `virsh migrate --live` and no postcopy, by pageferry and by
QEMU's own precopy in turn, and compares what its customers see, as lab/database/README.md does."""

import json
import subprocess
import time
from pathlib import Path

from bench.clock import set_link_cores_aside
from database import Database, Shape, figures, report, why_no_kvm
from rig import Rig, RigError
from rig.units import MiB

from . import EMULATOR, NATIVE, Cloud, Move
from .bare_domain import boot_bare
from .detour import Detour
from .vcpu_log import VcpuLog

MOVERS = {"pageferry": EMULATOR, "qemu": NATIVE}
_GBIT = 25
_WARM_UP_S = 1


def _run_once(shape, mover, flags, downtime_ms, give_up, cores, settings):
    with Rig(tls=False, config={"link.rate": f"{_GBIT}Gbit", **settings}) as rig:
        cloud = Cloud(rig)
        alpha, beta = cloud.hosts("alpha", "beta")
        link = Detour(cloud, cloud.place().address, beta, gbit=_GBIT, cores=cores)
        guest = Database(cloud, shape)
        domain = boot_bare(cloud, alpha, guest, guest.image, shape.memory, MOVERS[mover])
        alpha.virsh("migrate-setmaxdowntime", domain.name, downtime_ms)
        guest.run()
        time.sleep(_WARM_UP_S + figures.BEFORE_S)

        began = time.time()
        move = Move(domain, alpha, beta, "--p2p", f"--migrateuri=tcp://{link.address}", *flags)
        try:
            move.process.wait(give_up)
        except subprocess.TimeoutExpired:
            return dict(finished=False, correct=None, problem=f"not finished in {give_up:g} s")
        ended = time.time()
        move.succeed()
        if mover == "pageferry" and (why := move.why_native()):
            raise RigError(f"QEMU's own migration was used, because {why}")
        guest.follow(beta.qemu(domain.name))
        time.sleep(max(0, ended + figures.AFTER_S - time.time()))
        guest.check()
        *_, stop, start = VcpuLog(domain).changes()
        seen, _ = figures.work_out(guest.timeline(), began, stop.time, ended)
        seen |= dict(blackout_ms=1e3 * (start.time - stop.time), total_s=ended - began)
        return dict(finished=True, correct=True, link_gb=link.stats()["bytes"] / 1e9, **seen)


def run(memory, vcpus, rate, auto_converge, downtime_ms, mover, runs, give_up, report_file, **more):
    if reason := why_no_kvm():
        raise RigError(reason)
    shape = Shape(memory, 2 * MiB, memory * 2 // 3, vcpus, rate=rate)
    flags, cores = ["--auto-converge"] * auto_converge, set_link_cores_aside()
    results = {name: [] for name in mover or MOVERS}
    for number in range(1, runs + 1):
        for name, its in results.items():
            its.append(
                _run_once(shape, name, flags, downtime_ms, give_up, cores, dict(more["set"]))
            )
            print(f"{name} {number}: {report.run_line(its[-1])}", flush=True)

    sums = {name: report.sum_up(its) for name, its in results.items()}
    print("\nMedians of the runs that finished:")
    for name, its in sums.items():
        medians = report.run_line(its) if "total_s" in its else "none did"
        print(f"{name:10}{runs - its['unfinished']} of {runs}: {medians}")
    if report_file:
        Path(report_file).write_text(json.dumps(dict(guest=shape._asdict(), **sums), indent=2))
