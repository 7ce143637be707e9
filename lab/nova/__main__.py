"""python3 -m nova PACKAGES demo|chaos: what `./dev demo nova` and `./dev chaos nova` run."""

import argparse
from collections.abc import Callable
from pathlib import Path

from rig import run_tool

from . import chaos, demo


def main() -> None:
    parser = argparse.ArgumentParser()
    parser.add_argument("packages", type=Path)
    tools = parser.add_subparsers(required=True)
    of_demo = tools.add_parser("demo", prog="./dev demo nova", description=demo.__doc__)
    of_demo.set_defaults(run=demo.run)
    of_demo.add_argument("--round-trips", type=int, default=1, help="that each mover is timed on")
    of_chaos = tools.add_parser("chaos", prog="./dev chaos nova", description=chaos.__doc__)
    of_chaos.set_defaults(run=chaos.run)
    of_chaos.add_argument("--moves", type=int, default=50)
    of_chaos.add_argument("--seed", type=int, default=1)
    of_chaos.add_argument(
        "--only", default="", help="a pattern for the lines of the faults to draw"
    )
    of_chaos.add_argument("--native", action="store_true", help="use QEMU's own mover instead")
    for tool in (of_demo, of_chaos):
        tool.add_argument("--keep-logs", metavar="FOLDER")
    options = vars(parser.parse_args())
    run: Callable[..., None] = options.pop("run")
    run(**options)


if __name__ == "__main__":
    run_tool(main)
