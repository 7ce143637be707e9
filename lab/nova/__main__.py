"""python3 -m nova demo|chaos: what `./dev demo nova` and `./dev chaos nova` run."""

import argparse
import contextlib
import itertools
import subprocess
import sys
from pathlib import Path

from install import packages
from rig import PROGRAMS, RigError, run_tool
from suites import RELEASES

from . import chaos, demo, neutron, record, root
from .cloud import Cloud, cloud
from .faults import Fault


def _parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser()
    parser.add_argument("--jobs", type=int, default=1, help=argparse.SUPPRESS)
    tools = parser.add_subparsers(required=True, dest="tool")
    of_demo = tools.add_parser("demo", prog="./dev demo nova", description=demo.__doc__)
    of_demo.add_argument("--record", action="store_true", help=record.__doc__)
    of_chaos = tools.add_parser("chaos", prog="./dev chaos nova", description=chaos.__doc__)
    of_chaos.add_argument("--moves", type=int, default=100)
    of_chaos.add_argument("--seed", type=int, default=1)
    of_chaos.add_argument("--clouds", type=int, default=1, help="that share the moves out")
    of_chaos.add_argument("--part", type=int, help=argparse.SUPPRESS)
    of_chaos.add_argument("--only", default="", help="a pattern for the faults to draw")
    of_chaos.add_argument("--native", action="store_true", help="use QEMU's own mover instead")
    of_chaos.add_argument("--slow-neutron", action="store_true", help=neutron.__doc__)
    for tool in (of_demo, of_chaos):
        tool.add_argument("--debian", choices=RELEASES, default="bookworm", help="the hosts'")
        tool.add_argument(
            "--packages", type=Path, metavar="FOLDER", help="use these, and build none"
        )
        tool.add_argument("--keep-logs", metavar="FOLDER")
    options = parser.parse_args()
    if options.tool == "chaos" and not 1 <= options.clouds <= options.moves:
        of_chaos.error("there must be a cloud, and a move for each")
    return options


def _choose_mover(site: Cloud, debs: Path, native: bool) -> None:
    if native:
        site.set_up("native")
    else:
        with contextlib.redirect_stdout(None):
            site.adopt(debs)
    site.await_hosts()


def _shake(options: argparse.Namespace, tries: list[tuple[Fault, str]], debs: Path) -> None:
    """Makes this process's part of the moves."""
    part = options.part or 0
    first, end = (len(tries) * it // options.clouds for it in (part, part + 1))
    logs = options.keep_logs and f"{options.keep_logs}/cloud-{part}"
    with cloud(RELEASES[options.debian], logs) as site:
        if not options.slow_neutron:
            site.mend_neutron()
        _choose_mover(site, debs, options.native)
        if options.slow_neutron:
            return neutron.count(site, neutron.idle_guests(site), end - first)
        chaos.shuttle(site, dict(enumerate(tries[first:end], first + 1)), options.native)


def _shake_side_by_side(options: argparse.Namespace, debs: Path | None) -> None:
    root.prepare(PROGRAMS.parent, RELEASES[options.debian])
    command = [sys.executable, "-m", "nova", *sys.argv[1:], *[f"--packages={debs}"] * bool(debs)]
    parts = [subprocess.Popen([*command, f"--part={it}"]) for it in range(options.clouds)]
    try:
        if any([part.wait() for part in parts]):
            raise RigError("not all clouds have passed")
    finally:
        for part in parts:
            part.terminate()
            part.wait()


def main() -> None:
    options = _parse()
    sys.stdout.reconfigure(line_buffering=True)  # type: ignore[attr-defined]
    if options.tool == "chaos":
        faults = chaos.draw(options.seed, options.only, options.native)
        tries = list(itertools.islice(faults, options.moves))
    release, debs = RELEASES[options.debian], options.packages
    if not debs and not (options.record if options.tool == "demo" else options.native):
        print(f"Building the packages for Debian {release.number}.")
        packages.build(
            release, debs := packages.ROOT / "build/package" / release.suite, options.jobs
        )
    if options.tool == "demo":
        with cloud(release, options.keep_logs) as site:
            if options.record:
                return record.run(site, neutron.idle_guests(site)[0])
            site.mend_neutron()
            return demo.run(site, debs)
    if options.clouds > 1 and options.part is None:
        _shake_side_by_side(options, debs)
    else:
        _shake(options, tries, debs)
    if options.part is None and not options.slow_neutron:
        print(f"\nOK: in {len(tries)} moves none ran twice, was lost or read a wrong byte.")


if __name__ == "__main__":
    run_tool(main)
