"""A controller and three compute hosts with Debian's OpenStack, and the instances' network."""

import contextlib
import copy
import functools
import http.client
import json
import re
import shutil
import subprocess
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from libvirt.domain import Domain, LoadedDomain
from libvirt.postgres import PostgresDomain
from qemu import Site
from rig import Rig, RigError, network, wait_until
from rig.process import PATIENCE_S
from rig.units import MiB
from suites import Release

from . import root
from .hosts import ADDRESSES, Host

GUEST_MIB, LINK_MBIT = 256, 1000
HOST, TASK = "OS-EXT-SRV-ATTR:host", "OS-EXT-STS:task_state"
DOMAIN = "OS-EXT-SRV-ATTR:instance_name"
ENDINGS = ("completed", "error", "failed", "cancelled")
SLOW_S = 5 * PATIENCE_S
_GUIDE = Path(__file__).parents[2] / "docs/openstack.md"

Guest = LoadedDomain | PostgresDomain


def commands_under(heading: str) -> list[str]:
    """The blocks of commands in the guide's section whose heading begins so."""
    (section,) = (it for it in _GUIDE.read_text().split("\n## ") if it.startswith(heading))
    return re.findall(r"```sh\n(.*?)```", section, re.S)


class Cloud(Site):
    """Clients are in the site's own network, whose bridge br0 joins the hosts' eth1. Its br1
    joins their eth0, which carries OpenStack, Ceph and the moves.

    The guests of lab/libvirt can be made for it, and become instances by boot().
    """

    def __init__(self, rig: Rig, template: Path) -> None:
        super().__init__(rig)
        self.domains: list[Domain] = []
        self.members: list[Any] = []  # No libvirtd is the lab's own.
        self._template = template
        self._ids: dict[Domain, str] = {}
        self._images: dict[Domain, str] = {}
        self.storage = rig.directory / "shared"
        self.storage.mkdir()
        rig.directory.chmod(0o755)
        for script in Path(__file__).parent.glob("*.sh"):
            shutil.copy(script, self.storage)
        self.hosts = {name: Host(rig, name, template, self.storage) for name in ADDRESSES}
        *self.computes, self.control = self.hosts.values()
        lines = ["link add br1 up type bridge", "address add 192.0.2.254/24 dev br1"]
        network.ip(*lines, wrapper=self.in_network)
        for host in self.hosts.values():
            self._plug(host)

    def _plug(self, host: Host) -> None:
        for port, bridge in (("eth0", "br1"), ("eth1", "br0")):
            end = f"{host.name}-{port} up master {bridge}"
            line = f"link add {end} type veth peer {port} netns {host.network.pid}"
            network.ip(line, wrapper=self.in_network)
        host.network.ip("link set lo up", f"address add {ADDRESSES[host.name]}/24 dev eth0")
        if host is not self.control:
            shape = f"tc qdisc add dev eth0 root tbf rate {LINK_MBIT}mbit burst 256k latency 20ms"
            subprocess.run([*host.network.wrapper, *shape.split()], check=True)

    def on_each(self, action: Callable[[Host], object]) -> None:
        """Does that on all compute hosts at once."""
        with ThreadPoolExecutor() as threads:
            list(threads.map(action, self.computes))

    def set_up(self, step: str) -> None:
        """Takes a step of openstack.sh on each compute host."""
        self.on_each(lambda host: host.run(f"bash /srv/lab/openstack.sh {step}"))

    def start_openstack(self) -> None:
        self.control.run("bash /srv/lab/openstack.sh control")
        self.set_up("compute")
        self.control.run("bash /srv/lab/openstack.sh populate")

    def mend_neutron(self) -> None:
        self.control.run("bash /srv/lab/openstack.sh mend-neutron")

    def adopt(self, packages: Path) -> None:
        """Follows the guide until Nova's moves run on pageferry."""
        self._start_cell(packages)
        self.follow(1, 2)
        # So that pageferry also moves the instances of an ordinary flavour.
        self.on_each(lambda host: host.run("systemctl enable --now run-pageferry.memory.mount"))
        self.await_hosts()

    def _start_cell(self, packages: Path) -> None:
        """Brings the hosts to where the guide begins."""
        ignore = shutil.ignore_patterns("source", "*dbgsym*", "*-dev_*")
        shutil.copytree(packages, self.storage / "debs", ignore=ignore)
        root.fetch_dependencies(self._template, self.storage)
        for host in self.hosts.values():
            host.run("cp /srv/lab/archives/*.deb /var/cache/apt/archives; ln -s /srv/lab/debs /tmp")
        self.control.run("bash /srv/lab/openstack.sh planner")
        self.set_up(f"agent {0.9 * LINK_MBIT:.0f}Mbit")
        self.control.wait_for("[ $(pageferry hosts | grep -c ^host-) = 3 ]")
        self.control.run("pageferry accept-intent")

    def follow(self, *steps: int, timeout_s: float = SLOW_S) -> None:
        """Runs the commands in those numbered sections of the guide."""
        for script in (it for step in steps for it in commands_under(f"{step}. ")):
            print(f"\n{script}", end="", flush=True)
            if script.startswith("# On each"):
                self.on_each(lambda host: host.run(script))
            else:
                self.control.show(script, timeout_s)

    def openstack(self, words: str) -> Any:
        """Runs a command of the client, and returns its answer."""
        script = f"said=$(mktemp); openstack {words} -f json 2>$said || ! cat $said"
        return json.loads(self.control.run(f". ./openrc; {script}"))

    def nova(self, path: str, body: Any = None, method: str = "", version: str = "2.84") -> Any:
        """Calls Nova as its administrator, which is far quicker than the client. With a `body` it
        posts. A refusal is returned like any answer."""
        method = method or ("POST" if body else "GET")
        return self._ask(8774, method, f"/v2.1{path}", f"compute {version}", body)

    def _placement(self, path: str) -> Any:
        return self._ask(8778, "GET", f"/resource_providers{path}", "placement 1.22")

    def _ask(self, port: int, method: str, path: str, version: str, body: Any = None) -> Any:
        headers = {"X-Auth-Token": self._token, "OpenStack-API-Version": version}
        headers["Content-Type"] = "application/json"
        connection = http.client.HTTPConnection(ADDRESSES["control"], port, timeout=SLOW_S)

        def connect() -> bool:
            with contextlib.suppress(ConnectionRefusedError):
                self.call(connection.connect)
            return connection.sock is not None

        with contextlib.closing(connection):
            wait_until(connect, f"port {port} of the controller", every=0.5)
            connection.request(method, path, body and json.dumps(body), headers)
            return json.loads(connection.getresponse().read() or "null")

    def server(self, guest: Domain) -> Any:
        return self.nova(self.path_of(guest))["server"]

    def fault_of(self, guest: Domain) -> str:
        return str(self.server(guest).get("fault", {}).get("message", ""))

    def host_of(self, guest: Domain) -> Host:
        return self.hosts[self.server(guest)[HOST]]

    def path_of(self, guest: Domain) -> str:
        return f"/servers/{self._ids[guest]}"

    def moves_of(self, guest: Domain) -> list[Any]:
        """Nova's records, oldest first."""
        moves = self.nova(f"/os-migrations?instance_uuid={self._ids[guest]}")["migrations"]
        return sorted(moves, key=lambda move: int(move["id"]))

    def start_move(self, guest: Domain, to: Host | None = None) -> None:
        before = len(self.moves_of(guest))
        order = {"os-migrateLive": {"host": to and to.name, "block_migration": "auto"}}
        if refusal := self.nova(f"{self.path_of(guest)}/action", order):
            raise RigError(f"Nova will not move {guest.name}: {refusal}")
        wait_until(lambda: len(self.moves_of(guest)) > before, "Nova's record", every=0.1)

    def path_of_move(self, guest: Domain) -> str:
        return f"{self.path_of(guest)}/migrations/{self.moves_of(guest)[-1]['id']}"

    def force_complete(self, guest: Domain) -> None:
        self.nova(f"{self.path_of_move(guest)}/action", {"force_complete": None})

    def passes_of(self, guest: Domain) -> int:
        """How many its present move has begun."""
        server = self.server(guest)
        job = self.hosts[server[HOST]].attempt(f"virsh domjobinfo {server[DOMAIN]}").stdout
        return int(found[1]) if (found := re.search(r"Iteration: +(\d+)", job)) else 0

    def departures(self, host: Host, domain: str) -> list[Any]:
        """What the host's agent says of that domain's moves off it."""
        moves = json.loads(host.run("pageferry --json list"))["migrations"]
        return [move for move in moves if (move["vm"], move["role"]) == (domain, "ROLE_SOURCE")]

    def is_at_rest(self, guest: Domain) -> bool:
        return self.moves_of(guest)[-1]["status"] in ENDINGS and not self.server(guest)[TASK]

    def boot(self, guest: Guest, host: Host, flavour: str = "huge", group: str = "") -> None:
        if guest not in self._images:
            self._images[guest] = self._upload_image(guest)
        server: dict[str, Any] = dict(name=guest.name, flavorRef=flavour, host=host.name)
        server["imageRef"] = self._images[guest]
        server["networks"] = [dict(uuid=self._network, fixed_ip=guest.address)]
        hints = {"group": group} if group else {}
        answer = self.nova("/servers", {"server": server, "os:scheduler_hints": hints})
        if "server" not in answer:
            raise RigError(f"Nova will not start {guest.name}: {answer}")
        self._ids[guest] = answer["server"]["id"]

        def is_up() -> bool:
            if (server := self.server(guest))["status"] == "ERROR":
                raise RigError(f"Nova could not start {guest.name}: {self.fault_of(guest)}")
            return bool(server["status"] == "ACTIVE" and guest.is_up())

        wait_until(is_up, f"{guest.name} to boot", timeout=SLOW_S, every=1)

    def mend_record(self, guest: Domain, other: Host) -> None:
        """Follows the guide, after a move between the host that runs the guest and `other`."""
        instance = f"instance={self._ids[guest]}\n"
        on_other, on_controller = commands_under("Mending")
        if self.server(guest)[TASK]:
            self.nova(f"{self.path_of(guest)}/action", {"os-resetState": {"state": "active"}})
        other.run(instance + on_other)
        self.control.run(instance + on_controller)

    def holders_of_room(self) -> list[str]:
        """The hosts on which Placement has anything in use."""
        hosts = self._placement("")["resource_providers"]
        usages = {it["name"]: self._placement(f"/{it['uuid']}/usages")["usages"] for it in hosts}
        return [name for name, used in usages.items() if any(used.values())]

    def delete(self, guest: Domain) -> None:
        """Also ends a domain of it that Nova has lost track of."""
        domain = self.server(guest)[DOMAIN]
        self.nova(self.path_of(guest), method="DELETE")
        wait_until(lambda: "server" not in self.nova(self.path_of(guest)), "Nova", SLOW_S, every=1)
        self.on_each(lambda host: host.attempt(f"virsh destroy {domain}; virsh undefine {domain}"))
        network.ip(f"neighbour flush to {guest.address}", wrapper=self.in_network)

    def twin_of(self, guest: Guest, name: str) -> Guest:
        """A guest with a copy of the same disk, and an address of its own."""
        self.domains.append(twin := copy.copy(guest))
        twin.name, twin.address = name, f"10.0.0.{len(self.domains) + 1}"
        line = guest.fields["kernel_line"].replace(guest.address, twin.address)
        twin.fields = guest.fields | {"kernel_line": line}
        return twin

    def await_hosts(self) -> None:
        """Nova disables a host whose libvirtd has restarted, until it next calls that.
        Placement hears of it only later."""

        def are_enabled() -> bool:
            services = self.nova("/os-services?binary=nova-compute")["services"]
            if any((it["status"], it["state"]) != ("enabled", "up") for it in services):
                return False
            return not self._placement("?required=COMPUTE_STATUS_DISABLED")["resource_providers"]

        wait_until(are_enabled, "Nova to enable its hosts", timeout=SLOW_S, every=1)

    @functools.cached_property
    def _token(self) -> str:
        return str(self.openstack("token issue")["id"])

    @functools.cached_property
    def _network(self) -> str:
        return str(self.openstack("network show net")["id"])

    @functools.cached_property
    def _linux(self) -> str:
        copies = (shutil.copy(file, self.storage) for file in (self.kernel, self.initramfs))
        kernel, ramdisk = (self._upload(Path(file)) for file in copies)
        return f"--property kernel_id={kernel} --property ramdisk_id={ramdisk}"

    def _upload_image(self, guest: Domain) -> str:
        raw = self.storage / guest.name
        subprocess.run(["qemu-img", "convert", guest.disk, raw], check=True)
        line = guest.fields["kernel_line"]
        return self._upload(raw, f"{self._linux} --property 'os_command_line={line}'")

    def _upload(self, file: Path, options: str = "") -> str:
        """Moves a file of the shared folder into Glance."""
        options += f" --file /srv/lab/{file.name} --disk-format raw --container-format bare"
        image = self.openstack(f"image create {options} {file.name}")
        file.unlink()
        return str(image["id"])


@contextlib.contextmanager
def cloud(release: Release, keep_logs: str | None) -> Iterator[Cloud]:
    """Yields one whose OpenStack runs, and whose hosts have nothing of pageferry's."""
    print("Starting Ceph and OpenStack on four hosts. The first time takes ten minutes.")
    with Rig(keep_logs=keep_logs) as rig:
        if not rig.reserve(2 * MiB, 8 * GUEST_MIB * MiB):
            raise RigError("this machine cannot spare 2 GiB of huge pages")
        site = Cloud(rig, root.prepare(rig.programs.parent, release))
        with contextlib.ExitStack() as stack:
            for host in site.hosts.values():
                stack.callback(host.cut_power)
                host.power_on()
                stack.callback(_keep_journal, rig, host)
            site.start_openstack()
            yield site


def _keep_journal(rig: Rig, host: Host) -> None:
    with contextlib.suppress(RigError):  # It may be off.
        said = host.attempt("journalctl -o short-precise; cat /var/log/libvirt/qemu/*.log")
        (rig.directory / f"{host.name}-journal.log").write_text(said.stdout)
