"""A fleet's orders hold, whatever restarts or comes late. The planners have their defaults."""

import contextlib

import pytest
from fleets import Forwarder, fail_over, start_fleet
from rig import wait_until
from rig.network import loopback_address

pytestmark = pytest.mark.usefixtures("grpc_over_tls")


@pytest.mark.parametrize("fault", ["failover", "empty_disk"])
def test_a_move_keeps_its_room_though_its_source_cannot_tell_of_it(rig, fault):
    road = loopback_address()
    vms = dict(a=["db.1"], b=["db.2"], c=[])
    plane, a, b, c = start_fleet(rig, vms, c={"fleet.address": road})
    plane.ask("drain", "a", "--detach")
    wait_until(lambda: list(a.host.config["state_dir"].glob("*.migration")), "db.1 to set out")

    with contextlib.ExitStack() as undo:
        if fault == "failover":
            a.host.pause()
            undo.callback(a.host.resume)
            fail_over(plane)
        else:
            undo.enter_context(a.vmms.needed()["db.1"].stalled())
            a.restart_agent(disk="empty")
            wait_until(lambda: plane.hosts()["a"]["unaccounted"], "a report", every=0.2)
        plane.ask("drain", "b", "--detach")

        def verdict():
            (departure,) = plane.hosts()["b"]["departures"]
            return departure["to"] or ("its group" in departure["problem"] and "stays")

        assert wait_until(verdict, "a place for db.2", every=0.2) == "stays"
    for port in (7420, 7421):
        Forwarder(road, c.place.address, port)
    wait_until(c.vmms.needed, "a VM to reach c")
