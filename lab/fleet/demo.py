"""Rolls through a small fleet of real agents and VMs, and kills its planner on the way."""

import subprocess
import threading

from rig import wait_until

from .control_plane import ControlPlane
from .machine import Machine
from .rollout_check import mistakes

CELL = "east"
# Eight hosts of 256 MiB in four racks. The three VMs named orders.N are kept apart.
VMS = {
    "ash": {"orders.1": "96MiB", "web-1": "32MiB", "web-2": "32MiB"},
    "birch": {"orders.2": "96MiB", "cache": "64MiB"},
    "cedar": {"orders.3": "96MiB", "web-3": "32MiB"},
    "elm": {"search": "128MiB", "web-4": "32MiB"},
    "fir": {"billing": "64MiB", "mail": "64MiB"},
    "oak": {"reports": "160MiB"},
    "pine": {},
    "yew": {},
}
MAX_OUT_PER_CELL, MAX_OUT_PER_RACK = 2, 1


def _operate(plane, *arguments):
    print(f"\n$ pageferry {' '.join(map(str, arguments))}", flush=True)
    return subprocess.run(plane.cli_command(*arguments)).returncode


def _kill_planner_midway(plane, machines):
    def reboots():
        return sum(entry["event"] == "up" for machine in machines for entry in machine.record)

    wait_until(lambda: reboots() >= len(machines) // 2, "half of the hosts to reboot")
    plane.active_planner(CELL).kill()


def run(rig, _options):
    print(f"Starting 3 etcd members, 2 planners and {len(VMS)} hosts, all with mutual TLS.")
    rig.config.update({"link.rate": "0.5Gbit", "threads.realtime": False, "link.silence": "2s"})
    plane = ControlPlane(rig, [CELL], limits={"unplanned_reboots": 0})
    machines = [
        Machine(rig, name, CELL, f"rack-{n // 2 + 1}", plane.addresses(CELL), "256MiB")
        for n, name in enumerate(VMS)
    ]
    for machine in machines:
        for name, memory in VMS[machine.name].items():
            machine.vmms.boot(name, memory)
        machine.start_reboot_agent(reboot_s=1)
    plane.await_hosts(len(machines))
    _operate(plane, "hosts")
    _operate(plane, "drain", "ash", "--dry-run")

    print("\nEach host asks for its turn through FleetLock. Halfway, the planner will be killed.")
    threading.Thread(target=_kill_planner_midway, args=(plane, machines), daemon=True).start()
    limits = ["--max-out-per-cell", MAX_OUT_PER_CELL, "--max-out-per-rack", MAX_OUT_PER_RACK]
    exit_code = _operate(plane, "rollout", "start", *limits, "--max-fault-p99", "5s")
    _operate(plane, "hosts")

    vms = [name for names in VMS.values() for name in names]
    found = mistakes(machines, vms, MAX_OUT_PER_CELL, MAX_OUT_PER_RACK)
    if exit_code or found:
        print("\nFAILED: " + ("; ".join(found) or "the rollout did not finish"))
        return 1
    print(f"\nOK: each host rebooted once and empty, and all {len(vms)} VMs have every byte right.")
    return 0
