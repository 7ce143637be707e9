"""What `./dev demo qemu`, `./dev chaos qemu` and `./dev bench qemu` run."""

import argparse

from rig import run_tool

from . import bench, chaos, demo, versions


def _parser():
    parser = argparse.ArgumentParser(prog="./dev")
    commands = parser.add_subparsers(required=True)

    def add(name, module):
        command = commands.add_parser(name, prog=f"./dev {name} qemu", description=module.__doc__)
        command.set_defaults(run=module.run)
        return command.add_argument

    add("demo", demo)("--small", action="store_true", help="a guest of 256 MiB, under TCG")

    option = add("chaos", chaos)
    option("--moves", type=int, default=20, help="how many moves must complete [20]")
    option("--seed", type=int, default=1, help="draws the faults [1]")
    option("--overlaps", type=float, default=0.5, metavar="P", help="before each move [0.5]")
    option("--page-size", choices=["4KiB", "2MiB", "1GiB"], default="2MiB", help="[2MiB]")
    option(
        "--qemu", choices=versions.VERSIONS, default=versions.VERSIONS[0], help="[this machine's]"
    )
    option("--keep-logs", metavar="DIR", help="copy all logs there")

    option = add("bench", bench)
    option("--case", action="append", choices=bench.CASES, help="may be repeated [all]")
    option("--runs", type=int, default=3, help="of each mover in each case [3]")
    option("--passes", type=int, default=1, help="of precopy, for both [1]")
    option("--tls", action="store_true", help="for both [off for both]")
    option("--report", metavar="FILE", help="write all figures there, as JSON")
    return parser


def main():
    options = vars(_parser().parse_args())
    options.pop("run")(**options)


if __name__ == "__main__":
    run_tool(main)
