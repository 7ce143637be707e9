"""A fleet does not say that a VM may have been lost which has arrived."""

import os
import select
import time

import pytest
from fleet.control_plane import ControlPlane
from libvirt import NATIVE, Cloud, LoadedDomain
from rig import wait_until
from support.fleets import ROLLOUT, fail_over, fake_domain, happens, start_fleet

pytestmark = [pytest.mark.heavy, pytest.mark.usefixtures("grpc_over_tls")]

SLOW_MIGRATE = [
    *("sh", "-c"),
    "exec virsh -c qemu:///system migrate --live --p2p --unsafe --bandwidth 1"
    ' "$PAGEFERRY_VM" "qemu+tcp://$PAGEFERRY_DESTINATION/system"',
]


@pytest.mark.parametrize("name", ["b", "B"])
def test_a_drain_succeeds_whose_vm_has_arrived_between_two_planners(rig, name):
    """Its source has lost its disk since, so only the destination can tell."""
    plane, a, b, *_ = start_fleet(rig, dict(a=["db"], b=[], c=[], d=[], e=[]))
    a.host.set_max_rate(0.001)
    route = ["--to", b.place.address, "--destination-name", name]
    a.host.cli("migrate", "db", *route, "--precopy-passes", "0", "--detach").check_returncode()
    wait_until(b.vmms.needed, "postcopy")
    plane.ask("drain", "a", "--detach")
    time.sleep(2)

    def arrive():
        a.host.set_max_rate(0)
        for machine in (a, b):
            machine.host.wait("db", lambda now: now.outcome == "completed")
        wait_until(lambda: not a.vmms.needed(), "the VMM to go")
        a.restart_agent("empty")

    fail_over(plane, arrive)
    plane.await_hosts(5)
    said = plane.cli("drain", "a", "--deadline", "8s")
    assert said.returncode == 0, said.stdout


def test_a_rollout_goes_on_though_an_agent_restarts_during_qemus_own_migration(rig):
    cloud = Cloud(rig)
    plane = ControlPlane(rig, ["east"], members=1, place=cloud.place)
    fleet = {"fleet.planners": plane.addresses("east"), "fleet.cell": "east", "fleet.rack": "r1"}
    fleet |= {"fleet.memory": ["2GiB:4KiB"], "libvirt.migrate_command": SLOW_MIGRATE}
    alpha, beta = cloud.hosts("alpha", "beta", config=fleet)
    LoadedDomain(cloud, emulator=NATIVE, memory="private").boot(alpha)
    cloud.call(lambda: plane.await_hosts(2))

    def operate(*words):
        return cloud.call(lambda: plane.cli(*words))

    operate("drain", "alpha", "--detach").check_returncode()
    wait_until(lambda: alpha.job("db1").get("memory_processed"), "precopy", every=0.2)
    time.sleep(2)
    operate(*ROLLOUT, "--detach").check_returncode()
    alpha.agent.kill()
    alpha.agent.start()
    time.sleep(2)
    alpha.virsh("migrate-setmaxdowntime", "db1", 60000)
    alpha.virsh("migrate-setspeed", "db1", 1000)
    wait_until(lambda: not alpha.qemu("db1"), "the move")
    wait_until(lambda: beta.state("db1") == "running (migrated)", "the domain", every=0.2)
    happens(lambda: "lost" in operate("rollout", "status").stdout, 10)
    assert "lost" not in operate("rollout", "status").stdout


def test_a_drain_succeeds_though_an_agent_restarts_before_it_has_told_of_qemus_own_migration(rig):
    cloud = Cloud(rig)
    plane = ControlPlane(rig, ["east"], members=1, place=cloud.place)
    fleet = {"fleet.planners": plane.addresses("east"), "fleet.cell": "east", "fleet.rack": "r1"}
    fleet |= {"fleet.memory": ["2GiB:4KiB"], "libvirt.migrate_command": SLOW_MIGRATE}
    alpha, beta = cloud.hosts("alpha", "beta", config=fleet)
    LoadedDomain(cloud, emulator=NATIVE, memory="private").boot(alpha)
    cloud.call(lambda: plane.await_hosts(2))
    cloud.call(lambda: plane.ask("drain", "alpha", "--detach"))
    wait_until(lambda: alpha.job("db1").get("memory_processed"), "precopy", every=0.2)

    def arrive():
        alpha.virsh("migrate-setmaxdowntime", "db1", 60000)
        alpha.virsh("migrate-setspeed", "db1", 1000)
        assert alpha.agent.wait("db1").outcome == "completed"
        alpha.agent.kill()
        alpha.agent.start()

    cloud.call(lambda: fail_over(plane, arrive))
    cloud.call(lambda: plane.await_hosts(2))
    said = cloud.call(lambda: plane.cli("drain", "alpha", "--deadline", "60s"))
    assert said.returncode == 0, said.stdout


@pytest.mark.parametrize(
    "script, outcome",
    [
        ("rm db.xml", "completed"),
        ("rm db.xml; false", "unknown"),
        ("true", "unknown"),  # It has not waited, and the domain goes only afterwards.
        ("rm db.xml; kill -9 $$", "unknown"),
        # As an agent does that offers the domain, after which libvirt's word is not the last.
        ("rm db.xml {sockets}/db.unoffered", "unknown"),
    ],
)
def test_the_next_agent_believes_only_a_command_that_has_moved_the_domain(rig, script, outcome):
    run_dir = rig.directory / "qemu"
    fake_domain(rig, run_dir, "db")
    a = rig.host("a")
    script = script.format(sockets=a.config["local.vmm_socket"].parent)
    wait = "echo $PPID >new; mv new parent; until [ -e go ]; do sleep 0.01; done"
    move = ["sh", "-c", f"cd {run_dir}; {wait}; {script}"]
    a.config |= {"libvirt.run_dir": run_dir, "libvirt.migrate_command": move}
    a.stop(), a.start()
    a.cli("migrate", "db", "--to", "127.0.0.1", "--detach").check_returncode()
    wait_until((run_dir / "parent").exists, "the command to start")
    with open(os.pidfd_open(int((run_dir / "parent").read_text()))) as parent:
        a.kill()
        (run_dir / "go").touch()
        assert select.select([parent], [], [], 60)[0]
    (run_dir / "db.xml").unlink(missing_ok=True)
    a.start()
    assert a.wait("db").outcome == outcome
