"""Our own commands never move a domain behind libvirt's back, or reboot a host under it."""

import shutil
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
import support.libvirt.basics
from fleet.control_plane import ControlPlane
from fleet.machine import fleetlock
from libvirt import NATIVE, Cloud, LoadedDomain
from rig import RigError, wait_until
from support.fleets import happens
from support.libvirt.handover import let_it_claim, runs_on
from support.libvirt.last_steps import await_virsh
from support.libvirt.second_attempt import kill
from support.libvirt_fleets import VIRSH_MIGRATE
from support.service.packaging import PACKAGING, shut_down

pytestmark = pytest.mark.heavy


def test_migrate_refuses_a_domain_or_has_libvirt_move_it(rig):
    cloud = Cloud(rig)
    alpha, beta = cloud.hosts("alpha", "beta")
    domain = LoadedDomain(cloud, emulator=NATIVE)
    domain.boot(alpha)
    (region,) = alpha.agent.vms()["db1"].regions
    assert (region.bytes, region.page_bytes > 4096) == (256 << 20, domain.memory == "huge")

    refused = alpha.agent.cli("migrate", "db1", "--to", "beta")
    assert refused.returncode == 5 and "virsh migrate" in refused.stderr
    assert not alpha.agent.migrations()

    alpha.agent.kill()
    alpha.agent.config["libvirt.migrate_command"] = VIRSH_MIGRATE
    alpha.agent.start()
    beta.kill_libvirtd()
    failed = alpha.agent.cli("migrate", "db1", "--to", "beta")
    assert failed.returncode == 10 and "Connection refused" in failed.stdout

    beta.start_libvirtd()
    moved = alpha.agent.cli("migrate", "db1", "--to", "beta")
    assert moved.returncode == 0 and "QEMU's own migration" in moved.stdout
    assert (alpha.state("db1"), beta.state("db1")) == (None, "running (migrated)")
    assert (list(alpha.agent.vms()), list(beta.agent.vms())) == ([], ["db1"])
    domain.audit()


def test_a_move_that_outlives_its_virsh_is_not_said_to_have_failed(rig):
    cloud = Cloud(rig)
    cue = cloud.storage / "cue"
    script = f"({VIRSH_MIGRATE[2]}) & until [ -e {cue} ]; do sleep 0.1; done; kill $!; wait $!"
    config = {"libvirt.migrate_command": ["sh", "-c", f"{script}; touch {cue}.heeded; exit 1"]}
    alpha, beta = cloud.hosts("alpha", "beta", config=config)
    (domain := LoadedDomain(cloud)).boot(alpha)
    beta.signal_libvirtd(signal.SIGSTOP)
    assert alpha.agent.cli("migrate", "db1", "--to", "beta", "--detach").returncode == 0
    wait_until(lambda: alpha.job("db1")["Job type"], "libvirt's job", every=0.1)
    cue.touch()
    wait_until(cue.with_suffix(".heeded").exists, "the command to fail")
    assert not happens(lambda: alpha.agent.status("db1").outcome, 2)
    beta.signal_libvirtd(signal.SIGCONT)
    assert alpha.agent.wait("db1").outcome == "completed"
    assert len(alpha.agent.migrations()) == 1
    domain.audit()


def test_nor_is_one_whose_libvirtd_dies_once_the_domain_runs_elsewhere(rig):
    cloud = Cloud(rig)
    alpha, beta = cloud.hosts("alpha", "beta", config={"libvirt.migrate_command": VIRSH_MIGRATE})
    (domain := LoadedDomain(cloud, memory="small", emulator=NATIVE)).boot(alpha)
    alpha.limit(100)
    assert alpha.agent.cli("migrate", "db1", "--to", "beta", "--detach").returncode == 0
    wait_until(lambda: any('"status": "active"' in line for line in beta.dialogue()), "the stream")
    beta.signal_libvirtd(signal.SIGSTOP)
    await_virsh(beta)
    alpha.signal_libvirtd(signal.SIGSTOP)
    let_it_claim(beta)
    runs_on(beta)
    alpha.kill_libvirtd()
    assert not happens(lambda: alpha.agent.status("db1").outcome, 2)
    alpha.start_libvirtd()
    assert alpha.agent.wait("db1").outcome == "unknown"
    domain.audit()


