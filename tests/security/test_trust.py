"""Who may send a VM where."""

import json
import os
import signal
import subprocess

import fake_vmm
import pytest
from fake_vmm import BEGIN, FakeVmm
from fleet.control_plane import ControlPlane
from fleet.machine import Machine, fleetlock
from rig import wait_until
from rig.host import write_toml
from rig.units import MiB
from support import ENDLESS, REFUSED, TAKEN, assert_moved, move, reload
from support.security.trust import revoke
from support.staging import SMALL, Staged

NOBODY = 65534


def test_a_waiting_vmm_takes_its_vm_only_from_the_source_that_it_names(rig, a, b, monkeypatch):
    c, vm = rig.host("c"), rig.vm(SMALL)
    monkeypatch.setenv("PAGEFERRY_SOURCE", "a")
    leaving, arriving = vm.boot(a), vm.expect(b)
    assert FakeVmm(bytes(vm.memory), vm.name).attach(c)
    c.migrate(vm.name, b)
    refused = c.wait(vm.name)
    assert refused.outcome == "failed" and "another host than c" in refused.reason

    a.migrate(vm.name, b)
    assert_moved(vm, a, b, leaving, arriving)


def test_a_host_takes_vms_only_from_its_sources(rig, a):
    c, launched = rig.host("c"), rig.directory / "launched"
    b = rig.host("b", {"migration.sources": ["x", "A*"], "launcher.command": ["touch", launched]})
    vm = rig.vm(SMALL)
    vm.boot(c)
    assert "takes no VMs from c" in c.dry_run(vm.name, b).obstacles[0]
    c.migrate(vm.name, b)
    refused = c.wait(vm.name)
    assert refused.outcome == "failed" and "migration.sources" in refused.reason
    assert not b.migrations() and not launched.exists()
    move(rig.vm(SMALL), a, b)


def test_a_host_that_names_no_sources_lets_nobody_fill_a_waiting_vmm(rig, a):
    b = rig.host("b", start=False)
    del b.config["migration.sources"]
    b.start()
    vm = rig.vm(SMALL)
    vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b)
    refused = a.wait(vm.name)
    assert refused.outcome == "failed" and "migration.sources" in refused.reason
    assert b.vms()[vm.name].state == "waiting"


def test_the_log_names_whoever_gave_an_order(rig):
    a = rig.host("a", {"local.api_users": [NOBODY]})
    a.directory.chmod(0o755)
    # The user may not be able to reach the build, but can run a program that is open.
    with open(rig.programs / "pageferry") as program:
        # Popen's `user` would fork, and Debian 13's gRPC then waits for its threads for ever.
        command = ["setpriv", f"--reuid={NOBODY}"]
        command += [f"/proc/self/fd/{program.fileno()}", "--socket", "api.sock"]
        options, given = dict(cwd=a.directory, pass_fds=[program.fileno()]), []
        for order in ("migrate db --to b", "postcopy db", "cancel db", "abandon db"):
            words = [*command, *order.split(), *["--yes"] * order.startswith("abandon")]
            with subprocess.Popen(words, **options) as cli:
                given.append((NOBODY, cli.pid, order))
    assert a.stop() == 0
    entries = (json.loads(line) for line in a.log.read_text().splitlines() if line[:1] == "{")
    assert [(e["uid"], e["pid"], e["order"]) for e in entries if e["event"] == "order"] == given


