"""The promises that any host's agent has to keep, and how a judge reports."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from typing import Any

from .story import NEVER, Entry, Story, before

Promise = Callable[[Any], Iterator[str]]
_WHERE = {"completed": "moved", "failed": "stayed", "cancelled": "stayed", "lost": "lost"}


def tally(values: Iterable[object]) -> str:
    return ", ".join(f"{count} {value}" for value, count in Counter(values).most_common()) or "none"


def _views(move: Entry) -> dict[str, list[Entry]]:
    """What each host has shown of a move, in order."""
    views = defaultdict(list)
    for entry in move.shown:
        views[entry.station].append(entry)
    return views


def the_record_is_whole(story: Story) -> Iterator[str]:
    if not story.of("end") or not story.of("closed") or not story.moves:
        yield "the operator has not finished, or nothing has moved"
    for boot in story.of("boot"):
        is_last = story.next_boot(boot.boot) is NEVER
        if is_last and story.last_word(boot.boot).latest < story.closed.earliest:
            yield f"{boot.station} was not heard at the end"


def no_program_exits_by_itself(story: Story) -> Iterator[str]:
    for entry in story.of("exit"):
        yield f"{entry.program} exited with {entry.status} in {entry.boot}"


def an_ending_stands(story: Story) -> Iterator[str]:
    """A host may forget one, but never shows another, or the move as under way again."""
    for move in story.moves.values():
        for host, view in _views(move).items():
            first = next((n for n, entry in enumerate(view) if entry.outcome in _WHERE), len(view))
            for entry in view[first:]:
                ending = view[first]
                is_forgotten = entry.outcome == "unknown" and entry.boot != ending.boot
                is_taken_over = (ending.outcome, entry.outcome) == ("lost", "completed")
                if entry.outcome != ending.outcome and not is_forgotten and not is_taken_over:
                    yield f"{host} showed {move.id} as {ending.outcome}, and then {entry.outcome}"
                    break


def no_host_raises_an_alarm(story: Story) -> Iterator[str]:
    for entry in story.of("move"):
        if entry.runs_twice or entry.placed_twice or entry.stale_blocks:
            yield f"{entry.boot} showed {entry}"


def every_move_ends(story: Story) -> Iterator[str]:
    for move in story.moves_before_the_end:
        for host, view in _views(move).items():
            if not view[-1].outcome and story.next_boot(view[-1].boot) is NEVER:
                yield f"{move.id} of {move.vm} stays open on {host}, for {view[-1].waits_for!r}"


def endings(move: Entry) -> dict[str, str]:
    """By role, where each host has last said that the VM is: "moved", "stayed" or "lost"."""
    return {entry.role: _WHERE[entry.outcome] for entry in move.shown if entry.outcome in _WHERE}


OF_AGENTS: list[Promise] = [
    the_record_is_whole,
    no_program_exits_by_itself,
    an_ending_stands,
    no_host_raises_an_alarm,
    every_move_ends,
]


def _phase_at_the_cut(story: Story, move: Entry, shown: Entry) -> str:
    """The VMMs may have got further than the last look at the agent has shown."""
    cut, arrival = story.cuts[shown.boot], story.arrival(move)
    if arrival and not before(cut, arrival):
        return "postcopy"
    for began in story.of("began", id=move.id, role="source"):
        if (pause := story.next(began, "paused")) and not before(cut, pause):
            return "handover"
    return shown.phase


def describe(story: Story) -> Iterator[str]:
    """What the run has covered."""
    boots = story.of("boot")
    roles = {boot.boot: boot.role for boot in boots}
    kernels = {boot.station: boot.kernel for boot in boots if hasattr(boot, "kernel")}
    yield f"kernels: {tally(kernels.values())}"
    yield f"power cuts: {tally(roles[boot] for boot in story.cuts)}"
    yield f"emptied disks: {tally(boot.role for boot in story.of('boot', was_wiped=True))}"
    taken = story.of("boot", has_lost_its_disk=True, was_wiped=False)
    yield f"disks that a cut alone has left empty: {tally(boot.boot for boot in taken)}"
    steps = 0
    for boot in story.boots:
        offsets = [clock.wall - clock.at for clock in story.of("clock", boot=boot)]
        steps += sum(abs(b - a) > 1 for a, b in zip(offsets, offsets[1:]))
    yield f"steps of a wall clock: {steps}"
    moves, hits, forgotten = story.moves.values(), [], 0
    for move in moves:
        for role, boot in move.boots.items():
            last = [entry for entry in move.shown if entry.boot == boot][-1:]
            if boot in story.cuts and last and not last[0].outcome:
                hits.append(f"of a {role} in {_phase_at_the_cut(story, move, last[0])}")
            elif boot in story.cuts and last:
                after = story.next_boot(boot)
                later = [entry for entry in move.shown if entry.boot == after.boot][:1]
                is_kept = later and later[0].outcome == last[0].outcome
                has_looked = story.of("remembered", boot=after.boot)
                forgotten += bool(has_looked) and not is_kept and not after.was_wiped
    yield f"moves: {tally(endings(move).get('source', 'not known there') for move in moves)}"
    yield f"with a postcopy: {sum(any(e.had_postcopy for e in move.shown) for move in moves)}"
    yield f"cuts in a move: {tally(hits)}"
    yield f"endings that a cut has taken from a sound disk: {forgotten}"
    yield f"orders: {tally(o.order + ' refused' * bool(o.refusal) for o in story.of('order'))}"


def breaches(story: Story, promises: list[Promise]) -> list[str]:
    return [f"{promise.__name__}: {how}" for promise in promises for how in promise(story)]
