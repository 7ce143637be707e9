"""What no host can tell a planner."""

import pytest
from libvirt import Cloud, Move
from rig import wait_until
from support.fleets import ROLLOUT, await_grant, give_back, start_fleet
from support.libvirt.attempts import listed
from support.libvirt.basics import A_MINUTE_MS, CRAWL, FLAT_OUT, booted
from support.libvirt_fleets import join_a_fleet

pytestmark = [pytest.mark.heavy, pytest.mark.usefixtures("grpc_over_tls")]


def test_a_host_is_called_patched_only_if_its_kernel_has_changed(rig):
    plane, a, b, _ = start_fleet(rig, dict(a=[], b=[], c=[]))
    plane.ask(*ROLLOUT, "--detach", "--max-out-per-cell", 3)

    def crash_with_its_grant(machine, *wrapper):
        await_grant(machine)
        machine.host.kill()
        machine.host.agent_wrapper = list(wrapper)
        machine.reboot()
        give_back(machine)
        wait_until(lambda: plane.hosts()[machine.name]["rebooted"], "its return", every=0.2)
        rows = [row.split() for row in plane.cli("hosts").stdout.splitlines()]
        return next(row[-1] for row in rows if row[0] == machine.name)

    assert crash_with_its_grant(a) == "rebooted"
    assert "1 of 3 hosts rebooted, " in plane.cli("rollout", "status").stdout
    assert crash_with_its_grant(b, "setarch", "--uname-2.6") == "patched"
    assert "2 of 3 hosts rebooted (1 patched" in plane.cli("rollout", "status").stdout
    assert [plane.hosts()[name]["new_kernel"] for name in "abc"] == [False, True, False]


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
    wait_until(lambda: "silent" not in operate("hosts").stdout, "both hosts", every=0.1)
    drain = operate("drain", "alpha")
    assert drain.returncode == 0, drain.stdout
