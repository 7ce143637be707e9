"""A vhost-user backend that answers QEMU and serves no request. See docs/interop/vhost-user.rst in
QEMU's source."""

import contextlib
import socket
import struct
import threading

from rig import wait_until

SOCKET = "/var/lib/libvirt/qemu/backend.sock"  # As each host sees it.

GET_FEATURES, SET_MEM_TABLE, SET_LOG_BASE, GET_VRING_BASE = 1, 5, 6, 11
GET_PROTOCOL_FEATURES, GET_CONFIG = 15, 24
LOG_ALL, HAS_PROTOCOL_FEATURES, VERSION_1 = 1 << 26, 1 << 30, 1 << 32
LOG_SHMFD, CONFIG = 1 << 1, 1 << 9
REPLY = 0b101
HEADER = struct.Struct("<III")


class FakeBackend:
    """It is a disk of `size` bytes, or without that a network card. `requests` has the numbers of
    those that have come since the last hang_up()."""

    def __init__(self, host, size=None):
        self.size, self.requests, self._connection = size, [], None
        path = host.folder / "lib/qemu/backend.sock"
        self._listener = socket.socket(socket.AF_UNIX)
        self._listener.bind(str(path))
        self._listener.listen()
        path.chmod(0o666)
        threading.Thread(target=self._serve, daemon=True).start()

    def close(self):
        self._listener.shutdown(socket.SHUT_RDWR)
        self._listener.close()

    def hang_up(self):
        """Returns once QEMU has connected again."""
        old = self._connection
        self.requests = []
        old.shutdown(socket.SHUT_RDWR)
        wait_until(lambda: self._connection is not old, "QEMU to connect again")

    def has_started(self):
        """QEMU hands the guest's memory over as it starts the rings."""
        return SET_MEM_TABLE in self.requests

    def has_stopped(self):
        return GET_VRING_BASE in self.requests

    def _serve(self):
        with contextlib.suppress(OSError):
            while True:
                self._connection, _ = self._listener.accept()
                with self._connection, contextlib.suppress(OSError):
                    self._converse(self._connection)

    def _converse(self, connection):
        while header := connection.recv(HEADER.size, socket.MSG_WAITALL):
            request, _, length = HEADER.unpack(header)
            body = connection.recv(length, socket.MSG_WAITALL) if length else b""
            self.requests.append(request)
            if (answer := self._answer(request, body)) is not None:
                connection.sendall(HEADER.pack(request, REPLY, len(answer)) + answer)

    def _answer(self, request, body):
        if request == GET_CONFIG:
            return (body[:12] + struct.pack("<Q", self.size // 512)).ljust(len(body), b"\0")
        numbers = {
            GET_FEATURES: LOG_ALL | HAS_PROTOCOL_FEATURES | VERSION_1,
            GET_PROTOCOL_FEATURES: LOG_SHMFD | (CONFIG if self.size else 0),
            SET_LOG_BASE: 0,
            GET_VRING_BASE: 0,
        }
        return struct.pack("<Q", numbers[request]) if request in numbers else None