@pytest.mark.parametrize("forgery", [None, "route", "vm", "own memfd", "revived"])
def test_a_vmm_cannot_forge_its_ledger_to_be_sent_elsewhere(rig, a, b, forgery):
    vmm = FakeVmm(bytes(MiB))
    assert vmm.attach(a) and FakeVmm(bytes(MiB), incoming=True).attach(b)
    a.migrate("fake", b, precopy_passes=ENDLESS * 1000)
    wait_until(lambda: vmm.commands.count(BEGIN) == 2, "the ledger to come")
    a.wait("fake", lambda migration: migration.passes > 0)
    if forgery != "revived":
        a.kill()
    content = os.pread(vmm.ledger.fileno(), MiB, 0)

    if forgery == "route":
        address = b.endpoint.address.encode()
        content = content.replace(address, b"126" + address[3:])
    elif forgery == "vm":
        vmm.name = "another"
    elif forgery == "own memfd":
        name = os.readlink(f"/proc/self/fd/{vmm.ledger.fileno()}").split(":")[1].split()[0]
        vmm.ledger = fake_vmm.memfd(content, sealed=True, name=name)
        os.fchown(vmm.ledger.fileno(), NOBODY, NOBODY)
    elif forgery == "revived":
        a.cancel("fake")
        a.wait("fake")
        a.kill()
    os.pwrite(vmm.ledger.fileno(), content, 0)
    a.start()
    assert vmm.attach(a) == (forgery is None)


def assert_no_planner_will_do(rig, fleet_file, why):
    def says_why():
        command = [rig.programs / "pageferry", "hosts", "--fleet", fleet_file, "--patience", "1ms"]
        answer = subprocess.run(command, capture_output=True, text=True)
        assert answer.returncode == 3
        return why in answer.stderr  # A slow handshake says only that the call timed out.

    wait_until(says_why, "the command to refuse a planner")


def test_a_revoked_host_can_neither_send_nor_receive(rig, a):
    c, folder = rig.host("c"), a.config["tls.ca"].parent
    for spare in ("d", "e"):
        rig.certificate(spare)
    b = rig.host("b", {"tls.crl": revoke(a, "d", folder)})
    move(rig.vm(SMALL), c, b)

    for name in ("c", "e"):
        revoke(a, name, folder)
    assert reload(b)["event"] == TAKEN
    # A list of another CA must not pass for an empty one.
    foreign = rig.certificate("x", "new-ca")["tls.ca"].parent
    revoke(a, "x", foreign).replace(b.config["tls.crl"])
    assert reload(b)["event"] == REFUSED

    for source, destination in ((c, b), (b, c)):
        vm = rig.vm(SMALL)
        vm.boot(source), vm.expect(destination)
        source.migrate(vm.name, destination)
        refused = source.wait(vm.name)
        assert refused.outcome == "failed" and "revoked" in refused.reason
    move(rig.vm(SMALL), a, b)


def test_the_first_revocation_takes_effect_with_a_reload(rig, a, b):
    move(rig.vm(SMALL), a, b)
    write_toml(a.config_file, a.config | {"tls.crl": revoke(a, "b", a.config["tls.ca"].parent)})
    assert reload(a)["event"] == TAKEN
    vm = rig.vm(SMALL)
    vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b)
    refused = a.wait(vm.name)
    assert refused.outcome == "failed" and "revoked" in refused.reason


def reload_without(host, name):
    crl = revoke(host, name, host.config["tls.ca"].parent)
    write_toml(host.config_file, host.config | {"tls.crl": crl})
    assert reload(host)["event"] == TAKEN


@pytest.mark.parametrize(
    "at, revoked, point", [("a", "b", "precopy"), ("a", "b", "loaded"), ("b", "a", "precopy")]
)
def test_a_revocation_before_the_handover_fails_the_move(rig, at, revoked, point):
    rig.config["migration.pause_timeout"] = "10min"
    with Staged(rig, rig.host("a"), rig.host("b")) as staged:
        staged.reach(point)
        reload_without(getattr(staged, at), revoked)
        assert "revoked" in getattr(staged, at).wait(staged.id).reason
        staged.assert_stays("failed")


@pytest.mark.parametrize("point, revoked", [("precopy", "c"), ("postcopy", "b")])
def test_a_revocation_spares_postcopy_and_the_moves_of_others(rig, point, revoked):
    rig.config["link.silence"] = "1min"  # A lane that broke could not come back.
    rig.certificate("c")
    with Staged(rig, rig.host("a"), rig.host("b")) as staged:
        staged.reach(point)
        reload_without(staged.a, revoked)
        staged.assert_moves()


