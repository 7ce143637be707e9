"""Several cells, and a cell whose planner is cut off from its hosts."""

import os
import signal

import pytest
from fleet.control_plane import ControlPlane
from fleet.machine import Machine
from rig import shortage, wait_until
from rig.process import Process
from support.fleets import CELL, ROLLOUT, happens, start_fleet
from support.service.shortage import unsanitized

pytestmark = [pytest.mark.heavy, pytest.mark.usefixtures("grpc_over_tls")]


def test_a_resume_that_is_refused_names_the_loss_of_each_cell(rig):
    plane = ControlPlane(rig, cells := [CELL, "west"], 1, etcd_folder=rig.truths)
    pairs = {
        cell: [Machine(rig, cell + n, cell, n, plane.addresses(cell), "64MiB") for n in "12"]
        for cell in cells
    }
    for cell, (source, _) in pairs.items():
        source.vmms.boot(f"db-{cell}", "16MiB")
    plane.await_hosts(4)
    for _, destination in pairs.values():
        plane.ask("cordon", destination.name)
    plane.ask(*ROLLOUT, "--detach")
    plane.ask("rollout", "pause")
    for cell, (source, destination) in pairs.items():
        plane.ask("uncordon", destination.name)
        vm = f"db-{cell}"
        source.host.migrate(vm, destination.host, precopy_passes=0, max_rate_gbit=0.001)
        os.kill(wait_until(destination.vmms.needed, "postcopy")[vm].pid, signal.SIGKILL)
        assert source.host.wait(vm).outcome == "lost"
        wait_until(lambda: plane.cli("drain", source.name, "--dry-run").returncode == 0, "a report")
    resume = plane.cli("rollout", "resume")
    assert resume.returncode == 5 and "db-east" in resume.stderr and "db-west" in resume.stderr


def test_a_drains_watch_ends_when_its_planner_hears_no_host(rig):
    plane, a = start_fleet(rig, dict(a=["db"]))
    log = rig.directory / "drain.log"
    command = [rig.programs / "pageferry", "drain", "a", "--fleet", plane.operator_file]
    drain = rig.adopt(Process([*command, "--patience", "10s"], log))
    wait_until(lambda: "a is draining" in log.read_text(), "the watch")
    a.host.kill()
    assert drain.wait() == 3 and "has stopped" in log.read_text()


def test_a_standby_takes_over_from_a_planner_that_most_witnesses_cannot_reach(rig):
    plane, a = start_fleet(rig, dict(a=[]))
    active = plane.active_planner(CELL)
    (standby,) = [it for it in plane.planners[CELL] if it is not active]
    a.host.config["fleet.planners"] = [standby.address]
    a.restart_agent()
    wait_until(standby.is_active, "it to take over", every=0.2)
    plane.ask("cordon", "a")
    wait_until(lambda: not active.is_active(), "the other to leave", every=0.2)


@unsanitized
@pytest.mark.own_cores
def test_an_agent_that_can_start_no_thread_goes_on_reporting(rig):
    plane, a = start_fleet(rig, dict(a=[]))
    a.host.kill()
    shortage.confine(a.host)
    a.host.start()
    plane.ask("cordon", "a")
    with shortage.threads(a.host.process):
        # It asks the other planner at least every 10 s.
        assert not happens(lambda: plane.hosts()["a"]["silent"], 14)
