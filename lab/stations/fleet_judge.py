"""One function for each promise that a rollout has to keep. Each yields how a story breaks it."""

import itertools
from collections import Counter
from collections.abc import Iterator

from . import judge
from .judge import endings, tally
from .story import NEVER, Entry, Story, before

# An order is obeyed up to 2 s after the planner gave it, and starting a move takes a moment.
_ORDER_LIFE_S = 2.5


def _starts(story: Story, vm: str) -> list[Entry]:
    """Each start of a VM's vCPUs, in the order that its own state gives."""
    return story.of("booted", vm=vm) + sorted(story.of("resumed", vm=vm), key=lambda e: e.runs)


def _stop(story: Story, start: Entry) -> Entry:
    """Until when the VM has surely run there."""
    return story.next(start, "paused", "discarded") or story.last_word(start.boot)


def _vms(story: Story) -> list[str]:
    return [entry.vm for entry in story.of("booted")]


def _moves_of(story: Story, vm: str) -> list[Entry]:
    return [move for move in story.moves.values() if move.vm == vm]


def _last_checks(story: Story, vm: str) -> list[Entry]:
    """The comparisons of all of a VM's memory after the run's end, in order."""
    checks = sorted(story.of("checked", vm=vm, whole=True), key=lambda check: check.latest)
    return [check for check in checks if before(story.end, check)]


def _lives(story: Story, vm: str) -> bool:
    return bool(_last_checks(story, vm))


def _cause_of_loss(story: Story, vm: str) -> str | None:
    """Which power cut the VM cannot have outlived, if any."""
    last, moves = _starts(story, vm)[-1], _moves_of(story, vm)
    move = moves[-1] if moves else None
    if move and story.arrival(move) is last and not story.next(last, "arrived"):
        if any(boot in story.cuts for boot in move.boots.values()):
            return "in postcopy"
    elif move and (pause := story.next(last, "paused")):
        # A station sees a move only at its next look, so the source's cut may come before that.
        is_unseen = "source" not in move.boots and move.source == last.station
        if is_unseen and last.boot in story.cuts and not before(pause, move.began):
            if not story.next(last, "discarded", "moved"):
                return "in the handover"
        # The destination may have run it, and have had no time to say so.
        if any(boot in story.cuts for boot in move.boots.values()):
            has_loaded = any(not before(e, move.began) for e in story.of("loaded", vm=vm))
            if last.boot in story.cuts or has_loaded:
                return "in the handover"
    elif last.boot in story.cuts and not story.next(last, "discarded"):
        return "with its host"
    return None


def no_vm_runs_twice(story: Story) -> Iterator[str]:
    """The count of resumes travels in the VM's state, so a second run shows without any clock."""
    for vm in _vms(story):
        for runs, count in Counter(entry.runs for entry in story.of("resumed", vm=vm)).items():
            if count > 1:
                yield f"{vm} was resumed {count} times from its pause number {runs}"
        for earlier, later in itertools.pairwise(_starts(story, vm)):
            if before(later, _stop(story, earlier)):
                yield f"{vm} ran in {earlier.boot} and in {later.boot} at once"


def no_guest_reads_a_wrong_byte(story: Story) -> Iterator[str]:
    for vm in {entry.vm for entry in story.of("checked") if entry.wrong}:
        yield f"{vm} has read or holds wrong memory"


def only_a_power_cut_loses_a_vm(story: Story) -> Iterator[str]:
    for vm in _vms(story):
        if not _lives(story, vm) and not _cause_of_loss(story, vm):
            yield f"{vm} is gone, and last ran in {_starts(story, vm)[-1].boot}"
        # Without this, a judge that is run later would pass more.
        if _lives(story, vm) and not before(_last_checks(story, vm)[0], story.closed):
            yield f"{vm} was not compared between the run's end and its close"


def outcomes_say_where_the_vm_is(story: Story) -> Iterator[str]:
    for move in story.moves_before_the_end:
        arrival = story.arrival(move)
        runs_later = any(before(move.began, e) for e in story.of("resumed", vm=move.vm))
        for role, where in endings(move).items():
            is_wrong = {
                "moved": not arrival or not _has_all_memory(story, arrival),
                "stayed": bool(arrival) or (role == "source" and _is_left_paused(story, move)),
                "lost": _lives(story, move.vm)
                or (runs_later and move is not _moves_of(story, move.vm)[-1]),
            }
            if is_wrong[where]:
                yield f"the {role} of {move.id} says that {move.vm} has {where}"


