"""The C files of tests/shims: libraries that act out a fault of a host, and small VMMs."""

import os
import subprocess
from pathlib import Path

from rig.built import copy_built
from rig.guest import Guest
from rig.storage import SHIM
from support import ROOT

SOURCES = ROOT / "tests/shims"


def library(rig, source):
    """Returns one of the libraries, built."""
    code = SHIM if source == SHIM.name else SOURCES / source

    def build(file):
        subprocess.run(["cc", "-shared", "-fPIC", "-o", file, code], check=True)

    return copy_built(rig.directory / code.with_suffix(".so").name, [code], build)


def preloading(rig, source, **variables):
    """Returns a command to run another under, with one of the libraries."""
    shim = library(rig, source)
    # AddressSanitizer would insist on being the first library.
    asan = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    variables |= {"LD_PRELOAD": shim, "ASAN_OPTIONS": asan}
    return ["env", *(f"{name}={value}" for name, value in variables.items())]


def c_vmm(rig, source):
    """Builds a VMM, and returns a function that starts it with its arguments."""
    folder = rig.programs.parent / "lib"
    program = rig.directory / Path(source).stem
    flags = [f"-I{ROOT / 'include'}", f"-L{folder}", f"-Wl,-rpath,{folder}"]
    command = ["cc", "-o", program, SOURCES / source, *flags, "-lpageferry", "-pthread"]
    subprocess.run(command, check=True)

    def start(*words):
        guest = Guest([program, *words], program.with_suffix(".log"))
        rig.adopt(guest.process)
        return guest

    return start
