"""Follows docs/openstack.md on a real Nova, and so rolls a reboot over three busy hosts."""

import threading
import time
from datetime import datetime
from pathlib import Path
from typing import Any

from libvirt.postgres import Pgbench, PostgresDomain
from libvirt.domain import LoadedDomain
from qemu.client import Client
from rig import RigError, wait_until

from .cloud import DOMAIN, GUEST_MIB, HOST, SLOW_S, Cloud, Guest
from .pinger import Pinger

Window = tuple[float, float]
_ROLLOUT_S = 1800
# The hosts have no way out, so there is nothing to upgrade. The patch tries to start a domain.
_SET_PATCH = """
echo '<domain type="qemu"><name>late</name><memory>65536</memory><os><type>hvm</type></os></domain>
' >/etc/late.xml
echo 'PATCH_COMMAND="virsh create /etc/late.xml >/etc/patched 2>&1; virsh destroy late || true"
' >/etc/default/pageferry-reboot-agent
"""


def _window_of(move: Any) -> Window:
    began, ended = (datetime.fromisoformat(f"{move[at]}Z") for at in ("created_at", "updated_at"))
    return began.timestamp(), ended.timestamp() + 1  # Nova's record has whole seconds.


class Demo:
    def __init__(self, site: Cloud) -> None:
        self.site = site
        print("\nBuilding the guests.")
        # Their flavours decide on their pages.
        # The link needs over a second for its load, so a slow pause leaves some for postcopy too.
        self.storm = LoadedDomain(site, "storm", load_mib=128, memory="small")
        self.database = PostgresDomain(site, 1, GUEST_MIB, name="database", memory="small")
        self.pair = [site.twin_of(self.database, name) for name in ("left", "right")]
        self.guests: list[Guest] = [self.storm, self.database, *self.pair]

    def boot(self) -> None:
        site, (a, b, c) = self.site, self.site.computes
        print("storm outruns the link, and database runs PostgreSQL. Both have huge pages.")
        print("left and right have an ordinary flavour, and must stay apart.")
        order = {"server_group": {"name": "apart", "policy": "anti-affinity"}}
        group = site.nova("/os-server-groups", order)["server_group"]["id"]
        site.boot(self.storm, a)
        site.boot(self.database, b)
        for guest, host in zip(self.pair, (b, c)):
            site.boot(guest, host, "ordinary", group)

    def start_clients(self) -> None:
        self._redis = Client(self.site).__enter__()
        self._pgbench = Pgbench(self.database, clients=2)
        self._pgbench.await_transactions(100)
        self._pingers = {guest: Pinger(self.site, guest.address) for guest in self.pair}

    def move_by_qemu(self, guest: Guest) -> None:
        """Nova is told to force-complete the move after a few passes, as an operator would."""
        site = self.site
        site.start_move(guest)

        def is_over() -> bool:
            if site.passes_of(guest) >= 3:
                site.force_complete(guest)
            return site.is_at_rest(guest)

        wait_until(is_over, f"the move of {guest.name}", SLOW_S, every=0.5)
        if site.moves_of(guest)[-1]["status"] != "completed":
            raise RigError(f"QEMU has not moved {guest.name}. {site.fault_of(guest)}")
        wait_until(guest.is_up, f"{guest.name} to answer after QEMU's own move", every=0.5)

    def roll_out(self) -> None:
        site, stop, together = self.site, threading.Event(), []

        def watch_the_pair() -> None:
            while not stop.wait(1):
                left, right = (site.server(guest)[HOST] for guest in self.pair)
                if left == right == site.server(self.pair[0])[HOST]:
                    together.append(left)

        site.on_each(lambda host: host.run(_SET_PATCH))
        (watcher := threading.Thread(target=watch_the_pair, daemon=True)).start()
        try:
            site.follow(3)
            site.follow(4, timeout_s=_ROLLOUT_S)
        finally:
            stop.set()
            watcher.join()
        if together:
            raise RigError(f"Nova has had both of the pair on {together[0]}")

    def check_hosts(self) -> None:
        services = self.site.nova("/os-services?binary=nova-compute")["services"]
        if any(service["status"] != "enabled" for service in services):
            raise RigError(f"Nova has a host disabled: {services}")
        for host in self.site.computes:
            if "has been granted a reboot" not in (said := host.run("cat /etc/patched")):
                raise RigError(f"the grant of {host.name} has not refused a start: {said}")
            if host.boots != 2:
                raise RigError(f"{host.name} has rebooted {host.boots - 1} times")

    def check_moves(self, guest: Guest, moves: list[Any]) -> None:
        """`moves` are Nova's records of the rollout's."""
        site, server = self.site, self.site.server(guest)
        name, here = server[DOMAIN], site.host_of(guest)
        running = [it for it in site.computes if name in it.run("virsh list --name").split()]
        if (server["status"], running) != ("ACTIVE", [here]):
            raise RigError(f"{guest.name} does not run where Nova says, and only there")
        told = [move for host in site.computes for move in site.departures(host, name)]
        ours = [it for it in told if it["mover"] == "MOVER_PAGEFERRY"]
        if not moves or [it["outcome"] for it in ours] != ["OUTCOME_COMPLETED"] * len(moves):
            raise RigError(f"pageferry has not carried each move of {guest.name}: {told}")
        if guest is self.storm and not all(move["postcopy_s"] for move in ours):
            raise RigError(f"the instance that outruns the link has moved without postcopy: {ours}")

    def stop_clients(self) -> int:
        """Returns the number of commits, once it has checked each client's writes."""
        self._redis.stop()
        self.storm.audit()
        for pinger in self._pingers.values():
            pinger.stop()
        return int(self._pgbench.finish())

    def longest_gap_ms(self, guest: Guest, move: Any) -> float:
        start, end = _window_of(move)
        if guest is self.database:
            return float(max(self._pgbench.latencies_ms(start, end)))
        if guest is not self.storm:
            return self._pingers[guest].longest_ms(start, end)
        shift = time.monotonic() - time.time()
        return float(self._redis.latency(start + shift, end + shift)["max_ms"])


def _completed(site: Cloud, guest: Guest) -> list[Any]:
    return [move for move in site.moves_of(guest) if move["status"] == "completed"]


def run(site: Cloud, packages: Path) -> None:
    demo = Demo(site)
    site.set_up("native")
    site.await_hosts()
    demo.boot()
    demo.start_clients()
    print("\nQEMU's own mover moves each instance once, for comparison.")
    for guest in demo.guests:
        demo.move_by_qemu(guest)

    site.adopt(packages)
    print("\nOne more move of QEMU's own brings each instance onto pageferry.")
    for guest in demo.guests:
        demo.move_by_qemu(guest)
    demo.roll_out()

    demo.check_hosts()
    commits = demo.stop_clients()
    print("\nThe longest gap that each instance's client saw in each move, in ms:")
    print(f"  {'':10}{'QEMU':20}pageferry")
    for guest in demo.guests:
        moves = _completed(site, guest)
        demo.check_moves(guest, moves[2:])
        gaps = [f"{demo.longest_gap_ms(guest, move):.0f}" for move in moves]
        print(f"  {guest.name:10}{', '.join(gaps[:2]):20}{', '.join(gaps[2:])}")
    print(f"\nOK: all hosts are patched, no connection broke, and {commits:,} commits are stored.")
