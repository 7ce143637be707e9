"""Makes a running process short of something for the length of a `with`, or harms its sockets."""

import contextlib
import ctypes
import fcntl
import ipaddress
import os
import re
import socket
import subprocess
import sys
import termios
from pathlib import Path

from . import procfs

SYS_PIDFD_GETFD = 438
_CAPABILITIES = "-all,+dac_override,+fowner,+sys_nice"


def confine(host):
    """Gives the host's next agents a user and mounts of their own, for threads() and disk()."""
    user = 2**30 + int(ipaddress.ip_address(host.endpoint.address)) % 2**24
    os.chown(host.directory, user, user)
    host.agent_wrapper = [
        *("unshare", "--mount", *_become(user), "--pdeathsig=keep"),
        *(f"--{kind}={_CAPABILITIES}" for kind in ("inh-caps", "ambient-caps")),
    ]


def _become(user):
    return "setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"


def _status(process, field):
    status = Path(f"/proc/{process.pid}/status").read_text()
    return int(re.search(rf"^{field}:\s*(\d+)", status, re.MULTILINE)[1])


def _run(process, *command):
    """It may fail only because the process has gone."""
    done = subprocess.run(list(map(str, command)), capture_output=True, text=True)
    if done.returncode and procfs.identity(process.pid):
        raise process.failure(f"could not be made short: {done.stderr}")
    return done.stdout


@contextlib.contextmanager
def limited(process, resource, to):
    """Lowers a soft limit, which has the name that prlimit(1) gives it."""
    prlimit = [*_become(_status(process, "Uid")), "prlimit", "--pid", process.pid]
    before = _run(process, *prlimit, f"--{resource}", "--raw", "--noheadings", "-oSOFT").strip()
    _run(process, *prlimit, f"--{resource}={to}:")
    try:
        yield
    finally:
        _run(process, *prlimit, f"--{resource}={before}:")


def descriptors(process, spare=0):
    """It can open `spare` more descriptors, and others in place of those that it closes."""
    used = {int(link.name) for link in procfs.descriptors(process.pid, "")}
    free = [number for number in range(len(used) + spare + 1) if number not in used]
    return limited(process, "nofile", free[spare])


def threads(process, spare=0):
    """The same for threads. It needs confine(), since the kernel spares root this limit."""
    return limited(process, "nproc", _status(process, "Threads") + spare)


def memory(process, spare=0):
    """Its heap and stacks can grow by `spare` pages."""
    return limited(process, "data", (_status(process, "VmData") + 4 * spare) * 1024)


def address_space(process, spare=0):
    """Its mappings, guest memory and ledgers among them, can grow by `spare` pages."""
    return limited(process, "as", (_status(process, "VmSize") + 4 * spare) * 1024)


@contextlib.contextmanager
def disk(process, folder):
    """A file system with no room lies over `folder`. It needs confine()."""
    mounts = (os.readlink(f"/proc/{pid}/ns/mnt") for pid in (process.pid, "self"))
    assert len(set(mounts)) == 2
    inside = ["nsenter", "--mount", "--target", process.pid]
    _run(process, *inside, "mount", "-n", "-t", "tmpfs", "-o", "nr_inodes=1", "full", folder)
    try:
        yield
    finally:
        _run(process, *inside, "umount", "-n", "--lazy", folder)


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


def _on_connection(process, path, act):
    for copy in _sockets(process):
        with contextlib.suppress(OSError):
            if copy.getpeername() == str(path):
                act(copy)


def break_connection(process, path):
    """Ends the connection that the process has made to the socket at `path`."""
    _on_connection(process, path, lambda copy: copy.shutdown(socket.SHUT_RDWR))


def send_as(process, path, packet):
    """Sends a packet on that connection."""
    _on_connection(process, path, lambda copy: copy.send(packet))


def all_unread_bytes(process):
    """What waits for the process to read it, on all its sockets together."""
    total = 0
    for copy in _sockets(process):
        with contextlib.suppress(OSError):  # One that listens has no such count.
            total += int.from_bytes(fcntl.ioctl(copy, termios.FIONREAD, bytes(4)), sys.byteorder)
    return total


def unread_bytes(process, path):
    """Of that connection: what waits for the process to read it, and what waits for its peer."""
    counts = []

    def count(copy):
        for queue in (termios.FIONREAD, termios.TIOCOUTQ):
            counts.append(int.from_bytes(fcntl.ioctl(copy, queue, bytes(4)), sys.byteorder))

    _on_connection(process, path, count)
    return tuple(counts)
