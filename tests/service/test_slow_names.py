"""A name server that does not answer keeps no agent from stopping, and so no guest waiting."""

import signal

import pytest
from rig import wait_until
from support.handover.manager import attached
from support.shims import preloading
from support.staging import SMALL

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("who", ["manager", "operator"])
def test_an_agent_stops_in_the_middle_of_a_look_up(rig, who):
    a, asked = rig.host("a", start=False), rig.directory / "asked"
    a.agent_wrapper = preloading(rig, "hang_lookups.c", HANG_LOOKUPS=asked)
    a.start()
    if who == "manager":
        vmm = attached(a, "db", 7)
        vmm.steer(0, 1, "127.0.0.1")
    else:
        (vm := rig.vm(SMALL)).boot(a)
        assert a.cli("migrate", vm.name, "--to", "far.invalid", "--detach").returncode == 0
    wait_until(asked.exists, "the look-up")
    a.process.signal(signal.SIGTERM)
    try:
        wait_until(lambda: not a.process.alive, "the agent to stop", timeout=30)
    finally:
        a.kill()
