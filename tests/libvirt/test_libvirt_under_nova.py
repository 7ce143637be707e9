"""What `libvirt.manager = "nova"` changes on a host."""

import pytest
from fleet.control_plane import ControlPlane
from fleet.machine import fleetlock
from libvirt import Cloud
from libvirt.move import Move
from rig import wait_until
from support.bare_domains import firmware_only

pytestmark = pytest.mark.heavy


def test_without_a_planner_only_a_host_with_a_grant_turns_domains_away(rig):
    cloud = Cloud(rig)
    plane = ControlPlane(rig, ["east"], members=1, place=cloud.place)
    config = {"fleet.planners": plane.addresses("east"), "fleet.cell": "east", "fleet.rack": "r1"}
    hosts = cloud.hosts("alpha", "beta", "gamma", config=config | {"libvirt.manager": "nova"})
    alpha, beta, gamma = hosts
    cloud.call(lambda: plane.await_hosts(3))

    def is_granted():
        planner = plane.active_planner("east").address
        return cloud.call(lambda: fleetlock(planner, gamma.agent.config, "pre-reboot"))[0] == 200

    wait_until(is_granted, "a grant", every=0.2)
    for daemon in plane.daemons():
        daemon.kill()
    for host in (beta, gamma):
        host.agent.kill()
        host.agent.start()

    domain = firmware_only(cloud, mib=64, memory="small", vcpus=1)
    assert "granted a reboot" in Move(domain, alpha, gamma).fail()
    (move := Move(domain, alpha, beta)).succeed()
    move.by_pageferry()
