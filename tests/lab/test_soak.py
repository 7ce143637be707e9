"""./dev soak"""

import os
import re
import subprocess
import sys

import pytest
import soak
from rig import PROGRAMS


def test_every_family_of_the_simulator_has_a_sample_and_so_is_soaked():
    usage = subprocess.check_output([PROGRAMS / "pageferry-sim", "--help"], text=True)
    families = re.split(r",\s+|\s+or\s+", re.search("What the seeds draw: (.*)", usage)[1])
    assert set(families) == {kind for kind, seeds in soak.fixed_seeds("sim") if len(seeds) > 1}


@pytest.mark.heavy
def test_a_planted_bug_fails_the_soak_and_what_it_prints_replays_it(tmp_path, monkeypatch):
    planted = PROGRAMS / "pageferry-sim-planted"
    monkeypatch.setenv("PLANTED_BUG", "unpaced_bulk")
    (tmp_path / "pageferry-sim").symlink_to(planted)
    command = [sys.executable, "-m", "soak", "sim-mishaps", "--seed=1", "--keep", tmp_path]
    variables = os.environ | {"PAGEFERRY_BIN": str(tmp_path)}
    done = subprocess.run(
        command, stdout=subprocess.PIPE, text=True, env=variables, cwd=soak.ROOT / "lab"
    )
    assert done.returncode == 1, done.stdout
    words = re.search(r"To replay: .*/dev sim (.*)", done.stdout)[1].split()
    replay = subprocess.run([planted, *words], stdout=subprocess.PIPE, text=True)
    assert re.search(r"seed \d+ breaks .*", replay.stdout)[0] in done.stdout


def test_the_simulators_seeds_change_only_with_what_it_is_built_from(tmp_path):
    def seed_after_adding(name):
        (file := tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        file.write_text("1")
        return soak.seed_of_sources("", tmp_path, of_simulator=True)

    first = seed_after_adding("src/core/a.cc")
    others = "src/agent/a.cc", "src/core/a_test.cc", "lab/rig/a.py"
    assert {seed_after_adding(name) for name in others} == {first}
    assert len({first, seed_after_adding("src/driver/a.h"), seed_after_adding("lab/sim/a.cc")}) == 3


def test_the_seeds_of_ci_change_with_the_code_and_not_with_its_folder_or_documents(tmp_path):
    def seed(folder, code, notes="", sanitize=""):
        (source := tmp_path / folder / "src").mkdir(parents=True, exist_ok=True)
        (source / "a.cc").write_text(code)
        (source / "README.md").write_text(notes)
        return soak.seed_of_sources(sanitize, source.parent)

    assert seed("here", "1") == seed("there", "1", notes="new")
    assert len({seed("here", "1"), seed("here", "2"), seed("here", "1", sanitize="thread")}) == 3
