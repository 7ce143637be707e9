"""Where the parts of a fleet live: on loopback addresses, or in network namespaces."""

from rig import network
from rig.network import ip


class Loopback:
    """A place has an `address`, and a `wrapper` that runs a command there."""

    wrapper = ()

    def __init__(self):
        self.address = network.loopback_address()

    def enter(self):
        """Moves the calling thread there."""


class Plugged(network.Namespace):
    """A place with a network of its own, and a port on the switch."""

    def __init__(self, rig, number):
        super().__init__(rig)
        self.address, self.port = f"10.0.0.{number}", f"port{number}"
        ip(f"link add {self.port} up master main type veth peer name eth0 netns {self.pid}")
        self.ip("link set lo up", "link set eth0 up", f"address add {self.address}/24 dev eth0")

    def enter(self):
        network.enter(self.pid)


class Network:
    """A switch that can be split in two. It takes this process off the machine's own network, so
    make it before any thread or child that is to use it."""

    def __init__(self, rig):
        network.enter_new()
        # A bridge without an address of its own would borrow a port's, and lose it with that.
        main = "link add main up address 02:00:00:00:00:01 type bridge"
        ip("link set lo up", main, "link add island up type bridge")
        ip("address add 10.0.0.254/24 dev main")
        self._rig, self._count = rig, 0

    def place(self):
        self._count += 1
        return Plugged(self._rig, self._count)

    def cut_off(self, places):
        ip(*(f"link set {place.port} master island" for place in places))

    def heal(self, places):
        ip(*(f"link set {place.port} master main" for place in places))
