"""What a process has used, read from /proc."""

import os
from pathlib import Path


def cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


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
