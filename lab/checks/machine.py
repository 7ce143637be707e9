"""How the lanes divide a machine's cores. See journal/decisions/one-queue.md."""

import math
import os
from typing import NamedTuple

from .job import Job, Lane

# An agent with fewer than eight cores goes without realtime threads, and so is another program.
_OWN_CORES = 8
# With fewer, benchmarks set no cores aside for the link, and their tests are skipped.
_LEAST_SHARED_CORES = 16
_JOBS_AT_ONCE = {Lane.OWN: 4, Lane.IDLE: 8}
# In the shared lane, a job takes seats for the cores that it keeps busy.
_SEATS_PER_CORE = 4
_MOST_CORES_OF_A_JOB = 4
# Tests work in bursts, so a part of the shared cores is left to the idle lane.
_BUSY_SHARE = 0.75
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
        return len(self.cores) >= _OWN_CORES + _LEAST_SHARED_CORES

    def seats(self) -> dict[Lane, int]:
        cores = len(self._cores_of(Lane.SHARED)) * (_BUSY_SHARE if self.has_lanes else 1)
        by_memory = max(1, self.gib // _GIB_PER_JOB) * self._least_seats()
        shared = {Lane.SHARED: min(int(cores * _SEATS_PER_CORE), by_memory)}
        return shared | _JOBS_AT_ONCE if self.has_lanes else shared

    def seats_of(self, job: Job) -> tuple[Lane, int]:
        most = min(_MOST_CORES_OF_A_JOB * _SEATS_PER_CORE, self.seats()[Lane.SHARED])
        if job.lane != Lane.SHARED:
            return (job.lane, 1) if self.has_lanes else (Lane.SHARED, most)
        seats = math.ceil(job.cost.cores * _SEATS_PER_CORE - 0.5)
        return job.lane, min(max(seats, self._least_seats()), most)

    def prefix(self, job: Job) -> list[str]:
        """The command that puts a job on its cores."""
        if not self.has_lanes:
            return []
        if job.lane == Lane.IDLE and not job.is_favoured:
            return ["chrt", "--idle", "0"]
        # A thread that is only nice can keep a test waiting, so it stays on the shared cores.
        nice = ["nice", "-n", "19"] if job.lane == Lane.IDLE else []
        return [*nice, "taskset", "-c", ",".join(map(str, self._cores_of(job.lane)))]

    def _least_seats(self) -> int:
        return _SEATS_PER_CORE // 2 if self.has_lanes else _SEATS_PER_CORE

    def _cores_of(self, lane: Lane) -> list[int]:
        if not self.has_lanes:
            return self.cores
        return self.cores[-_OWN_CORES:] if lane == Lane.OWN else self.cores[:-_OWN_CORES]
