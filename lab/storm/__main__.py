"""Runs the load of a scenario under stock QEMU on KVM, and moves it with `virsh migrate`, by
pageferry and by QEMU 10's own postcopy in turn. Exits 1 if a read was wrong or a move failed.
Limits do not change the exit code. See lab/storm/README.md."""

import argparse
import contextlib
import secrets
from collections import Counter
from pathlib import Path

from bare import why_no_kvm
from bench import batch, clock
from bench.scenario import load as load_scenario
from libvirt.bare_domain import DISK_KINDS
from rig import PROGRAMS, RigError, run_tool
from rig.tool import add_settings_option
from rig.units import GiB, MiB, format_size, parse_size

from . import report
from .load import MOST_VCPUS, Load, load_of
from .run import MOVERS, Figures, Setup, run_once

_USUAL = ("thin-storm", "outrun")


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser("./dev bench storm", description=__doc__)
    add = parser.add_argument
    about = f"a name or a file, of which only the first VM and the link count [{' '.join(_USUAL)}]"
    add("files", nargs="*", type=batch.scenario_file, metavar="SCENARIO", help=about)
    add("--mover", action="append", choices=MOVERS, help="may be repeated [both]")
    add("--runs", type=int, default=5, metavar="N", help="of each mover with each load [5]")
    add("--report", type=Path, metavar="OUT.json", help="write all figures there")
    add("--seed", type=int, help="for every run [the file's, or a new one for each turn]")
    add("--memory", type=parse_size, metavar="SIZE", help="of the guest [the scenario's]")
    add("--vcpus", type=int, default=MOST_VCPUS, metavar="N", help=f"at most [{MOST_VCPUS}]")
    add("--downtime-ms", type=int, default=50, metavar="N", help="allowed to both movers [50]")
    end = parser.add_mutually_exclusive_group().add_argument
    end("--switch-after", type=int, metavar="S", help="order postcopy then [after the first pass]")
    end("--auto-converge", action="store_true", help="in place of postcopy, for both movers")
    add("--disks", type=int, default=0, metavar="N", help="idle ones, on the shared storage [0]")
    add("--disk-kind", choices=DISK_KINDS, default="qcow2", help="of those [qcow2]")
    add("--disk-delay-us", type=int, default=0, metavar="N", help="for each call on a file [0]")
    add("--thin", type=parse_size, metavar="SIZE", help="give the VM that much, on small pages")
    add("--qemu", choices=("7.2", "10"), default="10", help="under libvirt 9 or 11 [10]")
    add(
        "--qemu-without-tls",
        action="store_true",
        help="which makes its runs several times as short",
    )
    add_settings_option(parser)
    add("--give-up", type=float, default=600, metavar="S", help="on a move after so long [600]")
    add("--keep-logs", type=Path, metavar="DIR", help="copy the logs of all processes there")
    add("--bin", type=Path, default=PROGRAMS, metavar="DIR", help="use the programs there")
    about = "the programs of another build, which then take turns too; may be repeated"
    add("--other-bin", type=Path, action="append", default=[], metavar="DIR", help=about)
    arguments = parser.parse_intermixed_args()
    if arguments.runs < 1 or not 2 <= arguments.vcpus <= MOST_VCPUS:
        parser.error(f"--runs must be at least 1, and --vcpus from 2 to {MOST_VCPUS}")
    if arguments.thin and arguments.mover != ["pageferry"]:
        parser.error("--thin needs --mover pageferry, since QEMU would allocate all that memory")
    return arguments


def _take_turns(
    scenario: Figures, load: Load, arguments: argparse.Namespace
) -> dict[str, list[Figures]]:
    link = dict(gbit=scenario["link"]["gbit"], delay_us=scenario["link"]["delay_us"])
    clock.take_all_cores_back()
    link["cores"] = clock.set_link_cores_aside()
    limits = (
        arguments.downtime_ms,
        arguments.switch_after,
        arguments.auto_converge,
        arguments.give_up,
    )
    vm = arguments.qemu, not arguments.qemu_without_tls, arguments.thin
    disks = arguments.disks, arguments.disk_kind, arguments.disk_delay_us
    setup = Setup(arguments.bin.resolve(), link, dict(arguments.set), *limits, *vm, *disks)
    players = {mover: (mover, setup) for mover in arguments.mover or MOVERS}
    for programs in (folder.resolve() for folder in arguments.other_bin):
        players[programs.parent.name] = "pageferry", setup._replace(programs=programs)
    movers: dict[str, list[Figures]] = {name: [] for name in players}
    for number in range(1, arguments.runs + 1):
        seed = (
            scenario.get("seed", secrets.randbits(32)) if arguments.seed is None else arguments.seed
        )
        for name, runs in movers.items():
            label = f"{scenario['name']}-{name}-{number}"
            logs = arguments.keep_logs and arguments.keep_logs / label
            runs.append(run_once(load, seed, *players[name], logs))
            print(f"{label}: {report.run_line(runs[-1])}", flush=True)
    return movers


def main() -> int:
    arguments = _parse_arguments()
    scenarios = list(map(load_scenario, arguments.files or map(batch.scenario_file, _USUAL)))
    loads = [load_of(each["vms"][0], arguments.memory, arguments.vcpus) for each in scenarios]
    if reason := why_no_kvm():
        raise RigError(reason)
    record: list[Figures] = []
    with contextlib.closing(batch.HeldPages()) as pages:
        for scenario, load in zip(scenarios, loads):
            if arguments.thin and not load.memory <= min(2 * GiB, arguments.thin):
                raise RigError(
                    "the guest of a thin VM can use 2 GiB at most, and no more than the VM has"
                )
            if not arguments.thin and not pages.hold(Counter({2 * MiB: 2 * load.memory})):
                raise RigError(f"this machine lacks {format_size(2 * load.memory)} of huge pages")
            movers = _take_turns(scenario, load, arguments)
            guest = dict(scenario=scenario["name"], memory=load.memory, vcpus=load.vcpus)
            record.append(dict(guest, runs=movers, musts=report.verdicts(movers)))
            batch.save(arguments.report, record)
    for case in record:
        print(f"\n{case['scenario']}, {format_size(case['memory'])} and {case['vcpus']} vCPUs")
        print(*report.table(case["runs"]), *map(report.verdict_line, case["musts"]), sep="\n")
    runs = (run for case in record for its in case["runs"].values() for run in its)
    return 1 if any("problem" in run for run in runs) else 0


if __name__ == "__main__":
    run_tool(main)
