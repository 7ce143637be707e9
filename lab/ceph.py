"""A cluster of Debian's Ceph: one monitor, and one OSD that keeps its objects in memory."""

import json
import os
import re
import subprocess
import uuid
from collections.abc import Sequence
from pathlib import Path

from qemu.image import fetch, output, unpacked
from rig import Rig, RigError
from rig.process import PATIENCE_S, Process

POOL = "vms"
USER = "vm"  # It has the rights that Ceph documents for OpenStack.

_CONF = """[global]
fsid = {fsid}
mon host = {address}
public addr = {address}
keyring = {folder}/keyring
run dir = {folder}
crash dir = {folder}
admin socket =
log to file = false
mon cluster log to file = false
erasure code dir = {libraries}/ceph/erasure-code
plugin dir = {libraries}/ceph
osd class dir = {libraries}/rados-classes
mon data = {folder}/mon
mon data avail crit = 0
paxos propose interval = 0.01
paxos min wait = 0.001
osd data = {folder}/osd
osd objectstore = memstore
osd pool default size = 1
osd pool default pg autoscale mode = off
osd crush chooseleaf type = 0
osd client watch timeout = {watch_timeout_s}
"""
_CLIENT_CONF = """[global]
mon host = {address}
keyring = {folder}/keyring
objecter tick interval = 1
"""


def _download(folder: str) -> None:
    plan = "apt-get", "--simulate", "--no-install-recommends", "install", "--reinstall"
    wanted = "ceph-base", "ceph-common", "ceph-mon", "ceph-osd"
    fetch(lambda: re.findall(r"^Inst (\S+)", output(*plan, *wanted, text=True), re.M), folder)


class Ceph:
    """The packages are only unpacked, since installing them would start daemons.

    The cluster listens on a loopback address of this process's own, or on `address` in the network
    that `wrapper` enters, as Cloud.place() gives them. It drops the watch of a client that has been
    silent for `watch_timeout_s`. `conf` is a configuration for clients, which any user may read.
    """

    def __init__(
        self, rig: Rig, address: str = "", wrapper: Sequence[str] = (), watch_timeout_s: int = 30
    ) -> None:
        self._rig, self._wrapper = rig, wrapper
        self._root = unpacked(rig.programs.parent / "debian-ceph", _download)
        pid = os.getpid()
        self.address = address or f"127.{64 + (pid >> 16)}.{pid >> 8 & 255}.{pid & 255}"
        self.folder = rig.directory / "ceph"
        self.conf = self.folder / "client.conf"
        self._libraries = self._root / "usr/lib/x86_64-linux-gnu"
        self._write_files(watch_timeout_s)

        self.run("ceph-mon", "--mkfs", "-i", "a")
        self.monitor = self._start("ceph-mon", "a")
        self.run("ceph", "osd", "new", osd := uuid.uuid4())
        self.run("ceph-osd", "--mkfs", "-i", 0, "--osd-uuid", osd, "--no-mon-config")
        self.osd = self._start("ceph-osd", "0")
        self.run("ceph", "osd", "pool", "create", POOL, 1)

    def _write_files(self, watch_timeout_s: int) -> None:
        for daemon in ("mon", "osd"):
            (self.folder / daemon).mkdir(parents=True)
        fields = dict(address=self.address, folder=self.folder, libraries=self._libraries)
        conf = _CONF.format(fsid=uuid.uuid4(), watch_timeout_s=watch_timeout_s, **fields)
        (self.folder / "ceph.conf").write_text(conf)
        self.conf.write_text(_CLIENT_CONF.format(**fields))
        rights = {
            "mon.": {"mon": "allow *"},
            "osd.0": {"mon": "allow profile osd", "osd": "allow *"},
            "client.admin": {"mon": "allow *", "osd": "allow *"},
            f"client.{USER}": {"mon": "profile rbd", "osd": f"profile rbd pool={POOL}"},
        }
        with open(self.folder / "keyring", "w") as keyring:
            for name, caps in rights.items():
                keyring.write(f"[{name}]\nkey = {self.run('ceph-authtool', '--gen-print-key')}\n")
                keyring.writelines(f'caps {daemon} = "{cap}"\n' for daemon, cap in caps.items())

    def _command(self, program: str, *arguments: object) -> list[str]:
        variables = [
            f"LD_LIBRARY_PATH={self._libraries}:{self._root}/lib/x86_64-linux-gnu",
            f"PYTHONPATH={self._root}/usr/lib/python3/dist-packages",
            f"CEPH_CONF={self.folder}/ceph.conf",
        ]
        path = Path(self._root, "usr/bin", program)
        return [*map(str, [*self._wrapper, "env", *variables, path, *arguments])]

    def _start(self, daemon: str, name: str) -> Process:
        command = self._command(daemon, "-f", "-i", name)
        process = Process(command, self._rig.directory / f"{daemon}.log")
        self._rig.adopt(process)
        return process

    def run(self, program: str, *arguments: object) -> str:
        """Runs one of Ceph's programs, such as rbd or rados, as the administrator."""
        command = self._command(program, *arguments)
        done = subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S)
        if done.returncode != 0:
            raise RigError(f"{program} {arguments} has failed: {done.stderr}")
        return done.stdout.strip()

    def create_image(self, name: str, *options: str, size: str = "4M") -> None:
        self.run("rbd", "create", "--size", size, *options, f"{POOL}/{name}")

    def add_user(self, name: str, mon: str, osd: str) -> None:
        entry = self.run("ceph", "auth", "get-or-create", f"client.{name}", "mon", mon, "osd", osd)
        with open(self.folder / "keyring", "a") as keyring:
            keyring.write(entry + "\n")

    def drive(self, image: str, *options: str, pool: str = POOL, user: str = USER) -> list[str]:
        """QEMU's options for a raw virtio disk on that image. `options` are those of -drive."""
        file = f"rbd:{pool}/{image}:id={user}:conf={self.conf}"
        return ["-drive", ",".join([f"file={file}", "format=raw", "if=virtio", *options])]

    def disk_xml(self, image: str) -> str:
        """The same for a domain."""
        return f"""<disk type='network'><driver name='qemu' type='raw' cache='none'/>
            <source protocol='rbd' name='{POOL}/{image}'><config file='{self.conf}'/></source>
            <target dev='vda' bus='virtio'/></disk>"""

    def header_of(self, image: str) -> str:
        """The name of the image's header object."""
        about = json.loads(self.run("rbd", "info", "--format=json", f"{POOL}/{image}"))
        return f"rbd_header.{about['id']}"

    def watchers(self, image: str) -> list[str]:
        """The addresses of the clients that have the image open."""
        status = json.loads(self.run("rbd", "status", "--format=json", f"{POOL}/{image}"))
        return [watcher["address"] for watcher in status["watchers"]]

    def blocklist(self) -> dict[str, int]:
        """The year in which each entry ends, by the client's address."""
        lines = self.run("ceph", "osd", "blocklist", "ls").splitlines()
        return {address: int(end[:4]) for address, end in map(str.split, lines)}
