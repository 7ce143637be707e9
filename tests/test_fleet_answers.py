"""What a fleet's commands say, and how they exit, is true. The planners have their defaults."""

import pytest
from fleets import ROLLOUT, patch, start_fleet, status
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
