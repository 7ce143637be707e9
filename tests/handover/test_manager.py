"""What a VMM can order when it says that it has a manager. test_libvirt.py has a real one."""


import pytest
from fake_vmm import PAUSE, RESUME
from rig import ApiError, wait_until
from rig.network import loopback_address
from support import spec
from support.handover.manager import (
    ALLOW_THROTTLE,
    ASK_FIRST,
    COMPLETED,
    CONTENT,
    OFFERED,
    REFUSED,
    WANT_VM,
    attached,
    steer_until,
)

STAYED, PROMISED = 7, 8


@pytest.fixture
def b(rig):
    """A manager names a host by its address, so its certificate has that."""
    address = loopback_address()
    launcher = ["touch", rig.directory / "launched"]
    return rig.host(address, {"link.listen": address, "launcher.command": launcher})


def test_a_dry_run_says_that_a_vm_has_another_manager(a, b):
    source = attached(a, "db", 7)
    said = a.cli("migrate", source.name, *b.endpoint.cli_flags(), "--dry-run").stderr
    assert "has a manager other than libvirt" in " ".join(said.split())


def test_a_vmm_steers_only_its_own_migration(a, b):
    source, destination = attached(a, "db", 7), attached(b, "db", 7, incoming=True)
    with pytest.raises(ApiError, match="has a manager"):
        a.migrate("db", b)
    steer_until(OFFERED, source, request=1, to=b.name)

    # They know the ticket and the request, and ask for the VM on either host.
    for host in (a, b):
        meddler = attached(host, "other", 7, incoming=host is b)
        meddler.steer(WANT_VM, 0)
        steer_until(REFUSED, meddler, WANT_VM, request=1, to=b.name)
    assert RESUME not in source.commands + destination.commands
    assert [host.status("db").phase for host in (a, b)] == ["handover"] * 2

    steer_until(COMPLETED, destination, WANT_VM)
    assert destination.read() == CONTENT
    assert a.wait("db").outcome == "completed" and a.status("db").managed
    assert "cap" not in a.cli("status", "db").stdout


def test_a_downtime_of_zero_is_not_taken_for_the_hosts_own(rig, b):
    a = rig.host("a", {"migration.max_blackout": "1min"})
    source, _ = attached(a, "db", 7), attached(b, "db", 7, incoming=True)
    source.steer(0, 1, b.name, max_downtime_ms=0)
    wait_until(a.migrations, "the migration to begin")
    status = a.wait("db", lambda migration: migration.passes > 20 or migration.phase == "handover")
    assert status.phase == "precopy" and PAUSE not in source.commands
    steer_until(OFFERED, source, request=1, to=b.name)


def test_an_order_reaches_only_a_vmm_with_the_same_ticket(rig, a, b):
    source = attached(a, "db", 7)
    assert "no VMM waits" in steer_until(REFUSED, source, request=1, to=b.name)
    assert "not an IP address" in steer_until(REFUSED, source, request=2, to="localhost")
    for request, ticket in enumerate((8, 0), 3):
        victim = attached(b, f"db{ticket}", ticket, incoming=True)
        source = attached(a, victim.name, 7)
        assert "not managed as the same VM" in steer_until(REFUSED, source, 0, request, b.name)
        assert not victim.commands and PAUSE not in source.commands
    assert not a.migrations() and not b.migrations()
    assert not (rig.directory / "launched").exists()


def test_a_guest_is_slowed_only_while_its_manager_allows_that(rig, a, b):
    vm = rig.vm(spec("32MiB", "4KiB", dirty_log=True), flags=["--ticket", "7"])
    leaving, _ = vm.boot(a), vm.expect(b)

    def is_throttled_under(flags):
        leaving.ask("steer", flags=flags, request=1, destination=b.name, max_downtime_ms=0)
        return leaving.report()["throttled"]

    wait_until(lambda: not is_throttled_under(0) and a.migrations(), "the migration to begin")
    passes = a.status(vm.name).passes
    while a.status(vm.name).passes < passes + 10:
        assert not is_throttled_under(0)
    wait_until(lambda: is_throttled_under(ALLOW_THROTTLE), "a throttle")
    wait_until(lambda: not is_throttled_under(0), "the throttle to end")
    assert a.status(vm.name).phase == "precopy"


