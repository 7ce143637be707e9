"""Has a real Nova move a loaded instance back and forth under faults. It must never run twice, be
lost or read a wrong byte, and Nova's record must end up where it runs."""

import collections
import itertools
import random
import re
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from libvirt.domain import LoadedDomain
from qemu.client import Client
from rig import RigError, wait_until

from .cloud import DOMAIN, HOST, SLOW_S, TASK, Cloud
from .faults import TIMED, UNTIL_PRECOPY, WHOLE, Fault, Move
from .hosts import Host

MOMENTS = ("start", "precopy", "switchover")
# If libvirt has been done for this long and Nova is not, it waits for an operator.
_STUCK_S = 75
_DISOWNED_S = 3


def _is_active_on(server: Any, host: Host) -> bool:
    return (server["status"], server[HOST], server[TASK]) == ("ACTIVE", host.name, None)


class Watch:
    """Follows one move in libvirt and in Nova."""

    def __init__(self, move: Move, native: bool) -> None:
        self._move, self._needs_order = move, native
        self._name = move.site.server(move.guest)[DOMAIN]
        self._has_run_there, self._quiet_since = False, time.monotonic()
        self._copying_since = float("inf")
        self.moments = {"start"}
        self.states: dict[Host, str] = {}

    def look(self) -> bool:
        """Returns whether all has come to rest."""
        site, guest, source, destination = self._move
        states = {host: self._virsh(host, "domstate --reason") for host in (destination, source)}
        self._has_run_there |= states[destination].startswith("running")
        if not destination.is_on:
            self._has_run_there = False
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
            site.force_complete(guest)
        # A nova-compute that has restarted may run a move that Nova can neither force nor abort.
        if time.monotonic() > self._copying_since + _DISOWNED_S and not self._has_run_there:
            if not site.server(guest)[TASK] and self._virsh(source, "domjobinfo").count("Memory"):
                self._virsh(source, "domjobabort")
        if len(self.states) == 2:
            self._quiet_since = time.monotonic()
            return False
        return site.is_at_rest(guest) or time.monotonic() > self._quiet_since + _STUCK_S

    def _virsh(self, host: Host, words: str) -> str:
        if not host.is_on:
            return ""
        return str(host.attempt(f"virsh {words} {self._name}").stdout.strip())


