"""A domain that is lost, frozen or still moving is never told as moved, or as one that stays."""

import signal
import subprocess

import pytest
import support.libvirt.libvirt_11
from libvirt import NATIVE, Cloud, LoadedDomain, Move
from rig import wait_until
from rig.process import Process
from support.fleets import ROLLOUT, happens
from support.libvirt.attempts import BY_QEMU, COMPLETED, SETTINGS, counted, listed
from support.libvirt.basics import A_MINUTE_MS, CRAWL, FLAT_OUT, booted, held_at_the_offer
from support.libvirt.domain_fates import MIGRATE, moving_by
from support.libvirt.handover import let_it_claim, runs_on, until_told
from support.libvirt.last_steps import LAST, await_virsh
from support.libvirt.second_attempt import kill
from support.libvirt_fleets import join_a_fleet

newer_cloud = support.libvirt.libvirt_11.cloud
pytestmark = pytest.mark.heavy
SLOW_POSTCOPY = "--bandwidth 1 --postcopy --postcopy-bandwidth 1"


def await_precopy(source, name="db1"):
    wait_until(lambda: source.job(name).get("memory_processed"), "precopy", every=0.1)


def await_a_pause_of_the_rollout(operate):
    def says_why():
        return "is paused" in (said := operate("rollout", "status").stdout) and said

    return wait_until(says_why, "the rollout to pause", every=0.2)


def all_sent_by_qemu(domain, source, destination):
    """The destination's libvirtd is stalled, and has yet to run the domain."""
    source.virsh("migrate-setmaxdowntime", "db1", A_MINUTE_MS)
    source.limit(5)
    move = Move(domain, source, destination, "--p2p")
    wait_until(lambda: '"status": "active"' in move.dialogue(destination), "the stream")
    destination.signal_libvirtd(signal.SIGSTOP)
    source.limit(10_000)
    source.agent.wait("db1", lambda now: now.phase == "handover")
    return move


@pytest.mark.parametrize("version", [9, 11])
def test_qemu_has_moved_a_domain_only_if_its_destination_has_confirmed_that(request, rig, version):
    cloud = request.getfixturevalue("newer_cloud") if version == 11 else Cloud(rig)
    alpha, beta = cloud.hosts("alpha", "beta", config=SETTINGS)
    domain = booted(cloud, memory="private", vcpus=1)
    move = all_sent_by_qemu(domain, alpha, beta)
    beta.signal_libvirtd(signal.SIGCONT)
    move.succeed()
    assert alpha.agent.wait("db1").outcome == "completed"

    all_sent_by_qemu(domain, beta, alpha)
    alpha.kill_qemu("db1")
    beta.virsh("destroy", "db1")
    assert beta.agent.cli("status", "--watch", "db1").returncode == 15
    assert counted(beta, COMPLETED) == 0 and counted(beta, BY_QEMU) == 1


@pytest.mark.parametrize("name, is_ordered", [("db1", False), ("db+1", True)])
def test_a_drain_tells_of_a_domain_that_qemus_own_postcopy_has_lost(rig, name, is_ordered):
    """To pageferry, a domain with the second name goes by its UUID."""
    cloud = Cloud(rig, qemu_user="root")
    settings = moving_by(is_ordered and f"{MIGRATE} {SLOW_POSTCOPY}")
    operate, alpha, beta = join_a_fleet(rig, cloud, **settings)
    (domain := LoadedDomain(cloud, name, memory="private", vcpus=1)).boot(alpha)
    operate("drain", "alpha", "--detach").check_returncode()
    if not is_ordered:
        Move(domain, alpha, beta, "--p2p", *SLOW_POSTCOPY.split())
    await_precopy(alpha, name)
    (ours,) = alpha.agent.vms()
    move = alpha.agent.status(ours).id
    operate(*ROLLOUT, "--detach", "--max-out-per-cell", 1).check_returncode()
    alpha.virsh("migrate-postcopy", name)
    for host in (beta, alpha):
        wait_until(lambda: "post-copy" in (host.state(name) or ""), "postcopy", every=0.1)
    beta.kill_qemu(name)
    wait_until(lambda: "failed" in alpha.state(name), "libvirt to notice", every=0.1)
    if is_ordered:
        alpha.agent.wait(move)
    alpha.virsh("destroy", name)
    assert alpha.agent.wait(move).outcome == "unknown"
    said = operate("drain", "alpha")
    assert said.returncode == 13 and "may have been lost" in said.stdout
    assert "may have lost" in await_a_pause_of_the_rollout(operate)


