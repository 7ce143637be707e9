"""Who may send a VM where."""

import os
import signal

import fake_vmm
import pytest
from fake_vmm import BEGIN, FakeVmm
from fleet.control_plane import ControlPlane
from fleet.machine import Machine, fleetlock
from rig import wait_until
from rig.units import MiB
from staging import SMALL
from support import ENDLESS, REFUSED, TAKEN, assert_moved, move, reload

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


def revoke(host, name, folder):
    assert host.cli("certs", "revoke", name, "--dir", folder).returncode == 0
    return folder / "ca.crl"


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
    assert not plane.hosts()["a"]["silent"]
    assert "operator's certificate" in plane.cli("hosts", file=thief).stderr
    active = plane.active_planner("east").address
    assert [fleetlock(active, m.host.config, "steady-state")[0] for m in (a, b)] == [200, 0]
