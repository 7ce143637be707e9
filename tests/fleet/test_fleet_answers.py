"""What a fleet's commands say, and how they exit, is true. The planners have their defaults."""

import os
import shutil
import signal
import subprocess

import pytest
from fleet.control_plane import ControlPlane
from fleet.machine import Machine
from rig import wait_until
from rig.process import Process
from support.fleet.answers import drain_into_postcopy
from support.fleets import (
    CELL,
    ROLLOUT,
    await_grant,
    fail_over,
    give_back,
    happens,
    patch,
    refusal,
    start_fleet,
    status,
)
from support.staging import Staged

pytestmark = [pytest.mark.heavy, pytest.mark.usefixtures("grpc_over_tls")]


def test_a_watch_fails_for_a_host_that_was_left_out_though_it_has_asked_to_reboot(rig):
    plane, a, b = start_fleet(rig, dict(a=[], b=["db"]))
    plane.ask("cordon", "b")
    plane.ask(*ROLLOUT, "--detach")
    patch(a)
    plane.ask("rollout", "status", "--watch")
    plane.ask("cordon", "a")  # So db has nowhere to go.
    plane.ask("uncordon", "b")
    wait_until(lambda: "still has VMs" in refusal(b), "its turn", every=0.2)
    watch = plane.cli("rollout", "status", "--watch")
    assert watch.returncode == 14, watch.stdout
    plane.ask("drain", "b", "--detach")
    plane.ask("rollout", "status", "--watch")


def test_a_host_that_was_cordoned_for_a_moment_can_still_be_patched(rig):
    plane, a, b = start_fleet(rig, dict(a=[], b=[]))
    plane.ask("cordon", "b")
    plane.ask(*ROLLOUT, "--detach")
    patch(a)
    wait_until(lambda: status(plane)["rollout"]["state"] == "STATE_DONE", "the end", every=0.2)
    plane.ask("uncordon", "b")
    watch = plane.cli("rollout", "status", "--watch")
    assert watch.returncode == 14 and "not patched: b" in watch.stdout

    assert plane.ask(*ROLLOUT, "--detach")[0]["rollout"]["state"] == "STATE_RUNNING"
    patch(b)
    assert plane.ask("rollout", "status", "--watch")[-1]["patched"] == 2


def test_an_order_reaches_a_host_that_has_moved_to_another_cell(rig):
    plane = ControlPlane(rig, [CELL, "west"], 1, etcd_folder=rig.truths)
    a, b, c = (
        Machine(rig, name, cell, f"rack-{name}", plane.addresses(cell), "64MiB")
        for name, cell in (("a", CELL), ("b", CELL), ("c", "west"))
    )
    plane.await_hosts(3)
    b.host.config |= {"fleet.cell": "west", "fleet.planners": plane.addresses("west")}
    b.restart_agent()

    def cells_that_hear_it():
        hosts = plane.ask("hosts")[0]["hosts"]
        return [host["cell"] for host in hosts if host["name"] == "b" and not host["silent"]]

    wait_until(lambda: cells_that_hear_it() == ["west"], "b to report", every=0.2)
    assert plane.ask("cordon", "b")[0]["cell"] == "west"
    b.host.kill()
    wait_until(lambda: not cells_that_hear_it(), "silence", every=0.2)
    assert "--cell" in plane.cli("uncordon", "b").stderr


def test_a_rollout_is_not_done_without_a_host_that_was_away_as_it_began(rig):
    plane, a, b, c = start_fleet(rig, dict(a=[], b=[], c=[]))
    c.host.kill()
    fail_over(plane)
    assert plane.ask(*ROLLOUT, "--detach")[0]["rollout"]["hosts"] == 3
    for machine in (a, b):
        patch(machine)
    assert "not patched: c is ready, silent" in plane.cli("rollout", "status").stdout
    plane.ask("uncordon", "c", "--forget")
    assert plane.ask("rollout", "status", "--watch")[-1]["patched"] == 2
    assert list(plane.hosts()) == ["a", "b"]