def test_a_drain_succeeds_once_virsh_has_had_qemu_move_its_domain(rig):
    operate, alpha, beta = join_a_fleet(rig, cloud := Cloud(rig), **moving_by(None))
    domain = booted(cloud, memory="private", vcpus=1)
    operate("drain", "alpha", "--detach").check_returncode()
    for is_aborted in (True, False):
        move = Move(domain, alpha, beta, *CRAWL)
        move.await_progress()
        wait_until(lambda: beta.address in operate("drain", "alpha", "--detach").stdout, "a report")
        if is_aborted:
            move.abort()
            move.fail()
    alpha.virsh(f"migrate-setmaxdowntime db1 {A_MINUTE_MS}; migrate-setspeed db1 {FLAT_OUT}")
    move.succeed()
    said = operate("drain", "alpha")
    assert said.returncode == 0, said.stdout


@pytest.mark.parametrize("then", ["is resumed", "dies"])
def test_the_fleet_hears_of_a_domain_that_virsh_has_left_paused(rig, then):
    operate, alpha, beta = join_a_fleet(rig, cloud := Cloud(rig))
    move = held_at_the_offer(booted(cloud, memory="small", vcpus=1), alpha, beta)
    operate("drain", "alpha", "--detach").check_returncode()
    operate(*ROLLOUT, "--detach", "--max-out-per-cell", 1).check_returncode()
    await_virsh(beta)
    with until_told(alpha, LAST):
        move.process.kill()
    kill(beta)
    beta.signal_libvirtd(signal.SIGCONT)
    assert "STILL PAUSED" in await_a_pause_of_the_rollout(operate)

    alpha.signal_libvirtd(signal.SIGSTOP)
    assert alpha.agent.cli("migrate", "db1", "--to", "beta", "--detach").returncode == 5
    alpha.signal_libvirtd(signal.SIGCONT)
    if then == "dies":
        alpha.kill_qemu("db1")
    else:
        alpha.virsh("resume", "db1")
    wait_until(lambda: not alpha.agent.vms(), "the domain to go", every=0.1)
    said = operate("drain", "alpha")
    assert said.returncode == (13 if then == "dies" else 0), said.stdout


def test_a_later_failure_does_not_hide_that_a_paused_copy_may_be_stale(rig):
    alpha, beta, gamma = (cloud := Cloud(rig)).hosts("alpha", "beta", "gamma", config=SETTINGS)
    all_sent_by_qemu(domain := booted(cloud, memory="private", vcpus=1), alpha, beta)
    await_virsh(beta)
    alpha.signal_libvirtd(signal.SIGSTOP)
    let_it_claim(beta)
    runs_on(beta)
    alpha.kill_libvirtd()
    alpha.start_libvirtd()
    assert alpha.agent.wait("db1").outcome == "unknown"
    Move(domain, alpha, gamma).fail()
    assert listed(alpha) == [("unknown", "qemu"), ("failed", "qemu")]
    assert alpha.agent.cli("migrate", "db1", "--to", "gamma").returncode == 5
    said = alpha.agent.cli("status", "--watch", "db1")
    assert said.returncode == 17 and "If it runs nowhere else" in said.stdout


@pytest.mark.parametrize("name, socket", [("db+1", "answers"), ("db1", "is missing")])
def test_an_order_stays_open_while_libvirt_moves_the_domain_without_its_command(rig, name, socket):
    cue = (cloud := Cloud(rig)).storage / "cue"
    script = f"{MIGRATE} --bandwidth 1 & until [ -e {cue} ]; do sleep 0.1; done"
    settings = moving_by(f"{script}; kill -9 $!; rm {cue}; exit 1")
    alpha, beta = cloud.hosts("alpha", "beta", config=settings)
    LoadedDomain(cloud, name, memory="private", vcpus=1).boot(alpha)
    if socket == "is missing":
        subprocess.run([*alpha.wrapper, "rm", "/run/libvirt/libvirt-sock-ro"], check=True)
    (ours,) = alpha.agent.vms()
    alpha.agent.cli("migrate", ours, "--to", "beta", "--detach").check_returncode()
    await_precopy(alpha, name)
    cue.touch()
    wait_until(lambda: not cue.exists(), "the command to fail")
    assert not happens(lambda: alpha.agent.status(ours).outcome, 2)
    alpha.virsh(f"migrate-setmaxdowntime {name} {A_MINUTE_MS}; migrate-setspeed {name} {FLAT_OUT}")
    assert alpha.agent.wait(ours).outcome == ("completed" if socket == "answers" else "unknown")


