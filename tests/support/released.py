"""The programs of the last release, which lab/RELEASE names, beside today's."""

import contextlib
import os
import subprocess
from pathlib import Path

import pytest
import wire_9
from rig.rig import PROGRAMS
from support import ROOT

BOTH_WAYS = pytest.mark.parametrize(
    "ages", [("released", "today"), ("today", "released")], ids="-to-".join
)


def _build(variable, *commit):
    if folder := os.environ.get(variable):
        return Path(folder)
    built = subprocess.run([ROOT / "dev", "released", *commit], capture_output=True, text=True)
    if built.returncode == 3:
        pytest.skip(built.stderr.strip())
    assert built.returncode == 0, built.stderr
    return Path(built.stdout.splitlines()[-1])


@pytest.fixture(scope="session")
def released():
    """That release's checkout, built. PAGEFERRY_RELEASED may name one that is built already."""
    return _build("PAGEFERRY_RELEASED")


@pytest.fixture(scope="session")
def wire_9_programs():
    """As `programs`, with the release before it, for the code that serves only that."""
    older = _build("PAGEFERRY_WIRE_9_RELEASE", wire_9.RELEASE)
    return {"released": older / "build/release/bin", "today": PROGRAMS}


@pytest.fixture
def programs(released):
    """The folder of programs, by age."""
    return {"released": released / "build/release/bin", "today": PROGRAMS}


@contextlib.contextmanager
def taken_from(rig, folder):
    """What the rig defines meanwhile has the programs of `folder`."""
    usual, rig.programs = rig.programs, folder
    try:
        yield
    finally:
        rig.programs = usual


def install(host, folder):
    """Stops the host's agent, and gives it the agent and the CLI of `folder`."""
    assert host.stop() == 0
    host.programs, host.agent = folder, folder / "pageferry-agent"


def assert_holds(now, before, where=""):
    """`now` has all that `before` had. It may have fields that `before` lacks or left empty."""
    now, before = (getattr(one, "__dict__", one) for one in (now, before))
    if isinstance(before, dict):
        for key in filter(before.get, before):
            assert key in now, f"{where}.{key} has gone"
            assert_holds(now[key], before[key], f"{where}.{key}")
    elif isinstance(before, list):
        assert len(now) == len(before), where
        for index, pair in enumerate(zip(now, before)):
            assert_holds(*pair, f"{where}[{index}]")
    else:
        assert now == before, where
