"""What test_qemu_intruders.py shares with other tests."""

import contextlib
import socket

from rig import wait_until
from support.relay import Relay
from support.shims import library
from support.wire import Stage


class Stops:
    """The places at which the thread of a QEMU's migration waits for the test."""

    def __init__(self, rig, monkeypatch):
        shim, self._path = library(rig, "hold_qemus_migration.c"), rig.directory / "hold"
        monkeypatch.setenv("HOLD_QEMUS_MIGRATION", str(self._path))
        monkeypatch.setenv("LD_PRELOAD", str(shim))
        self._listener = socket.socket(socket.AF_UNIX)
        self._listener.setblocking(False)

    def _accept(self):
        with contextlib.suppress(BlockingIOError):
            return self._listener.accept()[0]

    def arm(self):
        self._listener.bind(str(self._path))
        self._listener.listen()

    def of(self, vm):
        """Yields the migration's status at each stop. The last is between its end and clean-up."""
        status = None
        while status not in ("completed", "failed", "cancelling"):
            with wait_until(self._accept, "QEMU's migration to go on"):
                status = vm.monitor.execute("query-migrate")["status"]
                yield status
        self.end()

    def of_a_move(self, vm, a, b):
        """The same of a move, which cannot complete, and so end that QEMU, before the last."""
        with contextlib.closing(Relay(a, b)) as relay:
            relay.let_hear(source=Stage.COPYING, destination=Stage.PAUSED)
            a.migrate("db1", relay)
            yield from self.of(vm)
            relay.release()
            a.wait("db1")
            b.wait("db1")

    def end(self):
        """The thread makes no more stops."""
        self._listener.close()


def setting(capability, state):
    return {"capabilities": [{"capability": capability, "state": state}]}
