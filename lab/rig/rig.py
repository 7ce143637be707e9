"""The one object that owns all that a run starts."""

import contextlib
import os
import shutil
from collections import Counter
from pathlib import Path

from . import hugepages
from .certificates import Authority
from .guest import Vm, real_bytes
from .host import Host
from .janitor import Janitor
from .link import Link, PacketLink
from .network import Namespace
from .process import RigError
from .units import SMALL_PAGE, format_size, parse_size

PROGRAMS = Path(os.environ.get("PAGEFERRY_BIN", Path(__file__).parents[2] / "build/release/bin"))


class Rig:
    """Use it in a `with`. Its processes, files and huge pages go when that ends, or when we die.

    `config` holds settings for every agent, by dotted key. `keep_logs` is a directory that gets a
    copy of all logs at the end. With `pages_held`, the caller has set all huge pages aside.
    """

    def __init__(self, programs=PROGRAMS, tls=True, config=None, keep_logs=None, pages_held=False):
        self.programs, self.tls, self.config = Path(programs), tls, config or {}
        # An agent and a libpageferry that accept a VM with ballast.
        self.ballast_programs = self.programs / "ballast"
        self._pages_held = pages_held
        self.hosts, self.links, self.vms = [], [], []
        self._adopted, self._keep_logs = [], keep_logs
        self._janitor = Janitor()
        self.directory, self.truths = self._janitor.on_disk, self._janitor.in_memory

    def __enter__(self):
        return self

    def __exit__(self, *_):
        try:
            for process in self.processes():
                process.kill()
            if self._keep_logs:
                os.makedirs(self._keep_logs, exist_ok=True)
                for log in self.logs():
                    shutil.copy(log, self._keep_logs)
        finally:
            self._janitor.close()

    def processes(self):
        guests = [guest for vm in self.vms for guest in vm.guests]
        parts = guests + self.hosts + self.links
        return self._adopted + [part.process for part in parts if part.process]

    def adopt(self, process):
        """Has `process` end with the rig, and returns it."""
        self._adopted.append(process)
        return process

    def logs(self):
        return sorted(self.directory.glob("*.log"))

    def authority(self, name="ca"):
        """The CA of that name, which is made at its first use. Hosts trust "ca"."""
        return Authority(self.programs, self.directory / name)

    def certificate(self, name, authority="ca"):
        """Makes a certificate for `name`, and returns the settings of an agent that uses it."""
        return self.authority(authority).issue("host", name)

    def host(self, name, config=None, start=True, tls=True, own_network=False):
        """Adds a host. `config` holds its own settings, by dotted key.

        With `own_network`, only a link of packets reaches it.
        """
        tls = tls and self.tls
        settings = {**(self.certificate(name) if tls else {}), **self.config, **(config or {})}
        host = Host(self.programs, self.directory, name, settings, tls)
        self.hosts.append(host)
        if own_network:
            host.move_to(Namespace(self))
        if start:
            host.start()
        return host

    def link(self, to, **options):
        """Adds a link that leads to the host `to`. Options are those of Link."""
        link = Link(self.programs / "pageferry-link", self.directory / "link.log", to, **options)
        self.links.append(link)
        return link

    def packet_link(self, to, packets=None, **options):
        """Adds a link of packets to `to`, from all other hosts that have their own network."""
        sources = [host for host in self.hosts if host.network and host is not to]
        program, log = self.programs / "pageferry-link", self.directory / "link.log"
        link = PacketLink(program, log, to, sources, packets or {}, len(self.links), **options)
        self.links.append(link)
        return link

    def reserve(self, page_bytes, size):
        """Sets `size` bytes of huge pages aside. Returns False if they cannot be had."""
        return self._pages_held or self._janitor.claim(page_bytes, size // page_bytes)

    def vm(self, spec, name=None, seed=1, flags=(), copies=2, shared_truth=True):
        """Defines a VM, with huge pages for that many `copies` of it if they can be had.

        `flags` go to each of its guests. Without `shared_truth`, they may be on separate machines.
        """
        size, page_bytes = copies * real_bytes(spec), parse_size(spec["page_size"])
        is_huge = page_bytes > SMALL_PAGE and self.reserve(page_bytes, size)
        if not is_huge and size > hugepages.available_memory():
            raise RigError(f"this machine lacks the {format_size(size)} that both hosts need")
        backing = "hugetlb" if is_huge else "shmem"
        vm = Vm(self, name or f"vm{len(self.vms)}", spec, seed, backing, flags, shared_truth)
        self.vms.append(vm)
        return vm

    def warm(self):
        """Touches the free memory that two copies of each VM will take; see hugepages.warm()."""
        sizes = Counter()
        for vm in self.vms:
            sizes[vm.page_bytes if vm.backing == "hugetlb" else SMALL_PAGE] += 2 * real_bytes(
                vm.spec
            )
        for page_bytes, size in sizes.items():
            if page_bytes > SMALL_PAGE and self._pages_held:
                continue
            with contextlib.suppress(OSError):
                hugepages.warm(page_bytes, size)
