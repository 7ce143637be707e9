"""What the kernel says of a process, so that no part vouches for itself."""

import contextlib
from pathlib import Path

from rig import procfs

_GUEST_MEMORY = "/memfd:guest-memory"
# As in src/base/resume_note.h.
_RESUME_NOTE_OFFSET, _NOT_BEGUN = 4080, 1


def memory_files(pid):
    """The bytes in each file of guest memory that the process has open, by device and inode."""
    files = {}
    with contextlib.suppress(OSError):
        for link in procfs.descriptors(pid, _GUEST_MEMORY):
            with contextlib.suppress(OSError):
                status = link.stat()
                files[status.st_dev, status.st_ino] = status.st_blocks * 512
    return files


def is_stopped(pid):
    stats = (task.read_text() for task in Path(f"/proc/{pid}/task").glob("*/stat"))
    return all(stat.rpartition(") ")[2][0] in "TZ" for stat in stats)


def has_yet_to_resume(pid):
    """Whether that stopped VMM has a ledger, and has not noted in it that it resumes its VM."""
    with contextlib.suppress(OSError):
        for link in procfs.descriptors(pid, "/memfd:pageferry-ledger"):
            with link.open("rb") as ledger:
                ledger.seek(_RESUME_NOTE_OFFSET)
                return int.from_bytes(ledger.read(8), "little") == _NOT_BEGUN
    return False


def is_watched(pid):
    """Whether a userfaultfd still traps or tracks any of the process's memory."""
    lines = Path(f"/proc/{pid}/smaps").read_text().splitlines()
    flags = {flag for line in lines if line.startswith("VmFlags:") for flag in line.split()}
    return bool(flags & {"um", "uw", "ui"})
