"""What test_bench.py shares with other tests."""

import json
import sys

import pytest
from conftest import PATIENT_AGENT
from rig.process import Process
from support import ROOT

LAB = ROOT / "lab"


@pytest.fixture
def bench(tmp_path):
    """Starts the runner on a scenario. Its output goes to its log, and its report beside that."""
    runners = []

    def start(*flags, **scenario):
        (tmp_path / "scenario.json").write_text(json.dumps({"seed": 1, **scenario}))
        settings = [f"--set={key}={json.dumps(value)}" for key, value in PATIENT_AGENT.items()]
        arguments = [tmp_path / "scenario.json", "--report", tmp_path / "report.json", *settings]
        command = [sys.executable, "-m", "bench", *arguments, "--keep-logs", tmp_path, *flags]
        runners.append(Process(command, tmp_path / "runner.log", cwd=LAB))
        return runners[-1]

    yield start
    for runner in runners:
        runner.kill()
    for log in tmp_path.glob("*.log"):
        print(f"--- {log.name}\n{log.read_text()}")


def report_of(runner):
    return json.loads(runner.log.with_name("report.json").read_text())
