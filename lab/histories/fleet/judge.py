"""Holds a cell's record against journal/measurements/promises-checked.md, by its numbers.

Each entry has `event` and a `time` of the one machine's clock, and `sent` if it took a while.

    host, limits                         the cell
    booted, resumed, paused, moved...    what the guests say, and `verified` in the end
    migration under way, ... ended       from the agents' logs; `by hand` names those of no planner
    fleetlock, reboot, up                a reboot agent's request with its answer, and its reboot
    command                              one run of the CLI, with its exit code and last answer
    order                                a command that was repeated until it was confirmed
    no lease                             these planners could not reach a majority of etcd
    fault, crash, stuck
    losses begin, loss                   at the end, drains lose VMs; only one check reads that part

An order may take effect at any time from when it was first sent until it was confirmed. So each
check asks only for what is sure, and excuses whatever may have been so.
"""

import itertools
from collections import Counter, defaultdict
from math import inf
from types import SimpleNamespace

LEASE_S = 4
# An order lives for 2 s, and a busy agent may take a moment more to log the move.
ORDER_S, LOG_S = 3.5, 1.5
CHECKS = []


def check(promise):
    def add(function):
        CHECKS.append((promise, function))
        return function

    return add


class Record:
    def __init__(self, entries):
        self._by_event = defaultdict(list)
        self._last_part = []
        for entry in sorted(entries, key=lambda entry: entry["time"]):
            is_last = self._last_part or entry["event"] == "losses begin"
            part = self._last_part if is_last else self._by_event[entry["event"]]
            part.append(SimpleNamespace(**entry))
        self.start = min(entry["time"] for entry in entries)
        self.hosts = {entry.host: entry for entry in self.of("host")}
        self.sizes = {entry.vm: entry.bytes for entry in self.of("booted")}
        (self.limits,) = self.of("limits")
        self.orders = self.of("order")
        self.accepts = [order for order in self.orders if order.line == "accept-intent"]
        self.grants = [
            it for it in self.of("fleetlock", path="pre-reboot") if it.status // 100 == 2
        ]
        self.moves = self._moves()
        self.ordered = [move for move in self.moves if move.source and not move.by_hand]
        self.stays = list(self._stays())
        self.lists = [c for c in self.answers("hosts") if not c.reply["doubts"]]
        self.statuses = [c for c in self.answers("rollout status") if not c.reply["doubt"]]

    def of(self, *events, **fields):
        found = (entry for event in events for entry in self._by_event[event])
        return [entry for entry in found if fields.items() <= vars(entry).items()]

    def first(self, after, *events, key="time", **fields):
        times = (getattr(entry, key) for entry in self.of(*events, **fields))
        return min((time for time in times if time > after), default=inf)

    def losses(self):
        """Each, with the exit code of the drain that was watched just before it was noted."""
        for entry in self._last_part:
            if entry.event == "order":
                code = entry.exit
            elif entry.event == "loss":
                yield entry, code

    def answers(self, line):
        return [command for command in self.of("command", line=line, exit=0) if command.reply]

    def at(self, time):
        return f"at {time - self.start:.1f} s"

    def _moves(self):
        moves, by_hand = {}, {entry.id for entry in self.of("by hand")}
        for entry in self.of("migration under way", "migration ended"):
            blank = dict(vm=entry.vm, began={}, ended=inf, outcome="", source=None, to=None)
            move = moves.setdefault(entry.id, SimpleNamespace(**blank, by_hand=entry.id in by_hand))
            if entry.event == "migration ended":
                move.ended = min(move.ended, entry.time)
                move.outcome += entry.outcome
            elif entry.host not in move.began:
                move.began[entry.host] = entry.time
                if entry.role == "ROLE_SOURCE":
                    move.source, move.to, move.time = entry.host, entry.peer, entry.time
        return list(moves.values())

    def _stays(self):
        """A host runs a VM until it is paused, and is needed until all of it is elsewhere."""
        for start in self.of("booted", "resumed"):
            vm, host, time = start.vm, start.host, start.time
            left = [
                m.ended
                for m in self.moves
                if (m.vm, m.source) == (vm, host) and "COMPL" in m.outcome
            ]
            ends = [self.first(time, "moved", "discarded", vm=vm, host=host), *left]
            came = [m for m in self.moves if (m.vm, m.to) == (vm, host) and m.time < time]
            yield SimpleNamespace(
                **dict(vm=vm, host=host, since=time),
                runs_until=self.first(time, "paused", vm=vm, host=host),
                needed_until=min(end for end in ends + [inf] if end > time),
                by_hand=bool(came) and max(came, key=lambda move: move.time).by_hand,
            )

    def needed(self, host, since, until):
        stays = (stay for stay in self.stays if stay.host == host)
        return sorted({it.vm for it in stays if it.since <= until and since < it.needed_until})

    def grant_ends(self, grant):
        """When its holder rebooted, or first tried to give it back."""
        back = self.first(grant.time, "fleetlock", key="sent", host=grant.host, path="steady-state")
        return min(back, self.first(grant.time, "reboot", host=grant.host))

    def in_force(self, orders):
        """Each confirmed order of a series, and until when nothing else can have touched it."""
        for order in orders:
            later = [
                it.sent for it in orders + self.accepts if it is not order and it.time > order.sent
            ]
            if order.exit == 0:
                yield order, min(later, default=inf)

    def orders_for(self, host):
        return [order for order in self.orders if order.line.split()[1:2] == [host]]

    def rollout_orders(self):
        return [order for order in self.orders if order.line.startswith("rollout")]

    def may_be(self, verbs, host, since, until):
        """Whether one of these orders may have been in force for the host in between."""
        orders = self.orders_for(host)
        for order in (order for order in orders if order.line.split()[0] in verbs):
            undone = [
                it.time for it in orders if it.sent > order.sent and it.line.startswith("uncordon")
            ]
            end = min(undone, default=inf)
            if order.sent <= until and since <= end:
                return True
        # An accepted intent may be an old one, with any order that there has been.
        return any(it.sent < until for it in self.accepts) and bool(orders)

    def turn_began(self, grant):
        """The earliest time at which the turn of this grant can have begun."""
        ups = [up.time for up in self.of("up", host=grant.host) if up.time < grant.time]
        return max(ups, default=self.start)

    def rollout_began(self, name):
        starts = [order.sent for order in self.orders if f"--name {name} " in order.line]
        return min(starts, default=inf)

    def rebooted_for(self, name, until):
        began = self.rollout_began(name)
        grants = (grant for grant in self.grants if grant.time > began)
        return {it.host for it in grants if self.first(it.time, "reboot", host=it.host) < until}


