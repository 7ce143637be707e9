"""The chaos under libvirt: a short run of its changes, and that its referee can say no."""

import itertools
import random
import re
import time
from types import SimpleNamespace

import pytest
from libvirt import NATIVE, VirshError
from libvirt.attempt import Attempt
from libvirt.change import Change
from libvirt.chaos import Chaos, draw_tries
from libvirt.intruder import TENANT_UID, Intruder
from libvirt.referee import Referee, Verdict, needs_operator
from libvirt.trouble import NO_FAULT, Trouble, draw
from qemu import Client
from qemu.guest import DISK_BYTES
from rig import RigError, wait_until

CALM = Trouble(False, "start", NO_FAULT)


@pytest.fixture
def chaos():
    with Chaos(is_patient=True) as chaos:
        yield chaos


def diskless_xml(domain):
    """Two QEMUs cannot open one disk."""
    file = domain.xml()
    file.write_text(re.sub("(?s)<disk .*</disk>", "", file.read_text()))
    return file


def test_changes_leave_the_troubles_of_a_seed_as_they_are():
    troubles = list(itertools.islice(draw(random.Random(7)), 200))
    tries = itertools.islice(draw_tries(7), 400)
    assert [trouble for trouble, _ in tries if trouble.fault != NO_FAULT] == troubles
    without = itertools.islice(draw_tries(7, changes="none"), 200)
    assert list(without) == [(trouble, []) for trouble in troubles]


@pytest.mark.parametrize(
    "name, excuse",
    [
        ("pause", "may_be_paused"),
        ("pause and resume", "may_be_paused"),
        ("virsh reset", "may_reboot"),
        ("reset by the monitor", "may_reboot"),
    ],
)
@pytest.mark.parametrize(
    "error, excuses",
    [
        (None, True),
        ("error: Disconnected from qemu:///system due to end of file", True),
        ("error: failed to connect to the hypervisor\nerror: Cannot recv data", False),
        ("error: Timed out during operation: cannot acquire state change lock", False),
    ],
)
def test_an_order_that_was_refused_excuses_nothing(name, excuse, error, excuses):
    def virsh(*_):
        if error:
            raise VirshError(error)
        return ""

    host = SimpleNamespace(virsh=virsh, state=lambda _: "running")
    attempt = Attempt(SimpleNamespace(name="db1"), host, host, None, CALM)
    attempt.move = "under way"
    list(Change(name, "precopy").kind.do(attempt, None))
    assert getattr(attempt, excuse) == excuses and not attempt.arrives_paused


def test_a_domain_that_left_within_a_short_downtime_was_not_paused():
    left = SimpleNamespace(virsh=lambda *_: "", qemu=lambda _: None)
    attempt = Attempt(SimpleNamespace(name="db1"), left, None, None, CALM)
    list(Change("allow {} ms", "precopy").kind.do(attempt, 1))
    assert not attempt.may_be_paused


class Named(SimpleNamespace):
    __hash__ = object.__hash__


PAUSED = "paused (migrating)"
KILLS_AT_SOURCE = {"kill the source's libvirtd", "kill both libvirtds"}
KILLS_AT_DESTINATION = {"kill the destination's libvirtd", "kill both libvirtds"}
ORPHANS = KILLS_AT_SOURCE | {"kill virsh", "stop the source's libvirtd for long"}
SEVERS = ORPHANS | KILLS_AT_DESTINATION | {"reset all connections", "cut the link for long"}
SEVERS |= {"stop the destination's libvirtd for long"}


@pytest.mark.parametrize(
    "at_source, at_destination, agents_wait, faults",
    [
        (PAUSED, None, False, ORPHANS),
        (PAUSED, PAUSED, True, SEVERS),
        ("shut off (migrated)", "running (migrated)", False, SEVERS),
        ("running (booted)", "paused (starting up)", False, KILLS_AT_DESTINATION),
        (None, PAUSED, False, set()),
        (PAUSED, PAUSED, False, set()),
        (PAUSED, "running (migrated)", False, set()),
        ("paused (post-copy failed)", None, False, set()),
        ("running (booted)", "shut off (failed)", False, set()),
    ],
)
def test_a_repair_is_allowed_only_after_the_faults_for_which_the_guide_lists_it(
    at_source, at_destination, agents_wait, faults
):
    a, b = (Named(name=name, qemu=lambda _: None) for name in "ab")
    states = {host: state for host, state in ((a, at_source), (b, at_destination)) if state}
    afoot = [
        "a is in handover, waiting for the VM's manager to say where it is to run",
        "b is in handover, waiting for a to hand the VM over",
    ]
    allowed = set()
    for trouble in [CALM, *itertools.islice(draw(random.Random(1)), 2000)]:
        attempt = Attempt(SimpleNamespace(name="db1"), a, b, None, trouble)
        attempt.move = SimpleNamespace(was_offered=lambda: True)
        attempt.flags += ["--suspend"] * agents_wait
        if needs_operator(attempt, states, afoot * agents_wait):
            allowed.add(trouble.fault + " for long" * ("for long" in str(trouble)))
    assert allowed == faults


@pytest.mark.heavy
def test_a_few_moves_while_everything_changes(chaos):
    """They have a reboot, a paused domain, a live snapshot, new rates and two intruders."""
    tries = itertools.islice(draw_tries(3990, only="domjobabort in precopy"), 3)
    chaos.shuttle(tries, moves=3)
    assert chaos.tally["tries"] == 3 and chaos.tally["paused"] and chaos.tally["read QEMU's copy"]


@pytest.mark.heavy
def test_the_referee_notices_memory_in_the_clear(chaos):
    chaos.domain.fields["emulator"] = NATIVE
    with pytest.raises(RigError, match="Redis, the guest's kernel, the start of .* in the clear"):
        chaos.shuttle(iter([(CALM, [])]), moves=1)


