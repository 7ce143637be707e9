"""What the last release has written outside the history counts today, and the other way round."""

import json

import pytest
import support.fence.basics
from libvirt import Cloud
from rig import wait_until
from stored.record import adoptable_files, recorded
from support.boot_guard.stale_copies import load_all_unheard
from support.fence.basics import assert_never_runs
from support.fenced import end
from support.handover.second_attempt import kill
from support.libvirt.adopt import OwnHost
from support.libvirt.attempts import listed
from support.libvirt.basics import booted, moved
from support.released import BOTH_WAYS, install, taken_from
from support.service.release_qemu import start_hosts
from support.staging import SMALL, Staged

storage = support.fence.basics.storage
pytestmark = pytest.mark.heavy


@BOTH_WAYS
def test_a_boot_makes_the_others_paused_copy_stale(rig, storage, programs, a, b, ages):
    with taken_from(rig, programs[ages[0]]):
        move = Staged(rig, a, b)
    with taken_from(rig, programs[ages[1]]):
        twin = rig.vm(SMALL, name=move.vm.name)
    with move:
        load_all_unheard(move)
        kill(move.leaving, a)
        end(twin.boot(rig.host("c")))
        move.go_on()
        assert_never_runs(move, b, move.arriving)


@BOTH_WAYS
def test_a_host_that_the_other_has_adopted_can_be_given_back(rig, programs, ages):
    before = (host := OwnHost(rig)).state()
    with taken_from(rig, programs[ages[0]]):
        host.run("pageferry adopt")
    with taken_from(rig, programs[ages[1]]):
        assert "nothing to do" in host.run("pageferry adopt")
        host.run("pageferry adopt --undo")
    assert host.state() == before


@recorded("adopted.json")
def test_a_host_that_any_release_has_adopted_can_be_given_back(rig, file):
    host, files = OwnHost(rig), json.loads(file.read_text())
    for name, was in files["after"].items():
        (host.root / name).unlink(missing_ok=True)
        if "link" in was:
            (host.root / name).symlink_to(was["link"])
        else:
            host.write(f"/{name}", was["text"], was["mode"])
    assert "nothing to do" in host.run("pageferry adopt")
    host.run("pageferry adopt --undo")
    assert adoptable_files(host) == files["before"] | {
        "var/lib/dpkg/diversions": {"text": "", "mode": 0o644}
    }


def test_a_move_by_qemu_itself_stays_listed_through_an_upgrade_and_back(rig, programs):
    alpha, beta = start_hosts(rig, cloud := Cloud(rig), programs)
    moved(booted(cloud), alpha, beta, "--compressed")
    wait_until(lambda: listed(alpha) == [("completed", "qemu")], "the release to list it")
    for age in ("today", "released"):
        install(alpha.agent, programs[age])
        alpha.agent.start()
        assert listed(alpha) == [("completed", "qemu")]