def test_an_order_that_another_move_has_overtaken_names_the_host_that_has_the_domain(rig):
    cloud = Cloud(rig)
    cue = cloud.storage / "cue"
    command = ["sh", "-c", f"until [ -e {cue} ]; do sleep 0.1; done; {VIRSH_MIGRATE[2]}"]
    alpha, gamma = cloud.hosts("alpha", "gamma", config={"libvirt.migrate_command": command})
    (domain := LoadedDomain(cloud)).boot(alpha)
    assert alpha.agent.cli("migrate", "db1", "--to", "beta", "--detach").returncode == 0
    support.libvirt.basics.moved(domain, alpha, gamma)
    cue.touch()
    ended = alpha.agent.wait("db1")
    assert (ended.outcome, ended.peer) == ("completed", "gamma")


@pytest.mark.parametrize("agent", ["lives", "restarts"])
def test_nor_does_such_an_order_succeed(rig, agent):
    cloud = Cloud(rig)
    cue = cloud.storage / "cue"
    script = f"touch {cue}.awaited; until [ -e {cue} ]; do sleep 0.1; done; {VIRSH_MIGRATE[2]}"
    config = {"libvirt.migrate_command": ["sh", "-c", script]}
    alpha, gamma = cloud.hosts("alpha", "gamma", config=config)
    (domain := LoadedDomain(cloud)).boot(alpha)
    with ThreadPoolExecutor() as pool:
        detach = ["--detach"] * (agent == "restarts")
        order = pool.submit(alpha.agent.cli, "migrate", "db1", "--to", "beta", *detach)
        try:
            wait_until(cue.with_suffix(".awaited").exists, "the command to start")
            if agent == "restarts":
                order.result().check_returncode()
                alpha.agent.kill()
                alpha.agent.start()
            support.libvirt.basics.moved(domain, alpha, gamma)
        finally:
            cue.touch()
    assert alpha.agent.wait("db1").peer == "gamma"
    if agent == "lives":
        assert order.result().returncode == 15 and "gone to gamma" in order.result().stderr


def test_a_drain_moves_every_domain_and_each_blocks_the_reboot(rig):
    cloud = Cloud(rig)
    plane = ControlPlane(rig, ["east"], members=1, place=cloud.place)
    fleet = {"fleet.planners": plane.addresses("east"), "fleet.cell": "east", "fleet.rack": "r1"}
    fleet["fleet.memory"] = ["2GiB:4KiB", "2GiB:2MiB"]
    alpha, beta = cloud.hosts("alpha", "beta", config=fleet)
    domains = [
        LoadedDomain(cloud, "ours-1"),
        LoadedDomain(cloud, "ours-2", memory="small"),
        LoadedDomain(cloud, "unwrapped", emulator=NATIVE, memory="private"),
    ]
    for domain in domains:
        alpha.virsh("create", domain.xml())
    cloud.call(lambda: plane.await_hosts(2))

    def operate(*arguments):
        return cloud.call(lambda: plane.cli(*arguments))

    def ask_to_reboot():
        planner = plane.active_planner("east").address
        return cloud.call(lambda: fleetlock(planner, alpha.agent.config, "pre-reboot"))

    rehearsal = operate("drain", "alpha", "--dry-run")
    assert rehearsal.returncode == 13
    assert rehearsal.stdout.count("set libvirt.migrate_command") == len(domains)
    # Nor does the host look empty while libvirtd is down.
    alpha.kill_libvirtd()
    status, why = ask_to_reboot()
    assert status == 409 and "still has VMs" in why
    alpha.start_libvirtd()

    for domain in domains:
        domain.await_boot(alpha)
    alpha.agent.kill()
    alpha.agent.config["libvirt.migrate_command"] = VIRSH_MIGRATE
    alpha.agent.start()
    drain = operate("drain", "alpha")
    assert drain.returncode == 0, drain.stdout + drain.stderr
    wait_until(lambda: ask_to_reboot()[0] == 200, "the grant", every=0.2)

    assert alpha.virsh("list", "--name") == ""
    for domain in domains:
        assert beta.state(domain.name).startswith("running")
        domain.audit()
    arrived = {m.vm for m in beta.agent.migrations() if m.outcome == "completed"}
    assert arrived == {"ours-1", "ours-2"}
    assert sorted((m.vm, m.outcome) for m in alpha.agent.migrations()) == [
        (domain.name, "completed") for domain in domains
    ]


