"""A fleet's orders hold, whatever restarts or comes late. The planners have their defaults."""

import contextlib
import os
import signal
import socket
import ssl
import subprocess
import time

import pytest
from fleet.machine import FLEETLOCK_PORT
from rig import RigError, wait_until
from rig.host import write_toml
from rig.network import loopback_address
from rig.process import Process
from support import TAKEN, reload
from support.fleets import (
    CELL,
    ROLLOUT,
    Forwarder,
    await_grant,
    fail_over,
    fake_domain,
    give_back,
    happens,
    refusal,
    start_fleet,
)
from support.known import known_issue, the_known_issue

pytestmark = [pytest.mark.heavy, pytest.mark.usefixtures("grpc_over_tls")]
BELIEVES_HOSTS = known_issue("nothing tells a false report of a move from a true one")


@pytest.mark.parametrize("fault", ["failover", "empty_disk"])
def test_a_move_keeps_its_room_though_its_source_cannot_tell_of_it(rig, fault):
    road = loopback_address()
    vms = dict(a=["db.1"], b=["db.2"], c=[])
    plane, a, b, c = start_fleet(rig, vms, c={"fleet.address": road})
    plane.ask("drain", "a", "--detach")
    wait_until(lambda: list(a.host.config["state_dir"].glob("*.migration")), "db.1 to set out")

    with contextlib.ExitStack() as undo:
        if fault == "failover":
            a.host.pause()
            undo.callback(a.host.resume)
            fail_over(plane)
        else:
            undo.enter_context(a.vmms.needed()["db.1"].stalled())
            a.restart_agent(disk="empty")
            wait_until(lambda: plane.hosts()["a"]["unaccounted"], "a report", every=0.2)
        plane.ask("drain", "b", "--detach")

        def verdict():
            (departure,) = plane.hosts()["b"]["departures"]
            return departure["to"] or ("its group" in departure["problem"] and "stays")

        assert wait_until(verdict, "a place for db.2", every=0.2) == "stays"
    for port in (7420, 7421):
        Forwarder(road, c.place.address, port)
    wait_until(c.vmms.needed, "a VM to reach c")


def drain_a_domain_slowly(rig):
    """The command is slow to reach the destination, as ssh or Nova may be."""
    run_dir, gate, runs = (rig.directory / name for name in ("qemu", "gate", "runs"))
    fake_domain(rig, run_dir, "db")
    script = f"exec </dev/null; echo >>{runs}; while [ -e {gate} ]; do sleep 0.1; done"
    move = ["sh", "-c", f"{script}; rm {run_dir}/db.*"]
    gate.touch()
    plane, a, b = start_fleet(rig, dict(a=[], b=[]))
    a.host.config |= {"libvirt.run_dir": run_dir, "libvirt.migrate_command": move}
    a.restart_agent()
    plane.ask("drain", "a", "--detach")
    wait_until(runs.exists, "the command to start")
    plane.ask("drain", "b", "--detach")
    return plane, a, b, gate, runs


def test_no_reboot_is_granted_to_a_host_that_the_planner_is_sending_a_domain(rig):
    plane, a, b, gate, runs = drain_a_domain_slowly(rig)
    for machine in (b, a):
        machine.restart_agent(disk="empty")
        plane.await_hosts(2)
        assert not happens(lambda: b.ask("pre-reboot")[0] == 200, 2)
    assert "db may be on its way to it from a" in refusal(b)
    gate.unlink()
    await_grant(b)
    assert runs.read_text() == "\n"


def test_a_domain_is_still_expected_once_its_source_has_another_socket_path(rig):
    plane, a, b, gate, runs = drain_a_domain_slowly(rig)
    a.host.config["local.vmm_socket"] = a.host.directory / "elsewhere.sock"
    a.restart_agent()
    plane.await_hosts(2)
    is_granted = happens(lambda: b.ask("pre-reboot")[0] == 200, 3)
    gate.unlink()
    assert not is_granted
    await_grant(b)
    assert runs.read_text() == "\n"


