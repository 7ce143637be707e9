"""What the hosts share: a network for guests, a network for migrations, and storage."""

import shutil
from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from qemu import Site
from rig import network

from .host import QEMU_UID, LibvirtHost

# Settings for the agents of a test, which shares the machine.
PATIENCE = {
    "threads.realtime": False,
    "link.silence": "5s",
    "migration.peer_timeout": "60s",
    "migration.pause_timeout": "60s",
}


class Cloud(Site):
    """A site whose hosts run libvirtd. Its bridge br0 joins the guests, and br1 the hosts.

    `storage` is a folder that all hosts see at the same path, as they would over NFS.
    QEMU 7.2's own postcopy needs `qemu_user` to be root, or a sysctl that the whole machine shares.
    libvirt gives a silent peer up after six times `keepalive_s`. `packages` is a folder of unpacked
    ones, which the hosts have in place of this machine's libvirt and QEMU.
    """

    def __init__(self, rig, qemu_user="libvirt-qemu", keepalive_s=30, packages=""):
        super().__init__(rig)
        self.qemu_user, self.domains, self.members = qemu_user, [], []
        self.keepalive_s, self.packages = keepalive_s, packages
        self._free_addresses = iter(range(100, 255))
        network.ip(
            "link add br1 address 02:00:00:00:00:02 type bridge",
            "link set br1 up",
            wrapper=self.in_network,
        )
        rig.directory.chmod(0o755)
        self.storage = rig.directory / "storage"
        self.storage.mkdir()
        self.kernel, self.initramfs = self.store(self.kernel), self.store(self.initramfs)

    def store(self, file):
        """Copies a file to the storage, for QEMU's user, and returns the copy."""
        copy = self.storage / file.name
        shutil.copy(file, copy)
        shutil.chown(copy, QEMU_UID)
        return copy

    def place(self):
        """Somewhere on the hosts' network, for a daemon of a fleet's ControlPlane."""
        address = f"10.1.0.{next(self._free_addresses)}"
        network.ip(f"address add {address}/24 dev br1", wrapper=self.in_network)
        return SimpleNamespace(address=address, wrapper=self.in_network)

    def hosts(self, *names, config=None):
        """Adds and starts hosts, once. `config` holds settings for their agents."""
        addresses = {name: f"10.1.0.{number}" for number, name in enumerate(names, 1)}
        self.members = [LibvirtHost(self, name, addresses, config) for name in names]
        with ThreadPoolExecutor(len(names)) as threads:
            list(threads.map(LibvirtHost.start, self.members))
        return self.members
