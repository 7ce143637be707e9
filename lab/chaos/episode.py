"""Plays an episode with real processes. It judges nothing: it only keeps the record."""

import contextlib
import functools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import Rig, RigError, shortage, wait_until

from . import probes
from .bystanders import Bystanders
from .move import Move
from .record import Record
from .victim import Victim

# With all faults healed, a round needs a few seconds at most.
HANG_S = 60
# An operator gives a VM up once its VMM was killed, and a host has been waiting for this long.
ABANDON_S = 3
# The checker needs this, so agents are told it and the record has it, whatever their default is.
MAX_BLACKOUT_MS = 40
IMPATIENT = {"migration.pause_timeout": "300ms", "migration.peer_timeout": "400ms"}


def play(episode, keep_logs=None):
    """Returns the record's entries, oldest first."""
    record = Record()
    settings = dict(seed=episode.seed, tls=episode.tls, impatient=episode.impatient)
    record.add("episode", **settings, max_blackout_s=MAX_BLACKOUT_MS / 1000)
    config = {"link.rate": f"{episode.gbit}Gbit", "migration.max_blackout": f"{MAX_BLACKOUT_MS}ms"}
    config |= IMPATIENT if episode.impatient else {}
    if episode.seed % 2:
        config["migration.long_first_pass"] = "0s"
    if episode.seed // 2 % 2:
        config["migration.tag_memory"] = "0B"
    with Rig(tls=episode.tls, config=config, keep_logs=keep_logs) as rig:
        try:
            _play_rounds(rig, episode, record)
        except RigError as error:
            record.add("hang", what=str(error))
        for host in rig.hosts:
            if not host.process.alive:
                record.add("crash", who=host.name, code=host.process.wait())
    return record.in_order()


def _play_rounds(rig, episode, record):
    has_packets = episode.packets is not None
    hosts = [rig.host(name, start=False, own_network=has_packets) for name in "ab"]
    for host in hosts:
        if episode.has_bystanders:
            host.config["metrics.listen"] = host.endpoint.address
        if episode.has_shortages:
            shortage.confine(host)
        host.start()
    packet_link = functools.partial(rig.packet_link, packets=episode.packets, seed=episode.seed)
    join = packet_link if has_packets else rig.link
    links = {host: join(host, gbit=episode.gbit) for host in hosts}
    victims = {host: Victim(host, record, episode.seed) for host in hosts}
    vms = [
        rig.vm(spec, seed=episode.seed + n, flags=flags)
        for n, (spec, flags) in enumerate(episode.vms)
    ]
    for vm in vms:
        record.add("vm", vm=vm.name, page_size=vm.spec["page_size"], backing=vm.backing)
    homes = [(vm.boot(hosts[0]), *hosts) for vm in vms]

    for plan in episode.rounds:
        moves = [Move(record, vm, *home, trip) for vm, home, trip in zip(vms, homes, plan.trips)]
        bystanders = Bystanders(record, moves, links, victims, episode.seed)
        try:
            errands = bystanders.errands() if episode.has_bystanders else ()
            _Round(record, moves, links, victims).play(plan.faults, errands)
        finally:
            keepers = [move.conclude() for move in moves if move.id]
        _await_release(record, hosts, [m.guests[k] for m, k in zip(moves, keepers) if k])
        if None in keepers:
            return
        other = {"source": "destination", "destination": "source"}
        homes = [(m.guests[k], m.hosts[k], m.hosts[other[k]]) for m, k in zip(moves, keepers)]


def _await_release(record, hosts, guests):
    """Waits until the agents hold the memory of the running VMs, and no other."""

    def files(parts):
        return {file for part in parts for file in probes.memory_files(part.process.pid)}

    def attached():
        return sum(vm.state == "running" for host in hosts for vm in host.vms().values())

    with contextlib.suppress(RigError):
        wait_until(lambda: files(hosts) == files(guests) and attached() == len(guests), "", HANG_S)
    leaked = len(files(hosts) - files(guests))
    record.add("agents", leaked=leaked, attached=attached(), running=len(guests))


