"""python3 -m install PACKAGES: follows docs/install.md on two clean hosts, and tests its claims."""

import re
import sys
from pathlib import Path

from rig import Rig, RigError, run_tool
from rig.units import MiB

from .claims import CLAIMS
from .machine import boot, bootstrap, connect

GUIDE = Path(__file__).parents[2] / "docs/install.md"


def follow_guide(machines):
    for script, where in re.findall(r"```sh\n(# On (both|host-.).*?)```", GUIDE.read_text(), re.S):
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
        with boot(rig, "host-a", clean) as a, boot(rig, "host-b", clean) as b:
            connect(a, b)
            follow_guide([a, b])
            print()
            for claim in CLAIMS:
                print("====", claim.__name__.replace("_", " "), flush=True)
                claim(a, b)
    print("All of it held.")


if __name__ == "__main__":
    run_tool(main)
