"""Plays an episode with real processes. It judges nothing: it only keeps the record."""

import contextlib
import functools
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from rig import ApiError, Rig, RigError, shortage, wait_until
from rig.network import loopback_address

from . import probes
from .bystanders import Bystanders, issue_certificate
from .move import Move
from .record import Record
from .supervisor import Supervisor
from .victim import Victim

# With all faults healed, a round needs a few seconds at most.
HANG_S = 60
# An operator gives a VM up once its VMM was killed, and a host has been waiting for this long.
ABANDON_S = 3
# The checker needs this, so agents are told it and the record has it, whatever their default is.
MAX_BLACKOUT_MS = 40
# What an agent takes its hosts to compare in a second. It is not a setting.
COMPARING_BYTES_PER_S = 24e9
IMPATIENT = {"migration.pause_timeout": "300ms", "migration.peer_timeout": "400ms"}
_IN_A_CHAIN = ("recovery", "next")


def play(episode, keep_logs=None):
    """Returns the record's entries, oldest first."""
    record = Record()
    settings = dict(seed=episode.seed, tls=episode.tls, impatient=episode.impatient)
    settings["comparing_bytes_per_s"] = COMPARING_BYTES_PER_S
    record.add("episode", **settings, max_blackout_s=MAX_BLACKOUT_MS / 1000)
    config = {"link.rate": f"{episode.gbit}Gbit", "migration.max_blackout": f"{MAX_BLACKOUT_MS}ms"}
    config |= (IMPATIENT if episode.impatient else {}) | episode.config
    if episode.long_first_pass_s is not None:
        config["migration.long_first_pass"] = f"{episode.long_first_pass_s * 1000:.0f}ms"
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
    links = {host: _lay_link(rig, host, episode) for host in hosts}
    for host in hosts:
        if host.tls:
            issue_certificate(host, links[host])
        if episode.has_bystanders:
            host.config["metrics.listen"] = host.endpoint.address
        if episode.has_shortages:
            shortage.confine(host)
        host.start()
    victims = {host: Victim(host, record, episode.seed) for host in hosts}
    vms = [
        rig.vm(spec, seed=episode.seed + n, flags=flags, copies=2 + episode.is_supervised)
        for n, (spec, flags) in enumerate(episode.vms)
    ]
    for vm in vms:
        about = dict(page_size=vm.spec["page_size"], backing=vm.backing, mib=vm.spec["mib"])
        record.add("vm", vm=vm.name, **about, throttle=vm.spec.get("throttle", "writers"))
    supervisors = {vm: Supervisor(rig, record, vm) for vm in vms if episode.is_supervised}
    homes = [(vm.boot(hosts[0]), *hosts) for vm in vms]

    for plan in episode.rounds:
        moves = [Move(record, vm, *home, trip) for vm, home, trip in zip(vms, homes, plan.trips)]
        bystanders = Bystanders(record, moves, links, victims, episode.seed)
        try:
            errands = list(bystanders.errands()) if episode.has_bystanders else []
            restarted = (move for move, trip in zip(moves, plan.trips) if trip.is_restarted)
            errands += [functools.partial(supervisors[move.vm].watch, move) for move in restarted]
            _Round(record, moves, links, victims, supervisors).play(plan.faults, errands)
        finally:
            keepers = [move.conclude() for move in moves if move.id]
        # An agent holds a stale copy until it is abandoned.
        if not any(move.is_usurped for move in moves):
            _await_release(record, hosts, [m.guests[k] for m, k in zip(moves, keepers) if k])
        for move in (move for move in moves if move.is_powered_off):
            supervisors[move.vm].start_again(move)
        for move, trip, keeper in zip(moves, plan.trips, keepers):
            if trip.reboots_with and keeper == "destination":
                supervisors[move.vm].reboot(move, victims[move.hosts["source"]], trip.reboots_with)
        if None in keepers:
            return
        other = {"source": "destination", "destination": "source"}
        homes = [(m.guests[k], m.hosts[k], m.hosts[other[k]]) for m, k in zip(moves, keepers)]


