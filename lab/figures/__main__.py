"""Plays every scenario in the simulator, here and on another commit, and lists what differs.

Any difference is a failure, until a commit owns up to it with a line that begins `Figures: `.
"""

import argparse
import os
import subprocess
import sys
from pathlib import Path

from changes import ROOT

from . import changes, last_declared, make_table, refusals


def main():
    parser = argparse.ArgumentParser("./dev figures", description=__doc__)
    about = "[the latest with such a line, or else the last release]"
    parser.add_argument("commit", nargs="?", help=about)
    cores = len(os.sched_getaffinity(0))
    parser.add_argument("--jobs", type=int, default=cores, help="runs at once [one for each core]")
    options = parser.parse_args()
    try:
        commit = options.commit or last_declared()
        built = subprocess.check_output([ROOT / "dev", "built", commit, "pageferry-sim"], text=True)
    except subprocess.CalledProcessError:
        sys.exit("figures: the commit to compare with cannot be built. Is git's history here?")
    table = make_table(ROOT, options.jobs)
    (ROOT / "build/figures.txt").write_text(table)
    changed = changes(make_table(Path(built.strip()), options.jobs), table)
    print(*changed, *refusals(table), sep="\n")
    print(f"{len(changed)} figures differ from those of {commit:.12}. build/figures.txt has all.")
    if changed:
        sys.exit("If that is meant, say why in the commit's message, after `Figures: `.")


if __name__ == "__main__":
    main()
