"""Plays every scenario in the simulator, rewrites lab/figures/table.txt, and says what changed."""

import argparse
import os

from . import TABLE, changes, make_table, refusals


def main():
    parser = argparse.ArgumentParser("./dev figures", description=__doc__)
    cores = len(os.sched_getaffinity(0))
    parser.add_argument("--jobs", type=int, default=cores, help="runs at once [one for each core]")
    table = make_table(parser.parse_args().jobs)
    changed = changes(TABLE.read_text(), table)
    TABLE.write_text(table)
    print(*changed, *refusals(table), f"{len(changed)} figures have changed.", sep="\n")


if __name__ == "__main__":
    main()
