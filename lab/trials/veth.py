"""A rig whose two hosts are network namespaces, joined by a veth pair with `tc tbf` on it."""

import subprocess
import sys
import threading
import time
from pathlib import Path

from rig import Endpoint, Rig
from rig.network import ip
from rig.process import JsonProcess

# tbf counts whole Ethernet frames, and link.rate only their TCP payload.
PAYLOAD_SHARE = 1448 / 1514

# A burst passes without queueing, so it is kept to two of the largest packets of TCP.
_BURST = "128kb"


class TbfLink:
    """Stands in for the emulator's Link. It has no delay, and its only fault is "throttle"."""

    def __init__(self, log, source, destination, gbit, cores):
        self.endpoint, self._source, self._gbit = destination.endpoint, source, gbit
        self._shape(gbit)
        pin = ["taskset", "-c", cores[-1]] if cores else []
        sampler = [sys.executable, Path(__file__).with_name("qdisc.py"), "eth0"]
        self.process = JsonProcess([*pin, *source.wrapper, *sampler], log)

    def _shape(self, gbit):
        tbf = f"tc qdisc replace dev eth0 root tbf rate {gbit}gbit burst {_BURST} limit 20mb"
        subprocess.run([*self._source.wrapper, *tbf.split()], check=True)

    def fault(self, do, gbit, for_ms):
        assert do == "throttle"
        self._shape(gbit)
        threading.Timer(for_ms / 1000, self._shape, [self._gbit]).start()
        return time.monotonic_ns()

    def stats(self, windows=None):
        """A report's figures for the link are the emulator's. Use samples() instead."""
        return dict(busy_share=None, window_bytes=0, window_tenant_bytes=0)

    def samples(self):
        """See qdisc.py."""
        self.process.send({})
        return self.process.receive()


class VethRig(Rig):
    def host(self, name, own_network=True):
        """Adds the source, or then the destination. link() joins and starts them."""
        host = super().host(name, start=False, own_network=True)
        host.endpoint = Endpoint(name, f"10.0.0.{len(self.hosts)}")
        if len(self.hosts) == 2:
            pair = f"link add eth0 type veth peer name eth0 netns {host.network.pid}"
            ip(pair, wrapper=self.hosts[0].wrapper)
        return host

    def link(self, to, gbit, delay_us, cores):
        for host in self.hosts:
            address = f"address add {host.endpoint.address}/24 dev eth0"
            ip(address, "link set eth0 up", wrapper=host.wrapper)
            host.start()
        self.links.append(TbfLink(self.directory / "qdisc.log", self.hosts[0], to, gbit, cores))
        return self.links[0]
