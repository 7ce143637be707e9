"""Killing or stopping any process costs time, never a right answer."""

import os
import re
import shutil
import signal

import pytest
from rig import ApiError, wait_until
from support import AWAITS_VMMS, assert_healthy, spec
from support.shims import library
from support.staging import POINTS, SMALL_STORM, Staged, restart
from support.wire import CleanRange

SIDES = {"source": "a", "destination": "b", "both": "ab"}


def hosts_of(move, side):
    return [getattr(move, name) for name in SIDES[side]]


@pytest.mark.parametrize("side", SIDES)
@pytest.mark.parametrize("point", POINTS)
def test_a_restarted_agent_picks_the_migration_up(rig, a, b, point, side):
    with Staged(rig, a, b, SMALL_STORM) as move:
        move.reach(point)
        for host in hosts_of(move, side):
            host.kill()
        # The VMMs and the other agent go as far as they can alone.
        move.go_on()
        for host in hosts_of(move, side):
            restart(host)
        move.assert_moves()


@pytest.mark.parametrize("page_size", ["4KiB", "2MiB"])
@pytest.mark.parametrize("side", SIDES)
def test_one_migration_survives_a_kill_at_every_point(rig, a, b, side, page_size):
    with Staged(rig, a, b, spec("16MiB", page_size)) as move:
        for point in POINTS:
            move.reach(point)
            for host in hosts_of(move, side):
                host.kill()
            for host in hosts_of(move, side):
                restart(host)
        move.assert_moves()


@pytest.mark.parametrize("side", SIDES)
def test_one_migration_survives_a_stop_at_every_point(rig, side):
    a, b = (rig.host(name, {"link.silence": "500ms"}) for name in "ab")
    with Staged(rig, a, b, SMALL_STORM) as move:
        for point in list(POINTS)[:-1]:
            lanes = move.reach(point).relay.lanes()
            for host in hosts_of(move, side):
                host.pause()
            if side == "both":
                b.resume()
            wait_until(lambda: not any(lane.open for lane in lanes), "the silence to be noticed")
            for host in hosts_of(move, side):
                host.resume()
        move.assert_moves()


def test_an_agent_that_is_asked_to_stop_leaves_the_migration_to_the_next(rig, a, b):
    with Staged(rig, a, b, SMALL_STORM) as move:
        for point in POINTS:
            move.reach(point)
            for host in (a, b):
                assert host.stop() == 0
                restart(host)
        move.assert_moves()


def test_without_its_agent_the_guest_waits_and_reads_nothing_wrong(rig, a, b):
    with Staged(rig, a, b, SMALL_STORM) as move:
        move.reach("postcopy")
        b.kill()
        wait_until(lambda: move.arriving.report()["waiting_vcpus"] == 68, "all vCPUs to wait")
        assert move.arriving.report()["bad_reads"] == 0
        restart(b)
        move.assert_moves()


def assert_arrives_without_the_source_vmm(move):
    move.go_on()
    assert move.a.wait(move.id).outcome == move.b.wait(move.id).outcome == "completed"
    assert move.arriving.ending() == "arrived"
    assert_healthy(move.arriving)


@pytest.mark.parametrize("point", ["state", "loaded", "given-up", "postcopy"])
def test_killing_the_paused_source_vmm_loses_nothing(rig, a, b, point):
    with Staged(rig, a, b, SMALL_STORM) as move:
        move.reach(point).leaving.process.kill()
        wait_until(lambda: not a.vms(), "the source to notice")
        with pytest.raises(ApiError):
            a.cancel(move.id)
        assert_arrives_without_the_source_vmm(move)


@pytest.mark.parametrize("point", ["precopy", "pause"])
def test_a_source_vmm_that_dies_with_its_state_unsaved_never_runs_elsewhere(rig, a, b, point):
    with Staged(rig, a, b) as move:
        move.reach(point).leaving.process.kill()
        move.go_on()
        assert "VMM" in a.wait(move.id).reason
        assert a.status(move.id).outcome == b.wait(move.id).outcome == "lost"
        assert move.arriving.ending() == "discarded"
        assert not move.arriving.events("resumed")


@pytest.fixture
def last_scan(rig):
    """The host `a`, and a file that holds its last scans for as long as it exists."""
    shim, file = library(rig, "hold_last_scan.c"), rig.directory / "last-scan"
    file.touch()
    # AddressSanitizer would insist on being the first library.
    asan = os.environ.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0"
    host = rig.host("a", start=False)
    host.wrapper = ["env", f"LD_PRELOAD={shim}", f"HOLD_LAST_SCAN={file}", f"ASAN_OPTIONS={asan}"]
    host.start()
    yield host, file
    file.unlink(missing_ok=True)