def _lay_link(rig, to, episode):
    if episode.packets is None:
        return rig.link(to, gbit=episode.gbit, listen=loopback_address())
    return rig.packet_link(to, episode.packets, gbit=episode.gbit, seed=episode.seed)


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


def _cap_host(host, gbit):
    def is_accepted():
        with contextlib.suppress(ApiError):
            return host.set_max_rate(gbit)

    wait_until(is_accepted, f"{host.name} to accept a cap", HANG_S, every=0.02)


class _Round:
    def __init__(self, record, moves, links, victims, supervisors):
        self._record, self._moves, self._links, self._victims = record, moves, links, victims
        self._supervisors = supervisors
        self._started, self._over = threading.Event(), threading.Event()
        self._unmanaged = [move for move in moves if not move.manager]

    def play(self, faults, errands):
        chains = []
        for fault in faults:
            chains += [[]] * (fault.at not in _IN_A_CHAIN or not chains)
            chains[-1].append(fault)

        with ThreadPoolExecutor(128) as threads:
            try:
                # A fault would have a manager refused, and the other moves wait for its next try.
                managed = [move for move in self._moves if move.manager]
                self._start(threads, managed)
                repeats = [threads.submit(self._repeat, move.manager.repeat) for move in managed]
                injections = [threads.submit(self._inject_chain, chain) for chain in chains]
                self._start(threads, self._unmanaged)
                self._began = time.monotonic()
                self._started.set()
                repeats += [threads.submit(self._repeat, errand) for errand in errands]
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

    def _start(self, threads, moves):
        for move in moves:
            move.start(self._links[move.hosts["destination"]])
            for side in move.hosts:
                threads.submit(self._watch, move, side)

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
                    if time.monotonic() <= since + ABANDON_S:
                        continue
                    if move.has_reached("resumed"):
                        move.order(side, "abandon")
                    elif side == "source":
                        move.save(move.waits_for(side, healed_ns) or "")
                    del waiting_since[move, side]
            return all(move.is_settled(healed_ns) for move in self._moves)

        wait_until(is_settled, "the migrations to end, with all faults healed", HANG_S)

    def _inject_chain(self, chain):
        for fault in chain:
            move = self._moves[fault.vm]
            if not self._await_moment(move, fault.at):
                return
            time.sleep(fault.after_s)
            if fault.details.get("needs_log") and not self._await_moment(move, "log_in_use"):
                return
            self._record.add("fault", do=fault.do, vm=move.vm.name, at=fault.at, **fault.details)
            self._inject(move, fault.do, **fault.details)

    def _await_moment(self, move, at):
        """Returns False if the migration ends without it."""
        # Only a fault that leaves every source's agent alone may come before the orders are in.
        one_way = len({move.hosts["source"] for move in self._unmanaged}) == 1
        if at == "before" and one_way:
            return True
        self._started.wait()
        while at not in ("before", "start", *_IN_A_CHAIN) and not move.has_reached(at):
            if not move.may_reach(at) or self._over.wait(0.0005):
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
        elif do == "power_off":
            move.power_off()
        elif do in Supervisor.FAULTS:
            details.pop("for_ms")
            getattr(self._supervisors[move.vm], do)(move, for_s, **details)
        elif do == "kill_unresumed":
            move.kill_unresumed(for_s)
        elif do == "miss":
            move.miss(**details)
        elif do == "fail_log":
            with move.failing_log(details["how"], details["place"]):
                time.sleep(for_s)
        elif do == "orders":
            move.change_orders(**{k: v for k, v in details.items() if k != "needs_log"})
        elif do == "move_cap":
            move.cap_rate(details["gbit"])
        elif do == "host_cap":
            _cap_host(move.hosts["source"], details["gbit"])
        elif do == "destroy":
            self._victims[move.hosts[side]].kill(0.5, "empty", lambda: move.destroy(side))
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
            verb = "throttle" if do == "link_rate" else do
            self._links[move.hosts["destination"]].fault(verb, **details)
            time.sleep(for_s)
