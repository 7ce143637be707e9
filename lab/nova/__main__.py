"""python3 -m nova demo|chaos: what `./dev demo nova` and `./dev chaos nova` run."""

import argparse
import contextlib
import itertools
import sys
from pathlib import Path

from install import packages
from rig import run_tool
from suites import RELEASES

from . import chaos, demo, neutron, record
from .cloud import Cloud, cloud


def _parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser()
    parser.add_argument("--jobs", type=int, default=1, help=argparse.SUPPRESS)
    tools = parser.add_subparsers(required=True, dest="tool")
    of_demo = tools.add_parser("demo", prog="./dev demo nova", description=demo.__doc__)
    of_demo.add_argument("--record", action="store_true", help=record.__doc__)
    of_chaos = tools.add_parser("chaos", prog="./dev chaos nova", description=chaos.__doc__)
    of_chaos.add_argument("--moves", type=int, default=100)
    of_chaos.add_argument("--seed", type=int, default=1)
    of_chaos.add_argument("--only", default="", help="a pattern for the faults to draw")
    of_chaos.add_argument("--native", action="store_true", help="use QEMU's own mover instead")
    of_chaos.add_argument("--slow-neutron", action="store_true", help=neutron.__doc__)
    for tool in (of_demo, of_chaos):
        tool.add_argument("--debian", choices=RELEASES, default="bookworm", help="the hosts'")
        tool.add_argument(
            "--packages", type=Path, metavar="FOLDER", help="use these, and build none"
        )
        tool.add_argument("--keep-logs", metavar="FOLDER")
    return parser.parse_args()


def _choose_mover(site: Cloud, debs: Path, native: bool) -> None:
    if native:
        site.set_up("native")
    else:
        with contextlib.redirect_stdout(None):
            site.adopt(debs)
    site.await_hosts()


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
    with cloud(release, options.keep_logs) as site:
        if options.tool == "demo" and options.record:
            return record.run(site, neutron.idle_guests(site)[0])
        if options.tool == "demo" or not options.slow_neutron:
            site.control.run("bash /srv/lab/openstack.sh mend-neutron")
        if options.tool == "demo":
            return demo.run(site, debs)
        _choose_mover(site, debs, options.native)
        if options.slow_neutron:
            return neutron.count(site, neutron.idle_guests(site), options.moves)
        chaos.shuttle(site, tries, options.native)


if __name__ == "__main__":
    run_tool(main)
