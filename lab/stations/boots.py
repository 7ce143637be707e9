"""Makes each start of a station look like a boot of its machine.

The kernel need not have restarted: each boot gets a new boot id, an empty `--run-dir`, and
monotonic clocks that begin again. Of the last boot, only `--state-dir` is left.
"""

import argparse
import os
import shutil
import subprocess
import sys
import time
import uuid
from pathlib import Path
from types import SimpleNamespace

from rig import PROGRAMS

from .record import Record, read

_REBOOT = 75
_REBOOT_S = 3
_WIPED = "wiped"


def keep_booting(options: argparse.Namespace, namespaces: list[str]) -> int:
    """Runs this command again with --booted, and again whenever that calls reboot().

    `namespaces` are more words for unshare(1).
    """
    while True:
        shutil.rmtree(options.run_dir, ignore_errors=True)
        for folder in (options.run_dir, options.state_dir, options.spool):
            folder.mkdir(parents=True, exist_ok=True)
        command = [
            "setpriv",
            "--pdeathsig",
            "KILL",
            "unshare",
            "--mount",
            "--time",
        ]
        command += [f"--monotonic={1 - int(time.monotonic())}"]
        command += [f"--boottime={1 - int(time.clock_gettime(time.CLOCK_BOOTTIME))}"]
        command += ["--kill-child", *namespaces, sys.executable, *sys.orig_argv[1:], "--booted"]
        if (status := subprocess.run(command).returncode) != _REBOOT:
            return status
        subprocess.run(["sync", "--file-system", options.state_dir], check=True)
        time.sleep(_REBOOT_S)


def wipe(state_dir: Path, spool: Path) -> None:
    """Empties the disk of a machine that is off, and leaves word of that for its next boot."""
    (spool / _WIPED).touch()
    shutil.rmtree(state_dir)
    state_dir.mkdir()
    subprocess.run(["sync", "--file-system", state_dir], check=True)


class Boot:
    """One boot. `rig` stands in for a Rig, for the parts of the lab that want one."""

    def __init__(self, options: argparse.Namespace) -> None:
        self.id_file: Path = options.run_dir / "boot_id"
        self.id_file.write_text(f"{uuid.uuid4()}\n")
        mount = ["mount", "--bind", str(self.id_file), "/proc/sys/kernel/random/boot_id"]
        subprocess.run(mount, check=True)
        self.rig = SimpleNamespace(
            programs=PROGRAMS, directory=options.spool, truths=options.run_dir, adopt=lambda p: p
        )
        self.record = Record(options.name, options.spool, options.recorder)
        last = read(self.record.earlier[-1]) if self.record.earlier else []
        self.follows_a_reboot = any(entry["event"] == "shutdown" for entry in last)
        self.has_lost_its_disk = bool(last) and not any(options.state_dir.iterdir())
        self.record.note(
            "boot",
            role=options.role,
            rack=getattr(options, "rack", ""),
            namespace=os.readlink("/proc/self/ns/time"),
            kernel=os.uname().release,
            has_lost_its_disk=self.has_lost_its_disk,
            was_wiped=(options.spool / _WIPED).exists(),
        )
        (options.spool / _WIPED).unlink(missing_ok=True)

    def reboot(self) -> None:
        self.record.note("shutdown")
        os._exit(_REBOOT)
