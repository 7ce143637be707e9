"""The holes that the audit found; see journal/audit.md."""

import shutil
import signal
import threading

import pytest
from rig import wait_until
from staging import Staged
from support import ENDLESS, spec


@pytest.mark.heavy
def test_a_restarted_agent_shows_no_less_than_the_last(rig, a, b):
    vm = rig.vm(spec())
    guests = {a: vm.boot(a), b: vm.expect(b)}
    a.migrate(vm.name, b, precopy_passes=ENDLESS)
    a.wait(vm.name, lambda migration: migration.passes > 0)
    before = {host: host.wait(vm.name, lambda m: m.progress > 0.5) for host in guests}
    for host in guests:
        host.kill()

    for host, guest in guests.items():
        # The VMM comes back a little late, so the first question finds only what is on the disk.
        guest.process.signal(signal.SIGSTOP)
        host.start()
        threading.Timer(0.05, guest.process.signal, [signal.SIGCONT]).start()
        after = host.status(vm.name)
        assert after.phase == "precopy" and after.progress >= before[host].progress
        host.kill()


def test_a_cancel_at_the_destination_outlives_its_agent_and_its_disk(rig, a, b):
    with Staged(rig, a, b) as move:
        relay = move.reach("given-up").relay
        relay.closed_channels = ["urgent", "bulk"]
        relay.cut()
        wait_until(lambda: not relay.lanes(), "the link to go down")
        b.cancel(move.id)
        b.wait(move.id)
        b.kill()
        shutil.rmtree(b.config["state_dir"])
        b.start()
        move.assert_stays("cancelled")
        assert move.arriving.ending() == "discarded"


@pytest.mark.heavy
def test_a_source_that_is_back_before_the_vmm_does_not_begin_a_second_migration(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("prepare").arriving.process.signal(signal.SIGSTOP)
        b.kill()
        shutil.rmtree(b.config["state_dir"])
        b.start()
        wait_until(b.migrations, "the source to connect")
        move.arriving.process.signal(signal.SIGCONT)
        move.assert_moves()
