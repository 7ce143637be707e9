"""A VM is called running only while it runs, and one that is shut down in precopy is not lost."""

import signal

import pytest
import support.libvirt.basics
from libvirt import NATIVE, Move
from qemu.versions import QEMU
from rig import wait_until
from support.counting import Counting
from support.libvirt.basics import CRAWL, booted
from support.libvirt_fleets import join_a_fleet
from support.qemu.run_state import power_off

pytestmark = pytest.mark.heavy

cloud = support.libvirt.basics.cloud


def restart(agent):
    agent.kill()
    agent.start()


def shown(agent):
    """The words under STATE in `list --vms`."""
    return " ".join(agent.cli("list", "--vms").stdout.splitlines()[1:]).partition("  ")[2].lstrip()


def test_the_list_follows_a_qemu_that_is_stopped_and_continued(rig, a):
    vm = Counting(rig, a, QEMU, "-S")
    wait_until(lambda: shown(a).startswith("paused"), "QEMU to tell")
    for command, word in [("cont", "running"), ("stop", "paused")] * 2:
        vm.monitor.execute(command)
        assert shown(a).startswith(word)
    restart(a)
    wait_until(lambda: shown(a).startswith("paused"), "QEMU to tell the next agent")


def test_an_agent_that_was_stalled_gets_the_latest_state(rig, a):
    vm = Counting(rig, a, QEMU)
    a.process.signal(signal.SIGSTOP)
    for command in ["stop", "cont"] * 1000 + ["stop"]:  # More than its socket holds.
        vm.monitor.execute(command)
    a.process.signal(signal.SIGCONT)
    wait_until(lambda: shown(a).startswith("paused"), "QEMU to call again")


def endless_precopy(rig, a, b):
    vm = Counting(rig, a, QEMU)
    Counting(rig, b, QEMU, incoming=True)
    a.migrate("db1", b, precopy_passes=1_000_000_000)
    a.wait("db1", lambda migration: migration.passes >= 2)
    return vm


def test_a_vm_that_its_user_has_stopped_is_not_said_to_run_on(rig, a, b):
    vm = endless_precopy(rig, a, b)
    assert a.cli("cancel", "db1").returncode == 0
    a.wait("db1")
    vm.monitor.execute("stop")
    said = a.cli("status", "db1").stdout
    assert "paused now" in said and "runs on" not in said
    vm.monitor.execute("cont")
    assert "runs on" in a.cli("status", "db1").stdout


@pytest.mark.parametrize(
    "options", [{}, {"memory": "private"}, {"emulator": NATIVE}], ids=["ours", "private", "native"]
)
def test_the_list_says_that_a_domain_is_paused(cloud, options):
    (alpha,) = cloud.hosts("alpha")
    booted(cloud, **options)
    for command, word in [
        ("suspend", "paused ("),
        ("resume", "running ("),
        ("suspend", "paused ("),
    ]:
        alpha.virsh(command, "db1")
        # For another emulator's, libvirtd has only a moment to answer.
        if "emulator" in options:
            wait_until(lambda: not shown(alpha.agent).startswith("running or"), "libvirtd")
        assert shown(alpha.agent).startswith(word)
    alpha.kill_libvirtd()
    restart(alpha.agent)
    word = "running or paused (" if "emulator" in options else "paused ("
    wait_until(lambda: shown(alpha.agent).startswith(word), "the next agent to know")


@pytest.mark.parametrize("agent", ["lives", "is stalled"])
def test_a_power_off_in_precopy_is_no_loss(rig, a, b, agent):
    vm = endless_precopy(rig, a, b)
    if agent == "is stalled":
        a.process.signal(signal.SIGSTOP)
    power_off(vm)
    assert vm.process.wait() == 0
    a.process.signal(signal.SIGCONT)
    assert a.wait("db1").outcome == b.wait("db1").outcome == "cancelled"
    said = a.cli("status", "--watch", "db1")
    assert said.returncode == 11 and said.stdout.startswith("db1 was shut down")


def test_a_crash_in_precopy_still_is(rig, a, b):
    endless_precopy(rig, a, b).process.kill()
    assert a.wait("db1").outcome == "lost"


@pytest.mark.parametrize("memory", ["huge", "private"])
def test_nor_does_a_domain_that_is_destroyed_in_precopy_fail_a_drain(rig, cloud, memory):
    operate, alpha, beta = join_a_fleet(rig, cloud)
    booted(cloud, memory=memory)
    alpha.virsh("migrate-setspeed", "db1", 1)
    assert operate("drain", "alpha", "--detach").returncode == 0
    wait_until(lambda: alpha.job("db1").get("memory_processed"), "precopy", every=0.2)
    alpha.virsh("destroy", "db1")
    ended = alpha.agent.wait("db1")
    assert (ended.outcome, ended.shut_down) == ("cancelled", True)
    said = operate("drain", "alpha")
    assert said.returncode == 0, said.stdout


def test_nor_is_one_lost_that_virsh_was_moving(cloud):
    alpha, beta = cloud.hosts("alpha", "beta")
    Move(booted(cloud), alpha, beta, *CRAWL).await_progress()
    alpha.virsh("destroy", "db1")
    assert alpha.agent.wait("db1").shut_down
    assert beta.agent.wait("db1").outcome in ("cancelled", "failed")
