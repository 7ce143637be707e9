"""A VM that its source keeps without a VMM can be sent to another host than the first."""

import contextlib
import resource
import shutil
import signal
import time

import pytest
from rig import wait_until
from rig.api import ApiError
from support import is_stopped
from support.boots import lose_the_destinations_notice
from support.handover.other_destination import assert_arrives, strand_a_loaded_copy
from support.handover.second_attempt import await_the_question, kill, kill_both, take_back
from support.relay import Relay, final_memory
from support.shims import preloading
from support.staging import SMALL, SMALL_STORM, Staged
from support.wire import Stage

pytestmark = pytest.mark.heavy


@pytest.fixture
def c(rig):
    return rig.host("c")


def restart(host, disk="kept"):
    host.kill()
    if disk == "empty":
        shutil.rmtree(host.config["state_dir"])
    host.start()
    wait_until(host.migrations, "the migration to be picked up")


def test_a_kept_vm_can_go_to_another_host(rig, a, b, c):
    with Staged(rig, a, b, SMALL_STORM) as move:
        kill_both(move)
        second, to = move.vm.expect(c), c.endpoint
        words = ["--to", f"{to.address}:{to.urgent_port}", "--bulk-port", str(to.bulk_port)]
        words += ["--destination-name", to.name]
        assert a.cli("retry", move.id, *words).returncode == 2
        assert a.cli("retry", move.id, *words, "--not-started-elsewhere").returncode == 0
        assert_arrives(move, c, second)
        assert b.wait(move.id).outcome == "failed"
        wait_until(lambda: not a.status(move.id).untold_former_destinations, "b to confirm")
        assert not a.status(move.id).runs_twice


@pytest.mark.parametrize("point", ["loaded", "given-up"])
def test_also_from_a_host_that_is_gone_for_good(rig, b, c, point):
    a = rig.host("a", {"migration.peer_timeout": "3s"})
    with Staged(rig, a, b, SMALL_STORM) as move:
        move.reach(point).cut_off()
        b.kill()
        move.arriving.process.kill()
        kill(move.leaving, a)
        second = move.vm.expect(c)
        with pytest.raises(ApiError, match="an attempt is under way"):
            a.retry(move.id, c)
        take_back(move)
        await_the_question(move)
        a.retry(move.id, c)
        assert_arrives(move, c, second)


@pytest.mark.parametrize("step", range(7))
@pytest.mark.parametrize("then", ["b", "c"])
def test_the_agent_may_die_at_any_step_of_changing_the_route(rig, b, c, step, then):
    a, armed = rig.host("a", start=False), rig.directory / "armed"
    a.agent_wrapper = preloading(rig, "kill_at_call.c", KILL_WHEN=armed, KILL_AT=step)
    a.start()
    with Staged(rig, a, b) as move:
        kill_both(move)
        armed.touch()
        with pytest.raises(ApiError):
            a.retry(move.id, c)
        a.process.wait()
        a.agent_wrapper = []
        restart(a)
        await_the_question(move)
        wait_until(lambda: len(a.keepers()) == 1, "all keepers but one to leave")
        at = b if then == "b" else c
        second = move.vm.expect(at)
        a.retry(move.id, move.relay if then == "b" else c)
        assert_arrives(move, at, second)


@pytest.mark.parametrize("disk", ["kept", "empty"])
def test_the_new_route_outlives_the_agent_in_postcopy(rig, a, b, c, disk):
    with Staged(rig, a, b, SMALL_STORM) as move:
        kill_both(move)
        second, relay = move.vm.expect(c), Relay(a, c)
        try:
            a.retry(move.id, rig.host("d"))
            await_the_question(move, "no VMM is waiting")
            restart(a, disk)
            await_the_question(move)
            relay.hold(final_memory)
            a.retry(move.id, relay)
            second.wait("resumed")
            for _ in range(2):
                restart(a, disk)
                relay.cut()
            relay.release()
            assert_arrives(move, c, second)
            assert b.wait(move.id).outcome == "failed"
        finally:
            relay.close()


def test_a_first_host_that_comes_back_discards_its_copy(rig, a, b, c):
    with Staged(rig, a, b) as move:
        strand_a_loaded_copy(move)
        take_back(move)
        second = move.vm.expect(c)
        a.retry(move.id, c)
        assert_arrives(move, c, second)
        restart(a)
        move.go_on()
        assert move.arriving.ending() == "discarded" and not move.arriving.events("resumed")
        assert "sent the VM to c" in b.wait(move.id).reason


def run_unheard(move):
    kill(move.reach("given-up").leaving, move.a)
    move.relay.hold(lambda frame: False)
    move.relay.let_hear(source=Stage.PAUSED, destination=Stage.LOST)
    assert move.b.wait(move.id).outcome == "completed"
    move.cut_off()
    take_back(move)
    await_the_question(move)


def test_a_false_word_sends_no_vm_elsewhere_while_the_first_host_answers(rig, b, c):
    a = rig.host("a", {"migration.peer_timeout": "3s"})
    with Staged(rig, a, b) as move:
        run_unheard(move)
        second = move.vm.expect(c)
        move.go_on()
        with pytest.raises(ApiError, match="b answers, and has the VM"):
            a.retry(move.id, c)
        a.retry(move.id)
        assert a.wait(move.id).outcome == "completed"
        assert not second.events("loaded")


