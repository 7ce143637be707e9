"""Plays every recorded history, on fresh seeds, and says which have found a breach.

`./dev histories NAME --help` tells how to run one alone: agents, fleet, libvirt or qemu.
"""

import argparse
import math
import os
import random
import re
import signal
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

from rig import run_tool
from rig.process import Process

from .libvirt.kinds import KINDS

_SHAPES = "peak", "fast", "turns", "supervised"
# Each run's name, its history, and what else that is told. Chaos has a judge of its own.
RUNS = {
    **{f"libvirt-{kind}": f"libvirt --kind {kind}" for kind in KINDS},
    "fleet": "fleet",
    "qemu": "qemu",
    "agents": "agents --jobs 2",
    "agents-mixed": "agents --jobs 2 --mixed",
    **{f"agents-{shape}": f"agents --jobs 1 --shape {shape}" for shape in _SHAPES},
    **{f"agents-mixed-{shape}": f"agents --jobs 1 --mixed --shape {shape}" for shape in _SHAPES},
    **{f"chaos-{kind}": f"chaos --jobs 1 --{kind}" for kind in ("peaks", "fast")},
}
SELF_TESTS = {name: f"{name} --self-test" for name in ("agents", "fleet", "libvirt", "qemu")}
VERDICTS = {0: "passed", 1: "FAILED"}


def _command(words, minutes, seed):
    history, *words = *words.split(), "--seed", seed
    if history == "chaos":
        return [sys.executable, "-m", "chaos", *words, "--migrations", math.ceil(15 * minutes)]
    return [sys.executable, "-m", f"histories.{history}", *words, "--minutes", minutes]


def _play(name, command, folder, started):
    began, log = time.monotonic(), folder / f"{name}.log"
    log.unlink(missing_ok=True)
    started.append(process := Process([*command, "--keep", folder / name], log))
    code = process.wait(None)
    lines = log.read_text(errors="replace").splitlines()
    breaches = [line for line in lines if re.search(r"BREACH|^FAILED|^seed \d+ broke", line)][:20]
    # Python exits with 1 too, when the rig itself raises.
    if code == 1 and not breaches:
        code = 2
    verdict = VERDICTS.get(code, "COULD NOT DO ITS WORK")
    head = f"\n==== {name} {verdict}, in {time.monotonic() - began:.0f} s"
    print(head, *breaches, *lines[-1 if code < 2 else -8 :], sep="\n", flush=True)
    return code


def main():
    parser = argparse.ArgumentParser("./dev histories", description=__doc__)
    add, jobs = parser.add_argument, max(1, len(os.sched_getaffinity(0)) // 4)
    add("--minutes", type=float, default=5, metavar="N", help="of faults in each run [5]")
    add(
        "--seed", type=int, default=random.randrange(10**9), help="of the first run [a fresh one]"
    )
    add("--only", default="", metavar="REGEX", help=f"just some of: {', '.join(RUNS)}")
    add("--jobs", type=int, default=jobs, metavar="N", help="runs at once, of up to 5 GiB each")
    add("--self-test", action="store_true", help="show instead that each judge can fail")
    add("--keep", type=Path, metavar="DIR", help="for the records and logs [a temporary one]")
    options = parser.parse_args()
    folder = options.keep or Path(tempfile.mkdtemp(prefix="pageferry-histories-"))
    folder.mkdir(parents=True, exist_ok=True)
    runs = {
        name: _command(words, options.minutes, options.seed + 1000 * number)
        for number, (name, words) in enumerate((SELF_TESTS if options.self_test else RUNS).items())
        if re.search(options.only, name)
    }
    if not runs:
        parser.error(f"no run matches {options.only}")
    print(f"Seed {options.seed}. The records and logs go to {folder}.", flush=True)
    threads, started = ThreadPoolExecutor(options.jobs), []
    try:
        playing = {threads.submit(_play, name, runs[name], folder, started): name for name in runs}
        failed = [playing[run] for run in as_completed(playing) if run.result()]
    finally:
        threads.shutdown(wait=False, cancel_futures=True)
        for process in started:
            process.signal(signal.SIGTERM)
    print(f"\n{len(runs) - len(failed)} of {len(runs)} runs passed.", *failed)
    return int(bool(failed))


if __name__ == "__main__":
    run_tool(main)
