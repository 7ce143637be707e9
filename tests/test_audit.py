"""The holes that the audit found; see journal/audit.md."""

import mmap
import shutil
import signal
import threading
from pathlib import Path

import pytest
from fake_vmm import FakeVmm
from rig import wait_until
from rig.units import MiB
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


@pytest.mark.parametrize("passes_since", [0, 2])
def test_a_hole_that_is_punched_and_then_read_arrives(rig, a, b, passes_since):
    leaving, arriving = FakeVmm(b"\xab" * (8 * MiB)), FakeVmm(bytes(8 * MiB), incoming=True)
    assert leaving.attach(a) and arriving.attach(b)
    pages = range(0, leaving.size, 4096)
    assert all(leaving.mapping[page] for page in pages)
    a.migrate("fake", b, precopy_passes=ENDLESS * 1000)
    a.wait("fake", lambda migration: migration.passes >= 2)

    # No scan may find the holes while they are still open.
    a.pause()
    wait_until(lambda: is_stopped(a.process), "the agent to stop")
    for page in pages[::3]:
        leaving.mapping.madvise(mmap.MADV_REMOVE, page, 4096)
        assert leaving.mapping[page] == 0
    a.resume()
    passes = a.status("fake").passes + passes_since
    a.wait("fake", lambda migration: migration.passes >= passes)

    a.switch_over("fake")
    assert a.wait("fake").outcome == "completed"
    assert arriving.read().count(0) == len(pages[::3]) * 4096


def is_stopped(process):
    threads = Path(f"/proc/{process.pid}/task").glob("*/stat")
    return all(") T " in thread.read_text() for thread in threads)


def test_a_destination_that_lost_power_does_not_say_that_the_vm_is_lost(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("precopy")
        b.kill()
        move.arriving.process.kill()
        a.cancel(move.id)
        b.start()
        move.assert_stays("cancelled")
        assert b.abandon(move.id).outcome == b.status(move.id).outcome == "unknown"
        said = b.cli("status", "--watch", move.id)
        assert said.returncode == 15 and "Ask a." in said.stdout and "LOST" not in said.stdout
