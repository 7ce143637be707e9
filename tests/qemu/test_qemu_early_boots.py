"""A QEMU that boots a VM and still waits for its agent runs no guest, and is not overlooked."""

import contextlib
import os
from pathlib import Path

import pytest
from rig import procfs, wait_until
from support.boot_guard.departures import share_a_fence
from support.boots import hidden
from support.counting import Counting
from support.fleets import happens
from support.handover.last_word import stall
from support.qemu.fence_stops import stopped
from support.relay import Relay
from support.wire import Stage

pytestmark = pytest.mark.heavy


def has_run(vm):
    return vm.count() != bytes(4)


def await_call(vm):
    """The call to the agent is QEMU's only socket of packets."""

    def has_called():
        rows = map(str.split, Path("/proc/net/unix").read_text().splitlines()[1:])
        inodes = [row[6] for row in rows if row[4] == "0005"]
        return any(procfs.descriptors(vm.process.pid, f"socket:[{inode}]") for inode in inodes)

    wait_until(has_called, "QEMU to call the agent")


def assert_only_one_runs(a, b, relay, fresh, arriving):
    (move,) = (it.id for it in b.migrations())
    relay.release()
    a.resume()
    outcome = a.wait(move).outcome
    # On a slow machine the call may have been given up while the notice was hidden, and the VM has
    # booted without the agent.
    if outcome == "completed" or "does not answer" not in fresh.log.read_text():
        assert outcome == b.wait(move).outcome == "completed"
        assert fresh.process.wait() != 0 and "would run twice" in fresh.log.read_text()
        return arriving.await_counting()
    assert outcome == "lost"
    fresh.await_counting()
    wait_until(lambda: not arriving.process.alive, "the old copy to be discarded")
    assert b.wait(move).outcome != "completed"


@pytest.mark.parametrize("notice", ["missed", "seen"])
def test_a_short_stall_does_not_run_the_old_copy_beside_a_fresh_boot(rig, a, b, qemu, notice):
    leaving, arriving = Counting(rig, a, qemu), Counting(rig, b, qemu, incoming=True)
    leaving.await_counting()
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.COPYING, destination=Stage.PAUSED)
        move = a.migrate("db1", relay, precopy_passes=1).id
        wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the VM to be loaded")
        a.wait(move, lambda now: now.remaining_bytes == 0)
        stall(a)
        leaving.process.kill()
        leaving.process.wait()
        if notice == "missed":
            with hidden(Path(f"{a.vmm_socket}.moves")), hidden(Path(f"{a.vmm_socket}.left")):
                await_call(fresh := Counting(rig, a, qemu, attaches=False))
            return assert_only_one_runs(a, b, relay, fresh, arriving)
        assert leaving.start_again().wait() != 0
        assert "is still open on this host" in leaving.log.read_text()
        relay.release()
        a.resume()
        assert a.wait(move).outcome == b.wait(move).outcome == "completed"
        arriving.await_counting()


@pytest.mark.parametrize("when", ["at once", "during the call"])
@pytest.mark.parametrize("option, cont", [("-monitor", b"cont\n"), ("-gdb", b"$c#63")])
def test_a_cont_takes_effect_only_once_the_vm_is_attached(rig, a, qemu, when, option, cont):
    pipe = rig.directory / "monitor"
    for end in ("in", "out"):
        os.mkfifo(f"{pipe}.{end}")
    with open(f"{pipe}.in", "r+b", 0) as monitor:
        stall(a)
        if when == "at once":
            monitor.write(cont)
        vm = Counting(rig, a, qemu, "-S", option, f"pipe:{pipe}", attaches=False)
        await_call(vm)
        if when == "during the call":
            monitor.write(cont)
        # On a slow machine the call may be given up, and then the VM boots without the agent.
        is_held = not happens(lambda: has_run(vm), 0.5) or "does not answer" in vm.log.read_text()
        a.resume()
        assert is_held
        vm.await_counting()


def test_nor_does_a_debuggers_outdate_a_stopped_guest(rig, a, qemu, monkeypatch):
    share_a_fence(rig, monkeypatch)
    first = stopped(rig, a, qemu)
    for end in ("in", "out"):
        os.mkfifo(f"{rig.directory}/gdb.{end}")
    with open(f"{rig.directory}/gdb.in", "r+b", 0) as debugger:
        debugger.write(b"$c#63")
        stall(a)
        twin = Counting(rig, a, qemu, "-S", "-gdb", f"pipe:{rig.directory}/gdb", attaches=False)
        await_call(twin)
        a.resume()
        wait_until(
            lambda: not twin.process.alive or "does not answer" in twin.log.read_text(), "it"
        )
        if twin.process.alive:
            return  # On a slow machine it has given the call up, and has booted without the agent.
    first.monitor.execute("cont")
    first.await_counting()


def test_a_boot_beside_a_paused_vmm_is_refused_without_an_agent(rig, a, b, qemu):
    leaving, arriving = Counting(rig, a, qemu), Counting(rig, b, qemu, incoming=True)
    leaving.await_counting()
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.COPYING, destination=Stage.PAUSED)
        move = a.migrate("db1", relay, precopy_passes=1).id
        wait_until(lambda: relay.destination_stage == Stage.PAUSED, "loaded")
        a.wait(move, lambda now: now.remaining_bytes == 0)
        a.kill()
        assert leaving.start_again().wait() != 0
        assert f"process {leaving.process.pid} still holds db1" in leaving.log.read_text()
        relay.release()
        a.start()
        assert b.wait(move).outcome == "completed"
        arriving.await_counting()
