"""A short recorded history of the agents."""

import subprocess
import sys

import pytest

pytestmark = pytest.mark.heavy


def history(folder, *words):
    command = [sys.executable, "-m", "histories.agents", "--jobs=1", f"--keep={folder}", *words]
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    if "cannot give enough pages" in done.stdout:
        pytest.skip("this machine has too few huge pages")
    assert done.returncode == 0 and "second boots refused" in done.stdout, done.stdout


def test_second_boots_storage_that_fails_and_power_offs_break_no_promise(tmp_path):
    """Only the faults of that shape are drawn. Chaos mixes them with the others."""
    settings = "--set=harm=0", "--set=realtime_cores=0", "--set=vms=3"
    history(tmp_path, "--shape=supervised", "--seed=2", "--episodes=1", "--seconds=6", *settings)
