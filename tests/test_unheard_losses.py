"""A drain hears of a loss, however much its host has done since."""

import os
import signal

import pytest
from fleets import start_fleet
from rig import wait_until

pytestmark = [pytest.mark.heavy, pytest.mark.usefixtures("grpc_over_tls")]


def test_later_endings_do_not_hide_a_loss(rig):
    plane, a, b, c, *_ = start_fleet(rig, dict(a=["db", "web"], b=[], c=[], d=[], e=[]))
    plane.ask("cordon", "c")
    planners, a.host.config["fleet.planners"] = a.host.config["fleet.planners"], [a.place.address]
    a.restart_agent()
    plane.ask("drain", "a", "--detach")
    wait_until(lambda: len(a.host.vms()) == 2, "the VMMs to attach")
    a.host.migrate("db", b.host, precopy_passes=0, max_rate_gbit=0.001)
    vmm = wait_until(b.vmms.needed, "postcopy")["db"]
    b.host.config["fleet.planners"] = [b.place.address]
    b.restart_agent()
    wait_until(b.host.vms, "the VMM to attach")
    os.kill(vmm.pid, signal.SIGKILL)
    assert a.host.wait("db").outcome == "lost"
    for _ in range(65):
        assert a.host.cli("migrate", "web", *c.host.endpoint.cli_flags()).returncode == 10
    a.host.config["fleet.planners"] = planners
    a.restart_agent()
    drain = plane.cli("drain", "a")
    assert drain.returncode == 13 and "db was LOST" in drain.stdout
