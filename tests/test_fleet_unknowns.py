"""What no host can tell a planner."""

import pytest
from fleets import ROLLOUT, await_grant, give_back, start_fleet
from known import known_issue, the_known_issue
from libvirt import Cloud, Move
from rig import wait_until
from test_libvirt import A_MINUTE_MS, CRAWL, FLAT_OUT, booted
from test_libvirt_attempts import join_a_fleet, listed

pytestmark = [pytest.mark.heavy, pytest.mark.usefixtures("grpc_over_tls")]


@known_issue("FleetLock cannot say whether a patch was installed")
def test_a_host_that_crashes_with_its_grant_is_not_patched(rig):
    plane, a, _, _ = start_fleet(rig, dict(a=[], b=[], c=[]))
    plane.ask(*ROLLOUT, "--detach", "--max-out-per-cell", 3)
    await_grant(a)
    a.host.kill()
    a.reboot()
    give_back(a)
    wait_until(lambda: plane.hosts()["a"]["state"] != "STATE_REBOOTING", "its return", every=0.2)
    is_unpatched = plane.hosts()["a"]["unpatched"]
    with the_known_issue():
        assert is_unpatched


@known_issue("nothing ties the destination's QEMU to a move that no planner saw it receive")
def test_a_domain_that_has_arrived_unseen_by_both_agents_is_not_called_lost(rig):
    operate, alpha, beta = join_a_fleet(rig, cloud := Cloud(rig), **{"libvirt.migrate_command": []})
    domain = booted(cloud, memory="private", vcpus=1)
    operate("drain", "alpha", "--detach").check_returncode()
    beta.agent.stop()
    (move := Move(domain, alpha, beta, *CRAWL)).await_progress()
    wait_until(lambda: listed(alpha), "its agent to hear of the move", every=0.1)
    operate("drain", "alpha", "--detach").check_returncode()  # This waits for a fresh report.
    alpha.agent.stop()
    alpha.virsh(f"migrate-setmaxdowntime db1 {A_MINUTE_MS}; migrate-setspeed db1 {FLAT_OUT}")
    move.succeed()
    beta.agent.start(), alpha.agent.start()
    drain = operate("drain", "alpha")
    assert drain.returncode == 0 or "may have been lost" in drain.stdout
    with the_known_issue():
        assert drain.returncode == 0
