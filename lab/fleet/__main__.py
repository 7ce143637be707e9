"""./dev demo fleet, ./dev bench fleet and ./dev chaos fleet."""

import argparse
import sys

from rig import Rig, RigError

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


if __name__ == "__main__":
    options = _parse()
    try:
        with Rig(keep_logs=options.keep_logs) as rig:
            tool = audit if getattr(options, "audit", False) else TOOLS[options.tool]
            sys.exit(tool.run(rig, options))
    except RigError as error:
        sys.exit(f"FAILED: {error}")
    except KeyboardInterrupt:
        sys.exit(130)
