"""Two hosts under systemd with Debian's OpenStack, and the instances' network."""

import contextlib
import functools
import json
import re
import shlex
import shutil
from collections.abc import Iterator
from pathlib import Path
from typing import Any

from install.__main__ import DOCS, follow_guide
from install.machine import Machine, boot, connect
from libvirt.domain import Domain, LoadedDomain
from libvirt.postgres import PostgresDomain
from qemu import Site
from rig import Rig, RigError, network, wait_until
from rig.process import PATIENCE_S

from . import root

GUEST_MIB, LINK_MBIT = 256, 1000
HOST, TASK = "OS-EXT-SRV-ATTR:host", "OS-EXT-STS:task_state"
DOMAIN = "OS-EXT-SRV-ATTR:instance_name"
SLOW_S = 5 * PATIENCE_S
_SETUP = Path(__file__).with_name("openstack.sh")


class Cloud(Site):
    """Clients are in the site's own network, whose bridge joins the hosts' second interfaces.

    The guests of lab/libvirt can be made for it, and become instances by boot().
    """

    def __init__(self, rig: Rig, a: Machine, b: Machine) -> None:
        super().__init__(rig)
        self.a, self.b = a, b
        self.domains: list[Domain] = []
        self.members: list[Any] = []  # No libvirtd is the lab's own.
        self._ids: dict[Domain, str] = {}
        self._images: dict[Domain, str] = {}
        self.storage = rig.directory / "storage"
        self.storage.mkdir()
        rig.directory.chmod(0o755)
        connect(a, b)
        for host in (a, b):
            network.ip(
                f"link add {host.name} type veth peer eth1 netns {host.pid}",
                f"link set {host.name} master br0 up",
                wrapper=self.in_network,
            )
            host.run("ip link set eth1 up")
            host.run(f"tc qdisc add dev eth0 root tbf rate {LINK_MBIT}mbit burst 256k latency 20ms")
            # It has started before boot() could tell it to make no cgroups.
            host.run("systemctl daemon-reload; systemctl restart libvirtd")
            self._give(host, _SETUP)

    def follow(self, guide: str, *steps: int) -> None:
        """Runs the commands in those numbered sections of a guide."""
        sections = re.split(r"^## \d\. ", (DOCS / guide).read_text(), flags=re.M)
        follow_guide("".join(sections[step] for step in steps), [self.a, self.b])

    def start_agents(self) -> None:
        self.follow("install.md", 1, 2, 3)
        for host in (self.a, self.b):
            host.run(f"bash openstack.sh agent {0.9 * LINK_MBIT:.0f}Mbit")

    def start_openstack(self) -> None:
        self.a.run("bash openstack.sh controller")
        for host in (self.a, self.b):
            host.run("bash openstack.sh compute")
        self.a.run("bash openstack.sh populate")

    def start_cell(self) -> None:
        self.a.run("bash openstack.sh planner")
        for host in (self.a, self.b):
            host.run("bash openstack.sh member")
        self.a.wait_for("[ $(pageferry hosts | grep -c ^host-) = 2 ]")
        self.a.run("pageferry accept-intent")

    def openstack(self, words: str) -> Any:
        """Runs a command of the client, and returns its answer."""
        return json.loads(self.a.run(f". ./openrc; openstack {words} -f json"))

    def nova(self, path: str, body: Any = None, method: str = "GET") -> Any:
        """Calls Nova as its administrator, which is far quicker than the client. With a `body` it
        posts. A refusal is returned like any answer."""
        words = ["curl", "-sS", "--retry", "9", "--retry-connrefused", "--stderr", "/dev/null"]
        words += ["-H", f"X-Auth-Token: {self._token}", "-H", "X-OpenStack-Nova-API-Version: 2.88"]
        words += ["--json", json.dumps(body)] if body else ["-X", method]
        return json.loads(self.a.run(shlex.join([*words, f"host-a:8774/v2.1{path}"])) or "null")

    def server(self, guest: Domain) -> Any:
        return self.nova(self.path_of(guest))["server"]

    def path_of(self, guest: Domain) -> str:
        return f"/servers/{self._ids[guest]}"

    def last_move(self, guest: Domain) -> Any:
        moves = self.nova(f"/os-migrations?instance_uuid={self._ids[guest]}")["migrations"]
        return max(moves, key=lambda move: move["id"])

    def start_move(self, guest: Domain) -> None:
        order = {"os-migrateLive": {"host": None, "block_migration": "auto"}}
        if refusal := self.nova(f"{self.path_of(guest)}/action", order):
            raise RigError(f"Nova will not move {guest.name}: {refusal}")

    def boot(self, guest: LoadedDomain | PostgresDomain, host: Machine) -> None:
        if guest not in self._images:
            self._images[guest] = self._upload_image(guest)
        words = f"server create --flavor huge --image {self._images[guest]} --host {host.name}"
        words += f" --nic net-id=net,v4-fixed-ip={guest.address} {guest.name}"
        self._ids[guest] = self.openstack(words)["id"]

        def is_up() -> bool:
            if (server := self.server(guest))["status"] == "ERROR":
                raise RigError(f"Nova could not start {guest.name}: {server['fault']}")
            return bool(server["status"] == "ACTIVE" and guest.is_up())

        wait_until(is_up, f"{guest.name} to boot", timeout=SLOW_S, every=1)

    def await_hosts(self) -> None:
        """Nova disables a host whose libvirtd has restarted, until it next calls that."""

        def are_enabled() -> bool:
            services = self.nova("/os-services?binary=nova-compute")["services"]
            return all((it["status"], it["state"]) == ("enabled", "up") for it in services)

        wait_until(are_enabled, "Nova to enable its hosts", timeout=SLOW_S, every=1)

    @functools.cached_property
    def _token(self) -> str:
        return str(self.openstack("token issue")["id"])

    def _upload_image(self, guest: Domain) -> str:
        def upload(file: Path, kind: str, options: str = "") -> str:
            options += f" --disk-format {kind} --container-format bare"
            words = f"image create --file {self._give(self.a, file)} {options} {file.name}"
            return str(self.openstack(words)["id"])

        properties = dict(
            kernel_id=upload(self.kernel, "raw"),
            ramdisk_id=upload(self.initramfs, "raw"),
            os_command_line=guest.fields["kernel_line"],
        )
        options = " ".join(f"--property '{name}={value}'" for name, value in properties.items())
        return upload(guest.disk, "qcow2", options)

    def _give(self, host: Machine, file: Path) -> str:
        """Copies a file to root's home there, and returns its name."""
        shutil.copy(file, f"/proc/{host.pid}/root/root")
        return file.name


@contextlib.contextmanager
def cloud(rig: Rig, packages: Path) -> Iterator[Cloud]:
    """Yields one whose hosts have nothing of pageferry's but its packages, in /tmp/debs."""
    print(
        "Starting two hosts with Debian's OpenStack. The first time takes ten minutes.", flush=True
    )
    template = root.prepare(rig.programs.parent / "debian-openstack", packages)
    with boot(rig, "host-a", template) as a, boot(rig, "host-b", template) as b:
        try:
            yield Cloud(rig, a, b)
        finally:
            for host in (a, b):
                said = host.attempt("journalctl -o short-precise; cat /var/log/libvirt/qemu/*.log")
                (rig.directory / f"{host.name}-journal.log").write_text(said.stdout)
                # libvirt would hold the shutdown up for its domains.
                host.attempt("systemctl stop nova-compute")
                host.attempt("virsh list --name | xargs -rn1 virsh destroy")
