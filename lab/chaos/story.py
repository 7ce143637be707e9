"""Sorts a record's entries by migration, for the checker and the tally."""

import itertools
import math

from rig.storage import ERRORS

SIDES = ("source", "destination")


def select(entries, kind, **fields):
    return [e for e in entries if e["kind"] == kind and fields.items() <= e.items()]


def names_a_shortage(message):
    return any(text in message for text in ("is short of", "RLIMIT_", "Cannot allocate memory"))


def stories(entries):
    return [Story(entries, move) for move in select(entries, "move")]


class Story:
    """All that the record has on one migration."""

    def __init__(self, entries, move):
        self.id, self.vm, self.told_to_fail = move["id"], move["vm"], move["told_to_fail"]
        self.hosts = {side: move[side] for side in SIDES}
        self.settings, self.impatient = entries[0], entries[0]["impatient"]
        self.cap = move.get("cap")
        self.verify, self.first_orders = move.get("verify"), move.get("orders")
        self.passes = move.get("passes")
        self.log_never_works = move.get("log_never_works")
        self.started_ns = move["at_ns"]
        self._entries = entries
        self._own = [e for e in entries if self.id in (e.get("id"), e.get("target"))]
        self.last_ns = self._own[-1]["at_ns"]

    def calls(self, verb, side=None):
        calls = select(self._own, "call", verb=verb)
        return [call for call in calls if side is None or call["host"] == self.hosts[side]]

    def statuses(self, side):
        """The answers that one watcher got from that host, with their times."""
        calls = self.calls("status", side)
        return [{**call["reply"], "at_ns": call["at_ns"]} for call in calls if "reply" in call]

    def outcomes(self, side):
        return {status["outcome"] for status in self.statuses(side)} - {None}

    def events(self, side, event=None):
        return select(self._own, "guest", side=side, **({"event": event} if event else {}))

    def first(self, side, event):
        return min((e["at_ns"] for e in self.events(side, event)), default=math.inf)

    def throttles(self):
        """Each limit that the source's VMM was given, and each lifting, in order."""
        return sorted(select(self._own, "throttle"), key=lambda entry: entry["at_ns"])

    def limits(self):
        """Each limit that has ended, with what the guest got done under it."""
        pairs = itertools.pairwise(self.throttles())
        return [limit | end for limit, end in pairs if end["event"] == "limit_ended"]

    @property
    def may_throttle(self):
        if self.first_orders:
            return self.first_orders["allow_throttle"]
        return bool(self.cap) and not self.cap["no_throttle"]

    @property
    def way_to_throttle(self):
        return select(self._entries, "vm", vm=self.vm)[0]["throttle"]

    @property
    def seconds_to_compare(self):
        memory_bytes = select(self._entries, "vm", vm=self.vm)[0]["mib"] << 20
        return memory_bytes / self.settings["comparing_bytes_per_s"]

    def ordered(self, key, before_ns=math.inf):
        """Each value that the VM's manager has given that order by then."""
        changes = [e for e in select(self._own, "orders") if e["at_ns"] < before_ns]
        return [orders[key] for orders in (self.first_orders or {}, *changes) if key in orders]

    def log_events(self):
        return select(self._own, "log", side="source")

    @property
    def log_was_failed(self):
        """Whether a fault made the log fail for a while."""
        faults = select(self._entries, "fault", do="fail_log", vm=self.vm)
        return any(self._round_began_ns() < fault["at_ns"] < self.last_ns for fault in faults)

    def endings(self, side):
        return [event["ending"] for event in self.events(side, "ended")]

    def remains(self, side):
        """What that side's VMM said at the end, or None if it had gone."""
        return next(iter(select(self._own, "remains", side=side)), None)

    @property
    def keepers(self):
        return [side for side in SIDES if (self.remains(side) or {}).get("running")]

    def boots(self):
        """The fresh boots of the VM that were tried."""
        return select(self._own, "boot")

    @property
    def power_off(self):
        return next(iter(select(self._own, "harm", do="power_off")), None)

    @property
    def was_usurped(self):
        """The VM was booted on a third host while it was paused, which nothing can prevent."""
        resumed_ns = min(self.first(side, "resumed") for side in SIDES)
        boots = select(self._own, "boot", where="elsewhere", is_admitted=True)
        return any(self.first("source", "saved") < boot["at_ns"] < resumed_ns for boot in boots)

    @property
    def storage_failed(self):
        troubles = select(self._own, "harm", do="trouble_storage")
        return any(trouble["how"] in ERRORS for trouble in troubles)

    def vmm_killed_ns(self, side):
        kills = select(self._own, "harm", do="kill_vmm", side=side)
        return kills[0]["at_ns"] if kills else math.inf

    def vmm_gone_ns(self, side):
        """From when that host no longer had the migration's ledger."""
        left = self.events(side, "ended") if not self.remains(side) else []
        return min([self.vmm_killed_ns(side), *(event["at_ns"] for event in left)])

    def agent_kills(self, side):
        """The kills of that host's agent in this migration's round."""
        return select(self._harms(), "harm", do="kill", host=self.hosts[side])

    def had_a_full_disk(self, side, at_ns):
        """It stays full until the agent's next kill."""
        kills = select(self._entries, "harm", do="kill", host=self.hosts[side])
        return [kill["disk"] for kill in kills if kill["at_ns"] < at_ns][-1:] == ["full"]

    def was_destroyed(self, side):
        return bool(select(self._own, "harm", do="destroy", side=side))

    def _round_began_ns(self):
        rounds = (e["at_ns"] for e in select(self._entries, "agents"))
        return max((at_ns for at_ns in rounds if at_ns < self.started_ns), default=0)

    def _harms(self):
        """Those that came to either host in this migration's round."""
        since_ns = self._round_began_ns()
        return [e for e in select(self._entries, "harm") if since_ns < e["at_ns"] < self.last_ns]

    def last_harm_ns(self, side):
        harms = select(self._harms(), "harm", host=self.hosts[side])
        return max((harm["at_ns"] for harm in harms), default=0)

    def undisturbed_ns(self, since_ns, until_ns):
        """For how much of that time both agents and both VMMs were let run."""
        its = (self.id, *self.hosts.values())
        outages = [e for e in select(self._entries, "outage") if e["of"] in its]
        free_ns = 0
        for outage in sorted(outages, key=lambda outage: outage["since_ns"]):
            free_ns += max(min(outage["since_ns"], until_ns) - since_ns, 0)
            since_ns = max(since_ns, outage["at_ns"])
        return free_ns + max(until_ns - since_ns, 0)

    def restarts(self, since_ns, until_ns):
        """Those of either agent that overlap that time."""
        restarts = select(self._entries, "restart")
        return [e for e in restarts if e["spawned_ns"] < until_ns and e["at_ns"] > since_ns]

    def met(self, *kinds):
        return any(harm["do"] in kinds for harm in self._harms())

    def could_not_write(self, side):
        """Whether that host's history may have missed a write in this round."""
        shortages = select(self._harms(), "harm", do="short", host=self.hosts[side])
        was_short = any(shortage["of"] in ("descriptors", "disk") for shortage in shortages)
        return was_short or self.had_a_full_disk(side, self._round_began_ns())

    def phase_at(self, at_ns):
        if at_ns >= min(self.first(side, "ended") for side in SIDES):
            return "after"
        if at_ns >= self.first("destination", "resumed"):
            return "postcopy"
        if at_ns >= self.first("source", "paused"):
            return "handover"
        seen = {status["phase"] for status in self.statuses("source") if status["at_ns"] <= at_ns}
        return "precopy" if seen - {"prepare", None} else "prepare"
