"""Real etcd, planners, agents and guests. An election takes seconds, so each test does much."""

import json
import shutil
import signal
import subprocess

import pytest
from fleet.checker import Checker, Limits
from fleet.machine import fleetlock
from fleet.rollout_check import mistakes
from rig import wait_until
from support.fleet.basics import CELL, await_grant, start_fleet

pytestmark = pytest.mark.usefixtures("grpc_over_tls")


def decision(machine, path):
    """The status of the first answer that says something about the host's VMs or its turn."""

    def ask():
        status, body = machine.ask(path)
        return status not in (0, 503) and "not reporting" not in body and status

    return wait_until(ask, "a planner to decide", every=0.2)


def test_a_rollout_reboots_each_host_empty_though_its_planner_is_paused(rig):
    vms = {"a": ["db.1", "web"], "b": ["db.2"], "c": []}
    plane, machines = start_fleet(rig, vms, members=3)
    for machine in machines.values():
        machine.start_reboot_agent(reboot_s=0)
    plane.ask("rollout", "start", "--detach", "--max-out-per-cell", 1, "--max-fault-p99", "1h")
    wait_until(lambda: machines["c"].vmms.needed(), "a first VM to move")

    deposed = plane.active_planner(CELL)
    deposed.pause()
    (successor,) = set(plane.planners[CELL]) - {deposed}
    wait_until(successor.is_active, "the other planner to take over", every=0.1)
    deposed.resume()
    assert fleetlock(deposed.address, machines["a"].host.config, "pre-reboot")[0] in (0, 503)

    assert plane.ask("rollout", "status", "--watch")[-1]["patched"] == 3
    assert not mistakes(machines.values(), ["db.1", "db.2", "web"], 1, 1)


@pytest.mark.parametrize("order", [["drain", "a"], ["rollout", "start"]], ids=["drain", "rollout"])
def test_a_cap_on_postcopy_reaches_each_move(rig, order):
    plane, machines = start_fleet(rig, {"a": ["db"], "b": ["web"]})
    plane.ask(*order, "--detach", "--max-postcopy", "90s", "--no-throttle")

    def moves():
        return [m for it in machines.values() for m in it.host.migrations() if m.role == "source"]

    cap = wait_until(moves, "a move")[0].postcopy_cap
    assert (cap.max_postcopy_s, cap.no_throttle) == (90, True)


def test_etcd_is_corrected_before_anything_is_granted_when_it_is_empty_or_old(rig):
    plane, machines = start_fleet(rig, {"a": [], "b": [], "c": []})
    (etcd,), snapshot = plane.etcd, rig.directory / "snapshot"
    etcd.ctl("snapshot", "save", snapshot).check_returncode()
    plane.ask("rollout", "start", "--detach", "--max-out-per-cell", 1, "--name", "in-june")
    await_grant(machines["a"])
    # Only the others can tell that it is out now.
    machines["a"].host.kill()

    for damage in (etcd.wipe, lambda: etcd.restore(snapshot)):
        for planner in plane.planners[CELL]:
            planner.kill()
        damage()
        etcd.start()
        for planner in plane.planners[CELL]:
            planner.start()
        assert decision(machines["b"], "pre-reboot") == 409
        assert plane.hosts()["a"]["state"] == "STATE_REBOOTING"
        stored = ("get", f"/pageferry/{CELL}/intent", "-w", "fields")
        wait_until(lambda: "in-june" in etcd.ctl(*stored).stdout, "etcd to be corrected", every=0.2)


def test_a_planner_that_hears_no_host_takes_no_order_on_an_empty_etcd(rig):
    plane, machines = start_fleet(rig, {"a": []})
    plane.ask("cordon", "a")
    control = plane.etcd + plane.planners[CELL]
    machines["a"].host.pause()
    for daemon in control:
        daemon.kill()
    plane.etcd[0].wipe()
    for daemon in control:
        daemon.start()
    plane.ask("rollout", "status")

    command = [rig.programs / "pageferry", "rollout", "start", "--detach", "--patience", "1s"]
    early = subprocess.run([*command, "--fleet", plane.operator_file], capture_output=True)
    machines["a"].host.resume()
    plane.await_hosts(1)
    assert early.returncode == 3 and plane.hosts()["a"]["state"] == "STATE_CORDONED"


def refusal(machine):
    """Why a planner that hears the host's agent will not let it reboot."""

    def ask():
        status, body = machine.ask("pre-reboot")
        assert status != 200
        return status == 409 and "not reporting" not in body and body

    return wait_until(ask, "a refusal", every=0.2)


