"""A VMM that dies in the handover loses no VM that could live on, however late its agent hears."""

import contextlib
import os
import signal
import time
from pathlib import Path

import pytest
from rig import procfs, wait_until
from rig.network import loopback_address
from support import QUERIES, assert_healthy, is_stopped, spec
from support.handover.dead_vmm import await_the_answer
from support.known import known_issue, the_known_issue
from support.shims import preloading
from support.staging import Staged
from support.wire import Stage

# The word of a source's ledger that says where the VM's state is, behind a word with its size.
STATE_NOTE = 4056

WANT_VM = 1


def stall(host):
    host.pause()
    wait_until(lambda: is_stopped(host.process), "the agent to stop")


def kill(vmm, host):
    vmm.process.kill()
    wait_until(lambda: not host.vms(), "the agent to notice")


def assert_arrives(move):
    move.go_on()
    outcomes = move.a.wait(move.id), move.b.wait(move.id)
    assert [(each.outcome, each.reason) for each in outcomes] == [("completed", "")] * 2
    assert_healthy(move.arriving)


@pytest.mark.parametrize("stalled", [True, False])
def test_a_vm_is_not_taken_for_a_vmm_that_has_died(rig, a, b, stalled):
    with Staged(rig, a, b) as move:
        move.reach("given-up")
        if stalled:
            stall(b)
        move.arriving.process.kill()
        move.go_on()
        b.resume()
        move.assert_stays("failed")


@pytest.mark.parametrize("stalled", [True, False])
def test_a_state_that_the_vmm_sent_before_it_died_still_counts(rig, a, b, stalled):
    for _ in range(3):  # Two of the agent's threads race.
        with Staged(rig, a, b) as move:
            move.reach("pause")
            if stalled:
                stall(a)
            move.release_guest()
            await_the_answer(move)
            move.leaving.process.kill()
            a.resume()
            assert_arrives(move)
            kill(move.arriving, b)


@pytest.mark.heavy
@pytest.mark.parametrize("point", ["pause", "loaded"])
def test_a_timeout_does_not_keep_a_vm_for_a_vmm_that_has_died(rig, b, realtime_cores, point):
    """As on a real host, the thread with the timeouts is a realtime one, and the VMM's is not."""
    core = str(realtime_cores[0])
    settings = {"migration.pause_timeout": "10s", "threads.realtime": True, "threads.cpus": core}
    a = rig.host("a", settings)
    with Staged(rig, a, b) as move:
        move.reach(point)
        stall(a)
        move.release_guest()
        await_the_answer(move)
        move.leaving.process.kill()
        time.sleep(10)
        move.relay.cut()  # As the destination does with silent lanes.
        a.resume()
        assert_arrives(move)


def forget_the_state(vmm):
    """Leaves its ledger as an agent would that was too short of memory to keep the state."""
    for link in Path(f"/proc/{vmm.process.pid}/fd").iterdir():
        with contextlib.suppress(FileNotFoundError):
            if "pageferry-ledger" in os.readlink(link):
                with open(procfs.borrow(link), "r+b", buffering=0) as ledger:
                    room = int.from_bytes(os.pread(ledger.fileno(), 8, STATE_NOTE), "little")
                    os.pwrite(ledger.fileno(), bytes(8), room)


def restart_and_kill_at_the_second_pause(host, vmm, keeps_state=False):
    if not keeps_state:
        forget_the_state(vmm)
    host.start()
    wait_until(lambda: is_stopped(vmm.process), "the second Pause")
    kill(vmm, host)


@pytest.mark.heavy
@pytest.mark.parametrize("point", ["state", "load", "loaded"])
def test_a_restarted_source_gives_a_vm_up_only_if_the_destination_lacks_its_state(rig, a, b, point):
    a.wrapper = preloading(rig, "stop_at_second_pause.c")
    with Staged(rig, a, b) as move:
        a.wrapper = []
        move.reach(point)
        a.kill()
        move.cut_off()
        restart_and_kill_at_the_second_pause(a, move.leaving)
        move.relay.release()
        if point == "state":
            assert a.wait(move.id).outcome == b.wait(move.id).outcome == "lost"
            return
        if point == "load":
            a.wait(move.id, lambda now: now.outcome or "no longer here" in now.waiting_for)
        assert_arrives(move)


