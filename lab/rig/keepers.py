"""The keepers that a rig's agents have started. They outlive those, so the rig has to end them."""

import contextlib
import os
import select
import signal
from pathlib import Path


def _is_of(directory, pid, vm=None):
    with contextlib.suppress(OSError):
        line = Path(f"/proc/{pid}/cmdline").read_bytes()
        is_ours = line.startswith(b"pf-keeper\0" + os.fsencode(directory) + b"/")
        return is_ours and (vm is None or line.endswith(f"\0{vm}\0".encode()))
    return False


def _is_keeper(pid):
    """Reading a command line waits for a lock of that process, and reading its name does not."""
    with contextlib.suppress(OSError):
        return Path(f"/proc/{pid}/comm").read_bytes() in (b"pf-keeper\n", b"exe\n")
    return False


def find(directory):
    """Those whose agent's socket lies in `directory`, which is the rig's own."""
    pids = (int(name) for name in os.listdir("/proc") if name.isdigit())
    return [pid for pid in pids if _is_keeper(pid) and _is_of(directory, pid)]


def kill(directory, vm=None):
    for pid in find(directory):
        with contextlib.suppress(ProcessLookupError), open(os.pidfd_open(pid)) as handle:
            if _is_of(directory, pid, vm):  # Its id may have been used again.
                signal.pidfd_send_signal(handle.fileno(), signal.SIGKILL)
                poll = select.poll()
                poll.register(handle, select.POLLIN)
                poll.poll(10_000)
