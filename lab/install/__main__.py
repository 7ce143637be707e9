"""Builds the packages for each release of Debian, and follows the guides with them."""

import argparse
import contextlib
import re
from pathlib import Path

import suites
from rig import Rig, RigError, run_tool
from rig.units import MiB

from . import claims, fleet_claims, libvirt_claims, packages
from .machine import HOSTS, PLANNERS, boot, bootstrap, connect

DOCS = Path(__file__).parents[2] / "docs"


def guides():
    """Yields the text of each guide, its machines, and the claims that hold once it is followed."""
    install = (DOCS / "install.md").read_text()
    yield install, HOSTS, claims.CLAIMS
    first_steps = install[: install.index("## 4.")]
    libvirt = first_steps + (DOCS / "libvirt.md").read_text()
    yield libvirt, HOSTS, libvirt_claims.CLAIMS
    yield libvirt, HOSTS, libvirt_claims.SHUTDOWN_CLAIMS
    fleet = install + fleet_claims.OWN_BOOT_ID + (DOCS / "fleet.md").read_text()
    yield fleet, HOSTS + PLANNERS, fleet_claims.CLAIMS


def follow_guide(guide, machines):
    for script, where in re.findall(r"```sh\n(# On (.*?)\.\s.*?)```", guide, re.S):
        names = HOSTS if where == "both hosts" else re.split(", | and ", where)
        for name in names:
            print(f"\n==== {name}\n{script}", flush=True)
            print(*machines[name].run(script).splitlines()[-20:], sep="\n")


def follow_guides(release, folder):
    with Rig() as rig:
        # A container cannot do that step of the guide.
        if not rig.reserve(2 * MiB, 512 * MiB):
            raise RigError("this machine cannot spare 512 MiB of huge pages")
        print(f"making a clean root of Debian {release.number}", flush=True)
        bootstrap(clean := rig.directory / "clean", folder, release=release)
        for guide, names, its_claims in guides():
            with contextlib.ExitStack() as stack:
                machines = {name: stack.enter_context(boot(rig, name, clean)) for name in names}
                connect(*machines.values())
                follow_guide(guide, machines)
                print()
                for claim in its_claims:
                    print("====", claim.__name__.replace("_", " "), flush=True)
                    claim(*machines.values())
    print(f"All of it held on Debian {release.number}.")


def main():
    parser = argparse.ArgumentParser(prog="./dev package", description=__doc__)
    parser.add_argument("--jobs", type=int, required=True, help=argparse.SUPPRESS)
    about = "also follow the guides on two clean hosts, and test what they claim"
    parser.add_argument("--try", dest="tries", action="store_true", help=about)
    parser.add_argument("--only", choices=suites.RELEASES, help="only for this release")
    options = parser.parse_args()
    top = packages.ROOT / "build/package"
    for release in suites.RELEASES.values():
        if options.only not in (None, release.suite):
            continue
        print(f"building for Debian {release.number} in a clean root", flush=True)
        packages.build(release, folder := top / release.suite, options.jobs)
        print(*sorted(folder.iterdir()), sep="\n")
        if release == suites.OWN:
            for file in top.glob("*.deb"):
                file.unlink()
            for file in folder.iterdir():
                (top / file.name).hardlink_to(file)
        if options.tries:
            follow_guides(release, folder)


if __name__ == "__main__":
    run_tool(main)
