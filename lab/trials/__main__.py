"""Runs one of the trials of lab/trials/README.md. Exits 1 if a migration went wrong."""

import argparse
import importlib

from rig import run_tool

_TRIALS = (
    "kernel-queue",
    "throttle",
    "size",
    "cost",
    "dry-run",
    "link",
    "roofline",
    "deltas",
    "plot",
)


def main():
    parser = argparse.ArgumentParser("./dev trial", description=__doc__)
    commands = parser.add_subparsers(required=True, metavar="NAME")
    for name in _TRIALS:
        trial = importlib.import_module("." + name.replace("-", "_"), __package__)
        command = commands.add_parser(name, help=trial.__doc__, description=trial.__doc__)
        trial.add_arguments(command.add_argument)
        command.set_defaults(run=trial.run)
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    run_tool(main)