@pytest.mark.parametrize("page_size", ["4KiB", "2MiB"])
@pytest.mark.parametrize("victim", ["agent", "vmm", "nobody"])
def test_a_kill_between_the_handover_and_the_last_scan(rig, b, last_scan, victim, page_size):
    a, scan = last_scan
    writer = dict(vcpus=1, range=[0, 0.25], pattern="sequential", record="64KiB", write_fraction=1)
    with Staged(rig, a, b, spec("16MiB", page_size, [writer])) as move:
        # What precopy has delivered so far goes stale.
        move.reach("precopy")
        enough = move.leaving.report()["ops_done"] + 200
        wait_until(lambda: move.leaving.report()["ops_done"] > enough, "the guest to write")
        move.reach("postcopy")
        wait_until(scan.read_bytes, "the last scan to be held")

        if victim == "agent":
            a.kill()
        if victim == "vmm":
            move.leaving.process.kill()
        scan.unlink()
        if victim == "agent":
            restart(a)
        assert_arrives_without_the_source_vmm(move)
        # Only the scan of a living VMM, by the agent that saw the earlier ones, vouches for pages.
        assert bool(move.relay.delivered(CleanRange)) == (victim == "nobody")


@pytest.mark.parametrize("lost", ["host", "host-returns", "vmm"])
@pytest.mark.parametrize("point", ["precopy", "pause", "load", "loaded"])
def test_losing_the_destination_before_the_handover_leaves_the_vm_running(rig, b, point, lost):
    a = rig.host("a")
    with Staged(rig, a, b) as move:
        move.reach(point)
        assert move.tracks_writes()
        if lost == "vmm":
            move.arriving.process.kill()
            b.wait(move.id, lambda now: now.outcome or now.kept_in)
        else:
            b.kill()
            move.arriving.process.kill()
            wait_until(lambda: not move.relay.lanes(), "the link to go down")
            # Short timeouts from the start could end the migration on a machine that is just slow.
            a.kill()
            a.config |= {"migration.peer_timeout": "300ms", "migration.pause_timeout": "300ms"}
            restart(a)
        if lost == "host-returns":
            b.start()
        assert re.search(r"\bb\b", move.assert_stays("failed").reason)


@pytest.mark.parametrize("destroyed", ["source", "destination"])
def test_a_destroyed_host_is_waited_for_until_an_operator_gives_the_vm_up(rig, a, b, destroyed):
    with Staged(rig, a, b, SMALL_STORM) as move:
        move.reach("postcopy")
        gone, its_vmm, host, vmm = (a, move.leaving, b, move.arriving)
        if destroyed == "destination":
            gone, its_vmm, host, vmm = (b, move.arriving, a, move.leaving)
        with pytest.raises(ApiError, match="can be reached"):
            host.abandon(move.id)
        gone.kill()
        its_vmm.process.kill()

        # No timeout decides, however short.
        host.kill()
        timeouts = ("link.silence", "migration.peer_timeout", "migration.pause_timeout")
        host.config |= dict.fromkeys(timeouts, "100ms")
        restart(host)
        waiting = host.wait(move.id, lambda now: re.search(r"for \d+\.\d+ s", now.waiting_for))
        assert waiting.phase == "postcopy"
        assert f"the agent on {gone.name}, out of reach" in waiting.waiting_for
        assert "out of reach" in host.cli("status", move.vm.name).stdout
        if destroyed == "source":
            assert "of the VM's memory" in waiting.waiting_for
            assert (vmm.report()["bad_reads"], vmm.report()["waiting_vcpus"] >= 50) == (0, True)
        with pytest.raises(ApiError, match="too late"):
            host.cancel(move.id)
        assert not vmm.events("ended")

        host.abandon(move.id)
        # A source that has sent everything cannot know that it has not arrived.
        unsure = ["unknown"] * (destroyed == "destination")
        assert host.wait(move.id).outcome in ["lost", *unsure]
        assert vmm.ending() == "discarded"
        assert not move.leaving.events("resumed")


def test_a_source_that_returns_without_the_vm_is_not_taken_for_its_memory(rig, a, b):
    with Staged(rig, a, b, SMALL_STORM) as move:
        move.reach("postcopy")
        a.kill()
        move.leaving.process.kill()
        a.kill_keepers()
        a.start()
        move.go_on()
        assert "VMM" in a.status(move.id).waiting_for
        a.abandon(move.id)
        assert a.wait(move.id).outcome == "unknown"
        assert not b.status(move.id).outcome and move.arriving.report()["bad_reads"] == 0


def test_a_destination_vmm_that_dies_in_postcopy_takes_the_vm_with_it(rig, a, b):
    with Staged(rig, a, b, SMALL_STORM) as move:
        move.reach("postcopy").arriving.process.kill()
        move.go_on()
        assert a.wait(move.id).outcome == b.wait(move.id).outcome == "lost"
        assert move.leaving.ending() == "discarded"
        assert not move.leaving.events("resumed")


@pytest.mark.heavy
def test_a_source_that_is_back_before_the_vmm_does_not_begin_a_second_migration(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("prepare").arriving.process.signal(signal.SIGSTOP)
        b.kill()
        shutil.rmtree(b.config["state_dir"])
        b.config |= AWAITS_VMMS
        b.start()
        wait_until(b.migrations, "the source to connect")
        move.arriving.process.signal(signal.SIGCONT)
        move.assert_moves()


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
