"""Whatever is typed at a monitor, a QEMU runs or resets only a VM that it owns."""

import contextlib
import os
import time

import pytest
from qemu.guest import QEMU
from qemu.monitor import Monitor, monitor_options
from relay import Relay
from rig import procfs, wait_until
from rig.process import Process
from wire import Stage

pytestmark = pytest.mark.heavy

COUNTER = 0x1000
# Firmware of two instructions, at the reset vector: inc dword [COUNTER]; jmp back.
FIRMWARE = bytes(0xFFF0) + bytes.fromhex("66ff060010 ebf9").ljust(16, b"\0")


class Counting:
    """A QEMU whose guest counts in its memory. A reset sets the counter to 0."""

    def __init__(self, rig, host, *flags):
        firmware, zero = host.directory / "firmware", host.directory / "zero"
        firmware.write_bytes(FIRMWARE)
        zero.write_bytes(bytes(4))
        qemu = [QEMU, "-m", "16M", "-nodefaults", "-display", "none", "-bios", firmware]
        qemu += ["-object", "memory-backend-memfd,id=ram,size=16M,share=on"]
        qemu += ["-machine", "memory-backend=ram", *monitor_options(host.directory / "qmp")]
        qemu += ["-device", f"loader,file={zero},addr={COUNTER},force-raw=on"]
        self.log = rig.directory / f"qemu-on-{host.name}.log"
        command = host.cli_command("run", "--name", "db1", *flags, "--", *qemu)
        variables = {**os.environ, "PAGEFERRY_VMM_SOCKET": host.vmm_socket}
        self.process = rig.adopt(Process(command, self.log, env=variables))
        wait_until(host.vms, "QEMU to attach")
        self.monitor = Monitor(host.directory / "qmp")
        self._memory = open(procfs.descriptors(self.process.pid, "memory-backend")[0], "rb")

    def count(self):
        return os.pread(self._memory.fileno(), 4, COUNTER)

    def await_counting(self):
        before = self.count()
        wait_until(lambda: self.count() != before, "the guest to count")


@pytest.mark.parametrize("command", ["cont", "system_reset"])
@pytest.mark.parametrize("outcome", ["completed", "cancelled"])
def test_a_monitor_cannot_run_or_reset_a_vm_that_is_not_its_own(rig, a, b, command, outcome):
    leaving, arriving = Counting(rig, a), Counting(rig, b, "--incoming")
    leaving.await_counting()
    with contextlib.closing(Relay(a, b)) as relay:
        source_hears = Stage.PAUSED if outcome == "completed" else Stage.COPYING
        relay.let_hear(source=source_hears, destination=Stage.PAUSED)
        a.migrate("db1", relay, precopy_passes=0)
        wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the VM to be loaded")
        paused_at = leaving.count()
        wait_until(lambda: arriving.count() == paused_at, "the counter to arrive")

        for qemu in (leaving, arriving):
            qemu.monitor.send(command)
            wait_until(
                lambda: "waits until" in qemu.log.read_text() or qemu.count() != paused_at,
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