def test_a_drain_does_not_succeed_over_a_domain_that_its_move_has_left_paused(rig):
    cloud = Cloud(rig)
    plane = ControlPlane(rig, ["east"], members=1, place=cloud.place)
    fleet = {"fleet.planners": plane.addresses("east"), "fleet.cell": "east", "fleet.rack": "r1"}
    fleet |= {"fleet.memory": ["2GiB:4KiB", "2GiB:2MiB"], "libvirt.migrate_command": VIRSH_MIGRATE}
    alpha, beta = cloud.hosts("alpha", "beta", config=fleet)
    (domain := LoadedDomain(cloud)).boot(alpha)
    cloud.call(lambda: plane.await_hosts(2))
    alpha.virsh("migrate-setspeed", "db1", 1)
    cloud.call(lambda: plane.ask("drain", "alpha", "--detach"))
    wait_until(lambda: any(m.transferred_bytes for m in alpha.agent.migrations()), "the move")
    first = alpha.agent.status("db1").id
    beta.signal_libvirtd(signal.SIGSTOP)
    alpha.virsh("migrate-setspeed", "db1", support.libvirt.basics.FLAT_OUT)
    wait_until(lambda: "manager" in alpha.agent.status("db1").waiting_for, "the offer")
    await_virsh(beta)
    alpha.kill_libvirtd()
    kill(beta)
    alpha.start_libvirtd()
    beta.signal_libvirtd(signal.SIGCONT)
    assert alpha.agent.wait(first).outcome == "unknown"

    def drain(deadline):
        return cloud.call(lambda: plane.cli("drain", "alpha", "--deadline", deadline))

    def is_refused():
        said = drain("2s")
        assert said.returncode == 13, said.stdout
        return "virsh resume" in said.stdout

    wait_until(is_refused, "the drain to try again")
    alpha.signal_libvirtd(signal.SIGSTOP)
    assert alpha.agent.cli("migrate", "db1", "--to", "beta").returncode == 5
    alpha.signal_libvirtd(signal.SIGCONT)
    alpha.virsh("resume", "db1")
    wait_until(lambda: not alpha.qemu("db1"), "the drain to go on")
    runs_on(beta)
    domain.audit()


def guarded_by(guard, host):
    """Returns the options of a domain that only this guard keeps off the host."""
    if guard == "emulator":
        return {}
    (hooks := host.folder / "etc/libvirt/hooks/qemu.d").mkdir(parents=True)
    shutil.copy(PACKAGING / "libvirt/hook", hooks / "pageferry")
    host.kill_libvirtd()
    host.start_libvirtd()
    return dict(emulator=NATIVE)


@pytest.mark.parametrize("guard", ["emulator", "hook"])
def test_qemus_own_migration_brings_no_domain_to_a_host_that_is_shutting_down(rig, guard):
    cloud = Cloud(rig)
    alpha, beta = cloud.hosts("alpha", "beta")
    LoadedDomain(cloud, "db1", memory="private", **guarded_by(guard, beta)).boot(alpha)
    assert shut_down(rig, beta.agent, wrapper=beta.among_processes).wait() == 0
    alpha.virsh("migrate-setmaxdowntime", "db1", "60000")
    with pytest.raises(RigError, match="is shutting down"):
        alpha.virsh("migrate", "--live", "--p2p", "--unsafe", "db1", beta.uri)
    assert alpha.state("db1").startswith("running")


