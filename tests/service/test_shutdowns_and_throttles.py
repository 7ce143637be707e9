"""What pageferry.h promises a VMM about shutdowns and throttles."""

import signal

import pytest
from qemu.versions import QEMU
from rig import wait_until
from rig.units import MiB
from support import ENDLESS, REWRITER, is_stopped, shims, spec
from support.counting import Counting
from support.qemu.run_state import power_off

pytestmark = pytest.mark.heavy


def leaving_vmm(rig, a, b, noted_before):
    start = shims.c_vmm(rig, "detaching_vmm.c")
    leaving, arriving = start(a.vmm_socket, "boot"), start(b.vmm_socket, "incoming")
    leaving.wait("ready"), arriving.wait("ready")
    for note in noted_before:
        leaving.ask(note)
    return leaving


def exit_in_precopy(rig, a, b, noted_before):
    leaving = leaving_vmm(rig, a, b, noted_before)
    move = a.migrate("small", b, 1000 * ENDLESS).id
    a.wait(move, lambda now: now.passes > 0)
    leaving.ask("exit")
    return a.wait(move)


def test_a_shutdown_just_before_the_move_is_no_loss(rig, a, b):
    ended = exit_in_precopy(rig, a, b, ["power_off"])
    assert (ended.outcome, ended.shut_down) == ("cancelled", True)


def test_nor_is_it_if_the_vmm_never_reads_the_ledger(rig, a, b):
    leaving = leaving_vmm(rig, a, b, ["power_off"])
    leaving.process.signal(signal.SIGSTOP)
    wait_until(lambda: is_stopped(leaving.process), "the VMM to stop")
    move = a.migrate("small", b).id
    leaving.process.kill()
    ended = a.wait(move)
    assert (ended.outcome, ended.shut_down) == ("cancelled", True)


def test_a_shutdown_that_was_taken_back_excuses_no_loss(rig, a, b):
    assert exit_in_precopy(rig, a, b, ["power_off", "power_on"]).outcome == "lost"


@pytest.mark.parametrize("step, outcome", [("pause", "cancelled"), ("resume", "failed")])
def test_a_shutdown_before_the_save_is_no_loss(rig, a, b, step, outcome):
    leaving_vmm(rig, a, b, [f"off_in_{step}"])
    ended = a.wait(a.migrate("small", b).id)
    assert (ended.outcome, ended.shut_down) == (outcome, True)
    assert b.wait(ended.id).outcome == outcome


def in_postcopy(rig, a, b):
    """Returns the move, and the QEMU that runs the VM."""
    leaving, arriving = Counting(rig, a, QEMU), Counting(rig, b, QEMU, incoming=True)
    leaving.memory.seek(2 * MiB)
    leaving.memory.write(b"\x5a" * 12 * MiB)
    move = a.migrate("db1", b, precopy_passes=0, max_rate_gbit=0.001).id
    for host in a, b:
        host.wait(move, lambda now: now.phase == "postcopy")
    wait_until(lambda: arriving.status() == "running", "the guest to run")
    return move, arriving


def test_a_power_off_in_postcopy_is_no_loss(rig, a, b):
    move, arriving = in_postcopy(rig, a, b)
    power_off(arriving)
    assert arriving.process.wait() == 0
    for host in a, b:
        ended = host.wait(move)
        assert ended.outcome == "completed" and "was shut down" in ended.reason
        wait_until(lambda: not host.vms(), "its VMM to have gone")
    Counting(rig, b, QEMU).await_counting()


@pytest.mark.parametrize("how", [signal.SIGKILL, signal.SIGTERM])
def test_a_qemu_that_is_ended_in_postcopy_still_is(rig, a, b, how):
    move, arriving = in_postcopy(rig, a, b)
    arriving.process.signal(how)
    assert a.wait(move).outcome == b.wait(move).outcome == "lost"


def test_a_throttle_is_lifted_only_after_a_resume_that_succeeds(rig, a, b):
    vm = rig.vm(spec("4MiB", "4KiB", [REWRITER]))
    leaving, arriving = vm.boot(a, "--on", "resume=hold"), vm.expect(b, "--on", "load=hold")
    cap = dict(max_postcopy_s=0, deadline_s=600)
    move = a.migrate(vm.name, b, cap=cap, max_rate_gbit=0.1).id
    leaving.wait("throttled")
    a.switch_over(move)
    arriving.wait("held")
    a.cancel(move)
    leaving.wait("held")
    leaving.ask("on", point="resume", action="none")
    leaving.ask("release", fail=True)
    assert leaving.ending() == "stayed"
    assert not leaving.report()["throttled"]
    pause = range(leaving.wait("paused")["at_ns"], leaving.wait("resumed")["at_ns"])
    assert not [lift for lift in leaving.events("throttle_lifted") if lift["at_ns"] in pause]
