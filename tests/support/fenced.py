"""What the tests of the fence share."""

import contextlib
import fcntl
import os
import re
import struct
from pathlib import Path

from rig import procfs, wait_until
from support.counting import Counting
from support.relay import Relay
from support.wire import Stage

RESERVED_BYTES = range((1 << 62) - 3 - (1 << 32), (1 << 62) - 2)


def end(vmm):
    vmm.process.kill()
    vmm.process.wait()


def why_no_fence(host, name):
    def answer():
        fence = host.vms()[name].fence
        return fence if fence.is_there or fence.why_none else None

    return wait_until(answer, "the VMM's answer").why_none


def _unlock(descriptor):
    with open(procfs.borrow(descriptor)) as file:
        fcntl.fcntl(file, fcntl.F_OFD_SETLK, struct.pack("hhqqi4x", fcntl.F_UNLCK, 0, 0, 0, 0))


def drop_lock(vmm, path):
    """As a server that restarts does."""
    for link in procfs.descriptors(vmm.process.pid, str(path)):
        _unlock(link)


def drop_reservations(pid=None):
    """Has the storage drop the reservations of that process, or this test's, and of all below it,
    as a server that restarts does. A boot then gets into a move's pause."""
    pid = pid or os.getpid()
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):  # It has exited.
        for info in filter(_holds_a_reservation, Path(f"/proc/{pid}/fdinfo").iterdir()):
            _unlock(info)
        for child in procfs.children(pid):
            drop_reservations(child)


def _holds_a_reservation(info):
    with contextlib.suppress(FileNotFoundError):
        lock = re.search(r"^lock:.* READ .* (\d+) \d+$", info.read_text(), re.MULTILINE)
        return lock and int(lock[1]) in RESERVED_BYTES


def refusal_of_a_boot(rig, host, qemu, *options):
    """Starts a QEMU that has to exit before its guest runs, and returns what it said."""
    with contextlib.suppress(AssertionError):  # Counting has found that it exited.
        Counting(rig, host, qemu, *options)
    assert not host.vms(), "the boot got in"
    return (rig.directory / f"qemu-on-{host.name}.log").read_text()


@contextlib.contextmanager
def loaded(rig, a, b, qemu, options, there=None, is_stopped=False):
    """Yields both QEMUs and the move, whose source has not heard that all is at the destination."""
    leaving, arriving = Counting(rig, a, qemu, *options), Counting(
        rig, b, qemu, *(there or options), incoming=True
    )
    leaving.await_counting()
    if is_stopped:
        leaving.monitor.execute("stop")
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.COPYING, destination=Stage.PAUSED)
        move = a.migrate("db1", relay, precopy_passes=1).id
        wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the VM to be loaded")
        a.wait(move, lambda now: now.remaining_bytes == 0)
        yield leaving, arriving, move, relay
