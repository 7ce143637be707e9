"""Whatever is typed at a monitor, a QEMU runs or resets only a VM that it owns."""

import contextlib
import os
import time

import pytest
from rig import RigError, wait_until
from support.counting import Counting
from support.qemu.settings import held_before_the_handover
from support.relay import Relay
from support.wire import Stage

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("command", ["cont", "system_reset"])
@pytest.mark.parametrize("outcome", ["completed", "cancelled"])
def test_a_monitor_cannot_run_or_reset_a_vm_that_is_not_its_own(rig, a, b, qemu, command, outcome):
    leaving, arriving = Counting(rig, a, qemu), Counting(rig, b, qemu, incoming=True)
    leaving.await_counting()
    with contextlib.closing(Relay(a, b)) as relay:
        source_hears = Stage.PAUSED if outcome == "completed" else Stage.COPYING
        relay.let_hear(source=source_hears, destination=Stage.PAUSED)
        a.migrate("db1", relay, precopy_passes=0)
        wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the VM to be loaded")
        paused_at = leaving.count()
        wait_until(lambda: arriving.count() == paused_at, "the counter to arrive")

        if command == "cont":
            leaving.await_end_of_save()
        for vm in (leaving, arriving):
            vm.monitor.send(command)
            wait_until(
                lambda: "waits until" in vm.log.read_text() or vm.count() != paused_at,
                "QEMU to take the command",
            )
        time.sleep(0.2)  # A vCPU that had been let go would show by now.
        assert leaving.count() == arriving.count() == paused_at

        if outcome == "cancelled":
            a.cancel("db1")
        relay.release()
        assert a.wait("db1").outcome == b.wait("db1").outcome == outcome
    if outcome == "completed":
        assert leaving.process.wait() == 0 and leaving.count() == paused_at
        arriving.await_counting()
    else:
        assert arriving.process.wait() == 1
        leaving.await_counting()


@pytest.mark.parametrize("outcome", ["completed", "cancelled"])
def test_a_stop_that_the_move_would_undo_is_refused(rig, a, b, qemu, outcome):
    leaving, arriving = Counting(rig, a, qemu), Counting(rig, b, qemu, incoming=True)
    leaving.await_counting()

    def assert_refuses(vm):
        with pytest.raises(RigError, match="pageferry is moving"):
            vm.monitor.execute("stop")
        assert "pageferry is moving" in vm.human("stop")

    assert_refuses(arriving)
    with held_before_the_handover(a, b):
        assert_refuses(leaving)
        assert_refuses(arriving)
        if outcome == "cancelled":
            a.cancel("db1")
    owner = arriving if outcome == "completed" else leaving
    owner.await_counting()
    owner.monitor.execute("stop")
    assert owner.status() == "paused"


def test_a_stop_behind_a_held_cont_holds(rig, a, b, qemu):
    leaving, _ = Counting(rig, a, qemu), Counting(rig, b, qemu, incoming=True)
    leaving.await_counting()
    with held_before_the_handover(a, b):
        leaving.await_end_of_save()
        leaving.monitor.send("cont")
        leaving.monitor.send("stop")
        wait_until(lambda: "waits until" in leaving.log.read_text(), "QEMU to take the command")
        a.cancel("db1")
    for command in ("cont", "stop"):
        leaving.monitor.answer(command)
    assert leaving.status() == "paused"


def test_a_held_reset_has_reset_no_device(rig, a, b, qemu):
    """This device writes four bytes at each reset. A TPM may wipe all memory then."""
    spot = 12 << 20
    options = ["-device", f"loader,addr={spot},data=1,data-len=4"]
    leaving = Counting(rig, a, qemu, *options)
    arriving = Counting(rig, b, qemu, *options, incoming=True)
    leaving.await_counting()
    os.pwrite(leaving.memory.fileno(), b"kept", spot)
    with held_before_the_handover(a, b):
        leaving.monitor.send("system_reset")
        wait_until(lambda: "waits until" in leaving.log.read_text(), "QEMU to take the command")
        assert leaving.read(spot, 4) == b"kept"
    assert arriving.read(spot, 4) == b"kept"