def _has_all_memory(story: Story, arrival: Entry) -> bool:
    return bool(story.next(arrival, "arrived")) or arrival.boot in story.cuts


def _is_left_paused(story: Story, move: Entry) -> bool:
    """Whether the source said "stayed" of a VM that it had paused, and never ran again."""
    began = story.of("began", id=move.id, role="source")
    if not began or move is not _moves_of(story, move.vm)[-1]:
        return False
    pause = story.next(began[0], "paused")
    return bool(pause and not story.next(pause, "resumed"))


def a_host_reboots_only_empty(story: Story) -> Iterator[str]:
    for entry in story.of("granted", "rebooting"):
        arrivals = [e.vm for e in story.of("resumed", boot=entry.boot) if e.at > entry.at]
        if entry.vms or arrivals:
            yield f"{entry.boot} held a grant with {entry.vms + arrivals}"


def few_hosts_are_out(story: Story) -> Iterator[str]:
    (limits,) = story.of("boot", role="fleet-operator")
    racks = {boot.station: boot.rack for boot in story.of("boot", role="fleet-host")}
    grants = story.of("granted")
    for grant in grants:
        out = [
            other.station
            for other in grants
            if other.latest <= grant.latest < story.next_boot(other.boot).earliest
        ]
        per_rack = max(Counter(racks[host] for host in set(out)).values(), default=0)
        if len(set(out)) > limits.per_cell or per_rack > limits.per_rack:
            yield f"{sorted(out)} held grants at once"


def _commands(story: Story, prefix: str) -> list[Entry]:
    return [c for c in story.of("command") if f"{c.line} ".startswith(f"{prefix} ")]


def _in_force(story: Story, prefix: str, undone_by: str) -> Iterator[tuple[Entry, Entry]]:
    """Each order that was confirmed, and the first try to undo it."""
    for order in _commands(story, prefix):
        if order.exit == 0:
            undoings = _commands(story, undone_by) + _commands(story, "accept-intent")
            later = (command for command in undoings if before(order, command))
            yield order, min(later, key=lambda command: command.at, default=NEVER)


def _between(entries: list[Entry], order: Entry, until: Entry, after: float = 0) -> list[Entry]:
    return [entry for entry in entries if before(order, entry, after) and before(entry, until)]


def _moves_between(story: Story, order: Entry, until: Entry) -> list[Entry]:
    starts = _between(story.of("began", role="source"), order, until, _ORDER_LIFE_S)
    return [story.moves[start.id] for start in starts]


def _is_by_hand(story: Story, move: Entry) -> bool:
    orders = story.of("by hand", vm=move.vm, boot=move.boots["source"], to=move.destination)
    (began,) = story.of("began", id=move.id, boot=move.boots["source"])
    return any(abs(began.at - order.at) < 1 for order in orders)


def _new_grants(story: Story, order: Entry, until: Entry, out: list[dict[str, str]]) -> list[str]:
    granted = [host["name"] for host in out if host["state"] == "STATE_REBOOTING"]
    grants = _between(story.of("granted"), order, until)
    return [grant.station for grant in grants if grant.station not in granted]


def a_cordon_holds(story: Story) -> Iterator[str]:
    for host in {boot.station for boot in story.of("boot", role="fleet-host")}:
        for order, until in _in_force(story, f"cordon {host}", f"uncordon {host}"):
            for move in _moves_between(story, order, until):
                arrival = story.arrival(move)
                got_in = arrival is not None and before(arrival, until)
                if move.destination == host and (got_in or not _is_by_hand(story, move)):
                    yield f"{move.vm} was sent to {host}"
            if host in _new_grants(story, order, until, [order.reply]):
                yield f"{host} was granted a reboot"
            for listing in _between(_commands(story, "hosts"), order, until):
                for listed in [] if listing.reply.get("doubts") else listing.reply.get("hosts", []):
                    if listed["name"] == host and not listed.get("cordoned"):
                        yield f"{host} was listed without its cordon"


