"""How the lanes divide a machine's cores. See journal/decisions/one-queue.md."""

import math
import os
from typing import NamedTuple

from .job import Job, Lane

# On fewer, the lanes would leave each other too little.
_LEAST_CORES_FOR_LANES = 24
# A job of the own lane keeps about half a core busy, and has three.
_CORES_FOR_AN_OWN_JOB = 3
_IDLE_JOBS_AT_ONCE = 8
# In the shared lane, a job takes seats for the cores that it keeps busy.
_SEATS_PER_CORE = 4
_MOST_CORES_OF_A_JOB = 4
# Tests work in bursts, so a part of the cores is left to the idle lane.
_BUSY_SHARE = 0.5
_GIB_PER_JOB = 3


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
        return shared | {Lane.OWN: own, Lane.IDLE: _IDLE_JOBS_AT_ONCE} if self.has_lanes else shared

    def awaited_by(self, job: Job, jobs: list[Job]) -> list[str]:
        """The own lane goes last. Even idle work on other cores can hold its threads up."""
        is_last = self.has_lanes and job.lane == Lane.OWN
        return [*job.after, *(other.name for other in jobs if is_last and other.lane != Lane.OWN)]

    def seats_of(self, job: Job) -> tuple[Lane, int]:
        most = min(_MOST_CORES_OF_A_JOB * _SEATS_PER_CORE, self.seats()[Lane.SHARED])
        if job.lane != Lane.SHARED:
            return (job.lane, 1) if self.has_lanes else (Lane.SHARED, most)
        seats = math.ceil(job.cost.cores * _SEATS_PER_CORE - 0.5)
        return job.lane, min(max(seats, self._least_seats()), most)

    def prefix(self, job: Job) -> list[str]:
        """The command that gives a job its priority."""
        if not self.has_lanes or job.lane != Lane.IDLE:
            return []
        return ["nice", "-n", "19"] if job.is_favoured else ["chrt", "--idle", "0"]

    def _least_seats(self) -> int:
        return _SEATS_PER_CORE // 2 if self.has_lanes else _SEATS_PER_CORE
