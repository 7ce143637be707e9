"""Makes a running process short of something for the length of a `with`."""

import contextlib
import ctypes
import os
import resource
import socket

from . import procfs

SYS_PIDFD_GETFD = 438


@contextlib.contextmanager
def _limited(process, kind, to):
    soft, hard = resource.prlimit(process.pid, kind)
    resource.prlimit(process.pid, kind, (to, hard))
    try:
        yield
    finally:
        if process.alive:
            with contextlib.suppress(ProcessLookupError):
                resource.prlimit(process.pid, kind, (soft, hard))


def descriptors(process, spare=0):
    """It can open `spare` more descriptors, and others in place of those that it closes."""
    used = {int(link.name) for link in procfs.descriptors(process.pid, "")}
    free = [number for number in range(len(used) + spare + 1) if number not in used]
    return _limited(process, resource.RLIMIT_NOFILE, free[spare])


def _sockets(process):
    """Copies of its sockets."""
    with open(os.pidfd_open(process.pid), "rb", buffering=0) as handle:
        for link in procfs.descriptors(process.pid, "socket:"):
            fd = ctypes.CDLL(None).syscall(SYS_PIDFD_GETFD, handle.fileno(), int(link.name), 0)
            if fd < 0:
                continue
            try:
                copy = socket.socket(fileno=fd)
            except OSError:
                os.close(fd)
                continue
            with copy:
                yield copy


def on_connection(process, path, act):
    """Calls `act` with each connection that the process has made to the socket at `path`."""
    for copy in _sockets(process):
        with contextlib.suppress(OSError):
            if copy.getpeername() == str(path):
                act(copy)


def break_connection(process, path):
    on_connection(process, path, lambda copy: copy.shutdown(socket.SHUT_RDWR))