@pytest.mark.parametrize("sender", ["planner", "operator"])
def test_a_vm_that_is_arriving_keeps_its_room_on_small_pages(rig, sender):
    """b has room for one. The link is so slow that its kernel's figure may stay as it is."""
    plane, a, b = start_fleet(rig, dict(a=["db", "web"], b=[]))
    a.host.set_max_rate(0.001)
    meminfo = rig.directory / "meminfo"
    meminfo.write_text(f"MemAvailable: {17 << 10} kB\n")
    b.host.stop()
    b.host.config["fleet.memory"] = []
    bind = 'mount --bind "$0" /proc/meminfo && exec "$@"'
    b.host.agent_wrapper = ["unshare", "--mount", "sh", "-c", bind, meminfo]
    b.host.start()
    wait_until(lambda: int(plane.hosts()["b"]["free"][0]["bytes"]) == 17 << 20, "b", every=0.2)

    if sender == "planner":
        plane.ask("drain", "a", "--detach")
        wait_until(lambda: plane.hosts()["b"]["vms"], "a VM to begin to arrive", every=0.1)
        assert not happens(lambda: len(a.host.migrations()) > 1, 2)
    else:
        a.host.migrate("db", b.host)
        wait_until(lambda: a.host.status("db").phase == "precopy", "db to begin to arrive")
        a.host.migrate("web", b.host)
        wait_until(lambda: a.host.status("web").phase != "prepare", "an answer for web")
        assert "no room" in a.host.status("web").reason


def test_an_old_steady_state_that_comes_late_takes_no_grant_back(rig):
    plane, a, b = start_fleet(rig, dict(a=[], b=[]))
    planner, road = plane.active_planner(CELL).address, loopback_address()
    network = Forwarder(road, planner, FLEETLOCK_PORT)
    network.flowing.clear()

    # The reboot agent starts, and says so. It gives up on the first try, and the second works.
    context = ssl.create_default_context(cafile=a.host.config["tls.ca"])
    context.load_cert_chain(a.host.config["tls.certificate"], a.host.config["tls.key"])
    connection = socket.create_connection((road, FLEETLOCK_PORT))
    with context.wrap_socket(connection, server_hostname=planner) as first:
        head = "POST /v1/steady-state HTTP/1.1\r\nfleet-lock-protocol: true\r\n"
        first.sendall(f"{head}Content-Length: 2\r\n\r\n{{}}".encode())
    give_back(a)
    await_grant(a)
    network.flowing.set()
    assert not happens(lambda: plane.hosts()["a"]["state"] != "STATE_REBOOTING", 3)


def test_a_host_cannot_swell_the_intent_that_all_others_have_to_carry(rig):
    plane, a, evil = start_fleet(rig, dict(a=[], evil=[]))
    evil.host.kill()
    evil.host.config["fleet.boot_id_file"].write_text("b" * 600_000)
    evil.host.start()
    log = plane.active_planner(CELL).log
    wait_until(lambda: "too long" in log.read_text() or evil.ask("pre-reboot")[0] == 200, "news")
    assert plane.hosts()["evil"]["silent"]


@pytest.mark.parametrize("is_called_dead", [True, pytest.param(False, marks=BELIEVES_HOSTS)])
def test_a_host_cannot_put_off_anothers_reboot_by_a_move_that_never_comes(rig, is_called_dead):
    plane, a, evil, _ = start_fleet(rig, dict(a=[], evil=["bait"], c=[]))
    with socket.create_server((loopback_address(), 7420)) as nowhere:
        route = "--to", nowhere.getsockname()[0], "--destination-name", "a"
        assert evil.host.cli("migrate", "bait", *route, "--detach").returncode == 0
        wait_until(lambda: plane.hosts()["a"]["expects"] == "bait from evil", "its report")
        if is_called_dead:
            evil.host.kill()
            wait_until(lambda: plane.cli("uncordon", "evil", "--dead").returncode == 0, "silence")
            await_grant(a)
        with the_known_issue():
            assert happens(lambda: a.ask("pre-reboot")[0] == 200, 5)


