"""One function for each rule of src/fleet/README.md. Each yields how a Story breaks it."""

import itertools
from collections import Counter

from .story import ORDER_LIFE_S, Story

# How far the wall clocks of two machines may differ.
SKEW_S = 0.1
LEASE_S = 4
MOVES_PER_LINK, BIG_MOVES_PER_LINK = 8, 2
PROMISES = []


def promise(check):
    PROMISES.append(check)
    return check


def _group_of(vm):
    return vm.rpartition(".")[0] or vm


@promise
def every_vm_ends_on_one_host_with_every_byte_right(story):
    for vm in story.sizes:
        if (ends := [e.right for e in story.of("verified") if e.vm == vm]) != [True]:
            yield f"{vm} was verified as {ends}"


@promise
def no_vm_runs_twice(story):
    for (vm, a, start, end), (other, b, begin, until) in itertools.combinations(story.runs(), 2):
        if vm == other and min(end, until) - max(start, begin) > SKEW_S:
            yield f"{vm} ran on {a} and on {b}"
    for boot in story.of("second boot"):
        if boot.vm and "would run twice" not in boot.refusal:
            yield f"{boot.host} did not refuse to boot {boot.vm}, which had left it: {boot.refusal}"


@promise
def a_granted_host_is_empty_and_stays_so(story):
    for grant in story.grants:
        up = story.next_time(grant.time, "up", host=grant.host)
        if grant.vms or story.next_time(grant.time, "resumed", host=grant.host) < up:
            yield f"{grant.host} was granted a reboot, and had or got a VM"


@promise
def the_rollout_ends_and_each_host_has_rebooted_once(story):
    last = story.orders("rollout status")[-1].reply
    if last["rollout"]["state"] != "STATE_DONE" or last["patched"] != len(story.hosts):
        yield f"the last status is {last}"
    reboots = Counter(entry.host for entry in story.of("up"))
    yield from (f"{h} rebooted {reboots[h]} times" for h in story.hosts if reboots[h] != 1)


@promise
def a_rollout_ends_only_without_hosts_that_were_cordoned(story):
    """The last status cannot tell, since a host that was left out may have been patched since."""
    for status in story.orders("rollout status"):
        reply = status.reply
        if not reply or reply.get("doubt") or reply["rollout"]["state"] != "STATE_DONE":
            continue
        starts = (c.sent for c in story.orders("rollout start") if c.reply and c.time < status.sent)
        since = max(starts, default=0)
        excused = {
            host
            for host, verb in itertools.product(story.hosts, ("cordon", "drain"))
            for start, end in story.maybe_in_force(f"{verb} {host}", f"uncordon {host}")
            if start <= status.time and since <= end
        }
        left_out = {host["name"] for host in reply.get("held_up", [])}
        if left_out - excused or reply["patched"] + len(left_out) != len(story.hosts):
            yield f"it was done with {reply['patched']} patched, and without {sorted(left_out)}"


@promise
def few_hosts_are_out(story):
    (limits,), turns = story.of("limits"), list(story.turns())
    for time in (start + SKEW_S for _, start, _ in turns):
        out = {host for host, start, end in turns if start <= time < end}
        racks = Counter(story.hosts[host].rack for host in out)
        too_many = len(out) > limits.max_out_per_cell
        if too_many or max(racks.values(), default=0) > limits.max_out_per_rack:
            yield f"{sorted(out)} were out at {time:.1f}"


@promise
def few_moves_share_a_link(story):
    for move, host in ((move, host) for move in story.moves for host in (move.host, move.peer)):
        time = move.sent + SKEW_S
        vms = [m.vm for m in story.moves if host in (m.host, m.peer) and m.sent <= time < m.time]
        big = [vm for vm in vms if story.sizes[vm] >= story.hosts[host].big_vm]
        if len(vms) > MOVES_PER_LINK or len(big) > BIG_MOVES_PER_LINK:
            yield f"{vms} shared the link of {host}"


@promise
def vms_fit_and_groups_stay_apart(story):
    runs = list(story.runs())
    for _, host, time, _ in runs:
        vms = [vm for vm, at, start, end in runs if at == host and start <= time < end]
        fits = sum(story.sizes[vm] for vm in vms) <= story.hosts[host].bytes
        if not fits or len(set(map(_group_of, vms))) < len(vms):
            yield f"{host} ran {vms}"


def _cordons(story):
    for host, verb in itertools.product(story.hosts, ("cordon", "drain")):
        for order, until in story.in_force(f"{verb} {host}", f"uncordon {host}"):
            yield host, order, until


def _stops(story):
    for verb, undoing in (("pause", "resume"), ("abort", "start")):
        yield from story.in_force(f"rollout {verb}", f"rollout {undoing}")


