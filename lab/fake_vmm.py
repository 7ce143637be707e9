"""A VMM with no vCPUs that speaks the protocol of docs/formats.md itself, and so can lie."""

import contextlib
import ctypes
import fcntl
import mmap
import os
import platform
import socket
import struct
import threading

from rig.process import PATIENCE_S

ATTACH, REPLY, BEGIN, PAUSE, LOAD, RESUME, END = range(7)
STEER, PROGRESS, TIME_CALLBACKS = 15, 16, 17
DESCRIBE, ASK_FENCE, PREALLOCATE, TIME_STEPS, KEEP_HOLES = 20, 21, 24, 27, 29
REFUSED = TIME_CALLBACKS, TIME_STEPS, DESCRIBE, ASK_FENCE, PREALLOCATE, KEEP_HOLES
SYS_USERFAULTFD = {"x86_64": 323, "aarch64": 282}[platform.machine()]
UFFDIO_API = 0xC018AA3F
# Missing and minor faults and write protection on shared memory, unpopulated and asynchronous.
FEATURES = sum(1 << bit for bit in (4, 5, 9, 10, 12, 13, 15))


def userfaultfd(features=FEATURES):
    fd = ctypes.CDLL(None).syscall(SYS_USERFAULTFD, os.O_CLOEXEC | os.O_NONBLOCK)
    fcntl.ioctl(fd, UFFDIO_API, struct.pack("QQQ", 0xAA, features, 0))
    return open(fd, "rb", buffering=0)


def memfd(content, sealed=False, name="fake"):
    file = open(os.memfd_create(name, os.MFD_ALLOW_SEALING), "r+b", buffering=0)
    file.write(content)
    if sealed:
        fcntl.fcntl(
            file, fcntl.F_ADD_SEALS, fcntl.F_SEAL_SHRINK | fcntl.F_SEAL_GROW | fcntl.F_SEAL_SEAL
        )
    return file


def message(kind, body):
    return b"PFVM" + struct.pack("=HH", 3, kind) + body


def connect(host):
    connection = socket.socket(socket.AF_UNIX, socket.SOCK_SEQPACKET)
    connection.connect(str(host.vmm_socket))
    return connection


class FakeVmm:
    """It leaves its mapping to the test, and says yes to each command until it `hangs_at` one.

    Each entry in `truncates` cuts short one reply to that command. It refuses to time its
    callbacks or tell of a fence, and describes its machine only if it has `traits`.
    """

    def __init__(
        self,
        content,
        name="fake",
        incoming=False,
        hangs_at=None,
        state=b"state",
        file=None,
        truncates=(),
        ticket=0,
        traits=None,
    ):
        self.name, self.incoming, self.size = name, incoming, len(content)
        self.memory = file or memfd(content)
        self.state, self.ledger = memfd(state, sealed=True), None
        self.commands, self.hangs_at, self.loaded = [], hangs_at, None
        self.truncates = list(truncates)
        self.traits = traits and memfd(traits.encode(), sealed=True)
        self.may_describe = threading.Event()
        self.may_describe.set()
        # With a ticket it has a manager, and keeps the latest (request, phase, reason).
        self.ticket, self.progress = ticket, None
        self.mapping = mmap.mmap(self.memory.fileno(), self.size)
        self.address = ctypes.addressof(ctypes.c_char.from_buffer(self.mapping))
        # What attach() tells the agent.
        self.regions, self.files = [(self.address, self.size, 0)], [self.memory]
        self.userfaultfd, self.pagemap = userfaultfd(), open("/proc/self/pagemap", "rb")
        self.source = ""
        self.socket = None

    def attach(self, host):
        """Returns whether the agent has admitted it."""
        body = struct.pack("=H", len(self.name)) + self.name.encode() + bytes([len(self.regions)])
        body += b"".join(struct.pack("=QQQ16x", *region) for region in self.regions)
        body += bytes([False, self.incoming, False, self.ledger is not None, False, 0])
        body += struct.pack("=H", len(self.source)) + self.source.encode()
        body += struct.pack("=Q", self.ticket)
        files = [*self.files, self.userfaultfd, self.pagemap, self.ledger]
        self.socket = connect(host)
        self._send(message(ATTACH, body), files)
        self.socket.settimeout(PATIENCE_S)
        admitted = self.socket.recv(1000) == message(REPLY, bytes(2))
        self.socket.settimeout(None)
        if admitted:
            threading.Thread(target=self._serve, args=[self.socket], daemon=True).start()
        return admitted

    def steer(self, flags=0, request=0, destination="", max_downtime_ms=60_000):
        body = struct.pack("=IQH", flags, request, len(destination)) + destination.encode()
        self.socket.send(message(STEER, body + struct.pack("=QQ", max_downtime_ms, 0)))

    def read(self):
        return os.pread(self.memory.fileno(), self.size, 0)

    def _send(self, packet, files):
        socket.send_fds(self.socket, [packet], [file.fileno() for file in files if file])

    def _serve(self, connection):
        with contextlib.suppress(OSError):
            while True:
                packet, fds, _, _ = socket.recv_fds(connection, 1000, 1)
                if not packet:
                    return
                files, command = [open(fd, "r+b", buffering=0) for fd in fds], packet[6]
                if command == PROGRESS:
                    request, phase = struct.unpack_from("=QB", packet, 8)
                    self.progress = request, phase, packet[92:].decode()
                    continue
                if command == DESCRIBE and self.traits:
                    self.may_describe.wait()
                    self._send(message(REPLY, bytes([False, True])), [self.traits])
                    continue
                if command in REFUSED:
                    self.commands += [command] * (command == TIME_CALLBACKS)
                    self._send(message(REPLY, b"\1" + struct.pack("=H", 2) + b"no\0"), [])
                    continue
                if command == BEGIN:
                    self.ledger = files[0]
                if command == LOAD:
                    self.loaded = files[0].read()
                self.commands.append(command)
                if command == self.hangs_at:
                    return
                saves = command == PAUSE
                reply = message(REPLY, bytes([False, saves]))
                if command in self.truncates:
                    self.truncates.remove(command)
                    reply = reply[:-1]
                self._send(reply, [self.state] * saves)
