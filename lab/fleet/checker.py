"""Replays what the simulated hosts of one cell recorded. It knows nothing of the planners.

A line of the record is `TIME HOST EVENT [VM]`, and each host writes only of itself:

    sending, receiving   a migration begins         paused, resumed   it stops or runs the VM
    sent, received       a migration completes      refused           it could not send the VM
    closed               it turns arrivals away     reboot, up        it was granted one; it is back
"""

from collections import Counter, defaultdict, namedtuple

Limits = namedtuple("Limits", "out_per_cell out_per_rack moves_per_link big_moves_per_link big_gib")


class Checker:
    def __init__(self, hosts, limits):
        self.violations, self.moves, self.refused, self.most_out = [], 0, 0, 0
        self.drained = set()
        # When a host last did what only an active planner can make it do.
        self.obeyed = []
        self._limits = limits
        self._hosts = {host["name"]: host for host in hosts}
        self._vms = {vm["name"]: vm for host in hosts for vm in host["vms"]}
        self._held = {host["name"]: {vm["name"] for vm in host["vms"]} for host in hosts}
        self._owners = {vm: {host} for host, vms in self._held.items() for vm in vms}
        self._moving = defaultdict(set)
        self._out = set()

    def replay(self, lines):
        for line in lines:
            time, host, event, *vm = line.split()
            getattr(self, f"_{event}")(host, *vm)
            if event in ("sending", "reboot"):
                self.obeyed.append(float(time))
        for vm, owners in self._owners.items():
            self._require(len(owners) == 1, "owners", f"{vm} ends on {sorted(owners)}")
        return self

    def _require(self, holds, kind, otherwise):
        if not holds:
            self.violations.append(f"{kind}: {otherwise}")

    def _closed(self, host):
        if host in self._out:
            return
        self._out.add(host)
        self.most_out = max(self.most_out, len(self._out))
        in_rack = Counter(self._hosts[other]["rack"] for other in self._out)
        within = len(self._out) <= self._limits.out_per_cell
        within &= max(in_rack.values()) <= self._limits.out_per_rack
        self._require(within, "hosts out", f"{host} is one too many")

    def _use_link(self, host, vm):
        moving = self._moving[host]
        moving.add(vm)
        big = sum(self._vms[other]["gib"] >= self._limits.big_gib for other in moving)
        within = len(moving) <= self._limits.moves_per_link
        within &= big <= self._limits.big_moves_per_link
        self._require(within, "link", f"{host} has {len(moving)} moves, {big} of them big")

    def _sending(self, host, vm):
        self._closed(host)
        self._use_link(host, vm)

    def _receiving(self, host, vm):
        self._use_link(host, vm)
        held, page = self._held[host], self._vms[vm]["page"]
        group = vm.rpartition(".")[0]
        apart = not group or not any(other.startswith(group + ".") for other in held)
        self._require(apart, "anti-affinity", f"{vm} joins its group on {host}")
        held.add(vm)
        used = sum(self._vms[other]["gib"] for other in held if self._vms[other]["page"] == page)
        pool = sum(pool["gib"] for pool in self._hosts[host]["pools"] if pool["page"] == page)
        self._require(used <= pool, "overcommit", f"{vm} makes {used} of {pool} GiB on {host}")

    def _paused(self, host, vm):
        self._owners[vm].discard(host)

    def _resumed(self, host, vm):
        self._owners[vm].add(host)
        self._require(len(self._owners[vm]) == 1, "owners", f"{vm} runs twice")

    def _sent(self, host, vm):
        self._moving[host].discard(vm)
        self._held[host].discard(vm)
        self.moves += 1

    def _received(self, host, vm):
        self._moving[host].discard(vm)

    def _refused(self, host, vm):
        self.refused += 1

    def _reboot(self, host):
        self._closed(host)
        self._require(not self._held[host], "early reboot", f"{host} holds {self._held[host]}")
        self._require(host not in self.drained, "second reboot", host)

    def _up(self, host):
        self._out.discard(host)
        self.drained.add(host)