@pytest.mark.parametrize("memory", ["small", "private"])
def test_neither_host_takes_an_order_for_a_domain_that_is_moving(rig, memory):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta", config=SETTINGS)
    Move(booted(cloud, memory=memory, vcpus=1), alpha, beta, *CRAWL).await_progress()
    for host, other in ((alpha, beta), (beta, alpha)):
        said = host.agent.cli("migrate", "db1", "--to", other.name, "--detach")
        assert said.returncode == 5 and "is being moved already" in said.stderr
    assert alpha.agent.status("db1").phase == "precopy"


def test_a_try_that_has_failed_stays_so_though_its_command_then_moves_the_domain(rig):
    script = f"{MIGRATE} --bandwidth 1 || {MIGRATE} --bandwidth {FLAT_OUT} --compressed"
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta", config=moving_by(script))
    booted(cloud, memory="small", vcpus=1)
    alpha.virsh("migrate-setmaxdowntime", "db1", A_MINUTE_MS)
    command = alpha.agent.cli_command("migrate", "db1", "--to", "beta")
    order = rig.adopt(Process(command, rig.directory / "order.log"))
    await_precopy(alpha)
    beta.kill_qemu("db1")
    assert order.wait() == 0
    assert sorted(listed(alpha), key=lambda move: move[1]) in [
        [(first, "pageferry"), ("completed", "qemu")] for first in ("failed", "cancelled")
    ]


def test_the_next_agent_judges_an_order_as_it_ends_though_nobody_asks(rig):
    cloud = Cloud(rig)
    alpha, beta = cloud.hosts("alpha", "beta", config=moving_by(f"{MIGRATE} --bandwidth 1"))
    booted(cloud, memory="small", vcpus=1)
    alpha.agent.cli("migrate", "db1", "--to", "beta", "--detach").check_returncode()
    first = alpha.agent.wait("db1", lambda now: now.phase == "precopy")
    alpha.agent.kill()
    alpha.agent.start()
    alpha.agent.wait("db1", lambda now: now.phase == "precopy")
    (order,) = alpha.agent.config["local.vmm_socket"].parent.glob("*/*.order")
    alpha.virsh("domjobabort", "db1")
    wait_until(lambda: not order.exists(), "the agent to close the order")
    alpha.virsh("destroy", "db1")
    assert alpha.agent.wait(first.id).outcome == "cancelled"


def test_a_cordon_closes_a_host_to_which_qemu_is_moving_a_domain(rig):
    operate, alpha, beta = join_a_fleet(rig, cloud := Cloud(rig), **moving_by(MIGRATE))
    booted(cloud, memory="private", vcpus=1, emulator=NATIVE)
    alpha.virsh("migrate-setspeed", "db1", 1)
    operate("drain", "alpha", "--detach").check_returncode()
    await_precopy(alpha)
    operate("uncordon", "alpha").check_returncode()
    other = LoadedDomain(cloud, "other", memory="small", vcpus=1)
    alpha.virsh("create", other.xml())
    wait_until(lambda: alpha.agent.vms()["other"].presence_id, "its QEMU to attach")
    operate("cordon", "beta").check_returncode()
    alpha.virsh("migrate-setmaxdowntime", "other", A_MINUTE_MS)
    assert "cordon" in Move(other, alpha, beta).fail()