class _Round:
    def __init__(self, record, moves, links, victims):
        self._record, self._moves, self._links, self._victims = record, moves, links, victims
        self._started, self._over = threading.Event(), threading.Event()

    def play(self, faults, errands):
        chains = []
        for fault in faults:
            chains += [[]] * (fault.at != "recovery" or not chains)
            chains[-1].append(fault)

        with ThreadPoolExecutor(64) as threads:
            try:
                injections = [threads.submit(self._inject_chain, chain) for chain in chains]
                self._start(threads)
                repeats = [threads.submit(self._repeat, errand) for errand in errands]
                for injection in injections:
                    injection.result()
                self._settle()
            finally:
                self._over.set()
                self._started.set()
        for repeat in repeats:
            repeat.result()

    def _repeat(self, errand):
        while errand() and not self._over.wait(0.05):
            pass

    def _start(self, threads):
        for move in self._moves:
            move.start(self._links[move.hosts["destination"]])
            for side in move.hosts:
                threads.submit(self._watch, move, side)
        self._began = time.monotonic()
        self._started.set()

    def _watch(self, move, side):
        move.poll(side)
        while not self._over.wait(0.02):
            move.poll(side)

    def _settle(self):
        healed_ns = self._record.add("healed")["at_ns"]
        waiting_since = {}

        def is_settled():
            for move in self._moves:
                for side in move.hosts:
                    if not (move.is_maimed and move.waits_for(side, healed_ns)):
                        waiting_since.pop((move, side), None)
                        continue
                    since = waiting_since.setdefault((move, side), time.monotonic())
                    if time.monotonic() > since + ABANDON_S and move.has_reached("resumed"):
                        move.order(side, "abandon")
                        del waiting_since[move, side]
            return all(move.is_settled(healed_ns) for move in self._moves)

        wait_until(is_settled, "the migrations to end, with all faults healed", HANG_S)

    def _inject_chain(self, chain):
        for fault in chain:
            move = self._moves[fault.vm]
            if not self._await_moment(move, fault.at):
                return
            time.sleep(fault.after_s)
            self._record.add("fault", do=fault.do, vm=move.vm.name, at=fault.at, **fault.details)
            self._inject(move, fault.do, **fault.details)

    def _await_moment(self, move, at):
        """Returns False if the migration ends without it."""
        # Only a fault that leaves every source's agent alone may come before the orders are in.
        one_way = len({move.hosts["source"] for move in self._moves}) == 1
        if at == "before" and one_way:
            return True
        self._started.wait()
        while at not in ("before", "start", "recovery") and not move.has_reached(at):
            if move.is_over_for_the_vm or self._over.wait(0.0005):
                return False
            if time.monotonic() > self._began + HANG_S:
                return False
        return not self._over.is_set()

    def _inject(self, move, do, side="source", sides=(), disk=None, **details):
        for_s = details.get("for_ms", 0) / 1000
        victims = [self._victims[move.hosts[side]] for side in sides]
        if do in ("cancel", "switch_over"):
            move.order(side, do)
        elif do == "kill_vmm":
            move.kill_vmm(side)
        elif do == "miss":
            move.miss(**details)
        elif do == "destroy":
            self._victims[move.hosts[side]].kill(0.5, "empty", lambda: move.kill_vmm(side))
        elif do == "short":
            self._victims[move.hosts[side]].run_short(details["of"], details["spare"], for_s)
        elif do == "stall_vmm":
            with move.harming_vmm(side, do):
                self._victims[move.hosts[side]].kill(0, disk)
                time.sleep(for_s)
            move.await_vmm(side)
        elif do in ("short_vmm", "truncate", "hang_up"):
            with move.harming_vmm(side, do, details.get("spare")):
                time.sleep(for_s)
        elif victims:
            with ThreadPoolExecutor(2) as threads:
                harm = (lambda v: v.kill(for_s, disk)) if do == "kill" else lambda v: v.stop(for_s)
                list(threads.map(harm, victims))
        else:
            self._links[move.hosts["destination"]].fault(do, **details)
            time.sleep(for_s)
