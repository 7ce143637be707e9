"""A cell that is upgraded from the last release in the middle of a rollout."""

import pytest
from fleet.control_plane import ControlPlane
from fleet.machine import Machine
from fleet.rollout_check import mistakes
from rig import wait_until
from support.fleets import CELL, ROLLOUT, await_grant, give_back, status
from support.released import assert_holds, install, taken_from

pytestmark = pytest.mark.usefixtures("grpc_over_tls")
VMS = {"a": ["db"], "b": ["web"], "c": []}


def start_cell(rig, programs, planners, agents):
    with taken_from(rig, programs[planners]):
        plane = ControlPlane(rig, [CELL], 1, etcd_folder=rig.truths)
    machines = []
    for name, age in zip(VMS, agents):
        with taken_from(rig, programs[age]):
            machines.append(Machine(rig, name, CELL, name, plane.addresses(CELL), "64MiB"))
        for vm in VMS[name]:
            machines[-1].vmms.boot(vm, "16MiB")
    plane.await_hosts(len(VMS))
    return plane, machines


def finish_rollout(plane, machines):
    for machine in machines:
        machine.start_reboot_agent(reboot_s=0)
    assert plane.ask("rollout", "status", "--watch")[-1]["patched"] == len(VMS)


def test_a_released_planner_rolls_over_hosts_of_both_ages(rig, programs):
    plane, machines = start_cell(rig, programs, "released", ["released", "today", "today"])
    plane.ask(*ROLLOUT, "--detach", "--max-out-per-cell", 1)
    finish_rollout(plane, machines)
    assert not mistakes(machines, ["db", "web"], 1, 1)


@pytest.mark.parametrize("etcd", ["intact", "empty"])
def test_todays_planner_takes_the_released_intent_over(rig, programs, etcd):
    """From an empty etcd, it has only the copies that the released planner has sealed."""
    plane, machines = start_cell(rig, programs, "released", ["released"] * len(VMS))
    a, b, c = machines
    plane.ask(*ROLLOUT, "--detach", "--max-out-per-cell", 1)
    await_grant(c)
    plane.ask("cordon", "b")
    before = status(plane)

    for planner in plane.planners[CELL]:
        planner.kill()
    if etcd == "empty":
        plane.etcd[0].wipe()
        plane.etcd[0].start()
    install(c.host, programs["today"])
    c.host.start()
    for planner in plane.planners[CELL]:
        planner.start()
    wait_until(lambda: not any(h["silent"] for h in plane.hosts().values()), "hosts", every=0.2)

    assert_holds(status(plane), before)
    assert plane.hosts()["c"]["state"] == "STATE_REBOOTING"
    assert plane.hosts()["b"]["state"] == "STATE_CORDONED"
    assert a.ask("pre-reboot")[0] != 200
    plane.ask("uncordon", "b")
    c.reboot()
    give_back(c)
    finish_rollout(plane, [a, b])
    assert not mistakes(machines, ["db", "web"], 1, 1)


def test_a_released_planner_takes_todays_intent_over_and_hands_it_back(rig, programs):
    plane, (a, b, c) = start_cell(rig, programs, "today", ["today"] * len(VMS))

    def replace_planners(age):
        for planner in plane.planners[CELL]:
            planner.kill()
        with taken_from(rig, programs[age]):
            for planner in plane.planners[CELL]:
                planner.start()
        plane.await_hosts(len(VMS))

    plane.ask(*ROLLOUT, "--detach", "--max-out-per-cell", 1)
    await_grant(c)
    replace_planners("released")
    assert plane.hosts()["c"]["state"] == "STATE_REBOOTING"
    c.reboot()
    give_back(c)
    wait_until(lambda: status(plane)["patched"] == 1, "its return", every=0.2)
    replace_planners("today")
    finish_rollout(plane, [a, b])
    assert status(plane)["new_kernels"] == 0
