"""A QMP connection of the lab's own, beside the adapter's."""

import itertools
import json
import socket

from rig import RigError, wait_until
from rig.process import PATIENCE_S


def monitor_options(path):
    return ["-qmp", f"unix:{path},server=on,wait=off"]


class Monitor:
    """Connects to a QEMU that was given monitor_options(path)."""

    def __init__(self, path):
        self._socket, self._events = socket.socket(socket.AF_UNIX), []
        wait_until(lambda: self._socket.connect_ex(str(path)) == 0, "QEMU's monitor")
        self._socket.settimeout(PATIENCE_S)
        self._lines = self._socket.makefile()
        while "QMP" not in self._receive():  # A QEMU that is starting may send an event first.
            pass
        self.execute("qmp_capabilities")

    def send(self, command, arguments=None):
        """Does not wait for the answer, so answer() must come before execute()."""
        self._socket.sendall(
            json.dumps({"execute": command, "arguments": arguments or {}}).encode()
        )

    def execute(self, command, arguments=None):
        self.send(command, arguments)
        return self.answer(command)

    def answer(self, command):
        while "event" in (message := self._receive()):
            pass
        if "error" in message:
            raise RigError(f"QEMU's {command} failed: {message['error']['desc']}")
        return message["return"]

    def close(self):
        self._lines.close()
        self._socket.close()

    def time_of(self, name, data=None):
        """Waits for the first such event, unless it has come, and returns its time.time()."""
        for index in itertools.count():
            if index == len(self._events):
                self._receive()
            event = self._events[index]
            if event["event"] == name and data in (None, event.get("data")):
                return event["timestamp"]["seconds"] + event["timestamp"]["microseconds"] / 1e6
            if event.get("data") == {"status": "failed"}:
                raise RigError(f"QEMU's migration failed: {self.execute('query-migrate')}")

    def _receive(self):
        if not (line := self._lines.readline()):
            raise RigError("QEMU has exited")
        if "event" in (message := json.loads(line)):
            self._events.append(message)
        return message
