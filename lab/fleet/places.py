"""Where the parts of a fleet live: on loopback addresses, or in network namespaces."""

import ctypes
import os
import random
import subprocess

from rig import RigError, wait_until
from rig.process import Process

_CLONE_NEWNET = 0x40000000
_libc = ctypes.CDLL(None, use_errno=True)


def _ip(*lines, wrapper=()):
    subprocess.run([*wrapper, "ip", "-batch", "-"], input="\n".join(lines), text=True, check=True)


class Loopback:
    """A place has an `address`, and a `wrapper` that runs a command there."""

    wrapper = ()

    def __init__(self):
        octets = (random.SystemRandom().randint(1, 254) for _ in range(3))
        self.address = "127.{}.{}.{}".format(*octets)

    def enter(self):
        """Moves the calling thread there."""


class Namespace:
    def __init__(self, rig, number):
        self.address, self.port = f"10.0.0.{number}", f"port{number}"
        holder = rig.adopt(Process(["unshare", "--net", "sleep", "inf"], os.devnull))
        self._file, ours = f"/proc/{holder.pid}/ns/net", os.readlink("/proc/self/ns/net")
        wait_until(lambda: os.readlink(self._file) != ours, "a network namespace")
        self.wrapper = ("nsenter", f"--net={self._file}")
        _ip(f"link add {self.port} up master main type veth peer name eth0 netns {holder.pid}")
        address = f"address add {self.address}/24 dev eth0"
        _ip("link set lo up", "link set eth0 up", address, wrapper=self.wrapper)

    def enter(self):
        with open(self._file) as namespace:
            _libc.setns(namespace.fileno(), _CLONE_NEWNET)


class Network:
    """A switch that can be split in two. It takes this process off the machine's own network, so
    make it before any thread or child that is to use it."""

    def __init__(self, rig):
        if _libc.unshare(_CLONE_NEWNET) != 0:
            raise RigError(f"making a network namespace: {os.strerror(ctypes.get_errno())}")
        # A bridge without an address of its own would borrow a port's, and lose it with that.
        main = "link add main up address 02:00:00:00:00:01 type bridge"
        _ip("link set lo up", main, "link add island up type bridge")
        _ip("address add 10.0.0.254/24 dev main")
        self._rig, self._count = rig, 0

    def place(self):
        self._count += 1
        return Namespace(self._rig, self._count)

    def cut_off(self, places):
        _ip(*(f"link set {place.port} master island" for place in places))

    def heal(self, places):
        _ip(*(f"link set {place.port} master main" for place in places))
