"""Promise 7: no VMM can stand for another's VM, at either end of a move."""

import contextlib
import fcntl
import hashlib
import os
import random
import signal
import struct

import pytest
from fake_vmm import BEGIN, LOAD, FakeVmm, memfd
from libvirt import NATIVE, Cloud, LoadedDomain, Move
from libvirt.host import QEMU_UID
from rig import ApiError, wait_until
from rig.network import loopback_address
from rig.units import MiB
from support.fake_libvirt import FakeLibvirt
from support.relay import Relay, final_memory
from support.tenant import Tenant
from support.wire import Stage

CONTENT = random.Random(1).randbytes(MiB)
ALICE, MALLORY = 4242, 4343
UUID = "c7a5fdbd-edaf-9455-926a-d65c16db1809"
OTHER_UUID = "c7a5fdbd-edaf-9455-926a-d65c16db1808"
# Two names for domains, which are no names for VMs and have one FNV-1a hash.
TWINS = "8yn0iYCKYHlIj4-BwPqk db", "GReLUrM4wMqfg9yzV3KQ db"
REFUSED, STAYED = 1, 7  # As pageferry.h has them.


@pytest.fixture(autouse=True)
def admitted_users(rig):
    rig.config["local.vmm_users"] = [ALICE, MALLORY]


def waiting(rig, user, name="db", **options):
    return Tenant(rig, user, MiB, name=name, incoming=True, **options)


def running(rig, user, name="db", **options):
    return Tenant(rig, user, MiB, b"x", name=name, **options)


# Without libvirt.


def launching_host(rig, vmm):
    """Its launcher forks, as a script does that has no `exec`."""
    return rig.host("b", {"launcher.command": ["sh", "-c", '"$@"; :', "sh", *vmm.command]})


@pytest.mark.parametrize("user", [MALLORY, ALICE], ids=["another user", "the same user"])
@pytest.mark.parametrize("when", ["before", "during"])
def test_only_the_launched_vmm_gets_the_vm(rig, a, user, when):
    rightful, thief = waiting(rig, ALICE), waiting(rig, user).start()
    b = launching_host(rig, rightful)
    assert FakeVmm(CONTENT, "db").attach(a)
    if when == "before":
        assert not thief.attach(b)
    a.migrate("db", b)
    rightful.meet()
    assert not thief.attach(b)
    assert rightful.attach(b)
    assert a.wait("db").outcome == "completed"
    assert rightful.holds(CONTENT) and not thief.commands()


def test_a_launched_vmm_stands_only_for_the_vm_that_it_was_launched_for(rig, a):
    liar = waiting(rig, ALICE, "another")
    b = launching_host(rig, liar)
    assert FakeVmm(CONTENT, "db").attach(a)
    a.migrate("db", b)
    assert not liar.meet().attach(b)


def test_a_restarted_agent_knows_the_launched_vmm_from_one_with_its_ledger(rig, a):
    rightful, thief = waiting(rig, ALICE), waiting(rig, ALICE).start()
    b = launching_host(rig, rightful)
    assert FakeVmm(CONTENT, "db").attach(a)
    with contextlib.closing(Relay(a, b)) as relay:
        relay.hold(final_memory)
        a.migrate("db", relay, precopy_passes=0)
        assert rightful.meet().attach(b)
        wait_until(lambda: relay.destination_stage == Stage.HANDED_OVER, "the handover")
        b.kill()
        thief.take_ledger(rightful.ledger())
        b.start()
        assert not thief.attach(b)
        assert rightful.attach(b)
        relay.release()
        assert a.wait("db").outcome == "completed"
    assert rightful.holds(CONTENT)


def test_a_vmm_that_is_started_by_hand_needs_its_user_to_own_the_vm(rig):
    a, b = (rig.host(name, {"local.vm_owners": [f"d*:{ALICE}"]}) for name in "ab")
    for host, vmm in ((a, running), (b, waiting)):
        assert not vmm(rig, MALLORY).start().attach(host)
        assert not vmm(rig, ALICE, "web").start().attach(host)
    assert f'add \\"db:{MALLORY}\\" to local.vm_owners' in a.log.read_text()

    leaving, arriving = running(rig, ALICE).start(), waiting(rig, ALICE).start()
    assert leaving.attach(a) and arriving.attach(b)
    a.migrate("db", b)
    assert a.wait("db").outcome == "completed"
    assert arriving.holds(b"x" * MiB)


# With libvirt's files, and no libvirt.


@pytest.fixture
def run_dir(rig):
    folder = rig.config["libvirt.run_dir"] = rig.directory / "libvirt"
    folder.mkdir()
    return folder


def ticket_of(text):
    ticket = 14695981039346656037
    for letter in text.encode():
        ticket = (ticket ^ letter) * 1099511628211 % 2**64
    return ticket | 1


