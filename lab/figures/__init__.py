"""Plays every scenario in the simulator, and compares two commits; see ../sim/README.md."""

import concurrent.futures
import functools
import json
import os
import subprocess
import tempfile

from changes import ROOT, git
from rig.units import parse_size

# With two, the gap between them shows how much of a change is only another roll of the dice.
SEEDS = (1, 2)
# Memory and the times of events are divided by this. At 4, a VM on 1 GiB pages still has more than
# one of them in most scenarios. Ballast shrinks further, or it would take most of the time.
SHRINK = 4
SHRINK_BALLAST = 16
# Otherwise libm picks its pow() and exp() by the CPU, and their last bits differ.
_PLAIN_LIBM = {"GLIBC_TUNABLES": "glibc.cpu.hwcaps=-FMA,-FMA4,-AVX2,-AVX"}
_VM_FIGURES = (
    *("outcome", "passes", "bytes", "precopy_s", "blackout_ms", "postcopy_s", "total_s"),
    *("throttled_s", "stall_s", "late_s", "faults.count", "faults.p50_ms", "faults.p99_ms"),
    *("faults.max_ms", "local_faults.count", "local_faults.p99_ms"),
)


class Refused(Exception):
    """The simulator cannot play a scenario, and has said why."""


def _shrunk(scenario):
    for vm in scenario["vms"]:
        page = parse_size(vm["page_size"])
        for key, by in ("memory", SHRINK), ("ballast", SHRINK_BALLAST):
            if key in vm:
                vm[key] = max(1, parse_size(vm[key]) // by // page) * page
    for part in *scenario["vms"], *scenario.get("events", ()):
        for key in part.keys() & {"start_after_ms", "after_ms", "every_ms", "for_ms"}:
            part[key] /= SHRINK
    return scenario


def _play(simulator, file, seed):
    """Returns the figures by name."""
    with tempfile.NamedTemporaryFile("w") as small:
        small.write(json.dumps(_shrunk(json.loads(file.read_text()))))
        small.flush()
        command = [simulator, "--scenario", small.name, "--seed", str(seed)]
        played = subprocess.run(
            command, capture_output=True, text=True, env=os.environ | _PLAIN_LIBM
        )
    if "not simulated" in played.stderr:
        raise Refused(played.stderr.strip())
    if played.returncode:
        raise RuntimeError(f"{file.stem}, seed {seed}: {played.stdout}{played.stderr}")
    report = json.loads(played.stdout)
    figures = {f"{part}.{key}": v for part in ("link", "agents") for key, v in report[part].items()}
    for number, vm in enumerate(report["vms"]):
        for name in _VM_FIGURES:
            group, _, key = name.rpartition(".")
            figures[f"vm{number}.{name}"] = vm.get(group, vm)[key]
    return figures


def _rows(scenario, plays):
    try:
        runs = [play.result() for play in plays]
    except Refused as reason:
        yield f"{scenario:22}not played: {reason}"
        return
    for name in runs[0]:
        if any(run[name] for run in runs):
            yield f"{scenario:22}{name:26}" + "".join(f"{run[name]:>13}" for run in runs)


def make_table(checkout, jobs):
    """Plays the scenarios of a checkout in its own simulator, which must have been built."""
    files = sorted((checkout / "lab/scenarios").glob("*.json"))
    play = functools.partial(_play, checkout / "build/release/bin/pageferry-sim")
    with concurrent.futures.ThreadPoolExecutor(jobs) as pool:
        plays = {file.stem: [pool.submit(play, file, seed) for seed in SEEDS] for file in files}
        blocks = ["".join(f"{row}\n" for row in _rows(*each)) for each in plays.items()]
    return "\n".join(blocks)


def last_declared(root=ROOT):
    """The latest commit that says how it has changed the figures, or else the last release."""
    release = (root / "lab/RELEASE").read_text().split()[0]
    found = git("log", "-1", "--format=%H", "--grep=^Figures: ", f"{release}..HEAD", root=root)
    return found.strip() or release


def _parse(table):
    rows = (line.split() for line in table.splitlines() if line and not line.startswith("#"))
    return {tuple(words[:2]): words[2:] for words in rows}


def _growth(before, after):
    """Of the mean over the seeds, if both are numbers."""
    try:
        return sum(map(float, after)) / sum(map(float, before)) - 1
    except (ValueError, ZeroDivisionError):
        return None


def changes(old_table, new_table):
    """Returns a line for each figure that differs, by scenario, with the largest first."""
    old, new, found = _parse(old_table), _parse(new_table), []
    for key in old.keys() | new.keys():
        before, after = old.get(key, ["0"]), new.get(key, ["0"])
        if before == after:
            continue
        growth = _growth(before, after)
        line = f"{key[0]:22}{key[1]:26}{'' if growth is None else f'{growth:+.1%}':>9}  "
        size = float("inf") if growth is None else abs(growth)
        found.append((key[0], -size, f"{line}{' '.join(before)} -> {' '.join(after)}"))
    return [line for *_, line in sorted(found)]


def refusals(table):
    """The lines that say which scenarios were not played, and why."""
    return [line for line in table.splitlines() if "not played:" in line]