def test_a_vmm_that_is_not_attached_blocks_a_reboot_whatever_the_disk(rig):
    plane, machines = start_fleet(rig, {"a": [], "b": []})
    a, b = machines.values()
    plane.ask("cordon", "b")
    plane.ask("drain", "a")
    a.restart_agent(disk="full")
    a.vmms.boot("old", "16MiB")
    with a.vmms.needed()["old"].stalled():
        for disk in ("full", "empty"):
            a.restart_agent(disk)
            assert "not attached" in refusal(a)
        assert "not attached" in plane.cli("hosts").stdout
        a.host.kill()
        a.vmms.boot("new", "16MiB")
    a.vmms.needed()["old"].close()

    with a.vmms.needed()["new"].stalled():
        a.host.start()
        assert "not attached" in refusal(a)
    plane.ask("uncordon", "b")
    await_grant(a)
    assert b.vmms.needed()["new"].verify()["identical"]


@pytest.mark.parametrize("teller", ["source", "destination", None])
def test_a_move_that_only_an_old_disk_tells_of_does_not_block_a_reboot(rig, teller):
    """It pauses the rollout if no host has told a planner how it ended."""
    heard = teller == "source"
    plane, machines = start_fleet(rig, {"a": ["db"], "b": []})
    a, b = machines.values()
    db, state = a.vmms.needed()["db"], a.host.config["state_dir"]
    db.tell(do="on", point="pause", action="hold")
    plane.ask("drain", "a", "--detach")
    plane.ask("rollout", "start", "--detach", "--max-fault-p99", "1h", "--max-out-per-cell", 1)
    (record,) = wait_until(lambda: list(state.glob("*.migration")), "the move to be on the disk")
    unfinished = record.read_bytes()
    wait_until(lambda: any(entry["event"] == "held" for entry in a.record), "the pause")

    for planner in plane.planners[CELL] * (not heard):
        planner.kill()
    db.tell(do="release")
    wait_until(lambda: not a.host.vms(), "the move to end")
    if heard:
        plane.ask("drain", "a")
    a.host.kill()
    record.write_bytes(unfinished)
    shutil.rmtree(f"{a.host.config['local.vmm_socket']}.shown")  # It has the ending too.
    # Otherwise the source would learn the end by asking the destination.
    assert b.host.wait("db").outcome == "completed"
    b.host.config["link.urgent_port"] = 7429
    b.host.kill()
    if not teller:  # And the planner would, from the destination's report.
        assert b.vmms.needed()["db"].verify()["identical"]
        b.vmms.end_all()
        shutil.rmtree(f"{b.host.config['local.vmm_socket']}.shown")
        for file in b.host.config["state_dir"].glob("*.migration"):
            file.unlink()
        wait_until(lambda: not b.vmms.needed(), "the VMM that has its ledger to go")
    b.host.start()
    a.host.start()
    for planner in plane.planners[CELL] * (not heard):
        planner.start()

    def paused_because():
        return plane.ask("rollout", "status")[0]["rollout"]["paused_because"]

    if not teller:
        assert "may have lost the VM" in wait_until(paused_because, "a pause", every=0.2)
        plane.ask("rollout", "resume")
    await_grant(a)
    assert not paused_because()
    assert not a.host.status("db").outcome
    assert not teller or b.vmms.needed()["db"].verify()["identical"]


def test_a_host_keeps_its_grant_and_is_granted_nothing_that_it_cannot_keep(rig):
    plane, machines = start_fleet(rig, {"a": ["db"], "b": []}, **{"migration.peer_timeout": "2s"})
    a, b = machines.values()

    def turned_away():
        a.host.migrate("db", b.host)
        move = a.host.wait("db")
        assert move.outcome == "failed"
        return move.reason

    plane.ask("drain", "b")
    b.restart_agent(disk="full")
    assert "No space left" in refusal(b)
    b.restart_agent()
    await_grant(b)

    for daemon in plane.daemons():
        daemon.kill()
    (b.host.directory / "vmm.sock.reboot").unlink()
    b.restart_agent()
    assert "being drained" in turned_away()
    b.restart_agent(disk="empty")
    assert "being drained" in turned_away()
    (b.host.directory / "vmm.sock.reboot").unlink()
    b.restart_agent(disk="empty")
    assert "yet to hear from its planner" in turned_away()


