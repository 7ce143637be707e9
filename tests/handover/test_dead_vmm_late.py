"""What a source's VMM leaves when it dies late, and what the source makes of it."""

import contextlib
import os
import signal
import struct
import subprocess
import time

import pytest
from fake_vmm import PAUSE, REPLY, FakeVmm, message
from qemu.versions import QEMU
from rig import wait_until
from rig.network import loopback_address
from support import is_stopped
from support.boots import boot_past_the_guard
from support.counting import Counting
from support.handover.second_attempt import kill
from support.relay import Relay, nothing
from support.staging import SMALL, Staged
from support.wire import Stage

pytestmark = pytest.mark.heavy

DETACH = 11
STATE_NOTE, DETACH_NOTE, RESUME_NOTE, NOT_BEGUN = 4056, 4064, 4080, 1


def outcome_or_question(host, move):
    now = host.wait(move, lambda now: now.outcome or now.waiting_for.startswith("retry or abandon"))
    return now.outcome or "retry"


@pytest.mark.parametrize("first", ["vmm", "agent"])
def test_a_state_that_comes_after_the_move_has_failed_outlives_the_agent(rig, a, b, first):
    """This VMM does not write its state into the ledger, as if it were short of memory."""
    leaving = FakeVmm(bytes(1 << 20), hangs_at=PAUSE)
    assert leaving.attach(a) and FakeVmm(bytes(1 << 20), incoming=True).attach(b)
    move = a.migrate(leaving.name, b).id
    wait_until(lambda: PAUSE in leaving.commands, "the pause")
    ledger = leaving.ledger.fileno()
    os.pwrite(ledger, struct.pack("Q", NOT_BEGUN), RESUME_NOTE)
    a.cancel(move)
    a.wait(move, lambda now: "to resume the VM" in now.waiting_for)
    wait_until(lambda: b.vms()[leaving.name].state != "arriving", "b to hear of it")
    leaving._send(message(REPLY, bytes([False, True])), [leaving.state])
    if first == "vmm":
        leaving._send(message(DETACH, b""), [])
        assert outcome_or_question(a, move) == "retry"
    else:
        room = struct.unpack("Q", os.pread(ledger, 8, STATE_NOTE))[0]
        wait_until(lambda: any(os.pread(ledger, 8, room)), "the agent to keep it")
    a.kill()
    leaving.socket.close()
    os.pwrite(ledger, struct.pack("Q", 1), DETACH_NOTE)
    a.start()
    assert outcome_or_question(a, move) == "retry"
    second = FakeVmm(bytes(1 << 20), incoming=True)
    c = rig.host("c")
    assert second.attach(c)
    a.retry(move, c)
    assert a.wait(move).outcome == "completed" and second.loaded == b"state"


@contextlib.contextmanager
def failing_to_resume(rig, a, b, disk):
    """The destination has died, and a tool has the disk open, so `cont` fails at the source."""
    leaving = Counting(rig, a, QEMU, *disk)
    arriving = Counting(rig, b, QEMU, *disk, incoming=True)
    leaving.await_counting()
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.COPYING)
        move = a.migrate("db1", relay, precopy_passes=1).id
        wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the VM to be loaded")
        command = ["stdbuf", "-oL", "qemu-io", "-r", "-c", "length", "-c", "sleep 200000"]
        with subprocess.Popen([*command, rig.directory / "disk.qcow2"], stdout=-1) as tool:
            try:
                assert tool.stdout.readline()
                arriving.process.kill()
                wait_until(lambda: not b.vms(), "b to notice")
                relay.release()
                a.wait(move, lambda now: "keeps failing" in now.waiting_for)
                yield move, leaving, tool
            finally:
                tool.kill()


def test_a_vm_is_kept_whose_qemu_dies_in_a_resume_that_has_not_started_it(rig, a, b, disk):
    with failing_to_resume(rig, a, b, disk) as (move, leaving, tool):
        count = int.from_bytes(leaving.count(), "little")
        leaving.process.kill()
        assert outcome_or_question(a, move) == "retry"
        tool.kill()
        tool.wait()
        second = Counting(rig, b, QEMU, *disk, incoming=True)
        a.retry(move)
        assert a.wait(move).outcome == "completed"
        assert int.from_bytes(second.count(), "little") >= count
        second.await_counting()


@pytest.mark.parametrize("command", ["cont", "system_reset"])
def test_but_not_one_that_its_user_has_started_or_reset_meanwhile(rig, a, b, disk, command):
    with failing_to_resume(rig, a, b, disk) as (move, leaving, tool):
        a.pause()
        wait_until(lambda: is_stopped(a.process), "the agent to stop")
        tool.kill()
        tool.wait()
        count = leaving.count()
        leaving.monitor.execute(command)
        wait_until(lambda: leaving.count() != count, "the memory to change")
        a.kill()
        leaving.process.kill()
        a.start()
        assert outcome_or_question(a, move) == "lost"


def test_a_stalled_agent_hands_over_no_vm_that_has_been_booted_afresh(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("loaded").relay.hold(nothing)
        a.wait(move.id, lambda now: now.remaining_bytes == 0)
        a.pause()
        wait_until(lambda: is_stopped(a.process), "the agent to stop")
        move.go_on()
        move.leaving.process.kill()
        fresh = boot_past_the_guard(rig, move, a)
        time.sleep(1)
        a.resume()
        ended = a.wait(move.id)
        assert ended.outcome == "lost" and "started afresh" in ended.reason
        assert move.arriving.ending() == "discarded" and not move.arriving.events("resumed")
        assert fresh.process.alive


def test_nor_one_that_it_has_offered_to_a_manager(rig, a):
    address = loopback_address()
    b = rig.host(address, {"link.listen": address})
    vm = rig.vm(SMALL, flags=["--ticket", "7"])
    leaving, arriving = vm.boot(a), vm.expect(b)
    leaving.ask("steer", request=1, destination=b.name, max_downtime_ms=60_000)
    move = wait_until(a.migrations, "the move to begin")[0].id
    a.wait(move, lambda now: "manager" in now.waiting_for)
    a.pause()
    wait_until(lambda: is_stopped(a.process), "the agent to stop")
    leaving.process.kill()
    rig.vm(SMALL, name=vm.name, flags=["--ticket", "7"]).boot(a)
    time.sleep(1)
    a.resume()
    assert a.wait(move).outcome in ("lost", "unknown")
    assert arriving.ending() == "discarded" and not arriving.events("resumed")


def test_nor_one_that_was_booted_and_shut_down_before_its_keeper_attached(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("loaded").cut_off()
        kill(move.leaving, a)
        (keeper,) = a.keepers()
        os.kill(keeper, signal.SIGSTOP)
        a.kill()
        a.start()
        fresh = boot_past_the_guard(rig, move, a)
        wait_until(a.vms, "the new VMM to attach")
        kill(fresh, a)
        os.kill(keeper, signal.SIGCONT)
        move.go_on()
        assert a.wait(move.id).outcome == "lost" and not move.arriving.events("resumed")
