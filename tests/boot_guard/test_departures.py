"""A host that has sent a VM away boots it only on another host's word, or an operator's."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import pytest
from qemu.versions import QEMU
from rig import RigError, wait_until
from support import assert_runs_on, spec
from support.boot_guard.basics import await_no_notice
from support.boot_guard.departures import share_a_fence
from support.boots import assert_no_boot, boot, boot_on_an_operators_word, hidden
from support.counting import Counting
from support.fence.basics import moved
from support.fence.changes import drive, snapshot
from support.fenced import drop_reservations, end, why_no_fence
from support.handover.last_word import stall
from support.known import known_issue, the_known_issue
from support.qemu.fence import move_on
from support.qemu.fence_boots import create
from support.qemu.fence_stops import stopped
from support.relay import Relay, nothing
from support.released import BOTH_WAYS, ROOT, install, taken_from
from support.staging import SMALL, Staged, restart
from support.wire import Stage

pytestmark = pytest.mark.heavy


class Trip:
    """A VM that is booted on the first host, and moves to each of the others."""

    def __init__(self, rig, *hosts):
        self.vm = rig.vm(SMALL)
        self.vmm = self.vm.boot(hosts[0])
        for source, destination in zip(hosts, hosts[1:]):
            why_no_fence(source, self.vm.name)
            self.vmm = moved(self.vm, source, destination)
            await_no_notice(source)


def records_of(host):
    return Path(f"{host.vmm_socket}.left")


def lose_power(host):
    host.kill()
    for folder in "moves", "shown", "left":
        shutil.rmtree(f"{host.vmm_socket}.{folder}", ignore_errors=True)


@pytest.mark.parametrize(
    "route, at", [("ab", "a"), ("aba", "a"), ("aba", "b"), ("abc", "a"), ("abca", "b")]
)
def test_a_shutdown_and_a_boot_need_no_word(rig, route, at):
    hosts = {name: rig.host(name) for name in sorted(set(route))}
    trip = Trip(rig, *map(hosts.get, route))
    end(trip.vmm)
    end(boot(rig, trip, hosts[at]))
    wait_until(lambda: not list(hosts[at].config["state_dir"].glob("left/vm*")), "the disk")
    for host in hosts.values():
        lose_power(host)
    hosts[at].start()
    assert_runs_on(boot(rig, trip, hosts[at]))


def test_nor_after_a_move_that_was_cancelled(rig, a, b):
    with Staged(rig, a, b) as move:
        a.cancel(move.reach("loaded").id)
        move.assert_stays("cancelled")
        a.kill(), b.kill(), end(move.leaving)
        assert_runs_on(boot(rig, move, a))


@pytest.mark.parametrize("agent", ["runs", "is down"])
def test_nor_does_the_failover_of_a_vm_with_a_fence(rig, monkeypatch, agent):
    share_a_fence(rig, monkeypatch)
    trip = Trip(rig, a := rig.host("a"), b := rig.host("b"))
    assert_no_boot(rig, trip, a, "would run twice")
    b.kill(), end(trip.vmm)
    if agent == "is down":
        a.kill()
    assert_runs_on(boot(rig, trip, a))


def test_no_boot_once_the_vm_has_moved_on(rig, a, b):
    assert_no_boot(rig, Trip(rig, a, b, rig.host("c")), a, "has moved to c and runs there")


@pytest.mark.parametrize("after", ["a reboot", "a day", "a bad disk and a reboot"])
def test_nor_whatever_the_source_goes_through(rig, a, b, after):
    copies = a.config["state_dir"] / "left"
    if "bad disk" in after:
        copies.touch()
    trip = Trip(rig, a, b)
    if "bad disk" in after:
        copies.unlink()
        wait_until((copies / trip.vm.name).exists, "the copy")
    if "reboot" in after:
        lose_power(a)
    else:
        a.kill()
        os.utime(records_of(a) / trip.vm.name, (0, 0), follow_symlinks=False)
    a.start()
    assert_no_boot(rig, trip, a, "has moved to b and runs there")


def test_nor_after_a_reboot_before_the_agent_has_started(rig, a, b):
    trip, root = Trip(rig, a, b), rig.directory / "root"
    lose_power(a)
    shutil.copytree(a.config["state_dir"], root / "var/lib/pageferry")
    lines = (ROOT / "packaging/debian/pageferry-agent.tmpfiles").read_text()
    subprocess.run(
        ["systemd-tmpfiles", "--create", "--boot", f"--root={root}", "--prefix=/run", "-"],
        input=lines.replace("pageferry pageferry", f"{os.getuid()} {os.getgid()}").encode(),
        check=True,
    )
    (root / "run/pageferry/vmm.sock.left").rename(records_of(a))
    assert_no_boot(rig, trip, a, "no agent is here to ask")
    a.start()
    end(trip.vmm)
    assert_runs_on(boot(rig, trip, a))


def test_nor_with_other_memory(rig, a, b):
    name = Trip(rig, a, b).vm.name
    with pytest.raises(RigError, match="has moved to b and runs there"):
        rig.vm(spec("32MiB", "4KiB"), name=name).boot(a)


@pytest.mark.parametrize("destination", ["is down", "does not answer", "has yet to hear its VMM"])
def test_silence_is_no_denial(rig, a, b, destination):
    trip = Trip(rig, a, b)
    stall(trip.vmm)
    stall(b) if destination == "does not answer" else b.kill()
    if destination == "has yet to hear its VMM":
        b.start()
    assert_no_boot(rig, trip, a, "was sent to b, which has not ruled that out")
    b.kill(), end(trip.vmm)
    assert_runs_on(boot_on_an_operators_word(rig, trip, a))


def test_a_supervisor_does_not_get_in_while_the_vm_is_restarted_at_its_destination(rig, a, b):
    trip = Trip(rig, a, b)
    assert_no_boot(rig, trip, a, "runs there")
    a.kill(), a.start(), end(trip.vmm)
    assert_no_boot(rig, trip, a, "a boot has been refused here since")
    vm = rig.vm(SMALL, name=trip.vm.name)
    vm.boot(b)
    end(moved(vm, b, a))
    assert_runs_on(boot(rig, trip, a))


def test_a_copy_that_could_be_taken_over_is_no_denial(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("loaded")
        lose_power(a), a.kill_keepers(), end(move.leaving)
        a.start()
        assert_no_boot(rig, move, a, "a move of it is open there")


def test_a_vm_that_was_lost_on_its_way_back_boots(rig, a, b):
    """Each host names the other."""
    end((trip := Trip(rig, a, b)).vmm)
    way_back = f"0 {a.endpoint.address}:{a.endpoint.urgent_port} a\nask 0123456789abcdef"
    (records_of(b) / trip.vm.name).symlink_to(way_back)
    assert_runs_on(boot(rig, trip, a))


@pytest.mark.parametrize("damage", ["zeroed", "cut short"])
def test_a_record_that_is_damaged_refuses(rig, a, b, damage):
    trip = Trip(rig, a, b)
    lose_power(a)
    copy = a.config["state_dir"] / "left" / trip.vm.name
    copy.write_bytes(bytes(40) if damage == "zeroed" else copy.read_bytes().splitlines()[0])
    a.start(), end(trip.vmm)
    assert_runs_on(boot_on_an_operators_word(rig, trip, a))


def test_the_word_is_refused_while_the_move_is_open(rig, a, b):
    with Staged(rig, a, b) as move:
        refusal = a.cli("abandon", move.reach("precopy").id, "--not-running-elsewhere")
        assert refusal.returncode == 5 and "is still open" in refusal.stderr
        move.assert_moves()
        assert_no_boot(rig, move, a, "would run twice")


def test_a_vmm_that_has_booted_unasked_is_listed_all_the_same(rig, a, b):
    """To turn it away would not stop it, and would only hide it."""
    trip = Trip(rig, a, b)
    a.kill()
    with hidden(records_of(a)):
        twin = boot(rig, trip, a)
    a.start()
    wait_until(lambda: trip.vm.name in a.vms(), "it to attach")
    end(twin)
    assert_no_boot(rig, trip, a, "runs there")


@pytest.mark.parametrize("library", ["today", "released"])
@BOTH_WAYS
def test_beside_the_last_release(rig, programs, ages, library):
    hosts = []
    for name, age in zip("ab", ages):
        with taken_from(rig, programs[age]):
            hosts.append(rig.host(name))
    a, b = hosts
    with taken_from(rig, programs[library]):
        for route in (a, b), (a, b, a):
            end((trip := Trip(rig, *route)).vmm)
            end(boot(rig, trip, a))
        assert_no_boot(rig, Trip(rig, a, b), a, "has moved to b and runs there")


@BOTH_WAYS
def test_an_upgrade_or_a_rollback_forgets_nothing(rig, b, programs, ages):
    with taken_from(rig, programs[ages[0]]):
        a = rig.host("a")
    end((back := Trip(rig, a, b, a)).vmm)
    away = Trip(rig, a, b)
    install(a, programs[ages[1]])
    end(boot(rig, back, a))
    a.start()
    end(boot(rig, back, a))
    assert_no_boot(rig, away, a, "has moved to b and runs there")


def replace(host, folder):
    install(host, folder)
    restart(host)


@pytest.mark.parametrize("point", ["finish", "postcopy"])
def test_nor_a_move_that_the_last_release_has_left_open(rig, programs, point):
    with taken_from(rig, programs["released"]):
        move = Staged(rig, a := rig.host("a"), rig.host("b"))
    with move:
        move.reach(point)
        lose_power(a), a.kill_keepers(), end(move.leaving)
        move.go_on()
        a.programs, a.agent = programs["today"], programs["today"] / "pageferry-agent"
        a.start()
        if point == "finish":
            wait_until(lambda: a.status(move.id).outcome == "completed", "a to have asked b")
        assert_no_boot(rig, move, a, "has moved to b and runs there")


@pytest.mark.parametrize("then", ["stays", "leaves again"])
def test_a_return_during_a_rollback_counts(rig, a, b, programs, then):
    trip = Trip(rig, a, b)
    replace(a, programs["released"])
    back = moved(trip.vm, b, a)
    if then == "stays":
        replace(a, programs["today"])
        b.kill(), end(back)
        return assert_runs_on(boot(rig, trip, a))
    there = trip.vm.expect(c := rig.host("c"))
    with contextlib.closing(Relay(a, c)) as relay:
        relay.let_hear(source=Stage.HANDED_OVER)
        move = a.migrate(trip.vm.name, relay, 1).id
        there.wait("resumed")
        replace(a, programs["today"])
        relay.release()
        assert a.wait(move).outcome == "completed"
        await_no_notice(a)
        assert_no_boot(rig, trip, a, "has moved to c and runs there")


def test_a_link_of_the_last_release_is_only_a_lead_once_the_vm_has_come_back(rig, a, programs):
    with taken_from(rig, programs["released"]):
        b, c = rig.host("b"), rig.host("c")
    trip = Trip(rig, b, c, a)
    replace(b, programs["today"])
    end(moved(trip.vm, a, b))
    await_no_notice(a)
    c.kill()
    assert_runs_on(boot(rig, trip, a))


@pytest.mark.parametrize("is_fenced", [True, False])
def test_a_failover_to_a_source_that_was_upgraded_in_postcopy(
    rig, programs, monkeypatch, is_fenced
):
    if is_fenced:
        share_a_fence(rig, monkeypatch)
    with taken_from(rig, programs["released"]):
        move = Staged(rig, a := rig.host("a"), b := rig.host("b"))
    with move:
        end(move.reach("postcopy").leaving)
        replace(a, programs["today"])
        move.go_on()
        assert a.wait(move.id).outcome == "completed"
        await_no_notice(a)
        b.kill(), end(move.arriving)
        if not is_fenced:
            return assert_no_boot(rig, move, a, "has not ruled that out")
        assert_runs_on(boot(rig, move, a))


def test_nor_is_the_released_library_let_in_there_for_silence(rig, programs):
    with taken_from(rig, programs["released"]):
        move = Staged(rig, a := rig.host("a"), b := rig.host("b"))
    with move:
        end(move.reach("postcopy").leaving)
        replace(a, programs["today"])
        move.go_on()
        assert a.wait(move.id).outcome == "completed"
        await_no_notice(a)
        b.kill()
        with taken_from(rig, programs["released"]):
            assert_no_boot(rig, move, a, "has not ruled that out")


def test_the_released_library_cannot_boot_after_the_source_died_in_postcopy(rig, a, b, programs):
    with Staged(rig, a, b) as move:
        move.reach("postcopy")
        a.kill(), a.kill_keepers(), end(move.leaving)
        a.start()
        with taken_from(rig, programs["released"]):
            assert_no_boot(rig, move, a, "would run twice")


def assert_is_no_second_copy(rig, trip, host):
    second = None
    with contextlib.suppress(RigError):
        second = boot(rig, trip, host)
    with the_known_issue():
        assert not second


@pytest.mark.parametrize("at", ["b", "c"])
def test_no_boot_after_a_cold_boot_on_an_earlier_host(rig, a, b, at):
    end((trip := Trip(rig, a, b, c := rig.host("c"))).vmm)
    again = boot(rig, trip, a)
    assert_no_boot(rig, trip, b if at == "b" else c, "has moved to a and runs there")
    a.kill(), end(again)
    assert_runs_on(boot(rig, trip, c))


@known_issue("no host knows of a cold boot on one that the VM never left")
def test_nor_after_one_on_a_new_host(rig, a, b):
    end((trip := Trip(rig, a, b)).vmm)
    boot(rig, trip, rig.host("c"))
    assert_is_no_second_copy(rig, trip, a)


@known_issue("a host that loses both its power and its disk forgets where VMs went")
def test_nor_after_a_reboot_with_an_empty_disk(rig, a, b):
    trip = Trip(rig, a, b)
    lose_power(a)
    shutil.rmtree(a.config["state_dir"])
    a.start()
    assert_is_no_second_copy(rig, trip, a)


@known_issue("a namesake's departure takes the place of the VM's record")
def test_nor_after_a_namesake_has_left(rig, a, b):
    trip = Trip(rig, a, b)
    (namesake := rig.vm(SMALL, name=trip.vm.name)).boot(c := rig.host("c"))
    moved(namesake, c, a)
    end(moved(namesake, a, c))
    await_no_notice(a)
    assert_is_no_second_copy(rig, trip, a)


def test_nor_once_a_namesake_has_come_and_gone(rig, a, b):
    trip = Trip(rig, a, b)
    (namesake := rig.vm(SMALL, name=trip.vm.name)).boot(c := rig.host("c"))
    end(moved(namesake, c, a))
    assert_no_boot(rig, trip, a, "has moved to b and runs there")


@pytest.mark.parametrize("at", ["a", "c"])
def test_a_vm_that_has_come_round_needs_no_word_of_the_first_host_on_its_way(rig, a, b, at):
    end((trip := Trip(rig, a, b, c := rig.host("c"), a)).vmm)
    b.kill()
    assert_runs_on(boot(rig, trip, a if at == "a" else c))


def test_a_vm_that_has_lost_its_fence_leaves_as_one_without(rig, monkeypatch):
    fence = share_a_fence(rig, monkeypatch)
    trip, b = Trip(rig, a := rig.host("a")), rig.host("b")
    assert not why_no_fence(a, trip.vm.name)
    shutil.rmtree(fence)
    moved(trip.vm, a, b)
    a.kill()
    assert_no_boot(rig, trip, a, "no agent is here to ask")


@pytest.mark.parametrize("down", ["a", "b"])
@pytest.mark.parametrize("there", ["missing", "its own"])
def test_so_does_one_whose_destination_has_none(rig, monkeypatch, there, down):
    ((fence := share_a_fence(rig, monkeypatch)) / "its own").mkdir()
    trip = Trip(rig, a := rig.host("a"))
    monkeypatch.setenv("PAGEFERRY_FENCE", str(fence / there))
    moved(trip.vm, a, b := rig.host("b"))
    await_no_notice(a)
    monkeypatch.setenv("PAGEFERRY_FENCE", str(fence))
    (a if down == "a" else b).kill()
    assert_no_boot(rig, trip, a, "no agent is here" if down == "a" else "has not ruled that out")


def test_a_boot_that_lacks_the_fence_is_not_left_to_it(rig, monkeypatch):
    fence = share_a_fence(rig, monkeypatch)
    trip = Trip(rig, a := rig.host("a"), b := rig.host("b"))
    monkeypatch.setenv("PAGEFERRY_FENCE", str(fence / "not mounted"))
    b.kill()
    assert_no_boot(rig, trip, a, "has not ruled that out")


def test_a_supervisor_does_not_get_into_the_blackout_of_a_later_move(rig, monkeypatch):
    share_a_fence(rig, monkeypatch)
    trip = Trip(rig, a := rig.host("a"), b := rig.host("b"))
    there = trip.vm.expect(c := rig.host("c"))
    a.kill()
    with contextlib.closing(Relay(b, c)) as relay:
        relay.let_hear(source=Stage.COPYING)
        move = b.migrate(trip.vm.name, relay, 1).id
        wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the load")
        assert_no_boot(rig, trip, a, "has it stopped or paused")
        drop_reservations()
        assert_no_boot(rig, trip, a, "no agent is here")
        relay.release()
        assert c.wait(move).outcome == "completed"
    assert_runs_on(there)


def test_a_vmm_at_a_former_socket_is_not_denied(rig, a, b):
    trip = Trip(rig, a, b)
    b.stop()
    b.config["local.vmm_socket"] = b.directory / "new.sock"
    b.start()
    assert_no_boot(rig, trip, a, "has not ruled that out")


def test_a_vm_that_its_source_could_not_resume_may_have_been_taken_over(rig):
    rig.config |= {"migration.peer_timeout": "3s"}
    a, b = rig.host("a"), rig.host("b")
    with Staged(rig, a, b) as move:
        move.leaving.ask("on", point="resume", action="fail")
        move.reach("loaded").relay.hold(nothing)
        b.wait(move.id, lambda now: now.remaining_bytes == 0)
        move.cut_off()
        a.cli("cancel", move.id)
        a.wait(move.id, lambda now: now.still_paused)
        lose_power(a), end(move.leaving), a.kill_keepers()
        take_over = "take-over", move.id, "--source-is-powered-off"
        wait_until(lambda: b.cli(*take_over).returncode == 0, "the take-over", every=0.2)
        assert b.wait(move.id).outcome == "completed"
        move.go_on(), a.start()
        assert_no_boot(rig, move, a, "not-running-elsewhere")


@pytest.mark.parametrize("at", ["a", "c"])
def test_no_boot_after_a_round_trip_and_a_cold_boot(rig, a, b, at):
    first, c = rig.host("first"), rig.host("c")
    end((trip := Trip(rig, first, a, b, c, a)).vmm)
    again = boot(rig, trip, first)
    assert_no_boot(rig, trip, a if at == "a" else c, "has moved to first and runs there")
    first.kill(), end(again)
    assert_runs_on(boot(rig, trip, b))


def test_nor_after_a_restart_of_the_agent_whose_lead_has_been_turned(rig, a, b):
    end((trip := Trip(rig, a, b, c := rig.host("c"), a)).vmm)
    wait_until(lambda: not a.vms(), "its exit")
    boot(rig, trip, c)
    a.stop(), a.start()
    assert_no_boot(rig, trip, a, "has moved to c and runs there")


def test_a_failover_on_an_image_that_is_younger_than_the_departure(rig, a, b):
    Counting(rig, a, QEMU, *drive(image := create(rig.directory / "base"))).await_counting()
    (vm := move_on(rig, a, b, QEMU, drive(image))).await_counting()
    await_no_notice(a)
    snapshot(vm, top := rig.directory / "top")
    (vm := move_on(rig, b, c := rig.host("c"), QEMU, drive(top))).await_counting()
    c.kill(), end(vm)
    Counting(rig, a, QEMU, *drive(top)).await_counting()


def test_no_boot_on_an_old_mark_below_the_mount_point(rig, monkeypatch):
    (below := (fence := share_a_fence(rig, monkeypatch)) / "below").mkdir()
    trip, b = Trip(rig, a := rig.host("a")), rig.host("b")
    shutil.copy2(fence / trip.vm.name, below)
    moved(trip.vm, a, b)
    await_no_notice(a)
    monkeypatch.setenv("PAGEFERRY_FENCE", str(below))
    a.kill()
    assert_no_boot(rig, trip, a, "no agent is here")


def test_nor_on_one_from_the_last_release(rig, monkeypatch, programs):
    (below := (fence := share_a_fence(rig, monkeypatch)) / "below").mkdir()
    a, b = rig.host("a"), rig.host("b")
    with taken_from(rig, programs["released"]):
        trip = Trip(rig, b, a)
    shutil.copy2(fence / trip.vm.name, below)
    moved(trip.vm, a, b)
    await_no_notice(a)
    monkeypatch.setenv("PAGEFERRY_FENCE", str(below))
    a.kill()
    assert_no_boot(rig, trip, a, "no agent is here")


@pytest.mark.parametrize("route", ["a", "ba"])
def test_nor_on_a_former_image(rig, monkeypatch, route):
    (image := rig.directory / "disk").touch()
    monkeypatch.setenv("PAGEFERRY_GUEST_DISK", str(image))
    a, b = rig.host("a"), rig.host("b")
    trip = Trip(rig, *({"a": a, "b": b}[name] for name in route))
    shutil.copy2(image, old := rig.directory / "old")
    moved(trip.vm, a, b)
    await_no_notice(a)
    monkeypatch.setenv("PAGEFERRY_GUEST_DISK", str(old))
    a.kill()
    assert_no_boot(rig, trip, a, "no agent is here")


@pytest.mark.parametrize("there", ["the same fence", "no fence"])
def test_the_failover_of_a_vm_that_was_moved_while_stopped(rig, monkeypatch, there):
    share_a_fence(rig, monkeypatch)
    first = stopped(rig, a := rig.host("a"), QEMU)
    assert not why_no_fence(a, "db1")
    if there == "no fence":
        monkeypatch.setenv("PAGEFERRY_FENCE", "")
    arrived = move_on(rig, a, b := rig.host("b"), QEMU, [])
    await_no_notice(a)
    b.kill(), end(arrived)
    again = first.start_again()
    wait_until(lambda: a.vms() or not again.alive, "the verdict")
    assert again.alive == (there == "the same fence"), first.log.read_text()
