"""The link emulator; see lab/link/README.md."""

import threading

from .host import Endpoint
from .process import JsonProcess
from .units import parse_size

_URGENT_DSCP = 46


class Link:
    """A link that leads to one host. Migrate to the link, and the VM crosses it."""

    # The cores that it needs for itself, to keep time at 25 Gbit.
    CORES = 4

    def __init__(
        self, program, log, to, gbit=25, delay_us=200, cores=None, wrapper=(), listen=None
    ):
        """Given `cores`, the link is precise, and spins on all but the first of them.

        Given an address to `listen` on, it has the same ports there as `to`, as a manager expects.
        """
        command = [program, "--gbit", gbit, "--delay-us", delay_us]
        if cores:
            command = ["taskset", "-c", ",".join(map(str, cores)), *command]
            command += ["--precise", "--threads", len(cores) - 1]
        self._asking, self._listen = threading.Lock(), listen
        self._start([*wrapper, *command], log, to)

    def _start(self, command, log, to):
        target, address = to.endpoint, self._listen or "127.0.0.1"
        for channel, port in (("urgent", target.urgent_port), ("bulk", target.bulk_port)):
            own_port = port if self._listen else 0
            command += ["--route", f"{channel}:{address}:{own_port}:{target.address}:{port}"]
        self.process = JsonProcess(command, log)
        self.endpoint = Endpoint(target.name, address, *self._reply()["ports"])

    def fault(self, do, **details):
        """As in fault("stall", channel="bulk", for_ms=50). Returns the time when it began."""
        return self._ask({"do": do, **details})["at_ns"]

    def stats(self, **details):
        return self._ask({"do": "stats", **details})

    def forget_lateness(self):
        self._ask({"do": "forget_lateness"})

    def _ask(self, command):
        with self._asking:
            self.process.send(command)
            return self._reply()

    def _reply(self):
        reply = self.process.receive()
        if reply is None or "error" in reply:
            raise self.process.failure(f"refused: {reply['error']}" if reply else "has exited")
        return reply


class PacketLink(Link):
    """A link of packets from `sources`. They and `to` must have networks of their own.

    `packets` has the keys of a scenario file. Links that meet in a host differ in `subnet`.
    """

    CORES = 7

    def __init__(self, program, log, to, sources, packets, subnet=0, seed=1, **options):
        self._flags = ["packets", "--subnet", subnet, "--seed", seed, "--target", to.network.file]
        self._flags += ["--client", *(source.network.file for source in sources)]
        self._flags += ["--buffer", parse_size(packets.get("buffer", "4MiB"))]
        self._flags += ["--loss", packets.get("loss", 0)]
        self._flags += ["--tenant-flows", packets.get("tenant_flows", 0)]
        if packets.get("priority"):
            self._flags += ["--priority", to.config.get("link.urgent_dscp", _URGENT_DSCP)]
        super().__init__(program, log, to, **options)

    def _start(self, command, log, to):
        ports = ["--urgent-port", to.endpoint.urgent_port, "--bulk-port", to.endpoint.bulk_port]
        self.process = JsonProcess([*command, *self._flags, *ports], log)
        self.endpoint = to.endpoint._replace(address=self._reply()["address"])
