"""What test_last_word.py shares with other tests."""

import signal

from rig import wait_until
from support import is_stopped


def stall(vmm):
    vmm.process.signal(signal.SIGSTOP)
    wait_until(lambda: is_stopped(vmm.process), "the VMM to stop")