@pytest.mark.parametrize("guard", ["emulator", "hook"])
def test_libvirt_neither_starts_nor_receives_a_domain_on_a_host_that_holds_a_grant(rig, guard):
    cloud = Cloud(rig)
    plane = ControlPlane(rig, ["east"], members=1, place=cloud.place)
    fleet = {"fleet.planners": plane.addresses("east"), "fleet.cell": "east", "fleet.rack": "r1"}
    alpha, beta = cloud.hosts("alpha", "beta", config=fleet)
    emulator = guarded_by(guard, beta)
    domain, other = (LoadedDomain(cloud, name, **emulator) for name in ("db1", "db2"))
    domain.boot(alpha)
    cloud.call(lambda: plane.await_hosts(2))

    def ask(path):
        planner = plane.active_planner("east").address
        return cloud.call(lambda: fleetlock(planner, beta.agent.config, path))[0] == 200

    wait_until(lambda: ask("pre-reboot"), "the grant", every=0.2)
    with pytest.raises(RigError, match="granted a reboot"):
        beta.virsh("create", other.xml())
    with pytest.raises(RigError, match="granted a reboot"):
        alpha.virsh("migrate", "--live", "--p2p", "--unsafe", "db1", beta.uri)
    assert alpha.state("db1").startswith("running") and beta.virsh("list", "--name") == ""

    wait_until(lambda: ask("steady-state"), "the lock to go back", every=0.2)
    wait_until(lambda: cloud.call(plane.hosts)["beta"]["state"] == "STATE_READY", "beta", every=0.2)
    beta.virsh("create", other.xml())


@pytest.mark.parametrize("dies_at", ["alpha", "beta"])
def test_a_drain_tells_of_a_domain_whose_qemu_dies_in_its_own_postcopy(rig, dies_at):
    cloud = Cloud(rig, qemu_user="root")
    plane = ControlPlane(rig, ["east"], members=1, place=cloud.place)
    fleet = {"fleet.planners": plane.addresses("east"), "fleet.cell": "east", "fleet.rack": "r1"}
    fleet["fleet.memory"] = ["2GiB:4KiB"]
    fleet["libvirt.migrate_command"] = [
        *("sh", "-c"),
        "exec virsh -c qemu:///system migrate --live --p2p --unsafe --postcopy --bandwidth 1"
        ' --postcopy-bandwidth 1 "$PAGEFERRY_VM" "qemu+tcp://$PAGEFERRY_DESTINATION/system"',
    ]
    alpha, beta = cloud.hosts("alpha", "beta", config=fleet)
    LoadedDomain(cloud, emulator=NATIVE, memory="private").boot(alpha)
    cloud.call(lambda: plane.await_hosts(2))
    cloud.call(lambda: plane.ask("drain", "alpha", "--detach"))
    wait_until(lambda: alpha.job("db1").get("memory_processed"), "precopy", every=0.2)
    move = alpha.agent.status("db1").id
    alpha.virsh("migrate-postcopy", "db1")
    wait_until(lambda: "post-copy" in (beta.state("db1") or ""), "postcopy", every=0.2)
    wait_until(lambda: "post-copy" in alpha.state("db1"), "the source to know", every=0.2)
    time.sleep(1.5)
    (alpha if dies_at == "alpha" else beta).kill_qemu("db1")
    assert alpha.agent.wait(move).outcome == "unknown"
    said = cloud.call(lambda: plane.cli("drain", "alpha", "--deadline", "5s"))
    assert said.returncode == 13 and "may have been lost" in said.stdout
