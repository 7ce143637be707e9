"""A private network, with the rig's hosts and their QEMUs in it."""

import os
import shlex
import socket
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import network, procfs, wait_until
from rig.process import PATIENCE_S, Process
from rig.units import SMALL_PAGE, format_size

from . import image
from .versions import QEMU

GUEST_ADDRESS = "10.0.0.2"

# A packet that reaches the source during the blackout is lost, so the client's retransmission
# timer is part of what it sees. It is set as in a data centre; Linux's default is 200 ms.
_NETWORK = """
link set lo up
link add br0 address 02:00:00:00:00:01 type bridge
address add 10.0.0.1/24 dev br0 noprefixroute
link set br0 up
route add 10.0.0.0/24 dev br0 rto_min 10ms congctl cubic
route replace table local local 127.0.0.0/8 dev lo congctl cubic
route replace table local local 127.0.0.1 dev lo congctl cubic
"""


def write_script(path, text):
    path.write_text(f"#!/bin/sh\n{text}\n")
    path.chmod(0o755)
    return path


def child_of(process):
    (child,) = wait_until(lambda: procfs.children(process.pid), "a child process")
    return child


class PidNamespace(Process):
    """A namespace for processes, and those others that unshare(1) makes for `flags`."""

    def __init__(self, log, flags, wrapper=()):
        # Ignoring SIGCHLD reaps the orphans.
        command = f"unshare {flags} --pid --fork --kill-child env --ignore-signal=CHLD sleep inf"
        super().__init__([*wrapper, *command.split()], log)
        self.init = child_of(self)
        name = Path(f"/proc/{self.init}/comm")
        wait_until(lambda: name.read_text() == "sleep\n", "the namespaces to be ready")

    def kill(self):
        """Returns once every process inside has gone, and its huge pages are free."""
        super().kill()
        wait_until(lambda: not procfs.identity(self.init), "every QEMU to exit")


class Site:
    """Namespaces for the network, for mounts and for processes. They end with the rig, and take
    every QEMU with them, even one that an agent launched. Without `linux`, no Linux guest can boot
    there. `qemu` is the command that its guests run under.
    """

    def __init__(self, rig, linux=True, qemu=QEMU):
        self.rig, self.qemu = rig, qemu
        if linux:
            self.kernel, self.initramfs = image.build(rig.programs, rig.directory)
        self._init = rig.adopt(PidNamespace(rig.directory / "site.log", "--net --mount")).init

        # What hosts and links run under, and what QEMUs do. A launcher would get all cores.
        self.in_network = ["nsenter", "--target", str(self._init), "--net"]
        cores = ",".join(map(str, os.sched_getaffinity(0)))
        self.inside = ["taskset", "-c", cores, *self.in_network, "--mount", "--pid"]
        network.ip(_NETWORK, wrapper=self.in_network)
        self.tap_script = write_script(rig.directory / "tap-up", 'ip link set "$1" master br0 up')
        self.scripts = rig.directory / "vms"
        self.scripts.mkdir()

    def host(self, name):
        """Adds a host whose launcher runs the script that has the VM's name."""
        launcher = ["sh", "-c", f'exec {shlex.quote(str(self.scripts))}/"$PAGEFERRY_VM"']
        host = self.rig.host(name, {"launcher.command": launcher}, start=False)
        host.wrapper = self.in_network
        host.start()
        return host

    def link(self, to, **options):
        return self.rig.link(to, wrapper=self.in_network, **options)

    def memory_folder(self, page_bytes, tmpfs_bytes="50%"):
        """Where QEMU finds hugetlbfs with such pages, or a tmpfs that can hold `tmpfs_bytes`."""
        folder = self.rig.directory / f"memory-{format_size(page_bytes)}"
        if not folder.exists():
            folder.mkdir()
            kind = ["hugetlbfs", "-o", f"pagesize={page_bytes}"]
            kind = ["tmpfs", "-o", f"size={tmpfs_bytes}"] if page_bytes == SMALL_PAGE else kind
            subprocess.run([*self.inside, "mount", "-t", *kind, "none", folder], check=True)
        return folder

    def call(self, function):
        """Returns function(), which is called on a thread whose sockets are in the network."""

        def enter_and_call():
            network.enter(self._init)
            return function()

        with ThreadPoolExecutor(1) as thread:
            return thread.submit(enter_and_call).result()

    def connect(self, port, timeout=PATIENCE_S, address=GUEST_ADDRESS):
        """Returns a connection to the guest."""
        return self.call(lambda: socket.create_connection((address, port), timeout))
