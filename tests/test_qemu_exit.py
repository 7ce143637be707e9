"""The adapter's own commands keep no QEMU from exiting."""

import signal

import pytest
from counting import Counting
from qemu.versions import QEMU
from rig import wait_until

pytestmark = pytest.mark.heavy


def test_a_qemu_exits_that_is_told_to_while_its_verdict_is_being_found(rig, a):
    for _ in range(30):
        vm = Counting(rig, a, QEMU)
        vm.await_counting()
        vm.process.signal(signal.SIGTERM)
        assert vm.process.wait() == 0
        wait_until(lambda: not a.vms(), "the agent to see it go")
