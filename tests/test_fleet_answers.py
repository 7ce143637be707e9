"""What a fleet's commands say, and how they exit, is true. The planners have their defaults."""

import pytest
from fleet.control_plane import ControlPlane
from fleet.machine import Machine
from fleets import CELL, ROLLOUT, fail_over, patch, refusal, start_fleet, status
from rig import wait_until

pytestmark = pytest.mark.usefixtures("grpc_over_tls")


def test_a_host_that_was_cordoned_for_a_moment_can_still_be_patched(rig):
    plane, a, b = start_fleet(rig, dict(a=[], b=[]))
    plane.ask("cordon", "b")
    plane.ask(*ROLLOUT, "--detach")
    patch(a)
    wait_until(lambda: status(plane)["rollout"]["state"] == "STATE_DONE", "the end", every=0.2)
    plane.ask("uncordon", "b")
    watch = plane.cli("rollout", "status", "--watch")
    assert watch.returncode == 14 and "not patched: b" in watch.stdout

    assert plane.ask(*ROLLOUT, "--detach")[0]["rollout"]["state"] == "STATE_RUNNING"
    patch(b)
    assert plane.ask("rollout", "status", "--watch")[-1]["patched"] == 2


def test_an_order_reaches_a_host_that_has_moved_to_another_cell(rig):
    plane = ControlPlane(rig, [CELL, "west"], 1, etcd_folder=rig.truths)
    a, b, c = (
        Machine(rig, name, cell, f"rack-{name}", plane.addresses(cell), "64MiB")
        for name, cell in (("a", CELL), ("b", CELL), ("c", "west"))
    )
    plane.await_hosts(3)
    b.host.config |= {"fleet.cell": "west", "fleet.planners": plane.addresses("west")}
    b.restart_agent()

    def cells_that_hear_it():
        hosts = plane.ask("hosts")[0]["hosts"]
        return [host["cell"] for host in hosts if host["name"] == "b" and not host["silent"]]

    wait_until(lambda: cells_that_hear_it() == ["west"], "b to report", every=0.2)
    assert plane.ask("cordon", "b")[0]["cell"] == "west"
    b.host.kill()
    wait_until(lambda: not cells_that_hear_it(), "silence", every=0.2)
    assert "--cell" in plane.cli("uncordon", "b").stderr


def test_a_rollout_is_not_done_without_a_host_that_was_away_as_it_began(rig):
    plane, a, b, c = start_fleet(rig, dict(a=[], b=[], c=[]))
    c.host.kill()
    fail_over(plane)
    assert plane.ask(*ROLLOUT, "--detach")[0]["rollout"]["hosts"] == 3
    for machine in (a, b):
        patch(machine)
    assert "not patched: c is ready, silent" in plane.cli("rollout", "status").stdout
    plane.ask("uncordon", "c", "--forget")
    assert plane.ask("rollout", "status", "--watch")[-1]["patched"] == 2
    assert list(plane.hosts()) == ["a", "b"]


def test_a_reboot_that_was_refused_for_the_disk_is_not_granted(rig):
    plane, a, b, c = start_fleet(rig, dict(a=[], b=[], c=[]))
    a.restart_agent(disk="full")
    plane.await_hosts(3)
    plane.ask(*ROLLOUT, "--detach", "--max-out-per-cell", 1)
    wait_until(lambda: "No space left" in refusal(a), "a refusal")
    plane.ask("rollout", "pause")
    a.restart_agent()
    assert "paused" in refusal(a)
