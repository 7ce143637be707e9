"""python3 -m install PACKAGES: follows each guide on two clean hosts, and tests its claims."""

import re
import sys
from pathlib import Path

from rig import Rig, RigError, run_tool
from rig.units import MiB

from . import claims, libvirt_claims
from .machine import boot, bootstrap, connect

DOCS = Path(__file__).parents[2] / "docs"


def guides():
    """Yields the text of each guide, and the claims that hold once it has been followed."""
    install = (DOCS / "install.md").read_text()
    yield install, claims.CLAIMS
    first_steps = install[: install.index("## 4.")]
    libvirt = first_steps + (DOCS / "libvirt.md").read_text()
    yield libvirt, libvirt_claims.CLAIMS
    yield libvirt, libvirt_claims.SHUTDOWN_CLAIMS


def follow_guide(guide, machines):
    for script, where in re.findall(r"```sh\n(# On (both|host-.).*?)```", guide, re.S):
        for machine in machines:
            if where in ("both", machine.name):
                print(f"\n==== {machine.name}\n{script}", flush=True)
                print(*machine.run(script).splitlines()[-20:], sep="\n")


def main():
    packages = Path(sys.argv[1])
    with Rig() as rig:
        # A container cannot do that step of the guide.
        if not rig.reserve(2 * MiB, 512 * MiB):
            raise RigError("this machine cannot spare 512 MiB of huge pages")
        print("making a clean Debian root", flush=True)
        bootstrap(clean := rig.directory / "clean", packages)
        for guide, its_claims in guides():
            with boot(rig, "host-a", clean) as a, boot(rig, "host-b", clean) as b:
                connect(a, b)
                follow_guide(guide, [a, b])
                print()
                for claim in its_claims:
                    print("====", claim.__name__.replace("_", " "), flush=True)
                    claim(a, b)
    print("All of it held.")


if __name__ == "__main__":
    run_tool(main)