def test_a_cancel_stands_though_the_domain_is_shut_down_before_the_command_exits(rig):
    cue = (cloud := Cloud(rig)).storage / "cue"
    script = f"{MIGRATE} --bandwidth 1; until [ -e {cue} ]; do sleep 0.1; done; exit 1"
    alpha, beta = cloud.hosts("alpha", "beta", config=moving_by(script))
    booted(cloud, memory="small", vcpus=1)
    alpha.agent.cli("migrate", "db1", "--to", "beta", "--detach").check_returncode()
    await_precopy(alpha)
    alpha.virsh("domjobabort", "db1")
    runs_on(alpha)
    assert alpha.agent.wait("db1", lambda now: now.waiting_for == "libvirt").phase == "precopy"
    alpha.virsh("destroy", "db1")
    cue.touch()
    assert alpha.agent.wait("db1").outcome == "cancelled"


SUSPEND = "virsh -c qemu:///system suspend db1"
GIVE_UP = (
    f"{MIGRATE} --bandwidth 1 & until virsh -c qemu:///system domjobinfo db1 | grep -q Memory;"
    "do sleep 0.1; done; virsh -c qemu:///system domjobabort db1; wait"
)


@pytest.mark.parametrize(
    "script",
    [SUSPEND, f"{SUSPEND}; {GIVE_UP}", f"{GIVE_UP}; {SUSPEND}"],
    ids=["without a try", "before its try", "after its try"],
)
def test_a_suspend_is_not_laid_on_an_order_that_fails(rig, script):
    alpha, _ = (cloud := Cloud(rig)).hosts("alpha", "beta", config=moving_by(f"{script}; exit 1"))
    booted(cloud, memory="private", vcpus=1)
    assert alpha.agent.cli("migrate", "db1", "--to", "beta").returncode == 10
    assert alpha.agent.status("db1").guest == "paused"


@pytest.mark.parametrize("kind", [{}, {"emulator": NATIVE}], ids=["ours", "native"])
def test_an_order_that_cannot_reach_a_stopped_libvirtd_has_failed(rig, kind):
    (alpha,) = (cloud := Cloud(rig)).hosts("alpha", config=moving_by(MIGRATE))
    booted(cloud, memory="small", vcpus=1, **kind)
    alpha.signal_libvirtd(signal.SIGTERM)
    for file in ("libvirt-sock-ro", "qemu/driver.pid"):
        look = [*alpha.wrapper, "test", "-e", f"/run/libvirt/{file}"]
        wait_until(lambda: subprocess.run(look).returncode, "libvirtd to stop", every=0.1)
    assert alpha.agent.cli("migrate", "db1", "--to", "beta").returncode == 10
    assert listed(alpha) == [("failed", "none")]


@pytest.mark.parametrize("end", ["arrives", "arrives paused", "is booted afresh"])
def test_a_drain_asks_the_destination_if_no_agent_has_heard_the_end_of_qemus_move(rig, end):
    operate, alpha, beta = join_a_fleet(rig, cloud := Cloud(rig), **moving_by(None))
    domain = booted(cloud, memory="private", vcpus=1)
    operate("drain", "alpha", "--detach").check_returncode()
    operate(*ROLLOUT, "--detach", "--max-out-per-cell", 1).check_returncode()
    flags = ["--suspend"] if end == "arrives paused" else []
    (move := Move(domain, alpha, beta, *CRAWL, *flags)).await_progress()
    for host in ("alpha", "beta"):
        operate("drain", host, "--dry-run")  # This waits for a fresh report.
    operate("drain", "alpha", "--detach").check_returncode()
    alpha.agent.stop()
    if "arrives" in end:
        alpha.virsh(f"migrate-setmaxdowntime db1 {A_MINUTE_MS}; migrate-setspeed db1 {FLAT_OUT}")
        move.succeed()
    else:
        alpha.kill_qemu("db1")
        move.process.wait()
        wait_until(lambda: not beta.state("db1"), "libvirt to give it up", every=0.1)
        beta.virsh("create", domain.xml())
    alpha.agent.start()
    drain, rollout = operate("drain", "alpha"), operate("rollout", "status").stdout
    expected = (0, False) if "arrives" in end else (13, True)
    assert (drain.returncode, "may have lost" in rollout) == expected, drain.stdout + rollout