def test_one_that_answers_too_late_shows_the_word_false(rig, b, c):
    a = rig.host("a", {"migration.peer_timeout": "3s"})
    with Staged(rig, a, b) as move:
        run_unheard(move)
        move.vm.expect(c)
        a.retry(move.id, c)
        move.go_on()
        wait_until(lambda: a.status(move.id).runs_twice, "the source to find out")
        assert "RUNS TWICE: it was sent to c, but b has" in a.cli("status", move.id).stdout


def test_the_vm_stays_kept_if_the_new_host_runs_one_of_its_name(rig, a, b, c):
    with Staged(rig, a, b) as move:
        kill_both(move)
        fresh = rig.vm(SMALL, name=move.vm.name).boot(c)
        a.retry(move.id, c)
        await_the_question(move)
        assert fresh.process.alive and not fresh.events("loaded")
        second = move.vm.expect(b)
        fresh.process.kill()
        wait_until(lambda: not c.vms(), "the other host to notice")
        a.retry(move.id, move.relay)
        assert_arrives(move, b, second)


def test_no_vm_goes_elsewhere_that_has_been_booted_afresh_on_the_first_host(rig, a, b, c):
    with Staged(rig, a, b) as move:
        kill_both(move)
        lose_the_destinations_notice(move)
        rig.vm(SMALL, name=move.vm.name).boot(b)
        move.vm.expect(c)
        with pytest.raises(ApiError, match="b: .* has run on that host since"):
            a.retry(move.id, c)


@pytest.mark.parametrize("names_it", [True, False])
def test_the_first_host_is_asked_before_every_later_attempt(rig, b, c, names_it):
    a = rig.host("a", {"migration.peer_timeout": "3s"})
    with Staged(rig, a, b) as move:
        run_unheard(move)
        a.retry(move.id, c)
        await_the_question(move, "no VMM is waiting")
        move.go_on()
        second = move.vm.expect(c)
        with pytest.raises(ApiError, match="b answers, and has the VM"):
            a.retry(move.id, c if names_it else None)
        a.retry(move.id, move.relay)
        assert a.wait(move.id).outcome == "completed"
        assert not second.events("loaded")


def test_the_first_host_discards_its_copy_while_the_vm_is_still_in_postcopy(rig, a, b, c):
    with Staged(rig, a, b) as move, contextlib.closing(Relay(a, c)) as relay:
        strand_a_loaded_copy(move)
        take_back(move)
        second = move.vm.expect(c)
        relay.hold(final_memory)
        a.retry(move.id, relay)
        second.wait("resumed")
        move.go_on()
        assert move.arriving.ending() == "discarded"
        # For all it knows, a later attempt comes back to it.
        assert not b.wait(move.id, lambda now: now.kept_in or now.outcome).outcome
        relay.release()
        assert_arrives(move, c, second)
        assert b.wait(move.id).outcome == "failed"


def test_the_first_host_is_told_though_the_source_has_lost_power(rig, a, b, c):
    with Staged(rig, a, b) as move:
        kill_both(move)
        a.retry(move.id, c)
        await_the_question(move, "no VMM is waiting")
        record = a.config["state_dir"] / f"{move.id}.migration"
        wait_until(lambda: c.endpoint.address.encode() in record.read_bytes(), "the disk")
        a.kill()
        a.kill_keepers()
        a.start()
        wait_until(lambda: a.cli("abandon", move.id, "--yes").returncode == 0, "abandon", every=0.2)
        assert b.wait(move.id).outcome == "failed"


def test_a_retry_works_once_the_destinations_shortage_is_over(rig, b):
    a = rig.host("a", {"migration.peer_timeout": "3s"})
    with Staged(rig, a, b) as move:
        kill_both(move)
        second = move.vm.expect(b)
        limits = resource.prlimit(b.process.pid, resource.RLIMIT_NOFILE)
        resource.prlimit(b.process.pid, resource.RLIMIT_NOFILE, (200, limits[1]))
        a.retry(move.id)
        a.wait(move.id, lambda now: "short of descriptors" in now.waiting_for)
        resource.prlimit(b.process.pid, resource.RLIMIT_NOFILE, limits)
        with contextlib.suppress(ApiError):  # The first word may still stand.
            a.retry(move.id)
        assert_arrives(move, b, second)


def test_abandon_is_refused_though_the_destinations_disk_knows_only_the_first_vmm(rig, b):
    a = rig.host("a", {"migration.peer_timeout": "3s"})
    with Staged(rig, a, b, SMALL_STORM) as move:
        disk, old = b.config["state_dir"], rig.directory / "old"
        move.reach("loaded")
        shutil.copytree(disk, old)
        kill_both(move)
        second = move.vm.expect(b)
        move.relay.hold(final_memory)
        a.retry(move.id)
        second.wait("resumed")
        second.process.signal(signal.SIGSTOP)
        wait_until(lambda: is_stopped(second.process), "the VMM to stop")
        b.kill()
        shutil.rmtree(disk)
        shutil.copytree(old, disk)
        b.start()
        a.wait(move.id, lambda now: "has no record" in now.waiting_for)
        time.sleep(4)
        assert a.cli("abandon", move.id, "--yes").returncode == 5
        second.process.signal(signal.SIGCONT)
        move.go_on()
        assert_arrives(move, b, second)


def test_a_retry_to_the_source_itself_is_refused_and_changes_nothing(rig, a, b):
    with Staged(rig, a, b) as move:
        kill_both(move)
        said = a.cli("retry", move.id, "--not-started-elsewhere", *a.endpoint.cli_flags())
        assert said.returncode == 5 and "this very host" in said.stderr
        assert a.status(move.id).peer == "b"
        move.vm.expect(b)
        a.retry(move.id)
        assert a.wait(move.id).outcome == "completed"
