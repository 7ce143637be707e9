"""Orders for a domain that libvirt lists though it is not here, or not yet."""

import signal

import pytest
from libvirt import EMULATOR, NATIVE, Cloud, Move
from rig import wait_until
from support.libvirt.attempts import listed
from support.libvirt.basics import A_MINUTE_MS, CRAWL, booted
from support.libvirt.domain_fates import MIGRATE, moving_by

pytestmark = pytest.mark.heavy


def test_no_order_is_taken_for_a_domain_that_may_be_arriving(rig):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta", config=moving_by(MIGRATE))
    Move(booted(cloud, memory="private", vcpus=1), alpha, beta, *CRAWL).await_progress()
    beta.agent.cli("list", "--vms").check_returncode()
    beta.signal_libvirtd(signal.SIGSTOP)
    try:
        said = beta.agent.cli("migrate", "db1", "--to", "alpha", "--detach")
        assert said.returncode == 5 and "may be arriving" in said.stderr
    finally:
        beta.signal_libvirtd(signal.SIGCONT)
    assert not listed(beta)


def test_nor_for_one_whose_qemu_has_exited_unknown_to_libvirtd(rig):
    alpha, _ = (cloud := Cloud(rig)).hosts("alpha", "beta", config=moving_by(MIGRATE))
    booted(cloud, memory="private", vcpus=1)
    assert "db1" in alpha.agent.cli("list", "--vms").stdout
    alpha.kill_libvirtd()
    alpha.kill_qemu("db1")
    wait_until(lambda: not alpha.qemu("db1"), "QEMU to exit")
    said = alpha.agent.cli("migrate", "db1", "--to", "beta", "--detach")
    assert said.returncode == 5 and "has just stopped" in said.stderr
    assert not listed(alpha)


@pytest.mark.parametrize("has_adapter", [True, False])
def test_an_order_has_failed_if_its_domain_is_ended_before_any_try(rig, has_adapter):
    cue = (cloud := Cloud(rig)).storage / "cue"
    script = f"until [ -e {cue} ]; do sleep 0.1; done; {MIGRATE}"
    alpha, _ = cloud.hosts("alpha", "beta", config=moving_by(script))
    booted(cloud, vcpus=1, emulator=EMULATOR if has_adapter else NATIVE)
    alpha.agent.cli("migrate", "db1", "--to", "beta", "--detach").check_returncode()
    alpha.virsh("destroy", "db1")
    cue.touch()
    assert alpha.agent.wait("db1").outcome == ("failed" if has_adapter else "unknown")
    assert "runs on" not in alpha.agent.cli("status", "db1").stdout


def test_a_move_stays_in_postcopy_until_its_command_ends(rig):
    cue = (cloud := Cloud(rig)).storage / "cue"
    script = f"{MIGRATE} && until [ -e {cue} ]; do sleep 0.1; done"
    alpha, _ = cloud.hosts("alpha", "beta", config=moving_by(script))
    booted(cloud, memory="small", vcpus=1)
    alpha.virsh("migrate-setmaxdowntime", "db1", A_MINUTE_MS)
    alpha.agent.cli("migrate", "db1", "--to", "beta", "--detach").check_returncode()
    wait_until(lambda: not alpha.qemu("db1"), "the domain to leave", every=0.1)
    assert alpha.agent.wait("db1", lambda now: now.waiting_for == "libvirt").phase == "postcopy"
    cue.touch()
    assert alpha.agent.wait("db1").outcome == "completed"
