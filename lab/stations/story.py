"""Puts the records of all stations in order, without their wall clocks.

Each entry gets `station`, `boot`, and the `earliest` and `latest` moment at which it can have
happened, by the recorder's monotonic clock. One entry is *before* another only if that is certain.
"""

import bisect
import functools
import math
import operator
from collections import defaultdict
from pathlib import Path
from types import SimpleNamespace as Entry
from typing import Any

from .record import read

# How far the rates of two monotonic clocks may differ. NTP slews by up to 500 ppm.
_DRIFT = 1e-3
NEVER = Entry(earliest=math.inf, latest=math.inf)

Records = dict[str, list[dict[str, Any]]]


def load(folder: Path) -> Records:
    """The entries of each boot, by "STATION.BOOT"."""
    return {file.stem: read(file) for file in sorted(folder.glob("*.jsonl"))}


def before(first: Entry, second: Entry, by: float = 0) -> bool:
    if by == 0 and getattr(first, "boot", 0) == getattr(second, "boot", 1):
        return bool(first.at < second.since)
    return bool(first.latest + by < second.earliest)


def _date(entries: list[Entry]) -> None:
    clocks = [entry for entry in entries if entry.event == "clock"]
    times = [clock.at for clock in clocks]

    def near(at: float) -> list[Entry]:
        place = bisect.bisect(times, at)
        return clocks[max(0, place - 10) : place + 10]

    for entry in entries:
        since, at = entry.since, entry.at
        early = (c.recorder + since - c.at - _DRIFT * abs(since - c.at) for c in near(since))
        late = (c.recorder + at - c.since + _DRIFT * abs(at - c.since) for c in near(at))
        entry.earliest, entry.latest = max(early, default=-math.inf), min(late, default=math.inf)


class Story:
    def __init__(self, records: Records) -> None:
        self.boots: dict[str, list[Entry]] = {}
        self._by_event = defaultdict(list)
        for boot, lines in sorted(records.items()):
            station = boot.split(".")[0]
            entries = [
                Entry(**{"since": line["at"], **line}, station=station, boot=boot) for line in lines
            ]
            _date(entries)
            if entries:
                self.boots[boot] = entries
            for entry in entries:
                self._by_event[entry.event].append(entry)
        self.end = (self.of("end") or [NEVER])[-1]
        self.closed = (self.of("closed") or [NEVER])[-1]

    def of(self, *events: str, **fields: object) -> list[Entry]:
        """Those entries. A boot's entries of one event are in the order of their noting."""
        entries = (entry for event in events for entry in self._by_event[event])
        return [entry for entry in entries if fields.items() <= vars(entry).items()]

    def next_boot(self, boot: str) -> Entry:
        station = boot.split(".")[0]
        return next((e for e in self.of("boot", station=station) if e.boot > boot), NEVER)

    @functools.cached_property
    def cuts(self) -> dict[str, Entry]:
        """The last entry of each boot that a power cut has ended."""
        orderly = {entry.boot for entry in self.of("shutdown")}
        return {
            boot: max(entries, key=lambda entry: entry.at)
            for boot, entries in self.boots.items()
            if boot not in orderly and self.next_boot(boot) is not NEVER
        }

    def last_word(self, boot: str) -> Entry:
        return max(self.boots[boot], key=lambda entry: entry.at)

    @functools.cached_property
    def moves(self) -> dict[str, Entry]:
        """By id, in the order of their starts. Each has `vm`, `source`, `destination`, the entry
        `began`, all `shown` of it, and the `boots` that took part, by role."""
        shown = defaultdict(list)
        for entry in self.of("move"):
            shown[entry.id].append(entry)
        moves: dict[str, Entry] = {}
        for began in sorted(self.of("began"), key=lambda entry: entry.latest):
            if began.id not in moves:
                own = [entry for entry in shown[began.id] if entry.station == began.station]
                hosts = [began.station, own[-1].peer if own else ""]
                source, destination = hosts if began.role == "source" else reversed(hosts)
                where = dict(source=source, destination=destination, shown=shown[began.id])
                moves[began.id] = Entry(id=began.id, vm=began.vm, began=began, boots={}, **where)
            moves[began.id].boots.setdefault(began.role, began.boot)
        return moves

    @property
    def moves_before_the_end(self) -> list[Entry]:
        """The record may stop in the middle of a later one."""
        return [move for move in self.moves.values() if not before(self.end, move.began)]

    def next(self, entry: Entry, *events: str) -> Entry | None:
        """The first of those events of the entry's VM from then on, in the same boot."""
        later = (e for e in self.of(*events, vm=entry.vm, boot=entry.boot) if e.at >= entry.at)
        return min(later, key=operator.attrgetter("at"), default=None)

    def arrival(self, move: Entry) -> Entry | None:
        """The resume at a move's destination, if there was one."""
        for began in self.of("began", id=move.id, role="destination"):
            others = self.of("began", "booted", vm=move.vm, boot=began.boot)
            until = min((other.at for other in others if other.at > began.at), default=math.inf)
            resume = self.next(began, "resumed")
            if resume is not None and resume.at < until:
                return resume
        return None