def test_an_old_uncordon_that_comes_late_ends_no_later_drain(rig):
    """Each try is held up at another point of its call, and given up."""
    plane, a = start_fleet(rig, dict(a=[]))
    planner, networks, tries = plane.active_planner(CELL).address, [], []
    certificate = plane.authority.issue("operator", "alex")
    for round_trips in range(2, 6):
        road, file = loopback_address(), rig.directory / f"bad-network-{round_trips}.toml"
        networks.append(Forwarder(road, planner, 7430, round_trips))
        networks[-1].flowing.clear()
        write_toml(file, {"planners": [f"{CELL}={road}"], **certificate})
        command = [rig.programs / "pageferry", "uncordon", "a", "--patience", "1s", "--fleet", file]
        tries.append(subprocess.Popen(command))
    assert 3 in [it.wait() for it in tries]

    plane.ask("uncordon", "a")
    plane.ask("drain", "a")
    for network in networks:
        network.flowing.set()
    assert not happens(lambda: plane.hosts()["a"]["state"] == "STATE_READY", 3)


def test_an_uncordon_whose_answer_was_lost_ends_no_later_cordon(rig):
    plane, a, b, c = start_fleet(rig, dict(a=[], b=[], c=[]))
    plane.ask("cordon", "a")
    log = plane.active_planner(CELL).process.log
    # Nothing is confirmed while these are paused, so the command has to try again.
    b.host.pause()
    c.host.pause()
    uncordon = rig.adopt(Process(plane.cli_command("uncordon", "a"), os.devnull))
    wait_until(lambda: '"uncordon a"' in log.read_text(), "its first try")
    uncordon.signal(signal.SIGSTOP)
    time.sleep(4)  # By then the planner has given that try up.
    b.host.resume()
    c.host.resume()
    plane.ask("cordon", "a")
    fail_over(plane)
    uncordon.signal(signal.SIGCONT)
    assert uncordon.wait() == 0
    assert plane.hosts()["a"]["state"] == "STATE_CORDONED"


def test_a_cordon_a_pause_and_an_abort_each_stop_what_they_are_to(rig):
    plane, a, b = start_fleet(rig, dict(a=["db"], b=[]))
    plane.ask("cordon", "b")
    a.host.migrate("db", b.host)
    assert "cordoned" in a.host.wait("db").reason
    assert "cordoned" in refusal(b)

    plane.ask(*ROLLOUT, "--detach")
    plane.ask("rollout", "pause")
    plane.ask("drain", "b")
    assert "paused" in refusal(b)
    plane.ask("rollout", "abort")
    plane.ask("uncordon", "b")
    assert "aborted" in refusal(b)


def test_no_reboot_is_granted_over_vms_that_booted_under_another_socket_path(rig):
    plane, a = start_fleet(rig, dict(a=["db"]))
    a.host.config["local.vmm_socket"] = a.host.directory / "elsewhere.sock"
    for disk in ("empty", "intact"):
        a.restart_agent(disk)
        wait_until(lambda: "set local.vmm_socket back" in refusal(a), "a refusal", every=0.2)


@pytest.mark.parametrize("folder", [".", "apart"])
def test_an_upgrade_that_comes_with_another_socket_path_hides_no_vm(rig, folder):
    plane, a = start_fleet(rig, dict(a=[]))
    a.host.vmm_socket = a.host.config["local.vmm_socket"] = a.host.directory / folder / "vmm.sock"
    a.restart_agent()
    a.vmms.boot("db", "16MiB")
    # Both notes are lost.
    (a.host.config["state_dir"] / "fleet.sockets").unlink()
    (a.host.directory / "api.sock.vmm-sockets").unlink()
    a.host.config["local.vmm_socket"] = a.host.directory / "elsewhere.sock"
    a.restart_agent()

    def answer():
        status, body = a.ask("pre-reboot")
        return (status == 200 or "set local.vmm_socket back" in body) and status

    assert wait_until(answer, "an answer", every=0.2) != 200