def _acts(story, since, until):
    """The moves that were ordered, and the reboots that were asked for and granted, in between."""
    moves = [move for move in story.moves if since + ORDER_LIFE_S < move.sent < until - SKEW_S]
    grants = [g for g in story.grants if since + SKEW_S < g.sent and g.time < until - SKEW_S]
    return moves, grants


@promise
def a_cordoned_host_is_left_alone(story):
    for host, order, until in _cordons(story):
        moves, grants = _acts(story, order.time, until)
        yield from (f"{move.vm} was sent to {host}" for move in moves if move.peer == host)
        if order.line.startswith("cordon") and order.reply["state"] != "STATE_REBOOTING":
            yield from (f"{host} lost a VM or rebooted" for a in moves + grants if a.host == host)


@promise
def a_stopped_rollout_starts_nothing(story):
    for order, until in _stops(story):
        moves, grants = _acts(story, order.time, until)
        granted = [h["name"] for h in order.reply["out"] if h["state"] == "STATE_REBOOTING"]
        for act in moves + [grant for grant in grants if grant.host not in granted]:
            if not story.may_be_drained(act.host, act.sent):
                yield f"after `{order.line}`: {act}"


@promise
def what_was_acknowledged_is_not_forgotten(story):
    def replies(line, order, until):
        return [c.reply for c in story.orders(line) if c.reply and order.time < c.sent < until]

    for host, order, until in _cordons(story):
        for listed in (h for reply in replies("hosts", order, until) for h in reply["hosts"]):
            if listed["name"] == host and listed["state"] == "STATE_READY":
                yield f"{host} was in service after `{order.line}`"
    for order, until in _stops(story):
        for status in replies("rollout status", order, until):
            if status["rollout"]["state"] != order.reply["rollout"]["state"]:
                yield f"the rollout was {status['rollout']['state']} after `{order.line}`"


@promise
def a_drain_that_succeeds_leaves_its_host_empty(story):
    for host, order, until in _cordons(story):
        if order.line.startswith("drain") and "--detach" not in order.line and order.exit == 0:
            for vm, at, start, end in story.runs():
                if at == host and start < until - SKEW_S and end > order.time + SKEW_S:
                    yield f"{vm} ran on {host} after `{order.line}`"


@promise
def commands_can_be_repeated_and_interrupted(story):
    for command in story.commands:
        allowed = {0, 3}
        if "--deadline" in command.line:
            allowed |= {13}
        if "--dry-run" in command.line:
            allowed |= {5, 13}
        if command.interrupted and "the drain goes on" in command.error:
            allowed |= {130}
        if command.exit not in allowed:
            yield f"`{command.line}` exited with {command.exit}: {command.error}"


@promise
def a_hosts_certificate_gives_no_orders(story):
    for command in story.of("command"):
        if command.who == "host" and (command.reply or command.exit not in (3, 5)):
            yield f"`{command.line}` exited with {command.exit}"


@promise
def no_planner_acts_beyond_its_lease(story):
    for outage in story.of("no etcd"):
        since, until = outage.sent + LEASE_S + SKEW_S, outage.time
        yield from (str(act) for act in story.moves + story.grants if since < act.sent < until)


@promise
def the_rollout_counts_each_move_once(story):
    # It may have patched its last host at any time since it was last seen to go on.
    statuses = [command for command in story.orders("rollout status") if command.reply]
    seen = max(c.sent for c in statuses if c.reply["rollout"]["state"] != "STATE_DONE")
    done = [move for move in story.moves if move.outcome == "completed"]
    counted = int(statuses[-1].reply["rollout"]["moves_completed"])
    owed = sum(move.time + 1 <= seen for move in done)
    if not owed <= counted <= len(done):
        yield f"it counts {counted} of {len(done)}, and owes {owed}"


def broken(record):
    story = Story(record)
    return [f"{check.__name__}: {how}" for check in PROMISES for how in check(story)]


def report(record):
    """Prints what the record holds and what it breaks, and returns an exit code."""
    story = Story(record)

    def tally(values):
        return ", ".join(f"{count} {value}" for value, count in Counter(values).most_common())

    postcopies = sum(move.postcopy_s > 0 for move in story.moves)
    counted = story.orders("rollout status")[-1].reply["rollout"]["moves_completed"]
    print(f"{len(story.hosts)} hosts and {len(story.sizes)} VMs")
    print(f"moves: {tally(move.outcome for move in story.moves)}; {postcopies} had a postcopy")
    print(f"the rollout's own count: {counted}")
    print("FleetLock:", tally(f"of {answer.status}" for answer in story.of("fleetlock")))
    print("commands:", tally(f"with exit {command.exit}" for command in story.of("command")))
    found = broken(record)
    print("\n  ".join(["FAILED:", *found]) if found else f"OK: {len(PROMISES)} promises held.")
    return 1 if found else 0
