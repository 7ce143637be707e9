"""A QEMU that starts at once, since its guest is two instructions."""

import itertools
import os
import socket

from qemu.monitor import Monitor, monitor_options
from rig import procfs, wait_until
from rig.process import PATIENCE_S, Process

KVM = "-accel kvm -cpu host".split()
COUNTER = 0x1000
COUNT = bytes.fromhex("66ff060010 ebf9")  # inc dword [COUNTER]; jmp back.

_numbers = itertools.count()


def _firmware(code):
    """The reset vector jumps to `code`, at the start of the segment."""
    return code.ljust(0xFFF0, b"\0") + bytes.fromhex("e90d00").ljust(16, b"\0")


class Counting:
    """The guest runs the 16-bit code `first`, and then counts in its memory. A reset sets the
    counter to 0. `options` are for QEMU, and `backend` is the kind of its memory. A QEMU that
    is `alone` runs without pageferry."""

    def __init__(
        self,
        rig,
        host,
        program,
        *options,
        incoming=False,
        backend="memfd",
        first=b"",
        attaches=True,
        alone=False,
    ):
        firmware, zero = host.directory / "firmware", host.directory / "zero"
        firmware.write_bytes(_firmware(first + COUNT))
        zero.write_bytes(bytes(4))
        qmp, qtest = (host.directory / f"socket{next(_numbers)}" for _ in range(2))
        qemu = [program, "-m", "16M", "-nodefaults", "-display", "none", "-bios", firmware]
        qemu += ["-object", f"memory-backend-{backend},id=ram,size=16M,share=on"]
        qemu += ["-machine", "memory-backend=ram", *monitor_options(qmp)]
        qemu += ["-qtest", f"unix:{qtest},server=on,wait=off", "-qtest-log", "none"]
        qemu += ["-device", f"loader,file={zero},addr={COUNTER},force-raw=on", *options]
        self.log = rig.directory / f"qemu-on-{host.name}.log"
        command = host.cli_command("run", "--name", "db1", *["--incoming"] * incoming, "--", *qemu)
        variables = {**os.environ, "PAGEFERRY_VMM_SOCKET": host.vmm_socket}

        def start():
            return rig.adopt(Process(qemu if alone else command, self.log, env=variables))

        # A supervisor would call that, once the first process has gone.
        self.process, self.start_again = start(), start
        if attaches and not alone:
            wait_until(lambda: host.vms() or not self.process.alive, "QEMU to attach")
        assert self.process.alive
        self.monitor = Monitor(qmp)
        name = "memory-backend" if backend.startswith("memfd") else "qemu_back_mem"
        self.memory = open(procfs.descriptors(self.process.pid, name)[0], "r+b", 0)
        self._qtest = socket.socket(socket.AF_UNIX)
        self._qtest.settimeout(PATIENCE_S)
        self._qtest.connect(str(qtest))

    def read(self, address, length):
        return os.pread(self.memory.fileno(), length, address)

    def count(self):
        return self.read(COUNTER, 4)

    def await_counting(self):
        before = self.count()
        wait_until(lambda: self.count() != before, "the guest to count")

    def status(self):
        return self.monitor.execute("query-status")["status"]

    def await_end_of_save(self):
        """QEMU's thread may end after the VM has been loaded elsewhere. Until then `cont` fails."""
        wait_until(lambda: self.status() != "finish-migrate", "QEMU to end its save")

    def settings(self):
        """QEMU's settings for migrations, and what blocks one."""
        ask = self.monitor.execute
        found = {entry["capability"]: entry["state"] for entry in ask("query-migrate-capabilities")}
        found["blockers"] = ask("query-migrate").get("blocked-reasons")
        found["no vmdesc"] = ask("qom-get", dict(path="/machine", property="suppress-vmdesc"))
        return found | ask("query-migrate-parameters")

    def human(self, command_line):
        return self.monitor.execute("human-monitor-command", {"command-line": command_line})

    def qtest(self, command, *numbers):
        """Has QEMU access memory or a port as a device or a driver would, as with "outb"."""
        self._qtest.sendall(" ".join([command, *map(hex, numbers)]).encode() + b"\n")
        verdict, *value = self._qtest.makefile().readline().split()
        assert verdict == "OK"
        return int(value[0], 16) if value else None
