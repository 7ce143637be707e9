"""As much of a host's libvirt as an agent sees: its files, and its read-only socket."""

import contextlib
import socketserver
import struct
import threading
import uuid

LOOK_UP_BY_NAME, LIST_AUTH = 23, 66


class FakeLibvirt(contextlib.AbstractContextManager):
    def __init__(self, folder):
        self.run_dir, self._uuids = folder / "qemu", {}
        self.run_dir.mkdir(parents=True)
        self.socket = folder / "libvirt-sock-ro"
        self._server = socketserver.ThreadingUnixStreamServer(str(self.socket), self._serve)
        self._server.daemon_threads = True  # An agent stays on the line for events.
        threading.Thread(target=self._server.serve_forever, args=[0.01], daemon=True).start()

    def __exit__(self, *_):
        self._server.shutdown()
        self._server.server_close()

    def define(self, name, its_uuid):
        self._uuids[name] = uuid.UUID(its_uuid).bytes

    def start(self, name, its_uuid, qemu):
        """Starts the Tenant `qemu` as the QEMU of a domain."""
        self.define(name, its_uuid)
        (self.run_dir / f"{name}.xml").touch()
        return qemu.start(pid_file=self.run_dir / f"{name}.pid")

    def _serve(self, connection, *_):
        with connection.makefile("rb") as calls:
            while header := calls.read(28):
                size, program, version, procedure, _, serial, _ = struct.unpack(">7I", header)
                body, reply = calls.read(size - 28), b""
                if procedure == LIST_AUTH:
                    reply = struct.pack(">II", 1, 0)
                elif procedure == LOOK_UP_BY_NAME:
                    reply = body + self._uuids[body[4:].rstrip(b"\0").decode()] + bytes(4)
                header = (28 + len(reply), program, version, procedure, 1, serial, 0)
                connection.sendall(struct.pack(">7I", *header) + reply)