def a_pause_holds(story: Story) -> Iterator[str]:
    for order, until in _in_force(story, "rollout pause", "rollout resume"):
        if order.reply["rollout"]["state"] != "STATE_PAUSED":
            continue
        moves = _moves_between(story, order, until)
        yield from (f"{move.id} began" for move in moves if not _is_by_hand(story, move))
        granted = _new_grants(story, order, until, order.reply["out"])
        yield from (f"{host} was granted a reboot" for host in granted)
        for status in _between(_statuses(story), order, until):
            if status.reply["rollout"]["state"] != "STATE_PAUSED":
                yield f"the rollout was {status.reply['rollout']['state']}"


def a_drain_succeeds_only_on_an_empty_host(story: Story) -> Iterator[str]:
    for drain in _commands(story, "drain"):
        for vm in _vms(story) if drain.exit == 0 else ():
            for start in _starts(story, vm):
                stays = before(start, drain) and before(drain, _stop(story, start))
                if stays and start.station == drain.line.split()[1]:
                    yield f"{vm} ran there throughout `{drain.line}`"


def _statuses(story: Story) -> list[Entry]:
    statuses = _commands(story, "rollout status")
    return [s for s in statuses if s.reply.get("rollout") and not s.reply.get("doubt")]


def _first_done(story: Story) -> dict[str, Entry]:
    done = (s for s in reversed(_statuses(story)) if s.reply["rollout"]["state"] == "STATE_DONE")
    return {status.reply["rollout"]["plan"]["name"]: status for status in done}


def a_rollout_is_done_only_once_its_hosts_have_rebooted(story: Story) -> Iterator[str]:
    hosts = {boot.station for boot in story.of("boot", role="fleet-host")}
    for name, done in _first_done(story).items():
        start = _commands(story, f"rollout start --detach --name {name}")[0]
        left_out = {host["name"] for host in done.reply["held_up"]}
        for host in hosts - left_out:
            boots = story.of("boot", station=host)
            if not any(not before(boot, start) and not before(done, boot) for boot in boots):
                yield f"{name} was done, and {host} had not booted since its start"


def the_last_rollout_ends(story: Story) -> Iterator[str]:
    last = _statuses(story)[-1].reply if _statuses(story) else {}
    if last.get("rollout", {}).get("state") != "STATE_DONE":
        yield f"its last status is {last}"


def a_loss_in_a_move_is_told(story: Story) -> Iterator[str]:
    """A rollout pauses itself and names the VM, or a drain does."""
    told = [command.error for command in story.of("command")]
    told += [status.reply["rollout"]["paused_because"] for status in _statuses(story)]
    for listing in _commands(story, "hosts"):
        told += [loss["vm"] for host in listing.reply.get("hosts", []) for loss in host["losses"]]
    words = {word.strip(",;:.") for text in set(told) for word in text.split()}
    for vm in _vms(story):
        if not _lives(story, vm) and _cause_of_loss(story, vm) not in (None, "with its host"):
            if vm not in words:
                yield f"{vm} was lost {_cause_of_loss(story, vm)}"


PROMISES: list[judge.Promise] = [
    *judge.OF_AGENTS,
    no_vm_runs_twice,
    no_guest_reads_a_wrong_byte,
    only_a_power_cut_loses_a_vm,
    outcomes_say_where_the_vm_is,
    a_host_reboots_only_empty,
    few_hosts_are_out,
    a_cordon_holds,
    a_pause_holds,
    a_drain_succeeds_only_on_an_empty_host,
    a_rollout_is_done_only_once_its_hosts_have_rebooted,
    the_last_rollout_ends,
    a_loss_in_a_move_is_told,
]


def describe(story: Story) -> Iterator[str]:
    fates = (
        "alive" if _lives(story, vm) else f"lost {_cause_of_loss(story, vm)}" for vm in _vms(story)
    )
    yield f"VMs: {tally(fates)}"
    yield f"comparisons of all of a VM's memory: {len(story.of('checked', whole=True))}"
    yield f"rollouts done: {len(_first_done(story))}, with {len(story.of('granted'))} grants"
    yield f"cuts of a host with a grant: {sum(e.boot in story.cuts for e in story.of('granted'))}"
    orders = (c for c in story.of("command") if c.line not in ("hosts", "rollout status"))
    verbs = ((c.line.split()[c.line.startswith("rollout")], c.exit) for c in orders)
    yield f"commands: {tally(f'{verb} with exit {status}' for verb, status in verbs)}"
