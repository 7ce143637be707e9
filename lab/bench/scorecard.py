"""One page on the runs of many scenarios: what was met, missed and void, and the figures."""

import re
import statistics
from collections import Counter

from . import explanations, limits
from .batch import counted, is_given_up, standing
from .tables import number, table

# A p99 alone misleads: of twenty faults it is the slowest, of none it is 0, and a move can trade
# faults for a pause. So it is never shown without the next three.
_P99 = "faults.p99_ms"
_COLUMNS = {
    _P99: "fault p99 ms",
    "faults.count": "faults",
    "late_s": "late s",
    "blackout_ms": "blackout ms",
    "faults.max_ms": "slowest ms",
    "postcopy_s": "postcopy s",
    "total_s": "total s",
}
_LEGEND = (
    "A scenario is met only if each of its runs that was not void met every must. Figures are of"
    " those runs: the median, and in brackets the worst, which for a count of faults is the least."
    " A row with a star has only void runs, so its figures prove nothing."
)


def verdict(runs, wanted):
    standings = set(map(standing, runs))
    for bad in ("failed", "missed"):
        if bad in standings:
            return bad
    if counted(runs) >= wanted:
        return "met"
    return "not shown" if is_given_up(runs) else "unfinished"


def _cell(vms, field):
    if field.startswith("faults.") and field.endswith("_ms"):
        vms = [vm for vm in vms if vm["faults"]["count"]]
    values = [limits.look_up(vm, field) for vm in vms]
    if not values:
        return "-"
    worst = min(values) if field == "faults.count" else max(values)
    return number(statistics.median(values)) + f" ({number(worst)})" * (len(values) > 1)


def _rows(name, runs, wanted):
    """One for each VM."""
    standings = Counter(map(standing, runs))
    counts = "/".join(str(standings[word]) for word in ("met", "missed", "void"))
    counts += f", {standings['failed']} failed" * bool(standings["failed"])
    right = [run for run in runs if not run["problems"]]
    timed = [run for run in right if not run["void"]]
    star = " *" if right and not timed else ""
    for index, vms in enumerate(list(zip(*(run["vms"] for run in timed or right))) or [[]]):
        lead = [f"{name}, vm{index}{star}", "", ""]
        if index == 0:
            lead = [name + star, verdict(runs, wanted), counts]
        yield [*lead, *(_cell(vms, field) for field in _COLUMNS)]


def _beside_p99(vm):
    return (
        f"of {vm['faults']['count']} faults, late {number(vm['late_s'])} s, "
        f"blackout {number(vm['blackout_ms'])} ms"
    )


def _miss(run, missed):
    words = f"{missed['field']} was {number(missed['value'])}, not {missed['limit']}"
    if p99 := re.fullmatch(rf"(vms\[\d+\])\.{_P99}", missed["field"]):
        words += f" ({_beside_p99(limits.look_up(run, p99[1]))})"
    return words


def _notes(runs):
    """A line for each run that did not simply meet its musts."""
    for count, run in enumerate(runs, 1):
        notes = [f"FAILED: {' '.join(problem.split())}" for problem in run["problems"]]
        if reasons := run.get("disqualified"):
            notes.append(f"no limit counts as met: {', '.join(reasons)}")
        else:
            notes += [_miss(run, missed) for missed in limits.missed_musts(run)]
        if run["void"]:
            notes.append(f"void: {run['void']}")
            notes += (
                f"{vm['name']} had a p99 of {number(vm['faults']['p99_ms'])} ms {_beside_p99(vm)}"
                for vm in run["vms"]
            )
        if notes:
            yield f"- {run['scenario']}, run {count}, seed {run['seed']}: {'; '.join(notes)}."
        yield from (f"  - {line}" for line in explanations.lines(run))


def _heading(runs, verdicts):
    def distinct(values):
        return " and ".join(dict.fromkeys(map(str, values))) or "none"

    def tally(words):
        return (
            ", ".join(f"{count} {word}" for word, count in Counter(words).most_common()) or "none"
        )

    yield f"Commit {distinct(run['commit'] for run in runs)},"
    yield f"on {distinct(run['machine']['cores'] for run in runs if run['vms'])} cores."
    if settings := [f"{key}={value}" for run in runs for key, value in run["settings"].items()]:
        yield f"Not on the defaults, but with {distinct(settings)}."
    yield f"Scenarios: {tally(verdicts)}. Runs: {tally(map(standing, runs))}."


def lines(record, markdown=False):
    """`record` is the content of the report of `./dev bench all`."""
    rows = [["scenario", "verdict", "met/missed/void", *_COLUMNS.values()]]
    verdicts, notes = [], []
    for name, wanted in sorted(record["runs_wanted"].items()):
        runs = [run for run in record["runs"] if run["scenario"] == name]
        verdicts.append(verdict(runs, wanted))
        rows += _rows(name, runs, wanted)
        notes += _notes(runs)
    heading = " ".join(_heading(record["runs"], verdicts))
    return [heading, _LEGEND, "", *table(rows, markdown), *[""] * bool(notes), *notes]
