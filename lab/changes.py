"""What has changed since a commit, and which checks that concerns."""

import re
import subprocess
from collections.abc import Iterable
from pathlib import Path

ROOT = Path(__file__).parents[1]

_SIMULATED = re.compile(
    r"(?!.*_test\.cc$)"
    r"(src/(base|wire|core|delta|driver)/|src/vmm/library/vm_state\.|lab/(sim|guest)/).*\.(cc|h)$"
)
# A source belongs to the first area that matches it. The second pattern finds its tests' files.
_AREAS = (
    (r"libvirt", r"libvirt|domain"),
    (r"fence|boot|whereabouts|departure", r"fence|boot|departures|rbd"),
    (r"qemu", r"qemu"),
    (r"fleet|membership", r"fleet"),
    (r"^packaging/|adopt", r"packag|adopt|shutdown|service"),
)


def git(*words: str, root: Path = ROOT) -> str:
    command = ["git", "-C", str(root), "-c", f"safe.directory={root}", *words]
    return subprocess.check_output(command, text=True)


def since(commit: str, root: Path = ROOT) -> list[str]:
    """The files that differ from where this branch left `commit`, committed or not."""
    fork = git("merge-base", commit, "HEAD", root=root).strip()
    changed = git("diff", "-z", "--name-only", "--no-renames", fork, root=root)
    new = git("ls-files", "-z", "--others", "--exclude-standard", root=root)
    return sorted(filter(None, (changed + new).split("\0")))


def is_simulated(file: str) -> bool:
    """Whether the simulator is built from that file."""
    return bool(_SIMULATED.match(file))


def moves_figures(file: str) -> bool:
    return is_simulated(file) or file.startswith("lab/scenarios/")


def _area_of(name: str, column: int) -> int | None:
    return next((i for i, area in enumerate(_AREAS) if re.search(area[column], name)), None)


def nearest_tests(changed: Iterable[str], test_files: Iterable[str]) -> set[str]:
    """The files of system tests in the areas of the changed code. All the rest is one area."""
    code = [file for file in changed if not re.search(r"\.md$|^journal/|_test\.cc$|/test_", file)]
    areas = {_area_of(file, 0) for file in code}
    patterns = [_AREAS[area][1] for area in areas if area is not None]
    return {
        file
        for file in test_files
        if any(re.search(pattern, file) for pattern in [*patterns, "test_documents"])
        or (None in areas and _area_of(file, 1) is None)
    }
