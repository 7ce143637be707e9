"""Fresh boots of a VM that is on the move."""

import contextlib
from pathlib import Path

import pytest
from rig import RigError
from staging import SMALL


def boot(rig, move, host):
    return rig.vm(SMALL, name=move.vm.name).boot(host)


def assert_no_boot(rig, move, host, why):
    with pytest.raises(RigError, match=why):
        boot(rig, move, host)


def boot_past_the_guard(rig, move, host, name=None):
    """As a VMM does whose library refuses fewer boots. That leaves a note for a copy that lives."""
    notice = Path(f"{host.vmm_socket}.moves/{move.id}")
    own = move.leaving if host is move.a else move.arriving
    leaves_note = own.process.alive or host.keepers()
    aside = notice.rename(host.directory / "notice")
    fresh = rig.vm(SMALL, name=name or move.vm.name).boot(host)
    aside.rename(notice)
    if leaves_note:
        with contextlib.suppress(FileExistsError):
            notice.with_suffix(".booted").symlink_to("-")
    return fresh