def rollout_of(command):
    rollout = command.reply.get("rollout", {})
    return rollout.get("plan", {}).get("name", ""), rollout.get("state", "STATE_UNSPECIFIED")


@check("P1, P82")
def each_vm_ends_on_one_host_with_every_byte_right_and_never_ran_twice(record):
    for vm in record.sizes:
        if (ends := [entry.right for entry in record.of("verified", vm=vm)]) != [True]:
            yield f"{vm} was verified as {ends}"
    for one, other in itertools.combinations(record.stays, 2):
        if one.vm == other.vm and max(one.since, other.since) < min(
            one.runs_until, other.runs_until
        ):
            yield f"{one.vm} ran on {one.host} and on {other.host}"


@check("P82")
def a_grant_goes_only_to_an_empty_host(record):
    for grant in record.grants:
        if vms := record.needed(grant.host, grant.time, grant.time):
            yield f"{grant.host} had {vms} when it was granted a reboot {record.at(grant.time)}"


@check("P83")
def a_host_with_a_grant_takes_no_vm(record):
    for grant in record.grants:
        stays = (it for it in record.stays if it.host == grant.host)
        if vms := [it.vm for it in stays if grant.time < it.since < record.grant_ends(grant)]:
            yield f"{grant.host} took {vms} after its grant {record.at(grant.time)}"


@check("P82, P90")
def a_grant_is_remembered(record):
    for grant in record.grants:
        back = record.first(
            grant.time, "fleetlock", key="sent", host=grant.host, path="steady-state"
        )
        until = min([back] + [it.sent for it in record.accepts if it.time > grant.sent])
        for seen in (it for it in record.lists if grant.time < it.sent and it.time < until):
            states = [host["state"] for host in seen.reply["hosts"] if host["name"] == grant.host]
            # Once it has rebooted, an operator's drain is shown instead.
            is_back = record.first(grant.time, "reboot", host=grant.host) < seen.time
            is_drained = is_back and record.may_be(["drain"], grant.host, seen.sent, seen.time)
            allowed = ["STATE_REBOOTING", *["STATE_DRAINING", "STATE_DRAINED"] * is_drained]
            if not states or states[0] not in allowed:
                when = record.at(seen.time)
                yield f"{grant.host} held a grant, and was listed as {states} {when}"
                break


