"""How the lanes divide a machine's cores. See journal/decisions/one-queue.md."""

import math
import os
import re
from typing import NamedTuple

from .job import Job, Lane

# On fewer, the lanes would leave each other too little.
_LEAST_CORES_FOR_LANES = 24
# A job of the own lane keeps about half a core busy, and has three.
_CORES_FOR_AN_OWN_JOB = 3
_CORES_FOR_A_REALTIME_JOB = 8
# In the shared lane, a job takes seats for the cores that it keeps busy.
_SEATS_PER_CORE = 4
# What a job of another lane counts as, on a machine without lanes.
_CORES_OF_ANOTHER_JOB = 4
# Tests work in bursts, so a part of the cores is left to the idle lane.
_BUSY_SHARE = 0.5
_GIB_PER_JOB = 3
# Even idle work on other cores can hold up the threads of a test that needs its own.
_GOES_AFTER = {Lane.REALTIME: {Lane.SHARED}, Lane.OWN: {Lane.SHARED, Lane.IDLE, Lane.REALTIME}}


def realtime_cores() -> list[int]:
    """The cores on which no other job of the queue pins realtime threads."""
    seat = re.match(r"id:(\d+)", os.getenv("CTEST_RESOURCE_GROUP_0_REALTIME", ""))
    cores = sorted(os.sched_getaffinity(0))
    end = len(cores) - _CORES_FOR_A_REALTIME_JOB * (int(seat[1]) if seat else 0)
    return cores[:end][-_CORES_FOR_A_REALTIME_JOB:]


class Machine(NamedTuple):
    cores: list[int]
    gib: int

    @staticmethod
    def this_one(memory_bytes: int) -> "Machine":
        return Machine(sorted(os.sched_getaffinity(0)), memory_bytes >> 30)

    @property
    def has_lanes(self) -> bool:
        """A smaller machine has only the shared lane, where the others' jobs take more seats."""
        return len(self.cores) >= _LEAST_CORES_FOR_LANES

    def seats(self) -> dict[Lane, int]:
        cores = len(self.cores) * (_BUSY_SHARE if self.has_lanes else 1)
        by_memory = max(1, self.gib // _GIB_PER_JOB) * self._least_seats()
        shared = {Lane.SHARED: min(int(cores * _SEATS_PER_CORE), by_memory)}
        own = min(len(self.cores) // _CORES_FOR_AN_OWN_JOB, max(1, self.gib // _GIB_PER_JOB))
        # The rest of those tests' processes need cores too.
        realtime = min(len(self.cores) // _CORES_FOR_A_REALTIME_JOB - 1, own)
        others = {Lane.OWN: own, Lane.REALTIME: realtime, Lane.IDLE: len(self.cores)}
        return shared | others if self.has_lanes else shared

    def awaited_by(self, job: Job, jobs: list[Job]) -> list[str]:
        lanes = _GOES_AFTER.get(job.lane, set()) if self.has_lanes else set()
        return [*job.after, *(other.name for other in jobs if other.lane in lanes)]

    def seats_of(self, job: Job) -> tuple[Lane, int]:
        lane = job.lane if self.has_lanes else Lane.SHARED
        most = self.seats()[lane]
        if lane != job.lane:
            seats = most if job.lane == Lane.REALTIME else _CORES_OF_ANOTHER_JOB * _SEATS_PER_CORE
        elif lane == Lane.SHARED:
            seats = max(math.ceil(job.cost.cores * _SEATS_PER_CORE - 0.5), self._least_seats())
        elif lane == Lane.IDLE:
            seats = most if job.compiles and job.width == 1 else job.width
        else:
            seats = max(1, round(job.cost.cores)) if lane == Lane.OWN else 1
        return lane, min(seats, most)

    def prefix(self, job: Job) -> list[str]:
        """The command that gives a job its priority."""
        if not self.has_lanes or job.lane != Lane.IDLE:
            return []
        return ["nice", "-n", "19"] if job.is_favoured else ["chrt", "--idle", "0"]

    def _least_seats(self) -> int:
        return _SEATS_PER_CORE // 2 if self.has_lanes else _SEATS_PER_CORE
