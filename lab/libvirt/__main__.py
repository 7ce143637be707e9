"""What `./dev demo libvirt`, `./dev chaos libvirt` and `./dev bench libvirt` run."""

import argparse

from rig import run_tool
from rig.tool import add_settings_option
from rig.units import parse_size

from . import bench, chaos, demo, gap


def _parser():
    parser = argparse.ArgumentParser(prog="./dev")
    commands = parser.add_subparsers(required=True)

    def add(name, module):
        about = module.__doc__
        command = commands.add_parser(name, prog=f"./dev {name} libvirt", description=about)
        command.set_defaults(run=module.run)
        if module is bench:
            add_settings_option(command)
        return command.add_argument

    add("demo", demo)("--small", action="store_true", help="a guest of 256 MiB, under TCG")

    option = add("chaos", chaos)
    option("--moves", type=int, default=100, help="how many must complete [100]")
    option("--seed", type=int, default=1, help="draws the faults and the changes [1]")
    option("--only", default="", metavar="REGEX", help="draw only troubles whose lines match")
    option("--changes", default="", metavar="REGEX", help="the same for changes; `none` for none")
    option("--go-on", action="store_true", help="after a failure, go on with fresh hosts")
    option("--memory", choices=["huge", "small"], default="huge", help="the guest's pages [huge]")
    option("--vcpus", type=int, default=2, metavar="N", help="of the guest [2]")
    option("--native", action="store_true", help="the same with QEMU's own migration")
    option("--keep-logs", metavar="DIR", help="copy all logs there")

    option = add("bench", bench)
    option("--memory", type=parse_size, default="12GiB", metavar="SIZE", help="[12GiB]")
    option("--vcpus", type=int, default=12, metavar="N", help="[12]")
    option("--rate", type=float, metavar="N", help="transactions a second [flat out]")
    option("--auto-converge", action="store_true", help="for both")
    option("--downtime-ms", type=int, default=300, metavar="N", help="allowed [300]")
    option("--mover", action="append", choices=bench.MOVERS, help="may be repeated [both]")
    option("--runs", type=int, default=3, metavar="N", help="of each [3]")
    option("--give-up", type=float, default=90, metavar="S", help="on a move after so long [90]")
    option(
        "--postgresql",
        action="store_true",
        help="time its client's longest gap instead; takes only --runs, --mover and --explain",
    )
    option("--explain", action="store_true", help="print pageferry's account of each such move")
    option("--report", dest="report_file", metavar="FILE", help="write all figures there, as JSON")
    return parser


def main():
    options = vars(_parser().parse_args())
    explains = options.pop("explain", False)
    if options.pop("postgresql", False):
        return gap.run(options["runs"], options["mover"], explains)
    return options.pop("run")(**options)


if __name__ == "__main__":
    run_tool(main)
