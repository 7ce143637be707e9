"""A client that keeps one connection to an idle PostgreSQL, and times its answers."""

import struct
import threading
import time

from qemu import Site
from rig import RigError

_PORT = 5432
_LOGIN = struct.pack("!HH", 3, 0) + b"user\0postgres\0\0"
_SYNC, _READY = b"S\0\0\0\4", b"Z\0\0\0\5I"


class Pinger:
    """It sends the protocol's Sync every 20 ms, from its creation until stop()."""

    def __init__(self, site: Site, address: str) -> None:
        self._socket = site.connect(_PORT, address=address)
        self._ask(struct.pack("!I", len(_LOGIN) + 4) + _LOGIN)
        self._times: list[tuple[float, float]] = []
        self._stopping = threading.Event()
        self._failure: OSError | None = None
        self._thread = threading.Thread(target=self._ping, daemon=True)
        self._thread.start()

    def _ask(self, message: bytes) -> None:
        self._socket.sendall(message)
        answer = b""
        while not answer.endswith(_READY):
            if not (more := self._socket.recv(4096)):
                raise ConnectionError("PostgreSQL has closed the connection")
            answer += more

    def _ping(self) -> None:
        try:
            while not self._stopping.wait(0.02):
                sent = time.time()
                self._ask(_SYNC)
                self._times.append((sent, time.time()))
        except OSError as error:
            self._failure = error

    def stop(self) -> None:
        """Raises RigError if the connection has broken."""
        self._stopping.set()
        self._thread.join()
        self._socket.close()
        if self._failure:
            raise RigError(f"a client's connection has broken: {self._failure}")

    def longest_ms(self, start: float, end: float) -> float:
        """Of the answers that were awaited between two values of time.time()."""
        return max(1e3 * (done - sent) for sent, done in self._times if sent < end and done > start)
