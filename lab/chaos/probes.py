"""What the kernel says of a process, so that no part vouches for itself."""

import contextlib
from pathlib import Path

from rig import procfs

_GUEST_MEMORY = "/memfd:guest-memory"


def memory_files(pid):
    """The bytes in each file of guest memory that the process has open, by device and inode."""
    files = {}
    with contextlib.suppress(OSError):
        for link in procfs.descriptors(pid, _GUEST_MEMORY):
            with contextlib.suppress(OSError):
                status = link.stat()
                files[status.st_dev, status.st_ino] = status.st_blocks * 512
    return files


def is_watched(pid):
    """Whether a userfaultfd still traps or tracks any of the process's memory."""
    lines = Path(f"/proc/{pid}/smaps").read_text().splitlines()
    flags = {flag for line in lines if line.startswith("VmFlags:") for flag in line.split()}
    return bool(flags & {"um", "uw", "ui"})