def test_a_grant_that_etcd_has_lost_keeps_vms_away_though_all_agents_restart(rig):
    plane, machines = start_fleet(rig, {"a": ["db"], "b": []})
    a, b = machines.values()
    plane.ask("drain", "b")
    await_grant(b)
    for daemon in plane.daemons():
        daemon.kill()
    plane.etcd[0].wipe()
    for machine in (a, b):
        machine.restart_agent()
    for daemon in plane.daemons():
        daemon.start()
    plane.await_hosts(2)
    assert plane.cli("drain", "a", "--dry-run").returncode == 13
    assert plane.hosts()["b"]["state"] == "STATE_REBOOTING"

    assert decision(b, "steady-state") == 200
    plane.ask("uncordon", "b")
    plane.ask("drain", "a")
    assert b.vmms.needed()["db"].verify()["identical"]


def test_a_planner_that_may_lack_a_confirmed_change_waits_for_its_hosts_or_an_operator(rig):
    plane, machines = start_fleet(rig, {"a": ["db"], "b": [], "c": []})
    a, b, c = machines.values()
    (etcd,), snapshot = plane.etcd, rig.directory / "snapshot"
    plane.ask("cordon", "c")
    etcd.ctl("snapshot", "save", snapshot).check_returncode()
    plane.ask("cordon", "b")
    for part in (*plane.daemons(), b.host, c.host):
        part.kill()
    etcd.restore(snapshot)
    a.restart_agent(disk="empty")
    for daemon in plane.daemons():
        daemon.start()
    plane.await_hosts(1)

    command = [rig.programs / "pageferry", "cordon", "a", "--patience", "1s"]
    early = subprocess.run([*command, "--fleet", plane.operator_file], capture_output=True)
    assert early.returncode == 3 and "may have been lost" in plane.cli("hosts").stdout
    plane.ask("accept-intent")

    # The others bring proof that the operator has accepted too little, which stops the cell again.
    b.host.start()
    c.host.start()
    plane.await_hosts(3)
    assert "were lost" in plane.cli("hosts").stdout
    plane.ask("drain", "a", "--detach")
    plane.ask("uncordon", "c")
    status, body = fleetlock(plane.active_planner(CELL).address, c.host.config, "pre-reboot")
    assert status == 503 and "accept-intent" in body
    plane.ask("cordon", "b")
    assert not a.host.migrations()
    plane.ask("accept-intent")
    plane.ask("drain", "a")
    assert c.vmms.needed()["db"].verify()["identical"]


def test_a_drain_outlives_its_command_and_a_destination_and_needs_an_operator(rig):
    config = {"migration.peer_timeout": "5s", "migration.pause_timeout": "5s"}
    plane, machines = start_fleet(rig, {"a": [], "b": [], "c": []}, **config)
    a, b, c = machines.values()
    a.vmms.boot("db", "16MiB")
    a.vmms.boot("giant", "80MiB")
    wait_until(lambda: plane.hosts()["a"]["vms"] == 2, "a report", every=0.2)

    as_host = plane.cli("drain", "a", file=plane.file_for(rig.certificate("b")))
    assert as_host.returncode == 5 and "operator's certificate" in as_host.stderr
    planner = plane.active_planner(CELL).address
    assert fleetlock(planner, {"tls.ca": a.host.config["tls.ca"]}, "pre-reboot")[0] == 0
    assert fleetlock(planner, plane.authority.issue("operator", "alex"), "pre-reboot")[0] == 403
    posing = ["certs", "host", "x.operator.PageFerry.invalid", "--dir", plane.authority.folder]
    assert a.host.cli(*posing).returncode == 2

    rehearsal = plane.cli("drain", "a", "--dry-run")
    assert rehearsal.returncode == 13 and "no host in service has 80.0 MiB" in rehearsal.stdout
    assert plane.hosts()["a"]["state"] == "STATE_READY"

    # This VMM holds the move up, so that b dies before the handover.
    db = a.vmms.needed()["db"]
    db.tell(do="on", point="pause", action="hold")
    plane.ask("cordon", "c")
    command = plane.cli_command("drain", "a", "--json")
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as watch:
        assert json.loads(watch.stdout.readline())["state"] == "STATE_DRAINING"
        watch.send_signal(signal.SIGINT)
        assert b"the drain goes on" in watch.communicate()[1] and watch.returncode == 130
    wait_until(lambda: any(entry["event"] == "held" for entry in a.record), "the move to begin")
    assert a.host.status("db").phase == "handover"
    b.host.kill()
    b.vmms.end_all()
    db.tell(do="on", point="pause", action="none")
    db.tell(do="release")
    plane.ask("uncordon", "c")
    wait_until(lambda: "db" in c.vmms.needed(), "db to reach another host")
    assert decision(a, "pre-reboot") == 409

    a.vmms.needed()["giant"].close()
    assert plane.ask("drain", "a")[-1]["state"] == "STATE_DRAINED"
    c.host.wait("db")
    c.host.migrate("db", a.host)
    assert "being drained" in c.host.wait("db").reason
    await_grant(a)
    assert c.vmms.needed()["db"].verify()["identical"]

    for planner in plane.planners[CELL]:
        planner.process.signal(signal.SIGTERM)
        assert planner.process.wait() == 0