def test_a_refusal_stands_though_news_of_an_earlier_move_follows_it(a, b):
    source = attached(a, "db", 7)
    attached(b, "db", 7, incoming=True)
    steer_until(OFFERED, source, request=1, to=b.name)
    why = steer_until(REFUSED, source, request=2, to=b.name)
    steer_until(STAYED, source, WANT_VM, request=1, to=b.name)
    b.wait("db")
    attached(b, "db", 7, incoming=True)
    # Orders are repeated until they are answered, so a repeat can always cross the answer.
    source.steer(0, 2, b.name)
    wait_until(lambda: source.progress[0] == 2, "an answer")
    assert source.progress == (2, REFUSED, why) and len(a.migrations()) == 1


@pytest.mark.heavy
def test_an_order_just_after_a_restart_is_not_refused_for_a_move_that_has_ended(a, b):
    source = attached(a, "db", 7)
    for request in range(1, 5):
        attached(b, "db", 7, incoming=True)
        assert a.stop() == 0
        a.start()
        assert source.attach(a)

        def is_answered():
            source.steer(0, request, b.name)
            return source.progress and source.progress[0] == request

        wait_until(is_answered, "an answer", every=0.02)
        assert source.progress[1] != REFUSED, source.progress
        steer_until(OFFERED, source, request=request, to=b.name)
        steer_until(STAYED, source, WANT_VM, request=request, to=b.name)
        b.wait(a.wait("db").id)
        wait_until(lambda: a.vms()["db"].state == "running", "the move to let go")


def test_an_operators_cap_on_a_managed_move_outlives_the_agent(a, b):
    source = attached(a, "db", 7)
    attached(b, "db", 7, incoming=True)
    steer_until(OFFERED, source, request=1, to=b.name)
    a.set_max_rate(0.5, "db")
    assert a.stop() == 0
    a.start()
    assert source.attach(a)
    steer_until(STAYED, source, WANT_VM, request=1, to=b.name)
    assert a.status("db").max_rate_gbit == pytest.approx(0.5)


@pytest.mark.heavy
def test_a_managed_vm_that_never_ran_at_its_destination_can_be_taken_back(a, b):
    source, destination = attached(a, "db", 7), attached(b, "db", 7, incoming=True)
    steer_until(OFFERED, source, request=1, to=b.name)
    steer_until(PROMISED, destination, WANT_VM | ASK_FIRST)
    b.kill()
    assert RESUME not in destination.commands

    def take_back():
        said = a.cli("take-back", "db", "--destination-is-powered-off")
        return None if "try again" in said.stderr or "answers" in said.stderr else said

    said = wait_until(take_back, "the destination to have been silent for long enough", every=0.1)
    assert said.returncode == 0, said.stderr


def move_and_put_the_old_disk_back(rig, a, b):
    vm = rig.vm(spec("16MiB", "4KiB"), flags=["--ticket", "7"])
    leaving, arriving = vm.boot(a), vm.expect(b)
    leaving.ask("steer", request=1, destination=b.name, max_downtime_ms=60_000)
    id = wait_until(a.migrations, "the migration to begin")[0].id
    a.wait(id, lambda now: now.phase == "handover")
    record = a.config["state_dir"] / f"{id}.migration"
    wait_until(record.exists, "a record")
    old = record.read_bytes()

    def claim():
        arriving.ask("steer", flags=WANT_VM)
        return b.status(id).outcome

    wait_until(claim, "the VM to arrive", every=0.02)
    assert a.wait(id).outcome == "completed" and leaving.process.wait() == 0
    a.kill()
    record.write_bytes(old)
    return id


def test_a_source_with_an_old_disk_learns_that_a_managed_vm_has_arrived(rig, a, b):
    id = move_and_put_the_old_disk_back(rig, a, b)
    a.start()
    wait_until(lambda: a.status(id).outcome == "completed", "the source to ask")


@pytest.mark.heavy
def test_a_source_with_an_old_disk_tells_no_other_ending_until_it_has_asked(rig, a, b):
    id = move_and_put_the_old_disk_back(rig, a, b)
    b.kill()
    a.start()
    assert a.status(id).outcome != "unknown"
