"""A VMM that is dying runs no VM, though the kernel has yet to report its exit."""

import contextlib
import ctypes
import os
import signal
from pathlib import Path

import pytest
from rig import wait_until
from support import ENDLESS, spec

PTRACE_SEIZE, ANY_THREAD = 0x4206, 0x40000000


@contextlib.contextmanager
def dying(process):
    """Kills it, and puts its exit off as the unmapping of a large VM does: a traced thread stays
    until its tracer has waited for it."""
    threads = Path(f"/proc/{process.pid}/task")
    thread = min(set(map(int, os.listdir(threads))) - {process.pid})
    assert ctypes.CDLL(None).ptrace(PTRACE_SEIZE, thread, None, None) == 0
    with open(f"/proc/{process.pid}/pagemap", "rb") as pagemap:
        process.signal(signal.SIGKILL)
        try:
            wait_until(lambda: not os.pread(pagemap.fileno(), 8, 0), "its memory to go")
            yield
        finally:
            os.waitpid(thread, ANY_THREAD)


def in_precopy(rig, a, b, dirty_log):
    vm = rig.vm(spec("16MiB", dirty_log=dirty_log))
    leaving, _ = vm.boot(a), vm.expect(b)
    move = a.migrate(vm.name, b, ENDLESS).id
    a.wait(move, lambda now: now.passes >= 2)
    return leaving, move


def test_a_scan_that_fails_for_it_does_not_leave_the_vm_at_the_source(rig, a, b):
    leaving, move = in_precopy(rig, a, b, dirty_log=False)
    with dying(leaving.process):
        assert b.wait(move).outcome == "lost"
    assert a.cli("status", move, "--watch").returncode == 12


@pytest.mark.parametrize("dirty_log", [False, True])
def test_nor_does_a_cancel(rig, a, b, dirty_log):
    leaving, move = in_precopy(rig, a, b, dirty_log)
    with dying(leaving.process):
        assert a.cli("cancel", move).returncode == 5
    assert a.wait(move).outcome == b.wait(move).outcome == "lost"
