"""Has pytest list the system tests for the queue, or run just those of one job."""

import json
import os
import shlex
import sys
from pathlib import Path

import pytest

from .job import Verdict


def pytest_addoption(parser: pytest.Parser) -> None:
    parser.addoption("--list-to", type=Path, help="with --collect-only, a file for the list")
    parser.addoption("--job", type=Path, help="the folder of the job to run")


def pytest_configure(config: pytest.Config) -> None:
    if file := config.getoption("--list-to"):
        config.pluginmanager.register(_Lister(file))
    if folder := config.getoption("--job"):
        config.pluginmanager.register(_Performer(folder))


class _Lister:
    def __init__(self, file: Path) -> None:
        self._file = file
        self._broken: list[str] = []

    def pytest_collectreport(self, report: pytest.CollectReport) -> None:
        if not report.passed:
            self._broken.append(report.nodeid)

    def pytest_collection_finish(self, session: pytest.Session) -> None:
        def traits(item: pytest.Item) -> list[str]:
            return [
                *(mark.name for mark in item.iter_markers()),
                *getattr(item, "fixturenames", []),
            ]

        tests = {item.nodeid: traits(item) for item in session.items}
        self._file.write_text(json.dumps(dict(tests=tests, broken=self._broken)))


class _Performer:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._reports: list[pytest.TestReport] = []
        self._exit_code: int | None = None

    def pytest_collection_modifyitems(self, items: list[pytest.Item]) -> None:
        if wanted := json.loads((self._folder / "tests.json").read_text()):
            items[:] = {item.nodeid: item for item in items if item.nodeid in wanted}.values()

    def pytest_runtest_logreport(self, report: pytest.TestReport) -> None:
        self._reports.append(report)

    def pytest_runtest_logfinish(self, nodeid: str) -> None:
        reports, self._reports = self._reports, []
        outcomes = {report.outcome for report in reports}
        outcome = next(word for word in ("failed", "skipped", "passed") if word in outcomes)
        if outcome != "failed" and any(hasattr(report, "wasxfail") for report in reports):
            outcome = "xfailed" if outcome == "skipped" else "xpassed"
        repeat = f"{os.environ['PAGEFERRY_REPEAT']} {shlex.quote(nodeid)}"
        verdict = Verdict(nodeid, outcome, sum(report.duration for report in reports), repeat)
        with (self._folder / "verdicts.jsonl").open("a") as file:
            print(json.dumps(verdict), file=file)

    def pytest_sessionfinish(self, exitstatus: int) -> None:
        # A file may be skipped as a whole. The job itself checks that its tests have run.
        self._exit_code = 0 if exitstatus == pytest.ExitCode.NO_TESTS_COLLECTED else exitstatus

    @pytest.hookimpl(trylast=True)
    def pytest_unconfigure(self) -> None:
        """Python would wait for ever for a thread that a failed test has left behind."""
        sys.stdout.flush()
        if self._exit_code is not None:
            os._exit(self._exit_code)
