"""What test_fleet_retries.py shares with other tests."""

import contextlib
import select
import socket
import threading

from rig import wait_until
from rig.host import write_toml
from rig.network import loopback_address
from rig.process import PATIENCE_S, Process
from support.fleets import CELL

PLANNER_PORT = 7430


class Unanswered:
    """Runs a command, which hears nothing from when the planner logs `words` until finish()."""

    def __init__(self, rig, plane, words, *arguments):
        self._planner, address = plane.active_planner(CELL), loopback_address()
        self._plane, self._words = plane, words
        self._no_operator = rig.directory / "nobody.toml"
        directly = {"planners": [f"{CELL}={self._planner.address}"]}
        write_toml(self._no_operator, directly | rig.certificate("nobody"))
        self._seen = len(self._read_log())
        self._cut, self._mended = threading.Event(), threading.Event()
        self._listener = socket.create_server((address, PLANNER_PORT))
        threading.Thread(target=self._accept, daemon=True).start()
        file = rig.directory / "unanswered.toml"
        tls = plane.authority.issue("operator", "sam")
        write_toml(file, {"planners": [f"{CELL}={address}"], **tls})
        command = plane.cli_command(*words.split(), *arguments, file=file)
        self._command = rig.adopt(Process(command, rig.directory / "unanswered.log"))
        wait_until(self._cut.is_set, "its first try")

    def finish(self):
        """Returns the exit code."""
        assert self._command.alive
        self._mended.set()
        return self._command.wait()

    def _read_log(self):
        """The planner writes it late, but in order. So this waits for a line of its own."""
        read = self._planner.process.log.read_text
        before = read().count("no operator")
        self._plane.cli("hosts", file=self._no_operator)
        wait_until(lambda: read().count("no operator") > before, "the log")
        return read()

    def _is_taken(self):
        return f'"order":"{self._words}' in self._read_log()[self._seen :]

    def _accept(self):
        while True:
            near, _ = self._listener.accept()
            threading.Thread(target=self._carry, args=[near], daemon=True).start()

    def _carry(self, near):
        to = self._planner.address, PLANNER_PORT
        with contextlib.suppress(OSError), near, socket.create_connection(to) as far:
            while data := (ready := select.select([near, far], [], [])[0][0]).recv(1 << 16):
                if ready is far and not self._mended.is_set() and self._is_taken():
                    self._cut.set()
                    self._mended.wait(PATIENCE_S)
                    return
                (far if ready is near else near).sendall(data)