@pytest.mark.heavy
def test_a_restarted_source_has_the_state_that_the_last_agent_kept(rig, a, b):
    a.wrapper = preloading(rig, "stop_at_second_pause.c")
    with Staged(rig, a, b) as move:
        a.wrapper = []
        move.reach("state")
        a.kill()
        move.cut_off()
        restart_and_kill_at_the_second_pause(a, move.leaving, keeps_state=True)
        assert_arrives(move)


@pytest.mark.heavy
def test_a_restarted_source_does_not_abandon_a_vm_that_its_destination_is_loading(rig, a, b):
    a.wrapper = preloading(rig, "stop_at_second_pause.c")
    with Staged(rig, a, b) as move:
        a.wrapper = []
        move.reach("load")
        a.kill()
        move.cut_off()
        restart_and_kill_at_the_second_pause(a, move.leaving)
        move.relay.release()
        a.wait(move.id, lambda now: now.remaining_bytes == 0 and "no longer" in now.waiting_for)
        said = a.cli("abandon", move.id, "--yes")
        assert said.returncode == 5 and "can be reached" in said.stderr
        assert_arrives(move)


@pytest.mark.heavy
def test_a_restarted_source_does_not_ask_a_dead_vmm_to_pause_for_ever(rig, a):
    address = loopback_address()
    b = rig.host(address, {"link.listen": address})
    vm = rig.vm(spec("16MiB", "4KiB", [QUERIES]), flags=("--ticket", "7"))
    a.wrapper = preloading(rig, "stop_at_second_pause.c")
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.wrapper = []
    leaving.hold("pause")
    arriving.hold("load")
    arriving.ask("steer", flags=0)
    leaving.ask("steer", request=1, destination=address, max_downtime_ms=60_000)
    leaving.wait("held")
    a.set_max_rate(0.001)  # So that some memory has yet to arrive. It ends with this agent.
    time.sleep(1)
    leaving.release()
    arriving.wait("held")
    a.kill()
    arriving.release()
    arriving.wait("loaded")
    a.start()
    wait_until(lambda: is_stopped(leaving.process), "the second Pause")
    wait_until(lambda: b.status(vm.name).reconnects, "a lane")
    kill(leaving, a)

    def claim():
        arriving.ask("steer", flags=WANT_VM)
        return b.status(vm.name).outcome

    assert wait_until(claim, "the VM to arrive", every=0.05) == "completed"
    assert_healthy(arriving)


@pytest.mark.parametrize("restarts", [False, True])
def test_a_vmm_that_dies_before_it_resumes_the_vm_leaves_it_at_the_source(rig, a, b, restarts):
    with Staged(rig, a, b) as move:
        move.reach("loaded").arriving.process.signal(signal.SIGSTOP)
        wait_until(lambda: is_stopped(move.arriving.process), "the VMM to stop")
        move.go_on()
        wait_until(lambda: move.relay.destination_stage == Stage.HANDED_OVER, "b to own the VM")
        if restarts:
            move.cut_off()
        move.arriving.process.kill()
        b.wait(move.id, lambda now: now.outcome or now.kept_in)
        if restarts:
            b.kill()
            b.start()
            assert not b.status(move.id).outcome
        move.assert_stays("failed")
        assert b.wait(move.id).outcome == "failed"


@known_issue(
    "a VMM that dies after its note of a resume may have run the VM, for all that is known"
)
def test_so_does_one_that_dies_just_before_the_first_instruction(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("resume").arriving.process.kill()
        move.go_on()
        assert not move.arriving.events("resumed")
        outcome = a.wait(move.id).outcome
        with the_known_issue():
            assert outcome == "failed"


def test_a_vm_whose_resume_had_begun_never_goes_back(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("resume").arriving.process.kill()
        move.go_on()
        assert a.wait(move.id).outcome == b.wait(move.id).outcome == "lost"
        assert not move.leaving.events("resumed")
