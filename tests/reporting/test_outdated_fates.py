"""What is said of a VM after its move has ended is still true."""

import contextlib

import pytest
from qemu.versions import QEMU
from rig import wait_until
from support import assert_healthy
from support.counting import Counting
from support.fleet.retries import Unanswered
from support.fleets import ROLLOUT, start_fleet, status
from support.handover.other_destination import strand_a_loaded_copy
from support.handover.second_attempt import await_the_question, take_back
from support.images import drive, image
from support.relay import Relay
from support.reporting.stopped_vms import lock
from support.staging import Staged
from support.wire import Stage

pytestmark = [pytest.mark.heavy, pytest.mark.usefixtures("grpc_over_tls")]


def leave_paused(move):
    move.leaving.ask("on", point="resume", action="fail")
    said = move.a.cli("cancel", move.id)
    assert move.a.wait(move.id).still_paused
    return said


def test_a_cancel_that_has_not_resumed_the_vm_does_not_succeed(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("loaded").cut_off()
        assert leave_paused(move).returncode == 15


def hosts_say(plane, words):
    return words in plane.cli("hosts").stdout


def test_a_vm_that_was_left_paused_and_has_gone_is_not_said_to_be_there(rig):
    plane, a, b = start_fleet(rig, dict(a=[], b=[]))
    with Staged(rig, a.host, b.host) as move:
        move.reach("loaded").cut_off()
        plane.ask("drain", "a", "--detach")
        leave_paused(move)
        move.go_on()
        wait_until(lambda: "still paused" in str(plane.hosts()["a"]), "a report", every=0.2)
        assert "is STILL PAUSED at the source" in a.host.cli("status", move.id).stdout
        assert not hosts_say(plane, "lost")
        move.leaving.process.kill()
        wait_until(lambda: "has GONE" in a.host.cli("status", move.id).stdout, "the agent to see")
        wait_until(lambda: hosts_say(plane, "may have been lost"), "the planner to", every=0.2)
        assert plane.cli("drain", "a").returncode == 13


def test_a_drain_calls_no_vm_lost_that_both_hosts_say_has_arrived(rig):
    quick, bare = {"migration.peer_timeout": "3s"}, {"launcher.command": []}
    plane, a, b, c = start_fleet(rig, dict(a=[], b=[], c=[]), a=quick, b=bare, c=bare)
    with Staged(rig, a.host, b.host) as move:
        strand_a_loaded_copy(move)
        plane.ask("drain", "a", "--detach")
        take_back(move)
        a.host.retry(move.id, c.host)
        await_the_question(move, "no VMM is waiting")
        a.host.abandon(move.id)
        wait_until(lambda: hosts_say(plane, "was LOST"), "the planner to hear", every=0.2)
        move.go_on()
        b.host.wait(move.id, lambda now: "take-over or abandon" in now.waiting_for)
        b.host.take_over(move.id)
        assert b.host.wait(move.id).outcome == "completed"
        assert_healthy(move.arriving)
        wait_until(lambda: a.host.status(move.id).outcome == "completed", "a to hear")
        wait_until(lambda: not hosts_say(plane, "was LOST"), "the planner to hear", every=0.2)


@pytest.mark.own_cores  # Its source gives a destination 3 s to get ready.
def test_a_rollout_pauses_for_a_vm_that_is_kept_for_a_retry(rig):
    quick = {"migration.peer_timeout": "3s"}
    plane, a, b, c = start_fleet(rig, dict(a=[], b=[], c=[]), a=quick, b={"launcher.command": []})
    with Staged(rig, a.host, b.host) as move:
        strand_a_loaded_copy(move)
        plane.ask("drain", "a", "--detach")
        plane.ask(*ROLLOUT, "--detach")
        take_back(move)
        await_the_question(move)
        why = wait_until(lambda: status(plane)["rollout"]["paused_because"], "a pause", every=0.2)
        assert f"{move.vm.name} runs nowhere" in why


def test_a_source_that_has_crashed_still_says_that_its_vm_has_arrived_stopped(rig, a, b):
    file, other = image(rig), rig.directory / "other.img"
    other.write_bytes(file.read_bytes())
    leaving = Counting(rig, a, QEMU, *drive(file))
    leaving.await_counting()
    Counting(rig, b, QEMU, *drive(other), incoming=True)
    lock(rig, other)
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.PAUSED, destination=Stage.HANDED_OVER)
        id = a.migrate("db1", relay, precopy_passes=1).id
        wait_until(b.migrations, "the move to get there")
        assert b.wait(id).arrived_stopped
        wait_until(lambda: list(a.config["state_dir"].glob("*.migration")), "the first record")
        a.kill(), a.kill_keepers(), leaving.process.kill()
        relay.release()
        a.start()
        assert a.wait(id).outcome == "completed"
    assert a.cli("status", "--watch", id).returncode == 17


@pytest.mark.parametrize("answer", ["arrives", "is lost"])
@pytest.mark.parametrize("flag", ["--dead", "--forget"])
def test_whoever_calls_a_source_dead_hears_of_its_vm(rig, flag, answer):
    plane, a, b, c = start_fleet(rig, dict(a=["db"], b=[], c=[]))
    a.host.set_max_rate(0.001)
    plane.ask("drain", "a", "--detach")
    wait_until(lambda: any(m.phase == "precopy" for m in a.host.migrations()), "its move")
    a.host.kill()
    wait_until(lambda: plane.hosts()["a"]["silent"], "silence", every=0.2)
    if answer == "arrives":
        text = plane.cli("uncordon", "a", flag).stdout
    else:
        Unanswered(rig, plane, f"uncordon a {flag}").finish()
        text = (rig.directory / "unanswered.log").read_text()
    assert "db may have been lost" in text
