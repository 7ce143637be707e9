"""The emulated link between two of a Cloud's hosts."""

from pathlib import Path
from typing import Any

from rig.link import Link
from rig.process import JsonProcess

from .cloud import Cloud
from .host import LibvirtHost

_LIBVIRTS_PORT = 49152


class Detour(Link):
    """Leads to a host's own ports from another `address`, as libvirt and the agents need.

    Take the address from Cloud.place(), and give it to virsh as --migrateuri.
    """

    def __init__(self, cloud: Cloud, address: str, to: LibvirtHost, **options: Any) -> None:
        self.address = address
        program, log = cloud.rig.programs / "pageferry-link", cloud.rig.directory / "link.log"
        super().__init__(program, log, to, wrapper=cloud.in_network, **options)
        cloud.rig.links.append(self)

    def _start(self, command: list[Any], log: Path, to: Any) -> None:
        ports = (to.agent.endpoint.urgent_port, to.agent.endpoint.bulk_port, _LIBVIRTS_PORT)
        for kind, port in zip(("urgent", "bulk", "bulk"), ports):
            command += ["--route", f"{kind}:{self.address}:{port}:{to.address}:{port}"]
        self.process = JsonProcess(command, log)
        self._reply()