def test_a_reboot_that_was_refused_for_the_disk_is_not_granted(rig):
    plane, a, b, c = start_fleet(rig, dict(a=[], b=[], c=[]))
    a.restart_agent(disk="full")
    plane.await_hosts(3)
    plane.ask(*ROLLOUT, "--detach", "--max-out-per-cell", 1)
    wait_until(lambda: "No space left" in refusal(a), "a refusal")
    plane.ask("rollout", "pause")
    a.restart_agent()
    assert "paused" in refusal(a)


def impatient(plane, *arguments):
    return [*plane.cli_command(*arguments)[:-1], "2s"]


def test_a_watched_rollout_does_not_succeed_when_its_cell_stops(rig):
    plane, a = start_fleet(rig, dict(a=[]))

    def lose_etcd():
        a.host.pause()
        plane.etcd[0].wipe()
        plane.etcd[0].start()

    with subprocess.Popen(plane.cli_command(*ROLLOUT), stdout=subprocess.PIPE) as watch:
        assert b"june is running" in watch.stdout.readline()
        fail_over(plane, lose_etcd)
        late = subprocess.run(impatient(plane, "rollout", "status", "--watch"), capture_output=True)
        a.host.resume()
        assert late.returncode == 3
        patch(a)
        assert b"june is done" in watch.communicate()[0] and watch.returncode == 0


def test_a_watched_rollout_outlasts_the_reboot_of_its_witnesses(rig):
    plane, a = start_fleet(rig, dict(a=[]))
    plane.ask(*ROLLOUT, "--detach")
    await_grant(a)
    a.host.kill()
    wait_until(lambda: status(plane)["doubt"], "the cell to miss its witness", every=0.2)
    command = impatient(plane, "rollout", "status", "--watch")
    watch = rig.adopt(Process(command, rig.directory / "watch.log"))
    assert not happens(lambda: not watch.alive, 4)
    a.reboot()
    give_back(a)
    assert watch.wait() == 0


def test_a_watched_drain_ends_when_its_cell_has_lost_changes(rig):
    plane, a, b, c = start_fleet(rig, dict(a=["db"], b=[], c=[]))
    (etcd,), snapshot = plane.etcd, rig.directory / "snapshot"
    a_copy, b_copy = (m.host.config["state_dir"] / "fleet.intent" for m in (a, b))
    wait_until(lambda: a_copy.exists() and b_copy.exists(), "copies")
    etcd.ctl("snapshot", "save", snapshot).check_returncode()
    old = {a: (a_copy, a_copy.read_bytes()), b: (b_copy, b_copy.read_bytes())}
    plane.ask("cordon", "c")
    a.host.kill()  # So c has to confirm the next.
    plane.ask("cordon", "b")

    def go_back():
        c.host.kill()
        etcd.restore(snapshot)
        etcd.start()
        for machine, (copy, content) in old.items():
            machine.host.kill()
            copy.write_bytes(content)
            machine.host.start()

    fail_over(plane, go_back)
    plane.ask("cordon", "a")
    c.host.start()
    wait_until(lambda: "changes were lost" in status(plane)["doubt"], "a stop", every=0.2)
    watch = rig.adopt(Process(impatient(plane, "drain", "a"), rig.directory / "watch.log"))
    assert watch.wait() == 3


def test_a_watched_drain_waits_for_a_planner_no_longer_than_its_patience(rig):
    plane, a = start_fleet(rig, dict(a=["db"]))
    plane.ask("drain", "a", "--detach")
    watch = rig.adopt(Process(impatient(plane, "drain", "a"), rig.directory / "watch.log"))
    wait_until(
        lambda: "draining" in (rig.directory / "watch.log").read_text() or not watch.alive, "a line"
    )
    for planner in plane.planners[CELL]:
        planner.kill()
    assert watch.wait() == 3


