"""What a run of the queue has found, and where its time went."""

import collections
import re
from collections.abc import Iterator
from pathlib import Path

from .job import Cost, Job, read_result, read_verdicts


class Report:
    def __init__(self, jobs: list[Job], folder: Path) -> None:
        self._jobs, self._folder = jobs, folder
        self._ran = [(job, result) for job in jobs if (result := read_result(folder / job.name))]
        self._origin = min((result.began for _, result in self._ran), default=0)

    def write_times(self) -> Path:
        rows = ["job\tlane\tbegan\tseconds\tcpu_seconds\tsteal\tpassed"]
        for job, result in sorted(self._ran, key=lambda pair: pair[1].began):
            times = (result.began - self._origin, result.seconds, result.cpu_seconds)
            rows.append("\t".join([job.name, job.lane, *map("{:.1f}".format, times)]))
            rows[-1] += f"\t{result.steal:.0%}\t{result.passed}"
        (file := self._folder / "times.tsv").write_text("\n".join(rows) + "\n")
        return file

    def times(self) -> Iterator[str]:
        stages = collections.defaultdict(list)
        for job, result in self._ran:
            stages["/".join(job.name.split("/")[:2]), job.lane].append(result)
        yield f"{'':28} {'lane':6} {'jobs':>5} {'from':>6} {'to':>6} {'seconds':>8} {'of CPU':>8}"
        for (stage, lane), results in sorted(stages.items()):
            first = min(result.began for result in results) - self._origin
            last = max(result.began + result.seconds for result in results) - self._origin
            seconds = sum(result.seconds for result in results)
            cpu = sum(result.cpu_seconds for result in results)
            figures = f"{len(results):5} {first:6.0f} {last:6.0f} {seconds:8.0f} {cpu:8.0f}"
            yield f"{stage:28} {lane:6} {figures}"

    def findings(self) -> Iterator[str]:
        for job, result in self._ran:
            if result.strays:
                yield f"Killed what outlived {job.name}: {' '.join(result.strays)}"
        for job, result in self._ran:
            if not result.passed:
                yield f"FAILED {job.name}; see {self._folder / job.name / 'log'}"
                yield from (f"  {command}" for command in result.repeats)

    def totals(self) -> str:
        """Counts each system test, and each other job as one."""
        counts: collections.Counter[str] = collections.Counter()
        for job in self._jobs:
            result = read_result(self._folder / job.name)
            outcomes = [verdict.outcome for verdict in read_verdicts(self._folder / job.name)]
            counts.update(outcomes)
            if not result:
                counts["not run"] += len(job.tests) or 1
            elif not result.passed and "failed" not in outcomes:
                counts["failed"] += 1
            elif not outcomes:
                counts["passed"] += 1
        words = ("failed", "passed", "skipped", "xfailed", "xpassed", "not run")
        return ", ".join(f"{counts[word]} {word}" for word in words if counts[word])

    def costs(self) -> Iterator[tuple[str, Cost]]:
        """A system test is as busy as its job was."""
        for job, result in self._ran:
            parts = re.fullmatch(r"([^/]+/)((?:soak|system|unit)/.*)", job.name)
            if not parts or not result.passed:
                continue
            build, cores = parts[1].removeprefix("release/"), result.cpu_seconds / result.seconds
            for verdict in read_verdicts(self._folder / job.name):
                yield build + verdict.test, Cost(verdict.seconds, cores)
            if not job.tests:
                name = re.sub(r"^(soak/.*)-\d+$", r"\1", parts[2])
                yield build + name, Cost(result.seconds, cores)
