"""What the tests of the fence share."""

import contextlib

from counting import Counting
from relay import Relay
from rig import wait_until
from wire import Stage


def end(vmm):
    vmm.process.kill()
    vmm.process.wait()


def why_no_fence(host, name):
    def answer():
        fence = host.vms()[name].fence
        return fence if fence.is_there or fence.why_none else None

    return wait_until(answer, "the VMM's answer").why_none


def refusal_of_a_boot(rig, host, qemu, *options):
    """Starts a QEMU that has to exit before its guest runs, and returns what it said."""
    with contextlib.suppress(AssertionError):  # Counting has found that it exited.
        Counting(rig, host, qemu, *options)
    assert not host.vms(), "the boot got in"
    return (rig.directory / f"qemu-on-{host.name}.log").read_text()


@contextlib.contextmanager
def loaded(rig, a, b, qemu, options, there=None):
    """Yields both QEMUs and the move, whose source has not heard that all is at the destination."""
    leaving, arriving = Counting(rig, a, qemu, *options), Counting(
        rig, b, qemu, *(there or options), incoming=True
    )
    leaving.await_counting()
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.COPYING, destination=Stage.PAUSED)
        move = a.migrate("db1", relay, precopy_passes=1).id
        wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the VM to be loaded")
        a.wait(move, lambda now: now.remaining_bytes == 0)
        yield leaving, arriving, move, relay
