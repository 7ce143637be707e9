"""Fresh boots of a VM that is on the move."""

from pathlib import Path

import pytest
from released import taken_from
from rig import RigError, wait_until
from staging import SMALL
from support import is_stopped


def boot(rig, move, host):
    return rig.vm(SMALL, name=move.vm.name).boot(host)


def assert_no_boot(rig, move, host, why):
    with pytest.raises(RigError, match=why):
        boot(rig, move, host)


def boot_past_the_guard(rig, move, host, name=None):
    """Without an agent, the released library lets more boots in, and notes them. An agent lets one
    in only if it misses the notice, and the record of the departure. The test needs the fixture
    `released_library`."""
    if name not in (None, move.vm.name):
        return rig.vm(SMALL, name=name).boot(host)
    if not host.process.alive or is_stopped(host.process):
        with taken_from(rig, rig.released_programs):
            return boot(rig, move, host)
    notice = Path(f"{host.vmm_socket}.moves/{move.id}")
    aside = notice.rename(host.directory / "notice")
    Path(f"{host.vmm_socket}.left/{move.vm.name}").unlink(missing_ok=True)
    fresh = boot(rig, move, host)
    aside.rename(notice)
    return fresh


def boot_on_an_operators_word(rig, move, host):
    """The boot has to be refused without that."""
    assert_no_boot(rig, move, host, f"abandon {move.vm.name} --not-running-elsewhere")
    assert host.cli("abandon", move.vm.name, "--not-running-elsewhere").returncode == 0
    return boot(rig, move, host)


def lose_the_destinations_notice(move):
    """Its VMM there has died. A boot then gets in, as one does that has missed the notice."""
    notice = Path(f"{move.b.vmm_socket}.moves/{move.id}")
    wait_until(lambda: str(notice.readlink()).endswith(" 0:0:0"), "the attempt to end")
    notice.unlink()
