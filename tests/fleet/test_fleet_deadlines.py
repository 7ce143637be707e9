"""A drain ends, and by its deadline if the link allows that.

How soon the planner acts is judged on virtual time, in src/fleet/deadline_test.cc.
"""

import pytest
from fleet.control_plane import ControlPlane
from fleet.machine import Machine
from rig import wait_until
from support.fleets import CELL, happens
from support.reporting.explain import explain

pytestmark = [pytest.mark.heavy, pytest.mark.usefixtures("grpc_over_tls")]

UNMET_CAP = ["--max-postcopy", "1ms", "--no-throttle"]


def fleet_with_a_busy_vm(rig):
    """Its 16 MiB are rewritten faster than the link copies them. Returns the plane and its host."""
    plane = ControlPlane(rig, [CELL], 1, etcd_folder=rig.truths)
    link = {"link.rate": "32Mbit", "link.max_rate": "32Mbit"}
    where = (plane.addresses(CELL), "64MiB", link)
    a, _ = (Machine(rig, it, CELL, it, *where, ops_per_s=40_000) for it in "ab")
    a.vmms.boot("db", "16MiB")
    plane.await_hosts(2)
    return plane, a.host


def await_move(host, number):
    wait_until(lambda: len(host.migrations()) >= number, f"move {number}", every=0.05)
    return sorted(host.migrations(), key=lambda move: move.started_unix_ms)[number - 1]


def await_end_of_precopy(host, move, why):
    def decisions():
        return [run["decision"] for run in explain(host, move.id)["passes"]]

    wait_until(lambda: why in decisions(), f"precopy to end as {why}", every=0.2)


@pytest.mark.own_cores  # A planner that loses its lease forgets the back-off.
def test_a_deadline_at_risk_does_not_wait_for_a_back_off(rig):
    setbacks = 5
    plane, a = fleet_with_a_busy_vm(rig)
    a.set_max_rate(0.001)
    plane.ask("drain", "a", "--detach")
    for number in range(1, setbacks + 1):
        a.cancel(await_move(a, number).id)
    plane.ask("drain", "a", "--detach", "--deadline", "1ms")
    # A move that begins in a hurry is ordered to make no pass.
    await_end_of_precopy(a, await_move(a, setbacks + 1), "fixed_count")


def test_a_busy_vm_is_switched_over_in_time_for_its_deadline(rig):
    wire_s = 4.2
    plane, a = fleet_with_a_busy_vm(rig)
    drain = ["drain", "a", "--detach", *UNMET_CAP, "--give-up-after", "1h"]
    plane.ask(*drain)
    move = a.wait(await_move(a, 1).id, lambda move: move.passes >= 2)
    # The planner goes by this figure, which a busy machine only lengthens.
    assert move.postcopy_forecast_s > 0.8 * wire_s, "nearly all of its memory has to cross again"
    plane.cli("drain", "a", "--dry-run")  # This waits for a fresh report.
    plane.ask(*drain, "--deadline", "9s")
    await_end_of_precopy(a, move, "ordered")


@pytest.mark.own_cores  # A move that is slow to be prepared makes way for another.
@pytest.mark.parametrize("begins_calmly", [False, True])
def test_a_deadline_puts_no_more_vms_into_postcopy_than_fill_the_link(rig, begins_calmly):
    plane = ControlPlane(rig, [CELL], 1, etcd_folder=rig.truths)
    where = (plane.addresses(CELL), "64MiB", {"link.rate": "16Mbit"})
    a, b = (Machine(rig, it, CELL, it, *where, ops_per_s=1) for it in "ab")
    for n in range(3):
        a.vmms.boot(f"db{n}", "16MiB")
    plane.await_hosts(2)
    wait_until(lambda: plane.hosts()["a"]["vms"] == 3, "VMs", every=0.2)
    a.host.set_max_rate(0.001)

    def count(phase):
        return [move.phase for move in a.host.migrations()].count(phase)

    if begins_calmly:
        plane.ask("drain", "a", "--detach")
        wait_until(lambda: count("precopy") == 3, "precopy", every=0.1)
    plane.ask("drain", "a", "--detach", "--deadline", "1ms")
    wait_until(lambda: count("postcopy") >= 2, "postcopy", every=0.1)
    assert not happens(lambda: count("postcopy") > 2, 60 if begins_calmly else 3)


@pytest.mark.parametrize("comes_back", [False, True])
def test_a_drain_passes_over_a_host_whose_link_never_frees(rig, comes_back):
    plane = ControlPlane(rig, [CELL], 1, {"big_vm": "16MiB"}, etcd_folder=rig.truths)
    where = (plane.addresses(CELL), "128MiB")
    a, b, c, _ = (Machine(rig, it, CELL, it, *where, ops_per_s=1) for it in "abcd")
    for machine, count in (a, 2), (c, 5):
        for n in range(count):
            machine.vmms.boot(f"{machine.name}{n}", "16MiB")
    plane.await_hosts(4)
    wait_until(lambda: sum(h["vms"] for h in plane.hosts().values()) == 7, "VMs", every=0.2)

    a.host.set_max_rate(0.001)
    plane.ask("cordon", "c"), plane.ask("cordon", "d")
    plane.ask("drain", "a", "--detach", "--deadline", "1ms")
    wait_until(lambda: len(b.vmms.needed()) == 2, "both VMs to be in postcopy")
    a.host.kill(), a.host.kill_keepers(), a.vmms.end_all()
    wait_until(lambda: plane.hosts()["a"]["silent"], "the planner to miss it", every=0.2)
    if comes_back:
        a.reboot()
        plane.await_hosts(4)
    assert [move.phase for move in b.host.migrations() if not move.outcome] == ["postcopy"] * 2

    plane.ask("uncordon", "d")
    plane.ask("drain", "c", "--detach", "--deadline", "1ms")
    wait_until(lambda: not c.vmms.needed(), "its VMs to leave", every=0.1)
    assert [b.host.status(vm).phase for vm in ("a0", "a1")] == ["postcopy"] * 2
