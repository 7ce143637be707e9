"""Whatever is typed at a monitor, a QEMU runs or resets only a VM that it owns."""

import contextlib
import time

import pytest
from counting import Counting
from relay import Relay
from rig import wait_until
from wire import Stage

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
