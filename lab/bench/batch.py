"""Many runs, one after another. Each has a process of its own, so none can take the batch down."""

import argparse
import contextlib
import json
import secrets
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

from rig import PROGRAMS, hugepages
from rig.guest import real_bytes
from rig.janitor import Janitor
from rig.process import Process
from rig.tool import add_settings_option
from rig.units import SMALL_PAGE, GiB, MiB, parse_size

from . import limits, void
from .scenario import ScenarioError, load

_LAB = Path(__file__).parents[1]
_SCENARIOS = _LAB / "scenarios"
# How long a run that is told to stop gets for taking its rig down.
_GRACE_S = 30


def add_options(parser, runs):
    """Adds the options that Batch reads. `runs` is the default of --runs."""
    add = parser.add_argument
    add("--runs", type=int, default=runs, metavar="N", help=f"that are not void, of each [{runs}]")
    add("--report", type=Path, metavar="OUT.json", help="write every run's report, as it ends")
    add_settings_option(parser)
    add("--give-up", type=float, default=600, metavar="S", help="on a run after so long [600]")
    add("--keep-logs", type=Path, metavar="DIR", help="copy the logs of all processes there")
    add("--bin", type=Path, default=PROGRAMS, metavar="DIR", help="use the programs there")


def scenario_file(text):
    """For argparse: a file, or the name of one in lab/scenarios, which must be a sound scenario."""
    file = Path(text) if Path(text).is_file() else _SCENARIOS / f"{text}.json"
    try:
        load(file)
    except ScenarioError as error:
        raise argparse.ArgumentTypeError(f"{text}: {error}") from None
    return file.resolve()


def our_scenarios():
    return sorted(_SCENARIOS.glob("*.json"))


def _huge_pages_of(file):
    """The bytes that a run takes, by the size of page."""
    sizes = Counter()
    for vm in load(file)["vms"]:
        sizes[parse_size(vm["page_size"])] += 2 * real_bytes(vm)
    del sizes[SMALL_PAGE]
    return sizes


def in_order(files):
    """Sorts scenarios so that each pool of huge pages only grows, until it is not needed again.

    Pages of 1 GiB come first, as they are easiest to find before memory has been cut up.
    """

    def key(file):
        sizes = _huge_pages_of(file)
        return not sizes[GiB], sizes[2 * MiB], sizes[GiB]

    return sorted(dict.fromkeys(files), key=key)


class HeldPages:
    """Huge pages that stay reserved from run to run, since getting them is so slow."""

    def __init__(self):
        self._janitors, self._held = {}, Counter()

    def hold(self, sizes):
        """Returns whether at least `sizes` are held now. If not, none are."""
        for page_bytes in set(self._janitors) - set(sizes):
            self._release(page_bytes)
        if self._grow_to(sizes):
            return True
        # What earlier runs needed of one size may leave no room for the other.
        had_any = bool(self._held)
        self.close()
        if had_any and self._grow_to(sizes):
            return True
        self.close()
        return False

    def _grow_to(self, sizes):
        for page_bytes, lacking in sorted((sizes - self._held).items(), reverse=True):
            if page_bytes not in self._janitors:
                self._janitors[page_bytes] = Janitor()
            if not self._janitors[page_bytes].claim(page_bytes, lacking // page_bytes):
                return False
            self._held[page_bytes] += lacking
            with contextlib.suppress(OSError):
                hugepages.warm(page_bytes, self._held[page_bytes])
        return True

    def _release(self, page_bytes):
        self._janitors.pop(page_bytes).close()
        del self._held[page_bytes]

    def close(self):
        for page_bytes in list(self._janitors):
            self._release(page_bytes)


def standing(report):
    """What a run counts as. Being void excuses no wrong answer, and no miss but one of time."""
    if report["problems"]:
        return "failed"
    if limits.missed_musts(report):
        return "missed"
    return "void" if report["void"] else "met"


def is_given_up(reports):
    """Whether these runs of one scenario have more void ones than may be replaced."""
    return sum(standing(report) == "void" for report in reports) > void.MOST_REPLACED


def counted(reports):
    """How many of these runs are not to be replaced."""
    return sum(standing(report) != "void" for report in reports)


def save(file, content):
    """Replaces the file in one step, so that a batch which is killed leaves a whole report."""
    if file:
        draft = file.with_name(file.name + ".new")
        draft.write_text(json.dumps(content, indent=2) + "\n")
        draft.replace(file)


class Batch:
    """Close it, to give its huge pages back. `arguments` has the options of add_options()."""

    def __init__(self, arguments):
        self._arguments = arguments
        self._pages = HeldPages()

    def close(self):
        self._pages.close()

    def run(self, file, programs, label):
        """Runs a scenario once, and returns its report. `label` names its folder of logs.

        The report of a run that broke down or hung has no `vms`, and says why in `problems`.
        """
        scenario, arguments = load(file), self._arguments
        seed = scenario.get("seed", secrets.randbits(32))
        flags = ["--brief", "--seed", seed, "--bin", programs.resolve()]
        flags += [f"--set={key}={json.dumps(value)}" for key, value in arguments.set]
        flags += ["--pages-held"] * self._pages.hold(_huge_pages_of(file))
        if arguments.keep_logs:
            flags += ["--keep-logs", arguments.keep_logs.resolve() / label]
        began = time.monotonic()
        with tempfile.TemporaryDirectory(prefix="pageferry-") as folder:
            written, log = Path(folder, "report.json"), Path(folder, "the run.log")
            command = [sys.executable, "-m", "bench", file, "--report", written, *flags]
            trouble = self._await(Process(command, log, cwd=_LAB, stdout=sys.stdout))
            if written.exists() and written.read_text().endswith("}\n"):
                report = json.loads(written.read_text())
            else:
                print(f"{scenario['name']} FAILED: {trouble}", flush=True)
                report = dict(scenario=scenario["name"], seed=seed, void=None, limits=[], vms=[])
                report["problems"] = [trouble]
        return {**report, "settings": dict(arguments.set), "wall_s": time.monotonic() - began}

    def _await(self, process):
        """Returns once the run's process has gone, with what to say if it left no report."""
        try:
            return str(process.failure(f"exited with {process.wait(self._arguments.give_up)}"))
        except subprocess.TimeoutExpired:
            return f"the run did not end within {self._arguments.give_up:g} s"
        finally:
            process.signal(signal.SIGTERM)
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(_GRACE_S)
            process.kill()
