"""What test_qemu_settings.py shares with other tests."""

import contextlib

from rig import wait_until
from support.relay import Relay
from support.wire import Stage


@contextlib.contextmanager
def held_before_the_handover(a, b, passes=1):
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.COPYING, destination=Stage.PAUSED)
        a.migrate("db1", relay, precopy_passes=passes)
        wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the VM to be loaded")
        yield
        relay.release()
        assert a.wait("db1").outcome == b.wait("db1").outcome
    wait_until(lambda: not (a.vms() and b.vms()), "one QEMU to exit")
