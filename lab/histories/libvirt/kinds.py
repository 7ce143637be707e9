"""The kinds of hosts and domains that this history can have. Each changes the usual one."""

import random
import re
import subprocess
from pathlib import Path
from typing import Any

from bench import scenario
from ceph import POOL, Ceph
from libvirt import Cloud, LoadedDomain
from libvirt.bare_domain import boot_bare
from libvirt.host import LibvirtHost
from rig.units import MiB
from storm.guest import Storm
from storm.load import load_of

from .. import release

Plan = dict[str, Any]
_ENDS = "source", "destination"


def _fault(kind: str, end: str, at: str, delay: float, length: float) -> dict[str, Any]:
    return dict(kind=kind, end=end, at=at, delay=delay, length=length)


class Usual:
    """Linux with Redis, on huge pages and a qcow2 file"""

    memory = "huge"
    has_linux = True

    def __init__(self, cloud: Cloud) -> None:
        self.cloud = cloud
        self.bystanders: dict[str, LibvirtHost] = {}

    def start_hosts(self) -> list[LibvirtHost]:
        return list(self.cloud.hosts("alpha", "beta"))

    def define(self, emulator: str) -> Any:
        return LoadedDomain(self.cloud, emulator=emulator, memory=self.memory)

    @staticmethod
    def redraw(dice: random.Random, plan: Plan) -> Plan:
        return plan


class Shared(Usual):
    """private small pages, which the emulator shares"""

    memory = "private"

    def start_hosts(self) -> list[LibvirtHost]:
        for host in (hosts := super().start_hosts()):
            host.share_small_pages()
        return hosts


class Hindered(Usual):
    """agents and their ports fail as the move begins, which may bring QEMU's own migration in"""

    @staticmethod
    def redraw(dice: random.Random, plan: Plan) -> Plan:
        """libvirt's own faults are left out: QEMU's migration does not survive all of them."""
        harms = [(f"{do} agent", end) for do in ("kill", "stop") for end in _ENDS]
        harms += [(f"block {what}", "source") for what in ("agents", "urgent", "bulk")]
        # With one port closed for long, the agents can still agree on a key for QEMU.
        closed = dice.choice(["block urgent", "block urgent", "block bulk", "block agents"])
        faults = [_fault(closed, "source", "start", 0, 8)] * (dice.random() < 0.6)
        for kind, end in dice.sample(harms, dice.choice((0, 1, 1, 1, 2))):
            at, delay = dice.choice(["start"] * 4 + ["precopy", "pause"]), dice.uniform(0, 1.5)
            if not any(f["end"] == end and f["kind"].endswith(kind.split()[1]) for f in faults):
                delay *= dice.choice((0, 0.2, 1))
                faults.append(_fault(kind, end, at, delay, dice.choice((0.3, 2, 6))))
        if dice.random() < 0.2:
            faults.append(_fault("cut link", "source", "precopy", 0, dice.uniform(0.1, 2)))
        orders = [order for order in plan["orders"] if order["order"] == "domjobabort"]
        mode = dice.choice(["plain", "plain", "suspend"])
        return dict(mode=mode, p2p=plan["p2p"], faults=faults, orders=orders)


class Fallback(Hindered):
    """the same with private memory, which only QEMU's own migration can carry"""

    memory = "private"


class OnRbd(Usual):
    """the disk is on Ceph, which stalls, and a third host tries to boot the domain"""

    def start_hosts(self) -> list[LibvirtHost]:
        *hosts, self.bystanders["third"] = self.cloud.hosts("alpha", "beta", "gamma")
        return hosts

    def define(self, emulator: str) -> Any:
        domain, raw = super().define(emulator), self.cloud.storage / "disk.raw"
        self.ceph = Ceph(self.cloud.rig, **vars(self.cloud.place()))
        subprocess.run(["qemu-img", "convert", "-O", "raw", domain.disk, raw], check=True)
        self.ceph.run("rbd", "import", "--no-progress", raw, f"{POOL}/disk")
        text = re.sub(
            "(?s)<disk .*</disk>", self.ceph.disk_xml("disk"), domain.template.read_text()
        )
        domain.template = self.cloud.storage / "template.xml"
        domain.template.write_text(text)
        return domain

    @staticmethod
    def redraw(dice: random.Random, plan: Plan) -> Plan:
        def moment() -> tuple[str, float]:
            at = dice.choice(["precopy", "pause", "saved", "offer", "claim", "resumed"])
            return at, dice.uniform(0, dice.choice((0.003, 0.1, 1)))

        if dice.random() < 0.4:
            plan["faults"].append(
                _fault("stop ceph", "source", *moment(), dice.choice((0.5, 3, 9)))
            )
        if dice.random() < 0.6:
            at, delay = moment()
            plan["orders"].append(dict(order="create", end="third", at=at, delay=delay))
        return plan


class Mixed(Usual):
    """one host has the last release, and each agent that is killed comes back as the other"""

    def start_hosts(self) -> list[LibvirtHost]:
        rig, addresses = self.cloud.rig, {"alpha": "10.1.0.1", "beta": "10.1.0.2"}
        ages = [release.programs(), rig.programs]
        for name, rig.programs in zip(addresses, ages):
            self.cloud.members.append(host := LibvirtHost(self.cloud, name, addresses, None))
            host.start()
            self._alternate(host.agent, ages)
        return list(self.cloud.members)

    @staticmethod
    def _alternate(agent: Any, ages: list[Path]) -> None:
        start = agent.start

        def start_the_other() -> None:
            (agent.programs,) = set(ages) - {agent.programs}
            agent.agent = agent.programs / "pageferry-agent"
            start()

        agent.start = start_the_other


class ManyVcpus(Usual):
    """64 vCPUs on KVM, which sleep on their APICs' timers and check all that they read"""

    has_linux = False

    def boot(self, host: LibvirtHost, emulator: str) -> Any:
        (vm,) = scenario.load(Path(__file__).with_name("many-vcpus.json"))["vms"]
        load = load_of(vm, 192 * MiB)
        self._guest = guest = Storm(load, 1, self.cloud.rig.directory, fault_s=1000)
        domain = boot_bare(self.cloud, host, guest, guest.image, load.memory, emulator)
        guest.run()
        return domain

    def check(self, qemu: int) -> None:
        """Every vCPU has to wake and obey. Raises RigError."""
        self._guest.follow(qemu)
        self._guest.check()
        self._guest.run()


KINDS = dict(usual=Usual, shared=Shared, hindered=Hindered, fallback=Fallback, rbd=OnRbd)
KINDS |= dict(mixed=Mixed, vcpus=ManyVcpus)
