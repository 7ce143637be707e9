"""Has a real Nova move a loaded instance back and forth under faults. It must never run twice, be
lost or read a wrong byte, and Nova's record must end up where it runs."""

import collections
import contextlib
import itertools
import random
import re
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from install.machine import Machine
from libvirt.domain import LoadedDomain
from qemu.client import Client
from rig import Rig, RigError, network, wait_until
from rig.units import MiB

from .cloud import DOMAIN, GUEST_MIB, HOST, SLOW_S, TASK, Cloud, cloud
from .faults import FAULTS, NO_FAULT, Fault, Move, force_complete

MOMENTS = ("start", "precopy", "switchover")
# If libvirt has been done for this long and Nova is not, it waits for an operator.
_STUCK_S = 75
_ENDINGS = ("completed", "error", "failed", "cancelled")


class Watch:
    """Follows one move in libvirt and in Nova."""

    def __init__(self, move: Move, native: bool) -> None:
        self._move, self._needs_order = move, native
        self._name = move.site.server(move.guest)[DOMAIN]
        self._has_run_there, self._quiet_since = False, time.monotonic()
        self._copying_since = float("inf")
        self.moments = {"start"}
        self.states: dict[Machine, str] = {}

    def look(self) -> bool:
        """Returns whether all has come to rest."""
        site, guest, source, destination = self._move
        states = {host: self._virsh(host, "domstate --reason") for host in (destination, source)}
        self._has_run_there |= states[destination].startswith("running")
        if self._has_run_there and states[source].startswith("running"):
            raise RigError("the instance runs at its source after it has run at its destination")
        self.states = {at: it for at, it in states.items() if it.startswith(("running", "paused"))}
        if self._has_run_there or states[source].startswith("paused"):
            self.moments.add("switchover")
        elif "precopy" not in self.moments and "Memory" in self._virsh(source, "domjobinfo"):
            self.moments.add("precopy")
            self._copying_since = time.monotonic()
        # In the agent's place.
        if self._needs_order and time.monotonic() > self._copying_since + 4:
            self._copying_since = time.monotonic()
            force_complete(self._move)
        if len(self.states) == 2:
            self._quiet_since = time.monotonic()
            return False
        is_done = site.last_move(guest)["status"] in _ENDINGS and not site.server(guest)[TASK]
        return is_done or time.monotonic() > self._quiet_since + _STUCK_S

    def _virsh(self, host: Machine, words: str) -> str:
        return str(host.attempt(f"virsh {words} {self._name}").stdout.strip())


