"""What `pageferry migrate` says of a domain is true, however libvirt's job ends."""

import signal
import subprocess

import pytest
from libvirt import NATIVE, Cloud, LoadedDomain
from rig import wait_until
from support.fleets import happens
from support.libvirt.basics import FLAT_OUT, booted
from support.libvirt.handover import let_it_claim, runs_on
from support.libvirt.last_steps import await_virsh
from support.libvirt.second_attempt import await_domain, await_the_question, kill, kill_both
from support.libvirt_fleets import VIRSH_MIGRATE

pytestmark = pytest.mark.heavy

SLOWLY = [*VIRSH_MIGRATE[:2], VIRSH_MIGRATE[2].replace("--live", "--live --bandwidth 1")]


def ordered_and_held_at_the_offer(source, destination):
    assert source.agent.cli("migrate", "db1", "--to", destination.name, "--detach").returncode == 0
    wait_until(lambda: source.job("db1").get("memory_processed"), "precopy", every=0.05)
    destination.signal_libvirtd(signal.SIGSTOP)
    source.virsh("migrate-setspeed", "db1", FLAT_OUT)
    wait_until(lambda: "manager" in source.agent.status("db1").waiting_for, "the offer")
    await_virsh(destination)


def watched(host):
    return host.agent.cli("status", "db1", "--watch").returncode


def test_a_paused_domain_that_was_abandoned_is_not_said_to_have_moved(rig):
    """The destination loses power just after its libvirt has finished, so virsh succeeds."""
    config = {"libvirt.migrate_command": SLOWLY, "migration.peer_timeout": "5s"}
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta", config=config)
    booted(cloud)
    alpha.virsh("suspend", "db1")
    ordered_and_held_at_the_offer(alpha, beta)
    beta.agent.kill()
    beta.signal_libvirtd(signal.SIGCONT)
    wait_until(lambda: not alpha.qemu("db1"), "libvirt to end the source")
    beta.kill_libvirtd()
    kill(beta)
    abandon = "abandon", "db1", "--yes"
    wait_until(lambda: alpha.agent.cli(*abandon).returncode == 0, "the abandon", every=0.5)
    assert watched(alpha) in (12, 15)


@pytest.mark.parametrize("how", ["the agent restarts", "virsh succeeds"])
def test_an_order_that_is_retried_elsewhere_names_the_host_that_has_the_domain(rig, how):
    config = {"libvirt.migrate_command": SLOWLY}
    alpha, beta, gamma = (cloud := Cloud(rig)).hosts("alpha", "beta", "gamma", config=config)
    domain = booted(cloud)
    (xml := cloud.storage / "kept.xml").write_text(alpha.virsh("dumpxml", "--migratable", "db1"))
    if how == "virsh succeeds":
        alpha.virsh("suspend", "db1")
    ordered_and_held_at_the_offer(alpha, beta)
    if how == "virsh succeeds":
        beta.agent.pause()
        beta.signal_libvirtd(signal.SIGCONT)
        wait_until(lambda: not alpha.qemu("db1"), "libvirt to end the source")
        kill(beta)
        beta.agent.resume()
    else:
        alpha.agent.kill()
        alpha.agent.start()
        alpha.agent.wait("db1", lambda now: "manager" in now.waiting_for)
        kill_both(alpha, beta)
    await_the_question(alpha)
    await_domain(cloud, gamma, xml)
    alpha.agent.retry("db1", to=gamma.agent)
    assert watched(alpha) == 0 and alpha.agent.status("db1").peer == "gamma"
    gamma.virsh("resume", "db1")
    domain.audit()


def test_an_order_does_not_fail_while_libvirtd_has_gone_with_its_sockets(rig):
    """So does one that is stopped in order. The domain runs at the destination by then."""
    cloud = Cloud(rig)
    alpha, beta = cloud.hosts("alpha", "beta", config={"libvirt.migrate_command": VIRSH_MIGRATE})
    LoadedDomain(cloud, memory="small", emulator=NATIVE).boot(alpha)
    alpha.limit(100)
    assert alpha.agent.cli("migrate", "db1", "--to", "beta", "--detach").returncode == 0
    wait_until(lambda: any('"status": "active"' in line for line in beta.dialogue()), "the stream")
    beta.signal_libvirtd(signal.SIGSTOP)
    await_virsh(beta)
    alpha.signal_libvirtd(signal.SIGSTOP)
    let_it_claim(beta)
    runs_on(beta)
    subprocess.run([*alpha.wrapper, "rm", "/run/libvirt/libvirt-sock-ro"], check=True)
    alpha.kill_libvirtd()
    assert not happens(lambda: alpha.agent.status("db1").outcome, 2)
    alpha.start_libvirtd()
    assert watched(alpha) == 15


def test_a_domain_that_was_saved_while_it_was_paused_can_be_moved(rig):
    config = {"libvirt.migrate_command": VIRSH_MIGRATE}
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta", config=config)
    booted(cloud)
    alpha.virsh("suspend", "db1")
    alpha.virsh("save", "db1", image := cloud.storage / "saved")
    alpha.virsh("restore", image)
    beta.kill_libvirtd()
    assert alpha.agent.cli("migrate", "db1", "--to", "beta").returncode == 10
    beta.start_libvirtd()
    said = alpha.agent.cli("migrate", "db1", "--to", "beta")
    assert said.returncode == 0, said.stdout + said.stderr


def a_paused_domain_on_two_hosts(rig):
    """Returns the source, where the order has ended as unknown."""
    cloud = Cloud(rig)
    alpha, beta = cloud.hosts("alpha", "beta", config={"libvirt.migrate_command": VIRSH_MIGRATE})
    LoadedDomain(cloud, memory="small", emulator=NATIVE).boot(alpha)
    alpha.virsh("suspend", "db1")
    alpha.limit(100)
    assert alpha.agent.cli("migrate", "db1", "--to", "beta", "--detach").returncode == 0
    wait_until(lambda: any('"status": "active"' in line for line in beta.dialogue()), "the stream")
    beta.signal_libvirtd(signal.SIGSTOP)
    await_virsh(beta)
    alpha.kill_libvirtd()
    beta.signal_libvirtd(signal.SIGCONT)
    alpha.start_libvirtd()
    assert watched(alpha) == 15
    return alpha


def assert_refuses_an_order(host):
    said = host.agent.cli("migrate", "db1", "--to", "beta")
    assert said.returncode == 5, said.stdout + said.stderr


def test_an_order_of_a_paused_domain_does_not_fail_while_a_copy_is_elsewhere(rig):
    assert_refuses_an_order(a_paused_domain_on_two_hosts(rig))


def test_a_domain_that_may_be_elsewhere_is_refused_by_the_next_agent_too(rig):
    alpha = a_paused_domain_on_two_hosts(rig)
    alpha.agent.kill()
    alpha.agent.start()
    assert_refuses_an_order(alpha)


def test_an_order_that_is_retried_elsewhere_names_that_host_after_a_restart_too(rig):
    config = {"libvirt.migrate_command": SLOWLY}
    alpha, beta, gamma = (cloud := Cloud(rig)).hosts("alpha", "beta", "gamma", config=config)
    booted(cloud)
    ordered_and_held_at_the_offer(alpha, beta)
    kill_both(alpha, beta)
    await_the_question(alpha)
    alpha.agent.retry("db1", to=gamma.agent)
    wait_until(gamma.agent.migrations, "the attempt")
    await_the_question(alpha)
    assert alpha.agent.status("db1").peer == "gamma"
    alpha.agent.kill()
    alpha.agent.start()
    await_the_question(alpha)
    assert alpha.agent.status("db1").peer == "gamma"