def test_a_host_that_was_cordoned_while_its_agent_stalled_takes_no_vm(rig):
    plane, a, b, c = start_fleet(rig, dict(a=["db"], b=[], c=[]))
    b.host.pause()
    plane.ask("cordon", "b")
    a.host.migrate("db", b.host)
    b.host.resume()
    assert a.host.wait("db").outcome != "completed"


def test_a_host_that_cannot_hear_of_its_cordon_takes_no_vm_until_it_is_back_in_service(rig):
    plane, a, b, c = start_fleet(rig, dict(a=["db"], b=[], c=[]))
    b.host.pause()
    plane.ask("cordon", "b")
    for planner in plane.planners[CELL]:
        planner.kill()
    b.host.resume()
    a.host.migrate("db", b.host)
    assert not happens(b.host.migrations, 3)
    a.host.cancel("db")
    a.host.wait("db")
    fail_over(plane)
    plane.ask("uncordon", "b")
    a.host.migrate("db", b.host)
    assert a.host.wait("db").outcome == "completed"


@pytest.mark.parametrize("agent", ["up", "down", "back_with_an_empty_disk"])
def test_no_vm_boots_on_a_host_that_holds_a_grant(rig, agent):
    plane, a, b, c = start_fleet(rig, dict(a=[], b=[], c=[]))
    await_grant(a)
    if agent == "down":
        a.host.kill()
    elif agent != "up":
        a.restart_agent(disk="empty")
    with pytest.raises(RigError, match="granted a reboot"):
        a.vmms.boot("db", "16MiB")

    if agent == "down":
        a.reboot()
    else:
        give_back(a)
        wait_until(lambda: plane.hosts()["a"]["state"] == "STATE_READY", "a", every=0.2)
    a.vmms.boot("db", "16MiB")


def test_a_host_that_is_taken_out_of_its_fleet_keeps_its_grant(rig):
    plane, a, b, c = start_fleet(rig, dict(a=[], b=["db"], c=[]))
    await_grant(a)
    a.host.config = {k: v for k, v in a.host.config.items() if not k.startswith("fleet.")}
    a.restart_agent()
    b.host.migrate("db", a.host)
    assert "granted a reboot" in b.host.wait("db").reason
    (a.host.directory / "vmm.sock.reboot").unlink()
    b.host.migrate("db", a.host)
    assert b.host.wait("db").outcome == "completed"


def test_a_planners_key_is_the_same_however_its_lines_end(rig):
    plane, a = start_fleet(rig, dict(a=[]))
    key = plane.authority.folder / f"{CELL}.planner.key"
    fail_over(plane, lambda: key.write_bytes(key.read_bytes().replace(b"\n", b"\r\n") + b"\n"))
    wait_until(lambda: not plane.ask("hosts")[0]["doubts"], "the cell to go on", every=0.2)


def test_a_planners_key_may_be_renewed_while_it_calls_the_roll(rig):
    plane, *machines = start_fleet(rig, dict(a=[], b=[], c=[]))
    first = plane.active_planner(CELL)
    (second,) = set(plane.planners[CELL]) - {first}
    for machine in machines:
        machine.host.pause()
    first.kill()
    wait_until(second.is_active, "the other planner to take over", every=0.1)
    for end in ("crt", "key"):
        (plane.authority.folder / f"{CELL}.planner.{end}").unlink()
    plane.authority.issue("planner", CELL, plane.addresses(CELL))
    assert reload(second)["event"] == TAKEN
    copies = [machine.host.config["state_dir"] / "fleet.intent" for machine in machines]
    sealed = [copy.read_bytes() for copy in copies]
    for machine in machines:
        machine.host.resume()
    wait_until(lambda: not plane.ask("hosts")[0]["doubts"], "the cell to go on", every=0.2)
    wait_until(lambda: all(c.read_bytes() not in sealed for c in copies), "copies with a new seal")


def test_a_planner_is_elected_though_its_key_was_copied_without_a_lease(rig):
    plane, a = start_fleet(rig, dict(a=[]))
    fail_over(plane, lambda: plane.etcd[0].ctl("put", f"/pageferry/{CELL}/planner", "a copy"))
