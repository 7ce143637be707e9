"""A drain succeeds after QEMU's own postcopy only if the domain has come to run."""

import signal

import pytest
from libvirt import Cloud, LoadedDomain, Move
from rig import wait_until
from support.known import known_issue, the_known_issue
from support.libvirt_fleets import join_a_fleet

pytestmark = pytest.mark.heavy

FLAGS = ["--bandwidth", "1", "--postcopy"]
MIGRATE = 'virsh -c qemu:///system migrate --live --p2p --unsafe "$PAGEFERRY_VM"'
COMMAND = ["sh", "-c", f"{MIGRATE} qemu+tcp://beta/system {' '.join(FLAGS)}"]


@pytest.mark.parametrize(
    "orderer, libvirtd", [("the drain", "dies"), ("virsh", "dies"), ("virsh", "goes on")]
)
def test_the_destinations_libvirtd_stalls_as_postcopy_begins(rig, orderer, libvirtd):
    cloud = Cloud(rig, qemu_user="root")  # QEMU 7.2's own postcopy needs that.
    command = COMMAND if orderer == "the drain" else []
    operate, alpha, beta = join_a_fleet(rig, cloud, **{"libvirt.migrate_command": command})
    (domain := LoadedDomain(cloud, memory="private", vcpus=1)).boot(alpha)
    operate("drain", "alpha", "--detach").check_returncode()
    if not command:
        Move(domain, alpha, beta, "--p2p", *FLAGS)
    wait_until(lambda: alpha.job("db1").get("memory_processed"), "precopy", every=0.1)
    move = alpha.agent.wait("db1", lambda move: move.phase == "precopy")
    for host in "alpha", "beta":
        operate("drain", host, "--dry-run")  # This waits for a fresh report.

    beta.signal_libvirtd(signal.SIGSTOP)
    alpha.virsh("migrate-postcopy", "db1")
    alpha.agent.wait(move.id, lambda move: move.progress == 1)
    if libvirtd == "dies":
        beta.kill_libvirtd()
        beta.start_libvirtd()
        wait_until(lambda: not beta.qemu("db1"), "libvirtd to end the domain", every=0.2)
    else:
        beta.signal_libvirtd(signal.SIGCONT)
    wait_until(lambda: not alpha.qemu("db1"), "the source's QEMU to end", every=0.2)

    if libvirtd == "goes on":
        wait_until(lambda: operate("drain", "alpha").returncode == 0, "the drain", every=0.2)
        assert beta.state("db1").startswith("running")
        assert alpha.agent.wait(move.id).outcome == "completed"
        return
    drain = operate("drain", "alpha")
    assert drain.returncode == 13 and "db1 may have been lost" in drain.stdout
    assert alpha.agent.wait(move.id).outcome == "unknown"


@known_issue("a source that cannot ask the destination's agent takes QEMU's word")
def test_a_lost_domain_is_not_called_completed_if_the_destinations_agent_is_down(rig):
    cloud = Cloud(rig, qemu_user="root")
    alpha, beta = cloud.hosts("alpha", "beta")
    (domain := LoadedDomain(cloud, memory="private", vcpus=1)).boot(alpha)
    Move(domain, alpha, beta, "--p2p", *FLAGS)
    wait_until(lambda: alpha.job("db1").get("memory_processed"), "precopy", every=0.1)
    move = alpha.agent.wait("db1", lambda move: move.phase == "precopy")

    beta.agent.kill()
    beta.signal_libvirtd(signal.SIGSTOP)
    alpha.virsh("migrate-postcopy", "db1")
    alpha.agent.wait(move.id, lambda move: move.progress == 1)
    beta.kill_libvirtd()
    beta.start_libvirtd()
    wait_until(lambda: not alpha.qemu("db1") and not beta.qemu("db1"), "the loss", every=0.2)
    outcome = alpha.agent.wait(move.id).outcome
    with the_known_issue():
        assert outcome != "completed"