@pytest.mark.usefixtures("grpc_over_tls")
def test_a_planners_first_revocation_takes_effect_with_a_reload(rig):
    plane = ControlPlane(rig, ["east"], 1, etcd_folder=rig.truths)
    a = Machine(rig, "a", "east", "r1", plane.addresses("east"), "64MiB")
    thief = plane.file_for(plane.authority.issue("operator", "sam"))
    plane.await_hosts(1)
    assert plane.cli("hosts", file=thief).returncode == 0

    crl = revoke(a.host, "sam.operator", plane.authority.folder)
    for planner in plane.planners["east"]:
        planner.config_file.write_text(f'tls.crl = "{crl}"\n{planner.config_file.read_text()}')
        assert reload(planner)["event"] == TAKEN
    plane.await_hosts(1)
    assert "operator's certificate" in plane.cli("hosts", file=thief).stderr


@pytest.mark.usefixtures("grpc_over_tls")
def test_a_planner_refuses_revoked_hosts_and_operators(rig):
    plane = ControlPlane(rig, ["east"], 1, etcd_folder=rig.truths)
    a, b = (Machine(rig, name, "east", "r1", plane.addresses("east"), "64MiB") for name in "ab")
    thief = plane.file_for(plane.authority.issue("operator", "sam"))
    plane.await_hosts(2)
    assert plane.cli("hosts", file=thief).returncode == 0

    for name in ("b", "sam.operator"):
        crl = revoke(a.host, name, plane.authority.folder)
    for planner in plane.planners["east"]:
        planner.process.signal(signal.SIGTERM)
        planner.process.wait()
        planner.config_file.write_text(f'tls.crl = "{crl}"\n{planner.config_file.read_text()}')
        planner.start()
    plane.await_hosts(1)
    plane.ask("accept-intent")  # One of its two witnesses is gone for good.
    assert not plane.hosts()["a"]["silent"]
    assert "operator's certificate" in plane.cli("hosts", file=thief).stderr
    active = plane.active_planner("east").address
    assert [fleetlock(active, m.host.config, "steady-state")[0] for m in (a, b)] == [200, 0]


@pytest.mark.usefixtures("grpc_over_tls")
def test_agents_and_operators_leave_a_revoked_planner(rig):
    plane = ControlPlane(rig, ["east"], 1, etcd_folder=rig.truths)
    ca, addresses = plane.authority, plane.addresses("east")
    rig.certificate("spare")
    listed = {"tls.crl": revoke(rig.host("other"), "spare", ca.folder)}
    a = Machine(rig, "a", "east", "r1", addresses, "64MiB", listed)
    careful = plane.file_for(ca.issue("operator", "sam") | listed)
    plane.await_hosts(1)
    assert plane.cli("hosts", file=careful).returncode == 0

    # The planners do not read the list, as a thief would not.
    revoke(a.host, "east.planner", ca.folder)
    assert_no_planner_will_do(rig, careful, "certificate is revoked")

    def has_refused():  # After a reload it complains of its first call alone, which may time out.
        assert reload(a.host)["event"] == TAKEN
        return "certificate is revoked" in a.host.log.read_text()

    wait_until(has_refused, "a to refuse a planner", every=1)
    plane.await_hosts(0)

    for file in ca.folder.glob("east.planner.*"):
        file.unlink()
    ca.issue("planner", "east", addresses)
    for planner in plane.planners["east"]:
        assert reload(planner)["event"] == TAKEN
    plane.await_hosts(1)
    assert plane.cli("hosts", file=careful).returncode == 0

    # A certificate that is not revoked must still be for the cell.
    careful.write_text(careful.read_text().replace("east=", "west="))
    assert_no_planner_will_do(rig, careful, "Hostname Verification")
