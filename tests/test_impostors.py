"""Promise 7: no VMM can stand for another's VM, at either end of a move."""

import contextlib
import fcntl
import os
import random
import signal

import pytest
from fake_vmm import BEGIN, FakeVmm
from libvirt import Cloud, LoadedDomain, Move
from libvirt.host import QEMU_UID
from relay import Relay, final_memory
from rig import ApiError, wait_until
from rig.units import MiB
from tenant import Tenant
from wire import Stage

CONTENT = random.Random(1).randbytes(MiB)
ALICE, MALLORY = 4242, 4343
UUID = "c7a5fdbd-edaf-9455-926a-d65c16db1809"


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


def test_a_domain_that_goes_by_its_uuid_is_held_to_its_own_ticket(rig, run_dir):
    host, mine = rig.host("a"), ticket_of("my desktop")
    # First on a host that lacks the domain, and then beside it.
    assert not qemu_of(rig, run_dir, "their desktop", UUID, mine).attach(host)
    assert not qemu_of(rig, run_dir, "a third", "db", ticket_of("a third")).attach(host)
    assert not qemu_of(rig, run_dir, "plain", UUID, ticket_of("plain")).attach(host)
    rightful = qemu_of(rig, run_dir, "my desktop", UUID, mine)
    assert not qemu_of(rig, run_dir, "a fourth", UUID, mine).attach(host)
    assert rightful.attach(host)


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
