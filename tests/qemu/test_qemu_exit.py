"""The adapter's own commands keep no QEMU from exiting."""

import contextlib
import signal
import time

import pytest
from qemu.versions import QEMU
from rig import RigError, wait_until
from rig.process import PATIENCE_S
from support.counting import Counting

pytestmark = pytest.mark.heavy


def test_a_qemu_exits_that_is_told_to_while_the_adapter_asks(rig, a, b):
    """With so many devices, a pause begins with hundreds of commands."""
    options = ["-device", "loader,addr=0x2000,data=1,data-len=1"] * 300
    for _ in range(30):
        vm = Counting(rig, a, QEMU, *options)
        other = Counting(rig, b, QEMU, *options, incoming=True)
        a.migrate("db1", b)
        deadline = time.monotonic() + PATIENCE_S
        with contextlib.suppress(RigError, OSError):  # It may have moved by now.
            while "pageferry is moving" not in vm.human("x 0"):
                assert time.monotonic() < deadline
            vm.process.signal(signal.SIGTERM)
        vm.process.wait()
        a.wait("db1")
        other.process.kill()
        wait_until(lambda: not a.vms() and not b.vms(), "the agents to see them go")