def test_a_drain_succeeds_only_on_a_host_that_is_known_to_be_empty(rig):
    plane, a, b = start_fleet(rig, dict(a=[], b=[]))
    plane.ask("cordon", "b")

    def drain(*options):
        return plane.cli("drain", "a", *options).returncode

    plane.ask("drain", "a")
    a.host.pause()
    assert drain("--deadline", "1s") == 13, "its last report is older than the command"
    a.host.resume()
    await_grant(a)
    a.host.kill()
    assert drain("--deadline", "1s") == 13, "it may be back, without its agent"

    # The VM starts with the host. The reboot agent has yet to give the lock back.
    a.reboot()
    a.vmms.boot("db", "16MiB")
    plane.await_hosts(2)
    assert drain("--deadline", "1s") == 13


def test_a_dry_run_says_that_a_vmm_which_is_not_attached_would_stay(rig):
    plane, a, b = start_fleet(rig, dict(a=["db"], b=[]))
    with a.vmms.needed()["db"].stalled():
        a.restart_agent()
        wait_until(lambda: plane.hosts()["a"]["unaccounted"], "a report", every=0.2)
        rehearsal = plane.cli("drain", "a", "--dry-run")
    assert rehearsal.returncode == 13 and "not attached" in rehearsal.stdout


def test_a_drain_that_has_lost_a_vm_does_not_succeed(rig):
    plane, a, b = drain_into_postcopy(rig)
    os.kill(b.vmms.needed()["db"].pid, signal.SIGKILL)
    assert a.host.wait("db").outcome == "lost"
    drain = plane.cli("drain", "a")
    assert drain.returncode == 13 and "db was LOST" in drain.stdout


def test_a_vm_that_is_lost_with_its_source_pauses_the_rollout(rig):
    plane, a, b = drain_into_postcopy(rig)
    a.host.kill()
    a.vmms.end_all()
    wait_until(lambda: b.host.cli("abandon", "db", "--yes").returncode == 0, "abandon", every=0.5)
    assert b.host.wait("db").outcome == "lost"
    wait_until(lambda: "LOST" in status(plane)["rollout"]["paused_because"], "a pause", every=0.2)


def test_a_drain_whose_source_has_crashed_waits_to_hear_the_destination(rig):
    plane, a, b = drain_into_postcopy(rig)
    b.host.kill()
    a.host.kill()
    shutil.rmtree(a.host.config["state_dir"])
    a.reboot()
    wait_until(lambda: not (h := plane.hosts()["a"])["silent"] and not h["vms"], "a", every=0.2)
    assert plane.cli("drain", "a", "--deadline", "2s").returncode == 13
    b.host.start()
    wait_until(lambda: b.host.cli("abandon", "db", "--yes").returncode == 0, "abandon", every=0.5)
    wait_until(lambda: plane.hosts()["a"]["losses"], "the loss", every=0.2)


def test_a_lost_move_of_which_both_hosts_tell_is_counted_once(rig):
    plane, a, b = drain_into_postcopy(rig)
    a.reboot()
    wait_until(lambda: status(plane)["rollout"]["paused_because"], "a pause", every=0.2)
    wait_until(lambda: b.host.cli("abandon", "db", "--yes").returncode == 0, "abandon", every=0.5)
    wait_until(lambda: "LOST" in status(plane)["rollout"]["paused_because"], "the loss", every=0.2)
    assert int(status(plane)["rollout"]["moves_failed"]) == 1


def test_a_crash_is_no_patch_after_the_lock_went_back_while_the_agent_was_down(rig):
    plane, a, b, c = start_fleet(rig, dict(a=[], b=[], c=[]))
    plane.ask(*ROLLOUT, "--detach", "--max-out-per-cell", 1)
    await_grant(a)
    a.host.kill()
    give_back(a)
    a.reboot()
    plane.await_hosts(3)
    assert not happens(lambda: status(plane)["patched"], 3)


