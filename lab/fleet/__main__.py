"""./dev demo fleet, ./dev bench fleet and ./dev chaos fleet."""

import argparse

from rig import Rig, run_tool

from . import audit, bench, chaos, demo

TOOLS = {"demo": demo, "bench": bench, "chaos": chaos}


def _parse():
    parser = argparse.ArgumentParser(prog="./dev")
    tools = parser.add_subparsers(dest="tool", required=True)
    for name, module in TOOLS.items():
        tool = tools.add_parser(name, prog=f"./dev {name} fleet", description=module.__doc__)
        tool.add_argument("--keep-logs", metavar="DIR", help="copy all logs there at the end")
    bench.add_options(tools.choices["bench"])
    chaos.add_options(tools.choices["chaos"])
    return parser.parse_args()


def main():
    options = _parse()
    tool = audit if getattr(options, "audit", False) else TOOLS[options.tool]
    with Rig(keep_logs=options.keep_logs) as rig:
        return tool.run(rig, options)


if __name__ == "__main__":
    run_tool(main)
