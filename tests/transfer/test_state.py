"""A VM's state arrives as it was saved, and a large one never holds the link for long."""

import contextlib
import random

import pytest
from fake_vmm import FakeVmm
from rig.units import MiB
from support import assert_moved, wire
from support.relay import Relay, all_but
from support.staging import SMALL, restart
from support.wire import CHUNK, StatePart


def is_state(frame):
    return isinstance(frame, StatePart)


@pytest.mark.parametrize("fault", [None, "cut", "kill a", "kill b"])
def test_a_large_state_travels_in_parts_through_cuts_and_kills(rig, a, b, fault):
    vm = rig.vm(SMALL, flags=["--state-bytes", "6MiB"])
    leaving, arriving = vm.boot(a), vm.expect(b)
    with contextlib.closing(Relay(a, b)) as relay:
        relay.hold(all_but(5, is_state))
        a.migrate(vm.name, relay, precopy_passes=0)
        relay.wait_for_held(StatePart)
        assert not arriving.events("loaded")
        if fault == "cut":
            relay.cut()
        elif fault:
            host = a if fault == "kill a" else b
            host.kill()
            restart(host)
        relay.release()
        assert_moved(vm, a, b, leaving, arriving)
        assert max(map(wire.payload_bytes, relay.delivered(wire.CARGO))) == CHUNK


@pytest.mark.parametrize("size", [0, CHUNK, CHUNK + 1, 9 * CHUNK, wire.MAX_STATE])
def test_a_state_of_any_size_arrives_as_it_was(a, b, size):
    state, arriving = random.Random(size).randbytes(size), FakeVmm(bytes(MiB), incoming=True)
    assert FakeVmm(bytes(MiB), state=state).attach(a) and arriving.attach(b)
    a.migrate("fake", b, precopy_passes=0)
    assert a.wait("fake").outcome == "completed"
    assert arriving.loaded == state
