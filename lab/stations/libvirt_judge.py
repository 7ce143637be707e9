"""One function for each promise that `virsh migrate` has to keep. Each yields its breaches."""

import itertools
from collections import Counter
from collections.abc import Iterator

from . import judge
from .judge import endings, tally
from .story import Entry, Story, before


def _starts(story: Story) -> list[Entry]:
    return sorted(story.of("booted", "resumed"), key=lambda entry: entry.latest)


def _qemu(entry: Entry) -> str:
    return f"QEMU {entry.qemu} of {entry.boot}"


def _has_run_until(story: Story, start: Entry) -> Entry:
    """A QEMU that dies as it runs leaves no line, so nothing is then sure but its start."""
    pauses = story.of("paused", boot=start.boot, qemu=start.qemu)
    return next((pause for pause in pauses if pause.at > start.at), start)


def the_domain_never_runs_twice(story: Story) -> Iterator[str]:
    starts = _starts(story)
    for start in starts:
        until = _has_run_until(story, start)
        again = [later for later in starts if _qemu(later) == _qemu(start)][-1]
        for other in (other for other in starts if _qemu(other) != _qemu(start)):
            if before(start, other) and (before(other, until) or before(other, again)):
                yield f"{_qemu(start)} ran it while or after {_qemu(other)} did"


def no_confirmed_write_is_lost(story: Story) -> Iterator[str]:
    """A write that got no answer may count at any later time, but only once."""
    values: Counter[int] = Counter()
    unanswered: Counter[int] = Counter()
    for entry in sorted(story.of("written", "unanswered"), key=lambda entry: entry.at):
        if entry.event == "unanswered":
            unanswered[entry.row] += 1
            continue
        surplus = entry.values[0] - values[entry.row] - 1 if len(entry.values) == 1 else -1
        if not 0 <= surplus <= unanswered[entry.row]:
            yield f"row {entry.row} was {values[entry.row]}, and then one more was {entry.values}"
        unanswered[entry.row] -= min(max(surplus, 0), unanswered[entry.row])
        values[entry.row] = sum(entry.values)
    if not values or not story.of("rows"):
        yield "nothing was written, or the database did not answer in the end"
    for last in story.of("rows"):
        stored = dict(last.rows)
        for row in stored.keys() | values.keys():
            if not 0 <= stored.get(row, 0) - values[row] <= unanswered[row]:
                yield f"row {row} was {values[row]}, and in the end {stored.get(row, 0)}"


def the_database_reports_no_error(story: Story) -> Iterator[str]:
    yield from (entry.error for entry in story.of("unanswered", is_refusal=True))


def _cause_of_boot(story: Story, last: Entry, boot: Entry) -> str | None:
    """Which power cut the run that began with `last` cannot have outlived, if any."""

    def was_cut(name: str) -> bool:
        return name in story.cuts and not before(boot, story.cuts[name])

    moves = [move for move in story.moves.values() if before(move.began, boot)]
    for move in moves[-1:]:
        is_arrival = story.arrival(move) is last
        is_whole = endings(move).get("destination") == "moved"
        was_cut_in_it = any(map(was_cut, move.boots.values()))
        if is_arrival and was_cut_in_it and not is_whole:
            return "in postcopy"
        is_paused = move.boots.get("source") == last.boot and _has_run_until(story, last) != last
        if is_paused and was_cut_in_it and not is_arrival:
            return "in the handover"
    return "with its host" if was_cut(last.boot) else None


def _reboots(story: Story) -> Iterator[tuple[Entry, str | None]]:
    for last, start in itertools.pairwise(_starts(story)):
        if start.event == "booted":
            yield last, _cause_of_boot(story, last, start)


def only_a_power_cut_loses_the_domain(story: Story) -> Iterator[str]:
    yield from (f"it ended in {_qemu(last)}" for last, cause in _reboots(story) if not cause)


def virsh_succeeds_only_if_the_domain_has_moved(story: Story) -> Iterator[str]:
    for move in story.of("virsh migrate", exit=0):
        starts = story.of("resumed", station=move.destination)
        if all(before(start, move) or before(move, start) for start in starts):
            yield f"it did not run on {move.destination} during {move}"


def outcomes_say_where_the_domain_is(story: Story) -> Iterator[str]:
    lost_in = [last for last, _ in _reboots(story)]
    for move in story.moves.values():
        arrival = story.arrival(move)
        earlier = [start for start in _starts(story) if before(start, move.began)]
        for role, where in endings(move).items():
            is_right = {
                "moved": bool(arrival),
                "stayed": not arrival,
                "lost": any(last in lost_in for last in [arrival, *earlier[-1:]]),
            }
            if not is_right[where]:
                yield f"the {role} of {move.id} says that the domain has {where}"


def pageferry_moves_it(story: Story) -> Iterator[str]:
    yield from (f"QEMU itself made {entry.id}" for entry in story.of("move", mover="qemu"))


def one_host_runs_it_in_the_end(story: Story) -> Iterator[str]:
    for end in story.of("end"):
        states = [state.split()[0] for state in end.states.values() if state]
        if states != ["running"] or [m.exit for m in story.of("virsh migrate")[-1:]] != [0]:
            yield f"its states are {end.states}, or its last move has failed"


PROMISES: list[judge.Promise] = [
    *judge.OF_AGENTS,
    the_domain_never_runs_twice,
    no_confirmed_write_is_lost,
    the_database_reports_no_error,
    only_a_power_cut_loses_the_domain,
    virsh_succeeds_only_if_the_domain_has_moved,
    outcomes_say_where_the_domain_is,
    pageferry_moves_it,
    one_host_runs_it_in_the_end,
]


def describe(story: Story) -> Iterator[str]:
    yield f"virsh migrate: {tally(f'with exit {move.exit}' for move in story.of('virsh migrate'))}"
    yield f"writes: {tally(entry.event for entry in story.of('written', 'unanswered'))}"
    yield f"boots of the domain: {tally(f'after a cut {cause}' for _, cause in _reboots(story))}"
    yield f"repairs: {tally(r.what + ' refused' * bool(r.refusal) for r in story.of('repair'))}"
