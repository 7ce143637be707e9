"""What pageferry.h promises a VMM about shutdowns, throttles and attaching."""

import signal

import pytest
import shims
from counting import Counting
from known import known_issue, the_known_issue
from qemu.versions import QEMU
from rig import wait_until
from rig.units import MiB
from staging import SMALL
from support import ENDLESS, REWRITER, is_stopped, spec
from test_run_state import power_off
from test_second_attempt import kill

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


@known_issue("a VM that is shut down just before its move is called lost")
def test_a_shutdown_just_before_the_move_is_no_loss(rig, a, b):
    ended = exit_in_precopy(rig, a, b, ["power_off"])
    with the_known_issue():
        assert (ended.outcome, ended.shut_down) == ("cancelled", True)


@known_issue("a VM that is shut down, and exits as its move begins, is called lost")
def test_nor_is_it_if_the_vmm_never_reads_the_ledger(rig, a, b):
    leaving = leaving_vmm(rig, a, b, ["power_off"])
    leaving.process.signal(signal.SIGSTOP)
    wait_until(lambda: is_stopped(leaving.process), "the VMM to stop")
    move = a.migrate("small", b).id
    leaving.process.kill()
    ended = a.wait(move)
    with the_known_issue():
        assert (ended.outcome, ended.shut_down) == ("cancelled", True)


def test_a_shutdown_that_was_taken_back_excuses_no_loss(rig, a, b):
    assert exit_in_precopy(rig, a, b, ["power_off", "power_on"]).outcome == "lost"


@known_issue("a power-off in postcopy is called a loss")
def test_a_power_off_in_postcopy_is_no_loss(rig, a, b):
    leaving, arriving = Counting(rig, a, QEMU), Counting(rig, b, QEMU, incoming=True)
    leaving.memory.seek(2 * MiB)
    leaving.memory.write(b"\x5a" * 12 * MiB)
    move = a.migrate("db1", b, precopy_passes=0, max_rate_gbit=0.001).id
    for host in a, b:
        host.wait(move, lambda now: now.phase == "postcopy")
    wait_until(lambda: arriving.status() == "running", "the guest to run")
    power_off(arriving)
    assert arriving.process.wait() == 0
    outcomes = [host.wait(move).outcome for host in (a, b)]
    with the_known_issue():
        assert "lost" not in outcomes


@known_issue("a throttle is lifted while the VM is paused")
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
    with the_known_issue():
        assert not [lift for lift in leaving.events("throttle_lifted") if lift["at_ns"] in pause]


def host_that_holds(rig, name, variable):
    """Returns it, and the file for that variable of hold_a_thread.c."""
    host, hold = rig.host(name, start=False), rig.directory / "hold"
    host.agent_wrapper = shims.preloading(rig, "hold_a_thread.c", **{variable: hold})
    host.start()
    return host, hold


@known_issue("an attach just after a detach is refused")
def test_a_vmm_attaches_as_soon_as_its_detach_has_returned(rig):
    a, hold = host_that_holds(rig, "a", "HOLD_DETACH_WHILE")
    vmm = shims.c_vmm(rig, "detaching_vmm.c")(a.vmm_socket, "boot")
    vmm.wait("ready")
    hold.touch()
    refusal = vmm.ask("attach_again")["refusal"]
    wait_until(hold.read_text, "the agent to have read the Detach")
    hold.unlink()
    assert not refusal or "has already attached" in refusal
    with the_known_issue():
        assert not refusal


@known_issue("a launch that has failed bars a boot")
def test_a_vm_that_runs_nowhere_boots_where_its_launch_has_failed(rig, a):
    b = rig.host("b", {"launcher.command": ["/bin/false"], "launcher.timeout": "5min"})
    vm = rig.vm(SMALL)
    first = vm.boot(a)
    move = a.migrate(vm.name, b).id
    assert a.wait(move).outcome == b.wait(move).outcome == "failed"
    kill(first, a)
    second = rig.vm(SMALL, name=vm.name).spawn(b)
    wait_until(lambda: second.events("ready") or not second.process.alive, "the agent's verdict")
    with the_known_issue():
        assert second.events("ready")