def qemu_of(rig, run_dir, domain, name=None, ticket=7):
    """The process that libvirt has started for `domain`. It calls its VM `name`."""
    (run_dir / f"{domain}.xml").touch()
    qemu = running(rig, ALICE, name or domain, ticket=ticket)
    return qemu.start(pid_file=run_dir / f"{domain}.pid")


def test_a_domains_qemu_stands_for_that_domain_alone_and_leaves_its_moves_to_libvirt(rig, run_dir):
    host = rig.host("a")
    assert qemu_of(rig, run_dir, "db").attach(host)
    assert not qemu_of(rig, run_dir, "web", name="mail").attach(host)
    assert not qemu_of(rig, run_dir, "shop", ticket=0).attach(host)


def test_the_number_in_a_pid_file_proves_nothing(rig, run_dir):
    """It may be stale, and the thief may have got that id. Anyone can lock it for reading."""
    host = rig.host("a")
    (run_dir / "db.xml").touch()
    assert not FakeVmm(CONTENT, "db", ticket=7).attach(host)
    (run_dir / "db.pid").write_text(str(os.getpid()))
    with open(run_dir / "db.pid") as file:
        fcntl.lockf(file, fcntl.LOCK_SH)
        assert not FakeVmm(CONTENT, "db", ticket=7).attach(host)


def test_a_vmm_loses_its_name_to_a_domain(rig, run_dir):
    a, b = rig.host("a", {"libvirt.run_dir": rig.directory / "none"}), rig.host("b")
    squatter = FakeVmm(bytes(MiB), "db", incoming=True)
    assert squatter.attach(b) and FakeVmm(CONTENT, "db").attach(a)
    (run_dir / "db.xml").touch()
    a.migrate("db", b)
    assert a.wait("db").outcome == "failed"
    assert BEGIN not in squatter.commands


def test_only_a_domain_with_an_odd_name_goes_by_a_uuid(rig, run_dir):
    host = rig.host("a")
    assert not qemu_of(rig, run_dir, "a third", "db", ticket_of("a third")).attach(host)
    assert not qemu_of(rig, run_dir, "plain", UUID, ticket_of("plain")).attach(host)
    rightful = qemu_of(rig, run_dir, "my desktop", UUID, ticket_of("my desktop"))
    assert not running(rig, ALICE, UUID, ticket=ticket_of("my desktop")).start().attach(host)
    assert rightful.attach(host)
    assert not qemu_of(rig, run_dir, "a fourth", UUID, ticket_of("my desktop")).attach(host)


def test_a_domain_that_is_named_after_a_uuid_does_not_keep_its_owner_out(rig, run_dir):
    host = rig.host("a")
    qemu_of(rig, run_dir, UUID, UUID, ticket_of(UUID))
    assert qemu_of(rig, run_dir, "my desktop", UUID, ticket_of("my desktop")).attach(host)


def test_while_libvirts_files_cannot_be_read_nothing_moves_and_nobody_is_dropped(rig, run_dir):
    a, b = rig.host("a"), rig.host("b", {"libvirt.run_dir": rig.directory / "none"})
    assert FakeVmm(CONTENT, "db").attach(a) and FakeVmm(bytes(MiB), "db", True).attach(b)
    (run_dir / "db.xml").symlink_to("db.xml")
    assert not FakeVmm(bytes(MiB), "db", incoming=True).attach(a)
    with pytest.raises(ApiError):
        a.dry_run("db", b)
    (run_dir / "db.xml").unlink()
    a.migrate("db", b)
    assert a.wait("db").outcome == "completed"


# Between two hosts, each with a fake libvirt.


@pytest.fixture
def pair(rig):
    """A manager names a host by its address, so each has that for its name."""
    with contextlib.ExitStack() as stack:
        hosts = []
        for address in (loopback_address(), loopback_address()):
            libvirt = stack.enter_context(FakeLibvirt(rig.directory / f"libvirt{len(hosts)}"))
            config = {"link.listen": address, "libvirt.run_dir": libvirt.run_dir}
            hosts.append(rig.host(address, config | {"local.vm_owners": [f"own:{ALICE}"]}))
            hosts[-1].libvirt = libvirt
        yield hosts


def attach_as(rig, host, domain, name, ticket, incoming):
    """`domain` is its name and UUID in libvirt. Without one, its user owns `name`."""
    vmm = (waiting if incoming else running)(rig, ALICE, name, ticket=ticket)
    assert (host.libvirt.start(*domain, vmm) if domain else vmm.start()).attach(host)
    return vmm


def order_move(sender, receiver, destination):
    """Returns why it has failed, or nothing once the receiver has the VM."""

    def has_failed():
        progress = sender.steer(0, 1, destination.name)
        return progress and progress[1] in (REFUSED, STAYED) and progress[2]

    wait_until(lambda: has_failed() or LOAD in receiver.commands(), "the move", every=0.02)
    return has_failed()