def test_a_move_needs_no_planner_and_the_next_one_judges_its_faults(rig):
    plane, machines = start_fleet(rig, {"a": ["db"], "b": []}, **{"link.rate": "0.5Gbit"})
    a, b = machines.values()
    a.vmms.needed()["db"].tell(do="on", point="pause", action="hold")
    plane.ask("cordon", "a")
    # This deadline leaves no time for precopy, so the guest is sure to fault.
    plane.ask("drain", "a", "--detach", "--deadline", "1ms")
    plane.ask("rollout", "start", "--detach", "--max-fault-p99", "1us", "--max-out-per-cell", 1)
    wait_until(lambda: any(entry["event"] == "held" for entry in a.record), "the move to begin")

    control = plane.etcd + plane.planners[CELL]
    for daemon in control:
        daemon.kill()
    a.vmms.needed()["db"].tell(do="release")
    assert a.host.wait("db").outcome == "completed"
    a.host.kill()
    a.host.start()
    for daemon in control:
        daemon.start()

    watch = plane.cli("rollout", "status", "--watch", "--json")
    rollout = json.loads(watch.stdout.splitlines()[-1])["rollout"]
    assert watch.returncode == 14 and "fault p99" in rollout["paused_because"]
    assert int(rollout["moves_completed"]) == 1
    assert b.vmms.needed()["db"].verify()["identical"]


def test_a_rollout_whose_moves_fail_pauses_itself_until_it_is_resumed(rig):
    broken = {"launcher.command": ["false"]}
    plane, machines = start_fleet(rig, {"a": ["db"], "b": []}, **broken)
    a, b = machines.values()
    for machine in (a, b):
        machine.start_reboot_agent(reboot_s=0)
    watch = plane.cli("rollout", "start", "--max-failures", 2, "--max-fault-p99", "1h")
    assert watch.returncode == 14 and "2 of the latest 2 moves failed" in watch.stdout
    assert decision(a, "pre-reboot") == 409

    b.host.config["launcher.command"] = b.vmms.command
    b.host.stop()
    b.host.start()
    assert len(a.host.migrations()) == 2
    plane.ask("rollout", "resume")
    assert plane.ask("rollout", "status", "--watch")[-1]["patched"] == 2
    assert b.vmms.needed()["db"].verify()["identical"]


@pytest.mark.parametrize("command", ["hosts", "drain a", "rollout start", "rollout abort"])
def test_the_flag_chooses_the_fleet_over_the_environment(rig, monkeypatch, command):
    monkeypatch.setenv("PAGEFERRY_FLEET", "/no/production.toml")
    words = [rig.programs / "pageferry", *command.split()]
    for flags, file in (([], b"production"), (["--fleet", "/no/staging.toml"], b"staging")):
        assert file in subprocess.run(words + flags, capture_output=True).stderr


def simulated_host(name, *vms):
    vms = [dict(name=vm, gib=200, page=1) for vm in vms]
    return dict(name=name, rack="r", vms=vms, pools=[dict(gib=400, page=1)])


@pytest.mark.parametrize(
    "kind, record",
    [
        ("overcommit", ["a receiving z"]),
        ("anti-affinity", ["b receiving db.1"]),
        ("link", ["a sending x", "a sending db.1"]),
        ("hosts out", ["a closed", "b closed"]),
        ("owners", ["b resumed x"]),
        ("early reboot", ["c sending z", "c paused z", "b resumed z", "c reboot"]),
    ],
)
def test_the_benchmarks_checker_sees_each_kind_of_violation(kind, record):
    hosts = [
        simulated_host("a", "db.1", "x"),
        simulated_host("b", "db.2"),
        simulated_host("c", "z"),
    ]
    checked = Checker(hosts, Limits(5, 1, 8, 1, 128)).replay(f"0 {line}" for line in record)
    assert {violation.partition(":")[0] for violation in checked.violations} == {kind}
