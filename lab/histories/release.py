"""Finds the programs of the last release, which lab/RELEASE names."""

import os
import subprocess
from pathlib import Path

_DEV = Path(__file__).resolve().parents[2] / "dev"


def programs() -> Path:
    """Builds them, unless PAGEFERRY_RELEASED names a checkout that is built already."""
    checkout = os.environ.get("PAGEFERRY_RELEASED")
    if not checkout:
        checkout = subprocess.check_output([_DEV, "released"], text=True).splitlines()[-1]
    return Path(checkout, "build/release/bin")
