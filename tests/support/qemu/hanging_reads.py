"""NBD storage whose reads hang on demand. A stopped server would hold up QEMU's own flush too."""

import contextlib
import select
import socket
import threading

REQUEST_MAGICS = bytes.fromhex("25609513"), bytes.fromhex("21e41c71")


def _is_read(request):
    return request.startswith(REQUEST_MAGICS) and request[6:8] == bytes(2)


class HangingReads:
    """Relays one client at `socket` to `server`, but for the reads that come after hang()."""

    def __init__(self, server):
        self.socket, self._hangs = server.with_suffix(".relay"), False
        listener = socket.socket(socket.AF_UNIX)
        listener.bind(str(self.socket))
        listener.listen()
        self.socket.chmod(0o666)
        threading.Thread(target=self._relay, args=(listener, server), daemon=True).start()

    def hang(self):
        self._hangs = True

    def _relay(self, listener, server):
        with listener, listener.accept()[0] as client, socket.socket(socket.AF_UNIX) as storage:
            storage.connect(str(server))
            other = {client: storage, storage: client}
            with contextlib.suppress(OSError):
                while data := (ready := select.select(other, [], [])[0][0]).recv(1 << 20):
                    if not (self._hangs and ready is client and _is_read(data)):
                        other[ready].sendall(data)
