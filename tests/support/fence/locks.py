"""What test_fence_locks.py shares with other tests."""

import fcntl
import os
import signal
import struct

from rig import RigError, wait_until
from support.fenced import drop_lock
from support.staging import SMALL


def is_refused(start):
    try:
        start()
    except RigError as error:
        if "would run twice" not in str(error):
            raise
        return True
    return False


def lock_all(file, kind, command=fcntl.F_OFD_SETLK):
    """Returns the kind that the kernel answers with."""
    return fcntl.fcntl(file, command, struct.pack("hhqqi4x", kind, 0, 0, 0, 0))[0]


def await_lock(path):
    with open(path) as file:
        wait_until(
            lambda: lock_all(file, fcntl.F_RDLCK, fcntl.F_OFD_GETLK) != fcntl.F_UNLCK, "a lock"
        )


def boot_while_the_lock_is_gone(rig, a, b, directory):
    """Returns the first VMM, and whether the second was refused."""
    first = (vm := rig.vm(SMALL)).boot(a)
    first.process.signal(signal.SIGSTOP)
    os.waitid(os.P_PID, first.process.pid, os.WSTOPPED | os.WNOWAIT)
    drop_lock(first, directory / vm.name)
    refused = is_refused(lambda: rig.vm(SMALL, name=vm.name).boot(b))
    first.process.signal(signal.SIGCONT)
    return first, refused