@check("P84")
def few_hosts_are_out(record):
    def is_too_many(hosts):
        racks = Counter(record.hosts[host].rack for host in hosts)
        limits = record.limits
        return len(hosts) > limits.out_per_cell or max([0, *racks.values()]) > limits.out_per_rack

    def by_turn(host, time):
        """A drain is never refused, and its grant outlasts it."""
        grants = [it for it in record.grants if it.host == host and it.time <= time]
        since = record.turn_began(grants[-1]) if grants else record.start
        return not record.may_be(["drain"], host, since, time)

    def is_out(grant, time):
        fields = dict(key="sent", host=grant.host, path="steady-state")
        return grant.time <= time < record.first(grant.time, "fleetlock", **fields)

    for time in (grant.time for grant in record.grants):
        out = {it.host for it in record.grants if is_out(it, time) and by_turn(it.host, time)}
        if is_too_many(out):
            yield f"{sorted(out)} all held grants {record.at(time)}"
    for seen in record.statuses:
        listed = [host["name"] for host in seen.reply["out"]]
        if is_too_many(listed) and is_too_many([it for it in listed if by_turn(it, seen.time)]):
            yield f"{listed} were all listed as out {record.at(seen.time)}"


@check("P84, P88")
def an_abort_puts_hosts_back_and_few_are_out_unplanned(record):
    def has_a_new_turn(host, seen):
        grants = [it for it in record.grants if it.host == host["name"] and it.time < seen.time]
        gave_back_unused = (
            grants and record.first(grants[-1].time, "up", host=host["name"]) > seen.sent
        )
        excused = gave_back_unused or record.may_be(["drain"], host["name"], seen.sent, seen.time)
        return host["state"] != "STATE_REBOOTING" and not excused

    for seen in record.statuses:
        out = [host["name"] for host in seen.reply["out"] if has_a_new_turn(host, seen)]
        is_over = rollout_of(seen)[1] in ("STATE_ABORTED", "STATE_DONE")
        if is_over and len(out) > record.limits.unplanned_reboots:
            yield f"{out} were out with no rollout {record.at(seen.time)}"


@check("P85")
def only_a_granted_reboot_is_a_patch(record):
    for seen in record.statuses:
        rebooted = record.rebooted_for(rollout_of(seen)[0], seen.time)
        if seen.reply["patched"] > len(rebooted):
            told = f"{seen.reply['patched']} were patched {record.at(seen.time)}"
            yield f"{told}, and only {rebooted} had rebooted"


@check("P85")
def a_rollout_is_done_only_when_each_host_is_patched_or_cordoned(record):
    under_way, done = {}, set()
    for seen in record.statuses:
        name, state = rollout_of(seen)
        if state != "STATE_DONE":
            under_way[name] = seen.sent
        elif name not in done:
            done.add(name)
            since = under_way.get(name, record.rollout_began(name))
            for host in set(record.hosts) - record.rebooted_for(name, seen.time):
                if not record.may_be(["cordon", "drain"], host, since, seen.time):
                    told = f"{seen.reply['patched']} of {seen.reply['rollout']['hosts']}"
                    yield f"{name} was done ({told}) without {host} {record.at(seen.time)}"


@check("P86")
def vms_fit_and_groups_stay_apart(record):
    stays = [stay for stay in record.stays if not stay.by_hand]
    for new in stays:
        vms = [
            it.vm for it in stays if it.host == new.host and it.since <= new.since < it.runs_until
        ]
        groups = {vm.rpartition(".")[0] or vm for vm in vms}
        if len(groups) < len(vms) or sum(map(record.sizes.get, vms)) > record.hosts[new.host].bytes:
            yield f"{new.host} ran {sorted(vms)} {record.at(new.since)}"