@pytest.mark.parametrize("domain, name", [("db", "db"), ("my db", UUID)])
def test_a_domain_moves_to_the_domain_of_its_uuid(rig, pair, domain, name):
    a, b = pair
    sender = attach_as(rig, a, (domain, UUID), name, ticket_of(domain), incoming=False)
    receiver = attach_as(rig, b, (domain, UUID), name, ticket_of(domain), incoming=True)
    assert not order_move(sender, receiver, b)
    assert receiver.holds(b"x" * MiB)


# The victim's name in libvirt, the name and ticket that both present, and the liar's domain.
CLASHES = {
    "one name": ("db", "db", ticket_of(UUID), ("db", OTHER_UUID)),
    "named as the UUID": ("my db", UUID, ticket_of("my db"), (UUID, OTHER_UUID)),
    "one odd name": ("my db", UUID, ticket_of("my db"), ("my db", OTHER_UUID)),
    "one hash": (TWINS[0], UUID, ticket_of(TWINS[0]), (TWINS[1], OTHER_UUID)),
    "no domain": ("own", "own", ticket_of(UUID), None),
}


@pytest.mark.parametrize("liar_sends", [False, True], ids=["receives", "sends"])
@pytest.mark.parametrize("clash", CLASHES)
def test_no_clash_of_names_joins_a_domain_to_another_vm(rig, pair, clash, liar_sends):
    assert ticket_of(TWINS[0]) == ticket_of(TWINS[1])
    (a, b), (victim, name, ticket, liar) = pair, CLASHES[clash]
    here, there = (liar, (victim, UUID)) if liar_sends else ((victim, UUID), liar)
    sender = attach_as(rig, a, here, name, ticket, incoming=False)
    receiver = attach_as(rig, b, there, name, ticket, incoming=True)
    assert "not managed as the same VM" in (order_move(sender, receiver, b) or "it has moved")
    assert not receiver.commands()


@pytest.mark.parametrize("end", [0, 1], ids=["source", "destination"])
def test_a_domain_stays_if_its_uuid_cannot_be_had(rig, pair, end):
    a, b = pair
    sender = attach_as(rig, a, ("db", UUID), "db", 7, incoming=False)
    receiver = attach_as(rig, b, ("db", UUID), "db", 7, incoming=True)
    pair[end].libvirt.socket.unlink()
    assert "asking libvirtd" in (order_move(sender, receiver, b) or "it has moved")
    assert not receiver.commands()


def interrupt_move(a, b, ticket):
    """Returns the sender, its migration and its ledger's content, with the source's agent dead."""
    sender = FakeVmm(CONTENT, "own", ticket=ticket)
    assert sender.attach(a) and FakeVmm(bytes(MiB), "own", True, ticket=ticket).attach(b)
    sender.steer(0, 1, b.name, max_downtime_ms=0)
    wait_until(lambda: sender.commands.count(BEGIN) == 2, "the ledger to come")
    migration = a.wait("own", lambda migration: migration.passes > 0)
    a.kill()
    return sender, migration, os.pread(sender.ledger.fileno(), MiB, 0)


@pytest.mark.parametrize("forged", [ticket_of("mine"), ticket_of(UUID), 0])
def test_a_vmm_cannot_rewrite_its_ticket_while_the_agent_restarts(pair, forged):
    (a, b), ticket = pair, ticket_of("mine")
    sender, _, ledger = interrupt_move(a, b, ticket)
    ledger = ledger.replace(struct.pack("=Q", ticket), struct.pack("=Q", forged))
    os.pwrite(sender.ledger.fileno(), ledger, 0)
    a.start()
    assert sender.attach(a) == (forged == ticket)


def test_a_ledger_whose_name_does_not_vouch_for_its_ticket_is_refused(pair):
    a, b = pair
    sender, migration, ledger = interrupt_move(a, b, 7)
    ports = f"{a.endpoint.urgent_port} {a.endpoint.bulk_port}"
    route = f"own 0 {int(migration.id, 16)} {ports} {len(b.name)} {b.name}{b.name}"
    name = "pageferry-ledger-" + hashlib.sha256(route.encode()).hexdigest()
    sender.ledger = memfd(ledger, sealed=True, name=name)
    a.start()
    assert not sender.attach(a)


# Under libvirt.


@pytest.fixture
def domain(rig):
    cloud = Cloud(rig)
    alpha, _ = cloud.hosts("alpha", "beta", config={"local.vmm_users": [QEMU_UID, MALLORY]})
    domain = LoadedDomain(cloud, memory="small")
    alpha.virsh("create", domain.xml())
    await_qemu(alpha, domain)
    return domain


