"""A drain succeeds after QEMU's own postcopy only if the domain has come to run."""

import os
import signal

import pytest
from libvirt import Cloud, LoadedDomain, Move
from rig import wait_until
from rig.units import MiB
from support.libvirt.kinds import Kind, moving, start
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


def in_precopy(rig, has_agent=True, has_key=True, name="db1"):
    """QEMU itself is moving a domain that only halts, and cannot finish without postcopy."""
    cloud = Cloud(rig, qemu_user="root")
    alpha, beta = cloud.hosts("alpha", "beta")
    (noise := cloud.storage / "noise").write_bytes(os.urandom(120 * MiB))
    options = f"-device loader,file={noise},addr={4 * MiB},force-raw=on"
    kind = Kind("qemu", backing="", size="<memory unit='MiB'>128</memory>", options=options)
    domain = start(cloud, alpha, name, kind)
    if not has_agent:
        beta.agent.kill()
    flags = ["--p2p", *FLAGS]
    if not has_key:
        for host in alpha, beta:
            host.set_up_migration_tls()
        flags.append("--tls")
    moving(domain, alpha, beta, *flags, downtime_ms=1).await_progress()
    (vm,) = alpha.agent.vms()
    return alpha, beta, alpha.agent.wait(vm, lambda move: move.phase == "precopy")


def lose_the_domain(alpha, beta, move, name="db1"):
    beta.signal_libvirtd(signal.SIGSTOP)
    alpha.virsh("migrate-postcopy", name)
    alpha.agent.wait(move.id, lambda move: move.progress == 1)
    beta.kill_libvirtd()
    beta.start_libvirtd()
    wait_until(lambda: not alpha.qemu(name) and not beta.qemu(name), "the loss", every=0.2)


def test_a_lost_domain_is_not_called_completed_if_the_destinations_agent_is_down(rig):
    alpha, beta, move = in_precopy(rig)
    beta.agent.kill()
    lose_the_domain(alpha, beta, move)
    ended = alpha.agent.wait(move.id)
    assert ended.outcome == "unknown" and "agent does not say" in ended.reason


def test_a_source_without_a_key_remembers_the_destinations_agent_over_a_restart(rig):
    alpha, beta, move = in_precopy(rig, has_key=False)
    alpha.agent.wait(move.id, lambda move: move.destination_has_agent)
    beta.agent.kill()
    assert alpha.agent.stop() == 0
    alpha.agent.start()
    wait_until(lambda: "KIND_QEMU" in alpha.agent.cli("--json", "list", "--vms").stdout, "its QEMU")
    lose_the_domain(alpha, beta, move)
    beta.agent.start()
    ended = alpha.agent.wait(move.id)
    assert ended.outcome == "unknown" and "does not have the domain" in ended.reason


@pytest.mark.parametrize("outcome", ["unknown", "completed"])
def test_the_destination_looks_for_a_domain_that_goes_by_its_uuid(rig, outcome):
    alpha, beta, move = in_precopy(rig, name=(name := "db+1"))
    assert move.vm != name
    if outcome == "unknown":
        lose_the_domain(alpha, beta, move, name)
    else:
        alpha.virsh("migrate-postcopy", name)
        wait_until(lambda: not alpha.qemu(name), "the source's QEMU to end", every=0.1)
    assert alpha.agent.wait(move.id).outcome == outcome


def test_qemus_postcopy_to_a_host_without_an_agent_completes(rig):
    alpha, beta, move = in_precopy(rig, has_agent=False)
    alpha.virsh("migrate-postcopy", "db1")
    ended = alpha.agent.wait(move.id)
    assert ended.outcome == "completed" and ended.used_qemus_postcopy
    wait_until(lambda: not alpha.qemu("db1"), "the source's QEMU to end", every=0.1)
    assert beta.state("db1").startswith("running")


def test_a_domain_that_a_host_without_an_agent_has_lost_is_not_called_completed(rig):
    alpha, beta, move = in_precopy(rig, has_agent=False)
    lose_the_domain(alpha, beta, move)
    assert alpha.agent.wait(move.id).outcome == "unknown"