@pytest.mark.heavy
def test_the_referee_notices_what_an_intruder_gets(chaos):
    """Under a name that libvirt does not know, the intruder is a VMM like any other."""
    (alpha, beta), domain = chaos.hosts, chaos.domain
    domain.fields["mib"] = 2
    attempt = Attempt(domain, alpha, beta, None, CALM)
    attempt.intruder = Intruder(domain, beta, TENANT_UID, "decoy", ticket=7, claims=True)
    attempt.intruder.begin()
    wait_until(attempt.intruder.was_admitted, "the intruder")
    victim = Intruder(domain, alpha, TENANT_UID, "decoy", ticket=7, steers_to=beta.address)
    victim.begin()
    wait_until(alpha.agent.migrations, "the move")
    assert alpha.agent.wait("decoy").outcome == "completed"
    with pytest.raises(RigError, match="has got .*memory, the state .*, the order to run it"):
        chaos.referee.judge(attempt)


@pytest.mark.heavy
def test_the_referee_notices_what_has_become_of_the_guest(chaos):
    (alpha, beta), domain, referee = chaos.hosts, chaos.domain, chaos.referee
    domain.boot(alpha)
    with Client(domain.cloud) as client:
        # It has run since the time at which it is said to have been paused.
        attempt = Attempt(domain, alpha, beta, client, CALM)
        attempt.may_be_paused, attempt.paused_at = True, time.time()
        with pytest.raises(RigError, match="has run, though it was paused"):
            with attempt.made(referee.vcpus):
                referee.judge(attempt)

        # A copy lacks writes that it is said to hold.
        attempt = Attempt(domain, beta, alpha, client, CALM)
        snapshot = Change("snapshot", "before")
        next(snapshot.kind.do(attempt, False))
        client.await_writes()
        attempt.copy = client.writes, attempt.copy[1]
        with pytest.raises(RigError, match="has lost the acknowledged write"):
            referee.check_guest(attempt, client, None, Verdict(beta, []))
        client.start_over()

        # A crash, after which the guest would boot again, as if by the reboot that was ordered.
        with open(beta.folder / "log/qemu/db1-console.log", "a") as console:
            console.write("Kernel panic - not syncing: Attempted to kill init!\n")
        with pytest.raises(RigError, match="has crashed on beta"):
            referee.check_guest(Attempt(domain, beta, alpha, client, CALM), client, None, None)


@pytest.mark.heavy
def test_the_referee_notices_what_a_reboot_would_cover_up(chaos):
    (alpha, beta), domain, referee = chaos.hosts, chaos.domain, chaos.referee
    domain.boot(alpha)

    def monitor(command):
        alpha.virsh("qemu-monitor-command", "--hmp", domain.name, command)

    def has_read_wrong_data():
        try:
            domain.audit()
        except RigError:
            return True

    with Client(domain.cloud) as client:
        # Going back to a snapshot mends the disk, and erases the guest's count as a reboot does.
        attempt = Attempt(domain, alpha, beta, client, CALM, [Change("virsh reset", "after")])
        client.stop()
        monitor("savevm sound")
        monitor(f'qemu-io -d virtio-disk0/virtio-backend "write -z 0 {DISK_BYTES}"')
        wait_until(has_read_wrong_data, "a wrong read")
        monitor("loadvm sound")
        assert not has_read_wrong_data()
        client.start_over()
        with pytest.raises(RigError, match="has read wrong data on alpha"):
            referee.check_guest(attempt, client, None, None)

        # It reboots without a word, in a try whose reset was not obeyed.
        run_id = referee.before_reboot(attempt, client)
        alpha.virsh("reset", domain.name)
        with pytest.raises(RigError, match="has rebooted, though"):
            referee.check_guest(attempt, client, run_id, Verdict(alpha, []))
        client.drop()
        client.start_over()


@pytest.mark.heavy
def test_the_referee_holds_virsh_to_its_word(chaos):
    """The domain's two copies are paused, as if libvirt had left them so."""
    (alpha, beta), domain, referee = chaos.hosts, chaos.domain, chaos.referee
    domain.fields["emulator"] = NATIVE
    domain.boot(alpha)
    attempt = Attempt(domain, alpha, beta, None, CALM, [Change("move it paused", "before")])
    with attempt.made(referee.vcpus):
        assert attempt.succeeded_at
    beta.virsh("destroy", domain.name)
    for host in chaos.hosts:
        host.virsh("create", "--paused", diskless_xml(domain))
    assert Referee(domain, native=True, wiretap=None).judge(attempt).owner is beta

    beta.virsh("destroy", domain.name)
    alpha.virsh("create", "--paused", diskless_xml(domain))
    with pytest.raises(RigError, match="has stayed, though virsh succeeded"):
        referee.judge(attempt)

    referee.vcpus.forget()
    alpha.virsh(f"resume {domain.name}; suspend {domain.name}; destroy {domain.name}")
    beta.virsh("create", "--paused", diskless_xml(domain))
    with pytest.raises(RigError, match="source has run it after virsh had succeeded"):
        referee.judge(attempt)


@pytest.mark.heavy
def test_qemu_takes_no_snapshot_while_libvirt_migrates_the_domain(chaos):
    """Under libvirt's settings for postcopy, nothing could read it. The dirty log is still off."""
    changes = [
        Change("cap at {} MiB/s and lift", "before", 1, length_s=3),
        Change("savevm by the monitor", "precopy", True),
    ]
    chaos.shuttle(iter([(CALM._replace(postcopy=True), changes)]), moves=1)
    assert chaos.tally["moved"] == 1