def test_a_host_that_is_unheard_is_not_listed_as_having_no_vms(rig):
    plane, a, b, c = start_fleet(rig, dict(a=["db"], b=[], c=[]))
    a.host.kill()
    fail_over(plane)
    (row,) = (line for line in plane.cli("hosts").stdout.splitlines() if line.startswith("a "))
    assert "?" in row.split() and "0" not in row.split()


def test_moves_from_before_a_rollout_are_not_judged_in_it(rig):
    broken = {"launcher.command": ["false"]}
    plane, a, b, c = start_fleet(rig, dict(a=["db"], b=[], c=[]), b=broken)
    for _ in range(3):
        a.host.migrate("db", b.host)
        assert a.host.wait("db").outcome == "failed"
    a.host.kill()
    fail_over(plane)
    plane.ask("cordon", "a")
    plane.ask(*ROLLOUT, "--detach")
    a.host.start()
    plane.await_hosts(3)
    assert not int(status(plane)["rollout"]["moves_failed"])


def test_a_dry_run_of_a_drain_tells_of_a_vm_that_is_still_paused(rig):
    plane, a, b = start_fleet(rig, dict(a=[], b=[]))
    with Staged(rig, a.host, b.host) as move:
        move.reach("loaded").cut_off()
        move.leaving.ask("on", point="resume", action="fail")
        a.host.cli("cancel", move.id)
        assert a.host.wait(move.id).still_paused
        move.go_on()
        b.host.wait(move.id)

        def rehearse():
            said = plane.cli("drain", "a", "--dry-run")
            return said.returncode == 13 and "still paused" in said.stdout

        wait_until(rehearse, "the dry run to say so", 20, every=0.2)


def test_a_rollout_pauses_for_a_vm_that_was_moved_by_hand_to_a_host_that_crashed(rig):
    plane, a, b, c = start_fleet(rig, dict(a=["db"], b=[], c=[]))
    plane.ask("drain", "c")  # So a gets no turn.
    plane.ask(*ROLLOUT, "--detach", "--max-out-per-cell", 1)
    a.host.set_max_rate(0.001)
    a.host.migrate("db", b.host)
    a.host.wait("db", lambda now: now.phase == "precopy")
    a.host.switch_over("db")
    a.host.wait("db", lambda now: now.phase == "postcopy")
    wait_until(b.vmms.needed, "the VM to run there")
    b.reboot()
    why = wait_until(lambda: status(plane)["rollout"]["paused_because"], "a pause", every=0.2)
    assert "db from a to b may have lost" in why
    wait_until(lambda: plane.cli("drain", "a", "--dry-run").returncode == 13, "a stay", every=0.2)


def test_a_rollout_pauses_for_a_move_by_hand_to_a_host_that_is_called_dead_unheard(rig):
    plane, a, b, *_ = start_fleet(rig, dict(a=["db"], b=[], c=[], d=[], e=[]))
    plane.ask("drain", "c")  # So a gets no turn.
    plane.ask(*ROLLOUT, "--detach", "--max-out-per-cell", 1)
    a.host.set_max_rate(0.001)
    a.host.migrate("db", b.host)
    a.host.wait("db", lambda now: now.phase == "precopy")
    a.host.switch_over("db")
    wait_until(b.vmms.needed, "the VM to run there")
    wait_until(lambda: "PHASE_POSTCOPY" in str(plane.hosts()["a"]), "a report", every=0.2)
    b.host.kill()
    b.host.kill_keepers()
    b.vmms.end_all()
    a.host.kill()
    wait_until(lambda: plane.hosts()["a"]["silent"], "silence", every=0.2)
    wait_until(lambda: plane.hosts()["b"]["silent"], "silence", every=0.2)
    plane.ask("uncordon", "b", "--dead")
    a.host.start()
    wait_until(lambda: not plane.hosts()["a"]["silent"], "a to report", every=0.2)
    assert happens(lambda: "db" in status(plane)["rollout"]["paused_because"], 8)
    assert plane.cli("drain", "a", "--dry-run").returncode == 13
