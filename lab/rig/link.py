"""The link emulator; see lab/link/README.md."""

import threading

from .host import Endpoint
from .process import JsonProcess


class Link:
    """A link that leads to one host. Migrate to the link, and the VM crosses it."""

    def __init__(self, program, log, to, gbit=25, delay_us=200, cores=None, wrapper=()):
        """Given `cores`, the link is precise, and spins on all but the first of them."""
        target = to.endpoint
        command = [program, "--gbit", gbit, "--delay-us", delay_us]
        if cores:
            command = ["taskset", "-c", ",".join(map(str, cores)), *command]
            command += ["--precise", "--threads", len(cores) - 1]
        for channel, port in (("urgent", target.urgent_port), ("bulk", target.bulk_port)):
            command += ["--route", f"{channel}:127.0.0.1:0:{target.address}:{port}"]
        self.process = JsonProcess([*wrapper, *command], log)
        self._asking = threading.Lock()
        self.endpoint = Endpoint(target.name, "127.0.0.1", *self._reply()["ports"])

    def fault(self, do, **details):
        """As in fault("stall", channel="bulk", for_ms=50). Returns the time when it began."""
        return self._ask({"do": do, **details})["at_ns"]

    def stats(self, **details):
        return self._ask({"do": "stats", **details})

    def _ask(self, command):
        with self._asking:
            self.process.send(command)
            return self._reply()

    def _reply(self):
        reply = self.process.receive()
        if reply is None or "error" in reply:
            raise self.process.failure(f"refused: {reply['error']}" if reply else "has exited")
        return reply
