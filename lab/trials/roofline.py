"""Measures the data path's cycles a byte beside this machine's limits, and its rate by QEMU's."""

import argparse
import contextlib
import functools
import json
import os
import statistics
import subprocess
import tempfile
from collections import Counter
from collections.abc import Callable
from pathlib import Path
from typing import Any

from bench.batch import HeldPages
from rig import PROGRAMS, RigError
from rig.tool import add_settings_option
from rig.units import MiB, format_size, parse_size
from roofline import agents, multifd, stages
from roofline.window import Window

# The limit of each stage that has one, at the source and at the destination.
_LIMITS = {
    stages.BYTES: ("copy_from_cold", "copy_to_cold"),
    stages.CIPHER: ("seal", "open"),
    stages.SOCKETS: ("send", "receive"),
}
_PARTS = ("stages", "first-pass", "patches", "qemu")
_GBIT, _MILLIONS = 8e-9, 1e-6


def add_arguments(add: Callable[..., Any]) -> None:
    add("--runs", type=int, default=5, metavar="N", help="of each rate, in turn [5]")
    add("--cores", type=int, default=4, metavar="N", help="of each side [4]")
    add("--memory", type=parse_size, default="6GiB", metavar="SIZE", help="of the VM [6GiB]")
    add("--only", action="append", choices=_PARTS, help="may be repeated [all]")
    add("--against", type=Path, metavar="COMMIT", help="or its checkout: take turns with it")
    add_settings_option(argparse.Namespace(add_argument=add))


def run(arguments: argparse.Namespace) -> None:
    count, cores = arguments.cores, sorted(os.sched_getaffinity(0))
    if not 1 <= count <= len(cores) // 2:
        raise RigError(f"--cores must be from 1 to half of the {len(cores)} that there are")
    if arguments.runs < 1 or not arguments.memory or arguments.memory % (2 * MiB):
        raise RigError("--runs must be at least 1, and --memory whole pages of 2 MiB")
    own = [cores[:count], cores[count : 2 * count]]
    bench = agents.Bench(arguments.memory, own, dict(arguments.set))
    builds = {"": PROGRAMS}
    if arguments.against:
        builds[f" of {arguments.against.name}"] = arguments.against.resolve() / "build/release/bin"
    parts = arguments.only or list(_PARTS)

    with contextlib.closing(HeldPages()) as pages:
        if not pages.hold(Counter({2 * MiB: 2 * bench.memory})):
            raise RigError(f"this machine lacks {format_size(2 * bench.memory)} of huge pages")
        probe = ["taskset", "-c", f"{own[0][0]},{own[1][0]}", str(PROGRAMS / "pageferry-roofline")]
        limits = json.loads(subprocess.check_output(probe))
        vaes = "with" if limits["uses_vaes"] else "without"
        print(f"{limits['hertz'] / 1e9:.2f} GHz, {vaes} VAES; {count} cores a side", flush=True)
        os.sched_setaffinity(0, cores[2 * count :] or cores)
        if "stages" in parts:
            for label, programs in builds.items():
                _show_stages(label, bench, programs, limits)
        _show_rates(_cases(bench, builds, parts), arguments.runs, limits["hertz"])


def _show_stages(label: str, bench: agents.Bench, programs: Path, limits: dict[str, float]) -> None:
    with tempfile.TemporaryDirectory(prefix="pageferry-") as folder:
        profiler = stages.Profiler(Path(folder), bench.cores)
        window = agents.first_pass(bench, programs, profiler)
        sides = profiler.cpu_seconds(window)
    rows = {}
    for stage in sorted(stages.STAGES, key=lambda stage: stage not in _LIMITS):
        spent = [side[stage] * limits["hertz"] / window.amount for side in sides]
        least = [limits[name] for name in _LIMITS[stage]] if stage in _LIMITS else [0, 0]
        rows[stage] = [spent[0], least[0], spent[1], least[1]]
    rows["all"] = [sum(column) for column in zip(*rows.values())]
    print(f"\nCycles a byte in the first pass{label}, at {window.per_s * _GBIT:.0f} Gbit")
    print(f"{'':20}{'source':>8}{'limit':>7}{'destination':>13}{'limit':>7}")
    for stage, row in rows.items():
        print(f"{stage:20}" + "".join(f"{v:{width}.2f}" for v, width in zip(row, (8, 7, 13, 7))))
    most = len(bench.cores[0]) * limits["hertz"] / max(rows["all"][1::2]) * _GBIT
    print(f"At those limits these cores would carry {most:.0f} Gbit.", flush=True)


# By its name: what measures it, and the unit of its rate.
_Cases = dict[str, tuple[Callable[[], Window], float]]


def _cases(bench: agents.Bench, builds: dict[str, Path], parts: list[str]) -> _Cases:
    cases: _Cases = {}
    for label, programs in builds.items() if "first-pass" in parts else ():
        name = f"first pass{label}, Gbit"
        cases[name] = functools.partial(agents.first_pass, bench, programs), _GBIT
    for label, programs in builds.items() if "patches" in parts else ():
        name = f"patches{label}, million/s"
        cases[name] = functools.partial(agents.patches, bench, programs), _MILLIONS
    for tls in (True, False) if "qemu" in parts else ():
        name = f"multifd {'with' if tls else 'without'} TLS, Gbit"
        cases[name] = functools.partial(multifd.measure, bench, PROGRAMS, tls), _GBIT
    return cases


def _show_rates(cases: _Cases, runs: int, hertz: float) -> None:
    if not cases:
        return
    windows: dict[str, list[Window]] = {name: [] for name in cases}
    for _ in range(runs):
        for name, (measure, _unit) in cases.items():
            windows[name].append(measure())
    width, medians = max(map(len, cases)), {}
    print(f"\n{f'Of {runs} runs':{width}}  median  worst      cores  cycles each")
    for name, its in windows.items():
        rates = [window.per_s * cases[name][1] for window in its]
        medians[name] = statistics.median(rates)
        middle = its[rates.index(statistics.median_low(rates))]
        cores = "/".join(f"{each:.1f}" for each in middle.cores)
        digits = 2 if cases[name][1] == _GBIT else 0
        cycles = "/".join(f"{each * hertz / middle.amount:.{digits}f}" for each in middle.cpu_s)
        print(f"{name:{width}}{medians[name]:8.1f}{min(rates):7.1f}{cores:>11}{cycles:>13}")
    if ours := medians.pop("first pass, Gbit", None):
        for name in (name for name in medians if name.endswith("Gbit")):
            print(f"Our first pass is {ours / medians[name]:.2f} times {name.partition(',')[0]}.")
