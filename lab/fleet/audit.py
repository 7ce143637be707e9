"""Rolls through a cell under more faults and a meddling operator, and checks every promise."""

import json
import random
import time
from concurrent.futures import ThreadPoolExecutor

from rig import wait_until

from . import chaos, promises
from .chaos import BIG_VM, CELL, MAX_OUT_PER_CELL, MAX_OUT_PER_RACK, OUTAGE_S
from .meddler import Operator

FAULTS_S, PATIENCE_S = 420, 720


class Faults(chaos.Faults):
    def __init__(self, rig, *rest):
        super().__init__(*rest)
        self.record, self._snapshot = [], rig.directory / "snapshot"
        self._plane.etcd_leader().ctl("snapshot", "save", self._snapshot).check_returncode()

    def restore_etcd_from_the_first_moment(self):
        """The planners live on, and one still counts on its lease."""
        for member in self._plane.etcd:
            member.kill()
        for member in self._plane.etcd:
            member.restore(self._snapshot)
        for member in self._plane.etcd:
            member.start()

    def restore_etcd_and_kill_every_planner(self):
        for planner in self._plane.planners[CELL]:
            planner.kill()
        self.restore_etcd_from_the_first_moment()
        for planner in self._plane.planners[CELL]:
            planner.start()

    def pause_all_of_etcd(self):
        for member in self._plane.etcd:
            member.pause()
        since = time.time()
        time.sleep(OUTAGE_S)
        self.record.append(dict(event="no etcd", sent=since, time=time.time()))
        for member in self._plane.etcd:
            member.resume()


def run(rig, options):
    network, plane, machines, _ = chaos.start_cell(rig, options)
    files = plane.operator_file, plane.file_for(rig.certificate(machines[0].name))
    dice = random.Random(f"operator {options.seed}")
    operator = Operator(rig.programs, *files, dice, MAX_OUT_PER_CELL, MAX_OUT_PER_RACK)

    began, rolling = time.monotonic(), ThreadPoolExecutor().submit(operator.roll, PATIENCE_S)
    wait_until(lambda: any(entry.get("reply") for entry in operator.record), "the rollout to start")
    chaos.start_reboot_agents(machines)
    time.sleep(1)
    faults = Faults(rig, random.Random(options.seed), network, plane, machines)
    for name in faults.rounds():
        time.sleep(8)
        if rolling.done() or time.monotonic() > began + FAULTS_S:
            break
        print(f"{time.monotonic() - began:5.0f} s: {name}", flush=True)
        getattr(faults, name)()
    rolling.result()
    print(f"{time.monotonic() - began:5.0f} s: {plane.cli('rollout', 'status').stdout}", end="")

    record = operator.record + faults.record
    record += [entry for machine in machines for entry in machine.testify(BIG_VM)]
    record += [machine.start_what_has_left() for machine in machines]
    (rig.directory / "record.log").write_text("".join(json.dumps(e) + "\n" for e in record))
    return promises.report(record)