class Chaos:
    def __init__(self, site: Cloud, native: bool) -> None:
        self._site, self._native = site, native
        self._guest = LoadedDomain(site, load_mib=48, memory="small")  # Its flavour has huge pages.
        self.tally: collections.Counter[str] = collections.Counter()
        self._boot()

    def _boot(self) -> None:
        self._site.boot(self._guest, self._site.a)
        self._client = Client(self._site).__enter__()

    def attempt(self, fault: Fault, moment: str) -> str:
        """Returns what came of it."""
        site, guest = self._site, self._guest
        site.await_hosts()
        is_on_a = site.server(guest)[HOST] == "host-a"
        move = Move(site, guest, *((site.a, site.b) if is_on_a else (site.b, site.a)))
        watch = Watch(move, self._native)
        if fault.reboots:
            self._client.stop()
        with fault.around(move) as strike, ThreadPoolExecutor(1) as thread:
            site.start_move(guest)
            wait_until(lambda: watch.look() or moment in watch.moments, moment, SLOW_S, every=0.05)
            struck = thread.submit(strike)
            wait_until(lambda: all([struck.done(), watch.look()]), "the end", SLOW_S, every=0.5)
            struck.result()
        return self._judge(move, fault, watch.states)

    def _judge(self, move: Move, fault: Fault, states: dict[Machine, str]) -> str:
        if not states:
            raise RigError("the instance is lost")
        ((owner, state),) = states.items()
        verdict = "stayed" if owner is move.source else "moved"
        if not state.startswith("running"):
            raise RigError(f"the instance has {verdict}, and is left {state}")
        if fault is NO_FAULT and owner is move.source:
            raise RigError("a move without a fault has failed")
        self.tally[verdict] += 1
        server = self._site.server(self._guest)
        if (server["status"], server[HOST]) == ("ACTIVE", owner.name):
            self._check_guest(fault.reboots)
            return verdict
        side = "source" if server[HOST] == move.source.name else "destination"
        verdict += f", but Nova has it in {server['status']} at the {side}"
        if not fault.confuses_nova:
            raise RigError(f"it has {verdict}: {server.get('fault', {}).get('message')}")
        # Neutron may have unplugged it, for Nova's mistake.
        owner.run("bash openstack.sh plug")
        self._check_guest(fault.reboots)
        self.tally["times Nova lost track"] += 1
        self.start_afresh()
        return verdict

    def _check_guest(self, has_rebooted: bool) -> None:
        if has_rebooted:
            wait_until(self._guest.is_up, "the reboot", SLOW_S, every=0.5)
            self.tally["acknowledged writes checked"] += self._client.writes
            self._client.start_over()
        self._client.await_writes()
        self._client.check_first(self._client.writes)
        self._guest.audit()

    def start_afresh(self) -> None:
        self._client.drop()
        self.tally["acknowledged writes checked"] += self._client.writes
        self._site.await_hosts()
        self._site.a.run(f". ./openrc; openstack server delete --wait {self._guest.name}")
        for host in (self._site.a, self._site.b):
            host.run("virsh list --name | xargs -rn1 virsh destroy")
        network.ip("neighbour flush dev br0", wrapper=self._site.in_network)
        self._boot()

    def finish(self) -> None:
        self._client.stop()
        self.tally["acknowledged writes checked"] += self._client.writes


def draw(seed: int, only: str, native: bool) -> Iterator[tuple[Fault, str]]:
    """Yields each fault at each moment, in the seed's order, over and over."""
    pairs = [(NO_FAULT, "start"), *itertools.product(FAULTS, MOMENTS)]
    pairs = [it for it in pairs if re.search(only, f"{it[0].name} at {it[1]}")]
    pairs = [it for it in pairs if not (native and "agent" in it[0].name)]
    if not pairs:
        raise RigError(f"no fault matches {only}")
    generator = random.Random(seed)
    while True:
        yield from generator.sample(pairs, len(pairs))


def shuttle(site: Cloud, tries: list[tuple[Fault, str]], native: bool) -> None:
    chaos = Chaos(site, native)
    for number, (fault, moment) in enumerate(tries, 1):
        print(f"{number:3}  {fault.name} at {moment}: ", end="", flush=True)
        began = time.monotonic()
        try:
            print(f"{chaos.attempt(fault, moment)} ({time.monotonic() - began:.0f} s)", flush=True)
        except (RigError, OSError) as error:
            print(f"FAILED: {error}", flush=True)
            chaos.tally["FAILED"] += 1
            chaos.start_afresh()
    chaos.finish()
    print("", *(f"{count:9,}  {what}" for what, count in chaos.tally.most_common()), sep="\n")
    if chaos.tally["FAILED"]:
        raise RigError(f"{chaos.tally['FAILED']} of the moves have failed their checks")
    print("OK: it never ran twice, was never lost, and read no wrong byte.")


def prepare(site: Cloud, native: bool) -> None:
    site.start_openstack()
    if native:
        for host in (site.a, site.b):
            host.run("bash openstack.sh native")
    else:
        site.start_agents()
        site.follow("openstack.md", 1, 2, 3)
    site.await_hosts()


def run(
    packages: Path, moves: int, seed: int, only: str, native: bool, keep_logs: str | None
) -> None:
    tries = list(itertools.islice(draw(seed, only, native), moves))
    with Rig(keep_logs=keep_logs) as rig:
        if not rig.reserve(2 * MiB, 4 * GUEST_MIB * MiB):
            raise RigError("this machine cannot spare 1 GiB of huge pages")
        with cloud(rig, packages) as site:
            with contextlib.redirect_stdout(None):
                prepare(site, native)
            shuttle(site, tries, native)
