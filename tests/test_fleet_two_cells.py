"""Commands that speak to several cells at once."""

from fleet.control_plane import ControlPlane
from fleet.machine import Machine
from fleets import ROLLOUT, patch
from rig import wait_until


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
