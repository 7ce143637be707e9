"""A QEMU that starts at once, since its guest is two instructions."""

import itertools
import os

from qemu.monitor import Monitor, monitor_options
from rig import procfs, wait_until
from rig.process import Process

COUNTER = 0x1000
# Firmware, at the reset vector: inc dword [COUNTER]; jmp back.
FIRMWARE = bytes(0xFFF0) + bytes.fromhex("66ff060010 ebf9").ljust(16, b"\0")

_numbers = itertools.count()


class Counting:
    """The guest counts in its memory. A reset sets the counter to 0. `options` are for QEMU."""

    def __init__(self, rig, host, program, *options, incoming=False):
        firmware, zero = host.directory / "firmware", host.directory / "zero"
        firmware.write_bytes(FIRMWARE)
        zero.write_bytes(bytes(4))
        qmp = host.directory / f"qmp{next(_numbers)}"
        qemu = [program, "-m", "16M", "-nodefaults", "-display", "none", "-bios", firmware]
        qemu += ["-object", "memory-backend-memfd,id=ram,size=16M,share=on"]
        qemu += ["-machine", "memory-backend=ram", *monitor_options(qmp)]
        qemu += ["-device", f"loader,file={zero},addr={COUNTER},force-raw=on", *options]
        self.log = rig.directory / f"qemu-on-{host.name}.log"
        command = host.cli_command("run", "--name", "db1", *["--incoming"] * incoming, "--", *qemu)
        variables = {**os.environ, "PAGEFERRY_VMM_SOCKET": host.vmm_socket}
        self.process = rig.adopt(Process(command, self.log, env=variables))
        wait_until(lambda: host.vms() or not self.process.alive, "QEMU to attach")
        assert self.process.alive
        self.monitor = Monitor(qmp)
        self.memory = open(procfs.descriptors(self.process.pid, "memory-backend")[0], "r+b", 0)

    def count(self):
        return os.pread(self.memory.fileno(), 4, COUNTER)

    def await_counting(self):
        before = self.count()
        wait_until(lambda: self.count() != before, "the guest to count")

    def status(self):
        return self.monitor.execute("query-status")["status"]

    def human(self, command_line):
        return self.monitor.execute("human-monitor-command", {"command-line": command_line})
