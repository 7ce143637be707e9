"""What test_hostile_vmm.py shares with other tests."""

import contextlib
import random

from fake_vmm import FakeVmm
from rig import wait_until
from rig.units import MiB
from support.relay import Relay, all_but, final_memory
from support.wire import Chunk, Stage

CONTENT = random.Random(1).randbytes(8 * MiB)


@contextlib.contextmanager
def fakes(a, b, leaving=None, arriving=None, until=None):
    """Begins to move a fake VMM's memory to another, and holds it in the phase `until`."""
    leaving = leaving or FakeVmm(CONTENT)
    arriving = arriving or FakeVmm(bytes(leaving.size), incoming=True)
    assert leaving.attach(a) and arriving.attach(b)
    with contextlib.closing(Relay(a, b)) as relay:
        if until == "precopy":
            relay.hold(all_but(4, lambda frame: isinstance(frame, Chunk)))
        if until == "postcopy":
            relay.hold(final_memory)
        a.migrate("fake", relay, precopy_passes=0 if until == "postcopy" else 1)
        if until:
            relay.wait_for_held()
        if until == "postcopy":
            wait_until(lambda: relay.destination_stage == Stage.HANDED_OVER, "the handover")
        yield relay, {"source": leaving, "destination": arriving}
