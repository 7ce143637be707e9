"""Plays one part of a rollout on separate machines, and checks their records afterwards.

Run etcd and the planners as docs/fleet.md says, with `unplanned_reboots = 0`. Start `host` on each
machine, as root, run `pageferry accept-intent`, and then start `operator` on one. Cause faults
meanwhile; a host restarts an agent that was killed.
When the operator has finished, send each host SIGTERM, and `check` all the records.
The wall clocks must agree within 100 ms.
"""

import argparse
import json
import random
import signal
import sys
import threading
from pathlib import Path
from types import SimpleNamespace

from rig import PROGRAMS, Rig

from . import promises
from .machine import Machine
from .meddler import Operator


def play_host(options):
    stopping = threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stopping.set())
    with Rig(keep_logs=options.record.parent) as rig:
        (rig.directory / "ca").symlink_to(options.certs.resolve())
        place = SimpleNamespace(address=options.address, wrapper=(), enter=lambda: None)
        config = {"link.rate": options.rate, "threads.realtime": False}
        where = options.cell, options.rack, options.planner
        guests = dict(ops_per_s=options.ops_per_s, shared_truth=False)
        machine = Machine(rig, options.name, *where, options.memory, config, place, **guests)
        for vm in options.vm:
            machine.vmms.boot(*vm.split("="))
        machine.start_reboot_agent(reboot_s=3)
        while not stopping.wait(2):
            with machine.power:
                if not machine.host.process.alive:
                    machine.host.start()
        return machine.testify(options.big_vm)


def play_operator(options):
    limits = options.max_out_per_cell, options.max_out_per_rack
    dice = random.Random(options.seed)
    operator = Operator(PROGRAMS, options.fleet, options.host_fleet, dice, *limits)
    operator.roll(options.seconds)
    return operator.record


def _parse():
    parser = argparse.ArgumentParser(prog="python3 -m fleet.station", description=__doc__)
    parts = parser.add_subparsers(dest="part", required=True)
    host, operator = parts.add_parser("host"), parts.add_parser("operator")
    parts.add_parser("check").add_argument("records", nargs="+", type=Path)
    for part, play in ((host, play_host), (operator, play_operator)):
        part.set_defaults(play=play)
        part.add_argument("--record", type=Path, required=True, help="written at the end")

    for flag in ("--name", "--address", "--cell", "--rack", "--memory", "--rate"):
        host.add_argument(flag, required=True)
    host.add_argument("--certs", type=Path, required=True, help="from `pageferry certs`")
    host.add_argument("--planner", action="append", required=True, metavar="ADDRESS")
    host.add_argument("--vm", action="append", default=[], metavar="NAME=SIZE")
    host.add_argument("--big-vm", default="128GiB", help="as the planners have it")
    host.add_argument("--ops-per-s", type=int, default=200, help="of each of a VM's two vCPUs")

    operator.add_argument("--fleet", required=True, help="an operator's fleet.toml")
    operator.add_argument("--host-fleet", required=True, help="the same with a host's certificate")
    operator.add_argument("--max-out-per-cell", type=int, default=3)
    operator.add_argument("--max-out-per-rack", type=int, default=1)
    operator.add_argument("--seconds", type=int, default=1200, help="when to give up")
    operator.add_argument("--seed", type=int, default=1)
    return parser.parse_args()


if __name__ == "__main__":
    options = _parse()
    if options.part == "check":
        lines = (line for file in options.records for line in file.read_text().splitlines())
        sys.exit(promises.report(list(map(json.loads, lines))))
    options.record.write_text("".join(json.dumps(entry) + "\n" for entry in options.play(options)))
