"""Commands that speak to several cells at once."""

import os
import signal

import pytest
from fleet.control_plane import ControlPlane
from fleet.machine import Machine
from rig import wait_until
from rig.process import Process
from support.fleets import ROLLOUT, patch

pytestmark = pytest.mark.usefixtures("grpc_over_tls")


def start(rig, **cells):
    plane = ControlPlane(rig, ["east", "west"], 1, etcd_folder=rig.truths)
    hosts = [Machine(rig, it, c, it, plane.addresses(c), "64MiB") for it, c in cells.items()]
    plane.await_hosts(len(cells))
    return plane, *hosts


def test_a_watch_does_not_succeed_for_a_cell_that_never_began_the_rollout(rig):
    plane, a, x = start(rig, a="east", x="west")
    plane.ask("rollout", "start", "--name", "may", "--detach", "--cell", "west")
    patch(x)
    plane.ask(*ROLLOUT, "--detach", "--cell", "east")
    patch(a)
    watch = plane.cli("rollout", "status", "--watch")
    assert watch.returncode == 14 and "june in cell east, and may in cell west" in watch.stderr
    assert plane.cli("rollout", "status", "--watch", "--cell", "east").returncode == 0

    plane.ask(*ROLLOUT, "--detach")
    patch(x)
    assert plane.cli("rollout", "status", "--watch").returncode == 0


def test_forgetting_a_host_can_be_repeated(rig):
    plane, _, x, *_ = start(rig, a="east", x="west", y="west", z="west")
    plane.ask("cordon", "x")
    x.host.kill()
    wait_until(lambda: plane.hosts()["x"].get("silent"), "its silence", every=0.2)
    assert [plane.cli("uncordon", it, "--forget").returncode for it in "xxq"] == [0, 0, 4]


@pytest.mark.parametrize("begins", ["before the watch", "after it"])
def test_a_watch_prints_a_cells_loss_while_the_other_cell_goes_on(rig, begins):
    plane, _, _, x, y = start(rig, a="east", w="west", x="west", y="west")
    begin = [*ROLLOUT, "--detach", "--max-out-per-cell", 1]  # The turn is w's, which keeps it.
    x.vmms.boot("bank", "16MiB")
    plane.ask(*begin, *(["--cell", "east"] if begins == "after it" else []))
    log = rig.directory / "watch.log"
    rig.adopt(Process(plane.cli_command("rollout", "status", "--watch"), log))
    wait_until(log.read_text, "the watch")
    plane.ask(*begin)

    x.host.migrate("bank", y.host, precopy_passes=0, max_rate_gbit=0.001)
    os.kill(wait_until(y.vmms.needed, "postcopy")["bank"].pid, signal.SIGKILL)
    assert x.host.wait("bank").outcome == "lost"
    wait_until(lambda: "bank" in log.read_text(), "the watch to name it")
