"""Someone on the hosts' network who reads all that crosses the link."""

import socket
import struct
import threading
import time

from rig import RigError, wait_until
from rig.units import MiB

_ETH_P_ALL, _SO_RCVBUFFORCE = 3, 33
_SOL_PACKET, _PACKET_STATISTICS = 263, 6
# It holds a whole move, so that a busy machine does not make the tap miss packets.
_BUFFER_BYTES = 512 * MiB

# None of these is in what libvirt itself sends, and each is too long to turn up in TLS by chance.
_SECRETS = {
    b"QEVM\0\0\0\3": "the start of QEMU's own stream",
    b" 000000000": "a value in the guest's Redis",
    b"Linux version ": "the guest's kernel",
}


class Wiretap:
    """Reads what `host` sends and is sent, for the length of a `with`."""

    def __init__(self, cloud, host):
        def listen():
            tap = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, 0)
            tap.setsockopt(socket.SOL_SOCKET, _SO_RCVBUFFORCE, _BUFFER_BYTES)
            tap.bind((f"{host.name}-host", _ETH_P_ALL))
            tap.settimeout(0.01)
            return tap

        self._socket, self._seen, self._idle_at = cloud.call(listen), set(), 0
        self._is_closing = False
        self._thread = threading.Thread(target=self._read, daemon=True)

    def __enter__(self):
        self._thread.start()
        return self

    def __exit__(self, *_):
        self._is_closing = True
        self._thread.join()
        self._socket.close()

    def take_secrets(self):
        """Names what has crossed in the clear since the last call."""
        asked = time.monotonic()
        wait_until(lambda: self._idle_at > asked, "the wiretap to catch up")
        counts = self._socket.getsockopt(_SOL_PACKET, _PACKET_STATISTICS, 8)
        seen, self._seen = sorted(self._seen), set()
        if (missed := struct.unpack("II", counts)[1]) and not seen:
            raise RigError(f"the wiretap has missed {missed} packets, so it cannot judge the move")
        return seen

    def _read(self):
        while not self._is_closing:
            began = time.monotonic()
            try:
                packet = self._socket.recv(1 << 17)
            except TimeoutError:
                self._idle_at = began
                continue
            self._seen.update(what for secret, what in _SECRETS.items() if secret in packet)
