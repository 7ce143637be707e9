"""Plays one part of a run on separate machines, or judges its records. See README.md."""

import argparse
import sys
from pathlib import Path

from rig.tool import add_settings_option

from . import control, fleet_judge, judge, kit, libvirt_judge, record, story
from .boots import keep_booting, wipe
from .fleet_host import FleetHost
from .fleet_operator import FleetOperator
from .freeze import freeze
from .libvirt_host import NAMESPACES, LibvirtStation
from .libvirt_operator import LibvirtOperator


def _pair(text: str) -> tuple[str, str]:
    name, address = text.split("=")
    return name, address


def _folder(text: str) -> Path:
    return Path(text).resolve()


def _parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m stations", description=__doc__)
    roles = parser.add_subparsers(dest="role", required=True)

    def add(name: str, about: str, *parents: argparse.ArgumentParser) -> argparse.ArgumentParser:
        return roles.add_parser(name, help=about, parents=parents)

    groups = (argparse.ArgumentParser(add_help=False) for _ in range(6))
    station, machine, operator, cell, hosts, cloud = groups
    station.add_argument("--name", required=True, help="for a host, as in its certificate")
    station.add_argument("--recorder", required=True, metavar="ADDRESS")
    station.add_argument("--certs", type=_folder, required=True, help="as `certs` has made it")
    station.add_argument("--spool", type=_folder, required=True, help="for its record and logs")
    machine.add_argument("--address", required=True, help="its own")
    machine.add_argument("--state-dir", type=_folder, required=True, help="the disk under test")
    machine.add_argument("--run-dir", type=_folder, required=True, help="is emptied at each boot")
    machine.add_argument("--booted", action="store_true", help=argparse.SUPPRESS)
    operator.add_argument("--seconds", type=int, required=True, help="for how long faults come")
    operator.add_argument("--patience", type=int, default=400, help="for the end, after that")
    operator.add_argument("--linger", type=int, default=45, help="for the hosts' last checks")
    operator.add_argument("--seed", type=int, default=1)
    cell.add_argument("--planner", action="append", required=True, metavar="ADDRESS")

    hosts.add_argument("--host", type=_pair, action="append", required=True, metavar="NAME=ADDRESS")
    cloud.add_argument("--kit", type=_folder, required=True, help="as `kit` has made it")

    certs = add("certs", "make all certificates", hosts)
    certs.add_argument("folder", type=_folder)
    certs.add_argument("--planner", action="append", default=[], metavar="ADDRESS")
    domain = add("kit", "make the domain of a run under libvirt")
    domain.add_argument("folder", type=_folder)
    domain.add_argument("--memory", choices=["small", "huge"], default="small", help="its pages")
    recorder = add("recorder", "store the records of all stations")
    recorder.add_argument("folder", type=_folder)
    recorder.add_argument("--address", required=True, help="its own")
    add("judge", "hold the recorder's folder against the promises").add_argument(
        "folder", type=_folder
    )

    stop = add("freeze", "stop this machine's host at a moment, for a power cut")
    stop.add_argument("moments", nargs="+", help="such as paused, resumed, completed or granted")
    stop.add_argument("--name", required=True)
    stop.add_argument("--spool", type=_folder, required=True)
    stop.add_argument("--seconds", type=float, default=15, help="for how long to wait [15]")

    empty = add("wipe", "empty this machine's disk after a power cut, and record that")
    empty.add_argument("--state-dir", type=_folder, required=True)
    empty.add_argument("--spool", type=_folder, required=True)

    add("control", "a member of etcd, and a planner", station, machine, cell)
    host = add("fleet-host", "a host of the cell", station, machine, cell)
    about = "a host to which it also moves VMs by itself"
    host.add_argument("--peer", type=_pair, action="append", default=[], help=about)
    host.add_argument("--rack", required=True)
    host.add_argument("--ops-per-s", type=int, default=2000, help="of each of a VM's two vCPUs")
    add_settings_option(host)
    rollouts = add("fleet-operator", "runs rollouts", station, operator, cell)
    rollouts.add_argument("--hosts", type=int, required=True, help="how many to wait for")
    add_settings_option(
        add("libvirt-host", "libvirtd and an agent", station, machine, hosts, cloud)
    )
    add("libvirt-operator", "Ceph, clients and virsh", station, operator, hosts, cloud)
    return parser.parse_args()


def _judge(folder: Path) -> int:
    told = story.Story(story.load(folder))
    own = libvirt_judge if told.of("boot", role="libvirt-host") else fleet_judge
    print(*judge.describe(told), *own.describe(told), sep="\n")
    found = judge.breaches(told, own.PROMISES)
    held = f"OK: {len(own.PROMISES)} promises held."
    print("\n  ".join(["FAILED:", *found]) if found else held)
    return 1 if found else 0


def main() -> int:
    options = _parse()
    if "booted" in options and not options.booted:
        return keep_booting(options, NAMESPACES if options.role == "libvirt-host" else [])
    match options.role:
        case "certs":
            control.make_certificates(options.folder, dict(options.host), options.planner)
        case "recorder":
            record.serve(options.address, options.folder)
        case "judge":
            return _judge(options.folder)
        case "freeze":
            return 0 if freeze(options.name, options.spool, options.moments, options.seconds) else 1
        case "wipe":
            wipe(options.state_dir, options.spool)
        case "control":
            control.run(options)
        case "fleet-host":
            FleetHost(options).run()
        case "fleet-operator":
            FleetOperator(options).run()
        case "kit":
            kit.make(options.folder, options.memory)
        case "libvirt-host":
            LibvirtStation(options).run()
        case "libvirt-operator":
            LibvirtOperator(options).run()
    return 0


sys.exit(main())
