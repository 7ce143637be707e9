"""Runs the four recorded histories side by side, on fresh seeds.

`./dev histories NAME --help` tells how to run one alone: agents, fleet, libvirt or qemu.
"""

import argparse
import random
import subprocess
import sys
import tempfile
from pathlib import Path

from rig import run_tool

NAMES = ("agents", "fleet", "libvirt", "qemu")
VERDICTS = {0: "found no breach", 1: "FOUND A BREACH"}


def _start(name, options, folder):
    words = ["--minutes", options.minutes, "--seed", options.seed, "--keep", folder / name]
    command = [sys.executable, "-m", f"histories.{name}", *map(str, words)]
    with open(folder / f"{name}.log", "w") as log:
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def main():
    parser = argparse.ArgumentParser("./dev histories", description=__doc__)
    add = parser.add_argument
    add("--minutes", type=float, default=5, metavar="N", help="of faults [5]")
    add("--seed", type=int, default=random.randrange(10**9), help="for all four [a fresh one]")
    add("--keep", type=Path, metavar="DIR", help="for the records and logs [a temporary one]")
    options = parser.parse_args()
    folder = options.keep or Path(tempfile.mkdtemp(prefix="pageferry-histories-"))
    folder.mkdir(parents=True, exist_ok=True)
    print(f"Seed {options.seed}. The records and logs go to {folder}.", flush=True)
    running = {name: _start(name, options, folder) for name in NAMES}
    try:
        for name, process in running.items():
            verdict = VERDICTS.get(process.wait(), "COULD NOT DO ITS WORK")
            lines = (folder / f"{name}.log").read_text(errors="replace").splitlines()
            breaches = [line for line in lines[:-6] if "BREACH" in line]
            print(f"\n==== {name} {verdict}", *breaches[:20], *lines[-6:], sep="\n", flush=True)
    finally:
        for process in running.values():
            process.terminate()
            process.wait()
    return int(any(process.returncode for process in running.values()))


if __name__ == "__main__":
    run_tool(main)