@pytest.mark.parametrize("then", ["is shut down", "moves elsewhere"])
def test_an_adopted_order_is_not_judged_by_what_follows_its_command(rig, then):
    cue = (cloud := Cloud(rig)).storage / "cue"
    script = f"{MIGRATE} --bandwidth 1; until [ -e {cue} ]; do sleep 0.1; done; rm {cue}; exit 1"
    alpha, _, gamma = cloud.hosts("alpha", "beta", "gamma", config=moving_by(script))
    domain = booted(cloud, memory="private", vcpus=1)
    alpha.agent.cli("migrate", "db1", "--to", "beta", "--detach").check_returncode()
    await_precopy(alpha)
    first = alpha.agent.status("db1")
    record = alpha.agent.config["state_dir"] / "libvirt.attempts"
    wait_until(record.exists, "the try to be on the disk")
    alpha.agent.kill()
    alpha.agent.start()
    alpha.virsh("domjobabort", "db1")
    alpha.agent.wait("db1", lambda now: now.waiting_for == "libvirt")
    alpha.agent.pause()
    cue.touch()
    wait_until(lambda: not cue.exists(), "the command to fail")
    if then == "is shut down":
        alpha.virsh("destroy", "db1")
    else:
        Move(domain, alpha, gamma, *CRAWL).await_progress()
    alpha.agent.resume()
    if then == "moves elsewhere":
        assert alpha.agent.status("db1").peer == gamma.address
    assert alpha.agent.wait(first.id).outcome == "failed"


def test_a_failure_in_the_blackout_stands_though_the_domain_runs_and_is_then_shut_down(rig):
    cue = (cloud := Cloud(rig)).storage / "cue"
    script = f"{MIGRATE} --bandwidth 1; until [ -e {cue} ]; do sleep 0.1; done; exit 1"
    alpha, beta = cloud.hosts("alpha", "beta", config=moving_by(script))
    booted(cloud, memory="small", vcpus=1)
    alpha.virsh("migrate-setmaxdowntime", "db1", A_MINUTE_MS)
    alpha.agent.cli("migrate", "db1", "--to", "beta", "--detach").check_returncode()
    await_precopy(alpha)
    beta.signal_libvirtd(signal.SIGSTOP)
    alpha.virsh("migrate-setspeed", "db1", FLAT_OUT)
    alpha.agent.wait("db1", lambda now: "manager" in now.waiting_for)
    kill(beta)
    beta.signal_libvirtd(signal.SIGCONT)
    runs_on(alpha)
    assert alpha.agent.wait("db1", lambda now: now.waiting_for == "libvirt").phase == "handover"
    alpha.virsh("destroy", "db1")
    cue.touch()
    assert alpha.agent.wait("db1").outcome in ("failed", "cancelled")


def test_an_order_has_not_simply_failed_if_its_destination_has_the_domain_too(rig):
    """The source's libvirtd loses its connection as the destination's finishes the move."""
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta", config=moving_by(MIGRATE))
    booted(cloud, memory="private", vcpus=1, emulator=NATIVE)
    alpha.virsh("suspend", "db1")
    alpha.limit(100)
    alpha.agent.cli("migrate", "db1", "--to", "beta", "--detach").check_returncode()
    await_precopy(alpha)
    beta.signal_libvirtd(signal.SIGSTOP)
    alpha.limit(10_000)
    await_virsh(beta)
    alpha.cut()
    alpha.reset_connections()
    outcome = alpha.agent.wait("db1").outcome
    beta.signal_libvirtd(signal.SIGCONT)
    wait_until(lambda: beta.state("db1") == "paused (user)", "the second copy", every=0.1)
    assert alpha.state("db1").startswith("paused")
    assert outcome == "unknown"


def test_a_domain_is_not_listed_once_libvirtd_has_forgotten_it_but_left_its_files(rig):
    """libvirt 11.3 can leave them if an incoming QEMU dies just before its migration ends."""
    (alpha,) = Cloud(rig).hosts("alpha")
    alpha.signal_libvirtd(signal.SIGSTOP)
    leave = "cd /run/libvirt/qemu; echo 999999 >db1.pid; touch db1.xml"
    subprocess.run([*alpha.wrapper, "sh", "-c", leave], check=True)
    assert len(alpha.agent.vms()) == 1  # Only libvirtd can say that the domain has ended.
    alpha.signal_libvirtd(signal.SIGCONT)
    wait_until(lambda: not alpha.agent.vms(), "the domain to go", every=0.1)
    alpha.signal_libvirtd(signal.SIGSTOP)
    assert not alpha.agent.vms()
    alpha.signal_libvirtd(signal.SIGCONT)
