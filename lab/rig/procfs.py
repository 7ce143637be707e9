"""What the kernel says of a process, read from /proc."""

import contextlib
import ctypes
import os
import re
from pathlib import Path

SYS_PIDFD_GETFD = 438


def _stat(pid):
    """The fields that follow the process's name."""
    return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()


def identity(pid):
    """Tells a process from a later one with the same pid. It is None for the dead."""
    try:
        fields = _stat(pid)
    except OSError:
        return None
    return None if fields[0] == "Z" else [pid, fields[19]]


def threads(pid, file):
    """That file of each thread, by its id. One that ends meanwhile is left out."""
    texts = {}
    for task in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            texts[int(task.name)] = (task / file).read_text().strip()
    return texts


def children(pid):
    return [int(child) for text in threads(pid, "children").values() for child in text.split()]


def descriptors(pid, name):
    """The links in /proc to the process's open files that have `name` in theirs."""
    found = []
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            if name in os.readlink(link):
                found.append(link)
    return found


def has_room_for_descriptors(pid):
    """Whether its table holds 16,384 of them, or all that it may ever open, without growing."""
    status = Path(f"/proc/{pid}/status").read_text()
    limits = Path(f"/proc/{pid}/limits").read_text()
    most = int(re.search(r"Max open files +\d+ +(\d+)", limits)[1])
    return int(re.search(r"FDSize:\s+(\d+)", status)[1]) >= min(most, 16384)


def cpu_seconds(pid):
    fields = _stat(pid)
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def stolen_seconds():
    """How long all cores together have waited for this machine's own host, since it booted."""
    with open("/proc/stat") as file:
        return int(file.readline().split()[8]) / os.sysconf("SC_CLK_TCK")


def extra_memory(pid):
    """An agent's resident bytes, guest memory aside.

    Guest memory is always shared, so this is all that is not shared, and the agent's ledgers. It
    avoids smaps, which would walk the guests' page tables while we time their faults.
    """
    proc = Path(f"/proc/{pid}")
    status = (proc / "status").read_text().splitlines()
    private = sum(
        int(line.split()[1]) for line in status if line.startswith(("RssAnon", "RssFile"))
    )
    ledgers = {}
    for line in (proc / "maps").read_text().splitlines():
        if "memfd:pageferry-ledger" in line:
            start, end = (int(address, 16) for address in line.split()[0].split("-"))
            file = (proc / "map_files" / f"{start:x}-{end:x}").stat()
            ledgers[file.st_ino] = file.st_blocks * 512
    return private * 1024 + sum(ledgers.values())


def borrow(link):
    """A copy of the descriptor /proc/PID/fd/N, which allows all that it allows its owner."""
    _, _, pid, _, number = Path(link).parts
    with open(os.pidfd_open(int(pid)), "rb", buffering=0) as handle:
        libc = ctypes.CDLL(None, use_errno=True)
        fd = libc.syscall(SYS_PIDFD_GETFD, handle.fileno(), int(number), 0)
    if fd < 0:
        raise OSError(ctypes.get_errno(), f"cannot borrow {link}")
    return fd