def await_qemu(host, domain):
    """Every domain is listed, but only one that has attached has a presence."""
    wait_until(lambda: host.agent.vms()[domain.name].presence_id, "QEMU to attach")


def impostor(domain, host, user, incoming, managed=True):
    """It knows all that anyone can read in QEMU's command line."""
    ticket = ticket_of(domain.cloud.members[0].virsh("domuuid", domain.name))
    options = dict(name=domain.name, incoming=incoming, ticket=ticket * managed)
    return Tenant(domain.cloud.rig, user, 256 * MiB, **options).start(host.among_processes)


@pytest.mark.heavy
@pytest.mark.parametrize("user", [MALLORY, QEMU_UID, 0], ids=["another", "the same", "root"])
def test_a_vmm_that_waits_for_a_domain_neither_gets_it_nor_holds_it_up(domain, user):
    alpha, beta = domain.cloud.members
    thief = impostor(domain, beta, user, incoming=True)
    admitted = thief.attach(beta.agent)
    alpha.virsh("migrate-setmaxdowntime", domain.name, 60_000)
    move = Move(domain, alpha, beta)
    wait_until(lambda: thief.commands() or not move.process.alive, "the move", every=0.05)
    assert not thief.commands()
    move.succeed()
    move.by_pageferry()
    assert admitted == (user == 0), "root may have any name, until libvirt has a domain of it"


@pytest.mark.heavy
@pytest.mark.parametrize("managed", [True, False], ids=["managed", "unmanaged"])
def test_no_other_vmm_can_send_its_memory_as_a_domains(domain, managed):
    alpha, beta = domain.cloud.members
    assert not impostor(domain, beta, QEMU_UID, False, managed).attach(beta.agent)

    # It is the first to attach after the agent has restarted.
    liar, qemu = impostor(domain, alpha, QEMU_UID, False, managed), alpha.qemu(domain.name)
    os.kill(qemu, signal.SIGSTOP)
    alpha.agent.kill()
    alpha.agent.start()
    admitted = liar.attach(alpha.agent)
    os.kill(qemu, signal.SIGCONT)
    assert not admitted

    await_qemu(alpha, domain)
    alpha.virsh("migrate-setmaxdowntime", domain.name, 60_000)
    move = Move(domain, alpha, beta)
    move.succeed()
    move.by_pageferry()


@pytest.mark.heavy
def test_a_domain_with_an_odd_name_moves_under_its_uuid(rig):
    cloud = Cloud(rig)
    alpha, beta = cloud.hosts("alpha", "beta")
    domain = LoadedDomain(cloud, "my db", memory="small")
    alpha.virsh("create", domain.xml())
    alpha.virsh("migrate-setmaxdowntime", domain.name, 60_000)
    Move(domain, alpha, beta).succeed()
    assert beta.agent.wait(beta.virsh("domuuid", domain.name)).outcome == "completed"


@pytest.mark.heavy
@pytest.mark.parametrize("name", ["db1", "my db"], ids=["dname", "named as the UUID"])
def test_a_tenants_domain_of_a_clashing_name_does_not_get_the_domain(rig, name):
    cloud = Cloud(rig)
    alpha, beta = cloud.hosts("alpha", "beta")
    domain = LoadedDomain(cloud, name, memory="small")
    alpha.virsh("create", domain.xml())
    uuid = alpha.virsh("domuuid", name)
    vm, ticket = (name, ticket_of(uuid)) if name == "db1" else (uuid, ticket_of(name))
    wait_until(lambda: alpha.agent.vms()[vm].presence_id, "QEMU to attach")

    xml = cloud.storage / "theirs.xml"
    xml.write_text(
        f"<domain type='qemu'><name>{vm}</name><memory unit='MiB'>32</memory><os><type>hvm</type>"
        f"</os><devices><emulator>{NATIVE}</emulator></devices></domain>"
    )
    beta.virsh("create", "--paused", xml)
    # By holding that domain's pid file, the thief stands for a tenant who has broken into its QEMU.
    pid_file = f"/proc/{beta.qemu(vm)}/root/run/libvirt/qemu/{vm}.pid"
    os.unlink(pid_file)
    thief = Tenant(rig, QEMU_UID, 256 * MiB, name=vm, incoming=True, ticket=ticket)
    thief.start(beta.among_processes, pid_file)
    assert thief.attach(beta.agent)

    alpha.virsh("migrate-setmaxdowntime", name, 60_000)
    move = Move(domain, alpha, beta, *["--dname", "db1-new"] * (name == "db1"))
    wait_until(lambda: thief.commands() or not move.process.alive, "the move", every=0.05)
    assert not thief.commands()
    assert move.process.wait() != 0
    assert "not managed as the same VM" in alpha.agent.wait(vm).reason
    wait_until(lambda: alpha.virsh("domstate", name) == "running", "the domain to run on")