@check("P86")
def few_moves_share_a_link(record):
    moves, limits = [move for move in record.ordered if move.ended < inf], record.limits
    for host, time in (began for move in moves for began in move.began.items()):
        # The planner may hear of an ending just before it is logged.
        vms = [move.vm for move in moves if move.began.get(host, inf) <= time < move.ended - LOG_S]
        big = [vm for vm in vms if record.sizes[vm] >= limits.big_vm]
        if len(vms) > limits.moves_per_link or len(big) > limits.big_moves_per_link:
            yield f"{vms} shared the link of {host} {record.at(time)}"


@check("P86")
def no_vm_is_sent_to_a_cordoned_host(record):
    for host in record.hosts:
        for order, until in record.in_force(record.orders_for(host)):
            moves = [it for it in record.ordered if order.time + ORDER_S < it.time < until]
            if not order.line.startswith("uncordon"):
                yield from (
                    f"{it.vm} was sent to {host} {record.at(it.time)}"
                    for it in moves
                    if it.to == host
                )


@check("P87")
def exit_codes_are_true(record):
    for command in record.of("command"):
        words, code, when = command.line.split(), command.exit, record.at(command.time)
        if code not in (0, 3, 4, 5, 13, 14) and not (command.watches and code == 130):
            yield f"`{command.line}` exited with {code} {when}"
        if not command.watches or any(
            command.sent < a.time and a.sent < command.time for a in record.accepts
        ):
            continue
        if words[0] == "drain":
            if code == 0 and (vms := record.needed(words[1], command.time, command.time)):
                yield f"`{command.line}` succeeded {when}, and left {vms}"
            # Nobody but the one who watches gives orders for that host.
            if code == 13 or (code == 4 and command.reply):
                yield f"`{command.line}` exited with {code} {when}: {command.error.strip()}"
        elif code in (0, 14):
            name, state = rollout_of(command)
            starts = [it for it in record.orders if "--name" in it.line and it.time < command.sent]
            is_true = state in (["STATE_DONE"] if code == 0 else ["STATE_PAUSED", "STATE_ABORTED"])
            if not is_true or f"--name {name} " not in starts[-1].line:
                rollout = name or "no rollout"
                yield f"`{command.line}` exited with {code} {when}, for {rollout} in {state}"


@check("P87")
def a_drain_that_has_lost_a_vm_fails_and_names_it(record):
    for loss, code in record.losses():
        # A source that still has its VMM waits for an operator, and shows the move.
        waits = loss.host not in loss.how["crashed"]
        lists = ["losses"] + ["departures"] * waits
        named = [it["vm"] for key in lists for it in (loss.reply or {}).get(key, [])]
        if code != 13 or loss.vm not in named:
            yield f"{loss.host} lost {loss.vm}; its drain exited {code}, naming {named}: {loss.how}"


@check("P87, P89")
def nothing_hangs_or_crashes(record):
    yield from (f"after the faults had ended: {it.status}" for it in record.of("stuck"))
    yield from (f"the process of {it.log} exited with {it.exit}" for it in record.of("crash"))
    yield from (
        f"`{it.line}` was never confirmed: {it.error}" for it in record.orders if it.exit in (3, 4)
    )


@check("P88")
def a_paused_rollout_starts_nothing(record):
    for order, until in record.in_force(record.rollout_orders()):
        if rollout_of(order)[1] != "STATE_PAUSED":
            continue
        moves = [
            (it.source, it.time) for it in record.ordered if order.time + ORDER_S < it.time < until
        ]
        granted = {
            host["name"] for host in order.reply["out"] if host["state"] == "STATE_REBOOTING"
        }
        for host in sorted(granted):
            answers = record.of("fleetlock", host=host, path="pre-reboot")
            decided = [it for it in answers if it.time < order.time and it.status in (200, 409)]
            if decided and "cannot keep a grant" in decided[-1].body:
                granted.remove(host)
        grants = [
            (it.host, it.time) for it in record.grants if order.time < it.sent and it.time < until
        ]
        for what, acts in (
            ("sent a VM", moves),
            ("got a grant", [g for g in grants if g[0] not in granted]),
        ):
            for host, time in acts:
                if not record.may_be(["drain"], host, order.sent - ORDER_S, time):
                    yield f"{host} {what} {record.at(time)}, while the rollout was paused"


