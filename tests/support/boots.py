"""Fresh boots of a VM that is on the move."""

import contextlib
import os
from pathlib import Path

import pytest
from rig import RigError, wait_until
from support import is_stopped
from support.staging import SMALL


def boot(rig, move, host):
    return rig.vm(SMALL, name=move.vm.name).boot(host)


def assert_no_boot(rig, move, host, why):
    with pytest.raises(RigError, match=why):
        boot(rig, move, host)


@contextlib.contextmanager
def hidden(path):
    aside = path.rename(path.with_name(f"{path.name}.hidden")) if os.path.lexists(path) else None
    try:
        yield
    finally:
        if aside:
            aside.rename(path)


def boot_past_the_guard(rig, move, host, name=None):
    """Stages a boot that has missed the move's notice, and the record of the departure. If no agent
    at the source can see it, it gets the note that libvirt's hook leaves for a domain."""
    if name not in (None, move.vm.name):
        return rig.vm(SMALL, name=name).boot(host)
    moves, left = (Path(f"{host.vmm_socket}.{folder}") for folder in ("moves", "left"))
    if not host.process.alive or is_stopped(host.process):
        with hidden(moves), hidden(left):
            fresh = boot(rig, move, host)
        if host is move.a:
            (moves / f"{move.id}.booted").symlink_to("-")
        return fresh
    aside = (moves / move.id).rename(host.directory / "notice")
    (left / move.vm.name).unlink(missing_ok=True)
    fresh = boot(rig, move, host)
    aside.rename(moves / move.id)
    return fresh


def boot_on_an_operators_word(rig, move, host):
    """The boot has to be refused without that."""
    assert_no_boot(rig, move, host, f"abandon {move.vm.name} --not-running-elsewhere")
    assert host.cli("abandon", move.vm.name, "--not-running-elsewhere").returncode == 0
    return boot(rig, move, host)


def await_the_keepers_notice(move):
    """A source posts its notice anew just after it has begun to wait for `retry or abandon`."""
    notice = Path(f"{move.a.vmm_socket}.moves/{move.id}")
    wait_until(lambda: str(notice.readlink()).endswith(":0:0"), "the notice to name no VMM")


def lose_the_destinations_notice(move):
    """Its VMM there has died. A boot then gets in, as one does that has missed the notice."""
    notice = Path(f"{move.b.vmm_socket}.moves/{move.id}")
    wait_until(lambda: str(notice.readlink()).endswith(" 0:0:0"), "the attempt to end")
    notice.unlink()
