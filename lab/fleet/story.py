"""Sorts the records of one cell's machines and its operator into what the promises are about.

Each entry has `event` and a wall `time`. Those that took a while also have `sent`.

    host, limits        a host's rack and memory; the rollout's limits
    booted, verified    a VM's size; whether all its memory was right in the end
    resumed, paused...  the callbacks of a VMM
    migration           what an agent remembers of a move off its host
    fleetlock, command  a request and its answer
    reboot, up          a host took its grant; it is back
    second boot         in the end a host started a VM that had left it, if any, and its refusal
    no etcd             all members were down
"""

import math
from types import SimpleNamespace

# An order is obeyed up to 2 s after the planner gave it, and starting a move takes a moment.
ORDER_LIFE_S = 2.5


class Story:
    def __init__(self, record):
        self.entries = sorted((SimpleNamespace(**entry) for entry in record), key=lambda e: e.time)
        self.hosts = {entry.host: entry for entry in self.of("host")}
        self.sizes = {entry.vm: entry.bytes for entry in self.of("booted")}
        self.moves = sorted(self.of("migration"), key=lambda move: move.sent)
        self.commands = [entry for entry in self.of("command") if entry.who == "operator"]
        answers = self.of("fleetlock")
        self.grants = [a for a in answers if a.path == "pre-reboot" and a.status // 100 == 2]

    def of(self, *events):
        return [entry for entry in self.entries if entry.event in events]

    def next_time(self, after, *events, **fields):
        later = (entry for entry in self.of(*events) if entry.time > after)
        return next((e.time for e in later if fields.items() <= vars(e).items()), math.inf)

    def runs(self):
        """Each time that a host ran a VM, as (vm, host, from, until)."""
        for start in self.of("booted", "resumed"):
            end = self.next_time(start.time, "paused", host=start.host, vm=start.vm)
            yield start.vm, start.host, start.time, end

    def orders(self, prefix):
        """The commands that begin with those words, but for dry runs."""
        said = (c for c in self.commands if f"{c.line} ".startswith(f"{prefix} "))
        return [command for command in said if "--dry-run" not in command.line]

    def in_force(self, prefix, undone_by):
        """Yields each acknowledged order, and when its undoing was first sent."""
        for order in self.orders(prefix):
            if order.reply:
                undoings = (c.sent for c in self.orders(undone_by) if c.sent > order.sent)
                yield order, min(undoings, default=math.inf)

    def maybe_in_force(self, prefix, undone_by):
        """Yields when each order was sent, and when its undoing was acknowledged."""
        for order in self.orders(prefix):
            undoings = (c.time for c in self.orders(undone_by) if c.sent > order.sent and c.reply)
            yield order.sent, min(undoings, default=math.inf)

    def may_be_drained(self, host, time):
        spans = self.maybe_in_force(f"drain {host}", f"uncordon {host}")
        return any(start <= time <= end + ORDER_LIFE_S for start, end in spans)

    def turns(self):
        """When each host was surely out by the rollout's doing, as (host, from, until)."""
        for grant in self.grants:
            if not self.may_be_drained(grant.host, grant.sent):
                yield grant.host, grant.time, self.next_time(grant.time, "up", host=grant.host)
        for move in self.moves:
            host, start = move.host, move.sent
            if self.may_be_drained(host, start):
                continue
            recalls = self.orders("rollout abort") + self.orders(f"cordon {host}")
            ends = [order.sent for order in recalls if order.time + ORDER_LIFE_S > start]
            yield host, start, min([*ends, self.next_time(start, "up", host=host)])
