"""Libraries of this folder that are preloaded into a program, to act out a fault of its host."""

import os
import subprocess
from pathlib import Path


def preloading(rig, source, **variables):
    """Builds one, and returns a command to run another under."""
    shim = rig.directory / Path(source).with_suffix(".so")
    code = Path(__file__).with_name(source)
    subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, code], check=True)
    # AddressSanitizer would insist on being the first library.
    asan = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    variables |= {"LD_PRELOAD": shim, "ASAN_OPTIONS": asan}
    return ["env", *(f"{name}={value}" for name, value in variables.items())]
