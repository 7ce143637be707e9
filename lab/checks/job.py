"""A job of the queue, and what became of it."""

import enum
import json
from pathlib import Path
from typing import NamedTuple


class Lane(enum.StrEnum):
    """How a job gets its cores. machine.py says what each means on a given machine."""

    SHARED = "shared"
    OWN = "own"  # For tests that fail if their threads have to wait for a core.
    REALTIME = "realtime"  # For tests that keep realtime threads to certain cores.
    IDLE = "idle"  # For work that no clock judges.


class Cost(NamedTuple):
    seconds: float
    cores: float  # How many it keeps busy, on average.


class Job(NamedTuple):
    """`{folder}` in its command stands for a folder of its own, which gets its `files`."""

    name: str
    command: list[str]
    repeat: str  # What a person types to run it again.
    cost: Cost
    lane: Lane = Lane.SHARED
    variables: dict[str, str] = {}
    files: dict[str, str] = {}
    needs: tuple[str, ...] = ()  # Jobs that must have passed.
    after: tuple[str, ...] = ()  # Jobs that must have ended, if they are in the queue.
    tests: tuple[str, ...] = ()  # The system tests that it must report on.
    forbidden: str = ""  # It fails if its output has this text.
    compiles: bool = False  # It takes all the cores that it can get, and needs no root.
    is_favoured: bool = False  # In the idle lane, its threads go before those of the others.
    width: int = (
        1  # In the idle lane, its seats: one for each thread. A compiler gets all by default.
    )


class Result(NamedTuple):
    passed: bool
    began: float
    seconds: float
    cpu_seconds: float
    steal: float  # The share of all cores' time that the machine's host took meanwhile.
    strays: list[str]  # Processes that outlived it, and were killed.
    repeats: list[str]  # The commands that repeat what failed.


class Verdict(NamedTuple):
    """Of one system test. `outcome` is pytest's word, such as "passed" or "xfailed"."""

    test: str
    outcome: str
    seconds: float
    repeat: str


def read_result(folder: Path) -> Result | None:
    file = folder / "result.json"
    return Result(*json.loads(file.read_text())) if file.exists() else None


def read_verdicts(folder: Path) -> list[Verdict]:
    file = folder / "verdicts.jsonl"
    lines = file.read_text().splitlines() if file.exists() else []
    return [Verdict(*json.loads(line)) for line in lines]