class Chaos:
    def __init__(self, site: Cloud, native: bool) -> None:
        self._site, self._native = site, native
        self._guest = LoadedDomain(site, load_mib=48, memory="small")  # Its flavour has huge pages.
        self.tally: collections.Counter[str] = collections.Counter()
        self._boot()

    def _boot(self) -> None:
        self._site.boot(self._guest, self._site.computes[0])
        self._client = Client(self._site).__enter__()

    def attempt(self, fault: Fault, moment: str) -> str:
        """Returns what came of it."""
        site, guest = self._site, self._guest
        site.await_hosts()
        source = site.host_of(guest)
        move = Move(site, guest, source, site.computes[site.computes.index(source) - 1])
        watch = Watch(move, self._native)
        if fault.reboots:
            self._client.stop()
        with fault.around(move) as strike, ThreadPoolExecutor(1) as thread:
            site.start_move(guest, move.destination)
            wait_until(lambda: watch.look() or moment in watch.moments, moment, SLOW_S, every=0.05)
            struck = thread.submit(strike)
            wait_until(lambda: all([struck.done(), watch.look()]), "the end", SLOW_S, every=0.5)
            struck.result()
        return self._judge(move, fault, watch.states)

    def _judge(self, move: Move, fault: Fault, states: dict[Host, str]) -> str:
        if not states:
            raise RigError("the instance is lost")
        ((owner, state),) = states.items()
        verdict = "stayed" if owner is move.source else "moved"
        if not state.startswith("running"):
            raise RigError(f"the instance has {verdict}, and is left {state}")
        if fault.is_harmless and owner is move.source:
            raise RigError("the move has failed, though nothing stood in its way")
        self.tally[verdict] += 1
        server, record = self._site.server(self._guest), self._site.moves_of(self._guest)[-1]
        if is_wrong := not _is_active_on(server, owner):
            side = "source" if server[HOST] == move.source.name else "destination"
            verdict += f", but Nova had it in {server['status']} at the {side}"
            if not fault.confuses_nova:
                raise RigError(f"it has {verdict}: {server.get('fault', {}).get('message')}")
            self.tally["times Nova lost track"] += 1
            if server[HOST] != owner.name and not self._native:
                self._check_no_second_copy(self._site.hosts[server[HOST]])
        if is_wrong or (fault.confuses_nova and record["status"] != "completed"):
            # There is nothing to mend if Nova has not even chosen a destination.
            if is_wrong or record["dest_compute"]:
                self._mend(owner, move.destination if owner is move.source else move.source)
            self._check_placement(owner)
        self._check_record(owner)
        self._check_guest(fault.reboots)
        return verdict

    def _mend(self, owner: Host, other: Host) -> None:
        """Nova neither finishes nor rolls back a move that it has lost track of."""
        self._site.await_hosts()
        self._site.mend_record(self._guest, other)
        self.tally["records mended by the guide"] += 1

    def _check_placement(self, owner: Host) -> None:
        holders = self._site.holders_of_room()
        if holders != [owner.name]:
            raise RigError(f"it runs on {owner.name}, but Placement has room in use on {holders}")

    def _check_record(self, owner: Host) -> None:
        server = self._site.server(self._guest)
        if not _is_active_on(server, owner):
            raise RigError(f"Nova's record has ended up {server['status']} on {server[HOST]}")

    def _check_no_second_copy(self, host: Host) -> None:
        """A hard reboot is the usual remedy, and starts the instance where Nova has it."""
        site, guest = self._site, self._guest
        if refusal := site.nova(f"{site.path_of(guest)}/action", {"reboot": {"type": "HARD"}}):
            raise RigError(f"Nova refuses a hard reboot: {refusal}")
        wait_until(lambda: not site.server(guest)[TASK], "the hard reboot", SLOW_S, every=1)
        if host.run("virsh list --name --state-running"):
            raise RigError("a hard reboot has started a second copy")
        self.tally["second copies refused"] += 1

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
        self._site.delete(self._guest)
        self._boot()

    def finish(self) -> None:
        self._client.stop()
        self.tally["acknowledged writes checked"] += self._client.writes


def draw(seed: int, only: str, native: bool) -> Iterator[tuple[Fault, str]]:
    """Yields each fault at each moment, in the seed's order, over and over."""
    pairs = [*itertools.product(WHOLE, ["start"]), *itertools.product(TIMED, MOMENTS)]
    pairs.append((UNTIL_PRECOPY, "precopy"))
    pairs = [it for it in pairs if re.search(only, f"{it[0].name} at {it[1]}")]
    pairs = [it for it in pairs if not (native and re.search("agent|planner", it[0].name))]
    if not pairs:
        raise RigError(f"no fault matches {only}")
    generator = random.Random(seed)
    while True:
        yield from generator.sample(pairs, len(pairs))


def shuttle(site: Cloud, tries: dict[int, tuple[Fault, str]], native: bool) -> None:
    """`tries` go by their numbers."""
    chaos = Chaos(site, native)
    for number, (fault, moment) in tries.items():
        name, began = f"{number:3}  {fault.name} at {moment}", time.monotonic()
        try:
            print(f"{name}: {chaos.attempt(fault, moment)} ({time.monotonic() - began:.0f} s)")
        except (RigError, OSError) as error:
            print(f"{name}: FAILED: {error}")
            chaos.tally["FAILED"] += 1
            chaos.start_afresh()
    chaos.finish()
    lines = [f"{count:9,}  {what}" for what, count in chaos.tally.most_common()]
    print("\n".join(["", f"Moves {min(tries)} to {max(tries)}:", *lines]))
    if chaos.tally["FAILED"]:
        raise RigError(f"{chaos.tally['FAILED']} of the moves have failed their checks")