@check("P88")
def no_move_is_counted_twice(record):
    for seen in record.statuses:
        since = record.rollout_began(rollout_of(seen)[0]) - LOG_S
        moves = [
            it
            for it in record.moves
            if "COMPL" in it.outcome and since < it.ended < seen.time + LOG_S
        ]
        if (counted := int(seen.reply.get("rollout", {}).get("moves_completed", 0))) > len(moves):
            yield f"{counted} moves were counted {record.at(seen.time)}, of {len(moves)}"
            return


@check("P89")
def no_planner_acts_beyond_its_lease(record):
    for outage in record.of("no lease"):
        since, until = outage.sent + LEASE_S, outage.time
        for answer in record.of("fleetlock", status=200):
            if answer.planner in outage.planners and since < answer.sent and answer.time < until:
                yield f"{answer.planner} said 200 to {answer.host} {record.at(answer.time)}"
        if len(outage.planners) == 2:
            moves = [move for move in record.ordered if since + LOG_S < move.time < until]
            yield from (f"{move.vm} set out {record.at(move.time)}" for move in moves)


@check("P87, P90")
def a_confirmed_order_for_a_host_is_remembered(record):
    allowed = {
        "cordon": {"CORDONED", "DRAINING", "DRAINED", "REBOOTING"},
        "drain": {"DRAINING", "DRAINED", "REBOOTING"},
        "uncordon": {"READY", "DRAINING", "DRAINED", "REBOOTING", "unknown"},
    }
    for host in record.hosts:
        for order, until in record.in_force(record.orders_for(host)):
            for seen in (it for it in record.lists if order.time < it.sent and it.time < until):
                listed = [it["state"][6:] for it in seen.reply["hosts"] if it["name"] == host]
                if (state := [*listed, "unknown"][0]) not in allowed[order.line.split()[0]]:
                    yield f"{host} was {state} {record.at(seen.time)}, after `{order.line}`"
                    break


@check("P90")
def a_confirmed_order_for_a_rollout_is_remembered(record):
    for order, until in record.in_force(record.rollout_orders()):
        name, state = rollout_of(order)
        for seen in (it for it in record.statuses if order.time < it.sent and it.time < until):
            later = rollout_of(seen)
            by_itself = later[1] == "STATE_DONE" or (
                later[1] == "STATE_PAUSED"
                and "operator" not in seen.reply["rollout"]["paused_because"]
            )
            went_on = later[0] == name and state == "STATE_RUNNING" and by_itself
            if (later != (name, state) and not went_on) or seen.reply["patched"] < order.reply[
                "patched"
            ]:
                told = f"{later} with {seen.reply['patched']} patched {record.at(seen.time)}"
                yield f"{told}, after `{order.line}`"
                break


def breaches(entries):
    record = Record(entries)
    return {(promise, it.__name__): found for promise, it in CHECKS if (found := list(it(record)))}


def report(entries):
    record = Record(entries)

    def tally(values):
        return ", ".join(f"{count} {value}" for value, count in Counter(values).most_common())

    done = {rollout_of(seen)[0] for seen in record.statuses if rollout_of(seen)[1] == "STATE_DONE"}
    completed = sum("COMPL" in move.outcome for move in record.moves)
    print(
        f"faults: {len(record.of('fault'))}; rollouts done: {len(done)}; "
        f"reboots: {len(record.of('up'))}"
    )
    print(
        f"moves: {len(record.moves)}, {completed} completed, "
        f"{len(record.of('by hand'))} tried by hand"
    )
    print(f"VMs lost on purpose: {len(list(record.losses()))}")
    print(f"orders: {len(record.orders)}, of them {len(record.accepts)} accept-intent")
    print("commands:", tally(f"with exit {command.exit}" for command in record.of("command")))
    print("FleetLock:", tally(f"of {answer.status}" for answer in record.of("fleetlock")))
    found = breaches(entries)
    for (promise, name), hows in found.items():
        print(f"BREACH of {promise}, {name.replace('_', ' ')}: {len(hows)} times")
        print("".join(f"  {how}\n" for how in hows[:5]), end="")
    print("FAILED" if found else f"OK: {len(CHECKS)} checks held, in {len(record.moves)} moves.")
    return 1 if found else 0
