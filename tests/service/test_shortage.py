"""Running out of something, or an error on a VMM's socket, costs time or a move, and never a VM."""

import contextlib
import functools
import os
import shutil
import signal
import socket
import time

import fake_vmm
import pytest
from fake_vmm import END, LOAD, PAUSE, RESUME, FakeVmm
from rig import ApiError, procfs, shortage, wait_until
from support import assert_moved, assert_runs_on, is_stopped, wire
from support.relay import Relay
from support.security.hostile_vmm import CONTENT, fakes
from support.service.shortage import unsanitized
from support.shims import preloading
from support.staging import HUGE_STORM, POINTS, SMALL, Staged, await_pick_up, restart

WHAT_TO_RAISE = {
    "descriptors": "RLIMIT_NOFILE",
    "threads": "TasksMax",
    "memory": "RLIMIT_DATA",
    "address_space": "RLIMIT_AS",
}


@pytest.fixture
def hosts(rig):
    hosts = {"source": rig.host("a", start=False), "destination": rig.host("b", start=False)}
    for host in hosts.values():
        shortage.confine(host)
        host.start()
    return hosts


def short_of(what, host):
    if what == "disk":
        return shortage.disk(host.process, host.config["state_dir"])
    return getattr(shortage, what)(host.process)


@unsanitized
@pytest.mark.parametrize("side", ["source", "destination"])
@pytest.mark.parametrize("what", WHAT_TO_RAISE)
def test_a_move_that_a_host_has_no_room_for_is_refused_at_its_start(rig, hosts, what, side):
    (a, b), vm = hosts.values(), rig.vm(SMALL)
    leaving, _ = vm.boot(a), vm.expect(b)
    leaving.ask("start")
    # The API needs a little, to say so.
    spare = {"descriptors": 8, "threads": 8}.get(what, 2**14)
    with getattr(shortage, what)(hosts[side].process, spare):
        try:
            reason = a.wait(a.migrate(vm.name, b).id).reason
        except ApiError as refusal:
            reason = refusal.message
    assert WHAT_TO_RAISE[what] in reason
    assert not leaving.events("paused") and not b.migrations()
    assert_runs_on(leaving)
    assert a.wait(a.migrate(vm.name, b).id).outcome == "completed"


def test_a_move_whose_ledger_cannot_reach_the_vmm_is_refused(rig, b):
    """With no record on the disk either, the next agent would not know how it had ended."""
    a, vm = rig.host("a", start=False), rig.vm(SMALL)
    a.agent_wrapper = preloading(rig, "no_copy_of_a_ledger.c")
    a.start()
    leaving, _ = vm.boot(a), vm.expect(b)
    with pytest.raises(ApiError, match="RLIMIT_NOFILE"):
        a.migrate(vm.name, b)
    assert not a.migrations() and a.vms()[vm.name].state == "running"
    assert_runs_on(leaving)


@unsanitized
def test_a_late_lane_of_a_refused_move_does_not_use_up_the_waiting_vmm(rig, hosts):
    (a, b), vm = hosts.values(), rig.vm(SMALL)
    vm.boot(a), vm.expect(b)
    hello = wire.hello_for(vm, id=7)
    with shortage.threads(b.process, 8):
        refusal = wire.Lane.dial(b, a.config, hello).receive()
    assert refusal.for_good
    assert wire.Lane.dial(b, a.config, hello._replace(lane=0)).receive() == refusal
    assert a.wait(a.migrate(vm.name, b).id).outcome == "completed"


@unsanitized
@pytest.mark.parametrize("side", ["source", "destination"])
@pytest.mark.parametrize("point", ["prepare", "state", "given-up", "postcopy"])
@pytest.mark.parametrize("what", [*WHAT_TO_RAISE, "disk"])
def test_a_shortage_at_any_point_ends_no_agent_and_no_vm(rig, hosts, what, point, side):
    with Staged(rig, *hosts.values()) as staged:
        staged.reach(point)
        with short_of(what, hosts[side]):
            staged.relay.cut()
            staged.go_on()
            time.sleep(0.3)
        if point in ("prepare", "state") and staged.a.wait(staged.id).outcome == "failed":
            assert "RLIMIT" in staged.assert_stays("failed").reason
        else:
            staged.assert_moves()


@unsanitized
@pytest.mark.parametrize("what, spare", [("descriptors", 16), ("threads", 1), ("memory", 0)])
@pytest.mark.parametrize("side", ["source", "destination"])
def test_an_agent_that_lacks_the_room_to_pick_a_move_up_waits_for_it(rig, hosts, side, what, spare):
    with Staged(rig, *hosts.values()) as staged, contextlib.ExitStack() as stack:
        staged.reach("postcopy")
        host, guest = hosts[side], staged.leaving if side == "source" else staged.arriving
        with shortage.limited(guest.process, "nofile", 3):  # It cannot attach again yet.
            host.kill()
            host.start()
            stack.enter_context(getattr(shortage, what)(host.process, spare))
        wait_until(lambda: '"event":"waiting"' in host.log.read_text(), "the agent to wait")
        stack.close()
        staged.assert_moves()


@unsanitized
def test_a_destination_with_room_only_for_the_vms_userfaultfds_waits_too(rig, hosts):
    test_an_agent_that_lacks_the_room_to_pick_a_move_up_waits_for_it(
        rig, hosts, "destination", "descriptors", spare=16 + 16
    )


@unsanitized
@pytest.mark.parametrize("end", ["stop", "kill"])
def test_a_cancel_that_could_not_be_saved_is_saved_after_the_shortage(rig, hosts, end):
    (a, b), c = hosts.values(), rig.host("c")
    with Staged(rig, a, b) as move:
        move.reach("loaded").cut_off()
        record = a.config["state_dir"] / f"{move.id}.migration"
        with shortage.limited(a.process, "nofile", 3):
            a.cancel(move.id)
            wait_until(lambda: "cannot save a migration" in a.log.read_text(), "saving to fail")
        # The next move replaces the ledger, so only the disk can tell of the cancel.
        elsewhere = move.vm.expect(c)
        wait_until(lambda: a.vms()[move.vm.name].state == "running", "the VM to be free")
        a.migrate(move.vm.name, c)
        assert_moved(move.vm, a, c, move.leaving, elsewhere)
        if end == "kill":
            wait_until(lambda: b"cancelled" in record.read_bytes(), "the ending to be saved")
        getattr(a, end)()
        a.start()
        assert a.status(move.id).outcome == "cancelled"
        move.go_on()
        assert b.wait(move.id).outcome == "cancelled"
        assert move.arriving.ending() == "discarded"


@unsanitized
def test_strangers_and_idle_vms_leave_a_move_what_it_needs(rig, a, b):
    with Staged(rig, a, b) as staged, contextlib.ExitStack() as stack:
        staged.reach("precopy")
        for host in (a, b):
            stack.enter_context(shortage.limited(host.process, "nofile", 300))
            idle = [FakeVmm(bytes(4096), f"idle{number}") for number in range(50)]
            assert {vmm.attach(host) for vmm in idle} == {True, False}
            for _ in range(300):
                stack.enter_context(socket.create_connection(host.endpoint[1:3]))
            for _ in range(100):
                stack.enter_context(fake_vmm.connect(host))
        staged.relay.cut()
        staged.assert_moves()
        for host in (a, b):
            assert "Too many open files" not in host.log.read_text()
            assert len(procfs.descriptors(host.process.pid, "")) < 300 - 32


@unsanitized
@pytest.mark.parametrize("side", ["source", "destination"])
@pytest.mark.parametrize("point", [None, "precopy", "given-up"])
def test_a_vmm_that_is_short_of_descriptors_keeps_its_vm(rig, a, b, point, side):
    with Staged(rig, a, b) as staged:
        guest = staged.leaving if side == "source" else staged.arriving
        staged.reach(point)
        with shortage.descriptors(guest.process):
            staged.id = staged.id or a.migrate(staged.vm.name, b).id
            staged.go_on()
            a.wait(staged.id)
        if point == "given-up":
            staged.assert_moves()
        else:
            assert "RLIMIT_NOFILE" in staged.assert_stays("failed").reason


@unsanitized
def test_lending_goes_on_once_the_vmm_has_descriptors_again(rig, a, b):
    with Staged(rig, a, b, HUGE_STORM | {"lend_pages": True}) as staged:
        staged.reach("postcopy")
        b.kill()
        # With its socket and its channel closed, it has room only for the first.
        wait_until(lambda: not procfs.descriptors(staged.arriving.process.pid, "socket:"), "that")
        with shortage.descriptors(staged.arriving.process, 1):
            restart(b)
            wait_until(lambda: "cannot lend pages" in b.log.read_text(), "lending to fail")
        staged.assert_moves()


@unsanitized
def test_a_source_that_cannot_take_the_state_leaves_the_vm_running(rig, a, b):
    with Staged(rig, a, b) as staged:
        staged.reach("pause")
        with shortage.descriptors(a.process):
            staged.release_guest()
            staged.leaving.wait("ended")
        assert "RLIMIT_NOFILE" in staged.assert_stays("failed").reason


@pytest.mark.parametrize("side", ["source", "destination"])
@pytest.mark.parametrize("point", POINTS)
def test_a_vmm_whose_connection_breaks_attaches_again_and_carries_on(rig, a, b, point, side):
    with Staged(rig, a, b) as staged:
        staged.reach(point)
        host, guest = (a, staged.leaving) if side == "source" else (b, staged.arriving)
        shortage.break_connection(guest.process, host.vmm_socket)
        wait_until(lambda: "VMM attached again" in host.log.read_text(), "the VMM to return")
        if (side, point) in [("source", "pause"), ("destination", "load")]:
            assert "connection broke" in staged.assert_stays("failed").reason
        else:
            staged.assert_moves()


@pytest.mark.parametrize("side, command", [("source", PAUSE), ("destination", LOAD)])
def test_a_truncated_reply_fails_its_command(rig, a, b, side, command):
    vmm = FakeVmm(CONTENT, incoming=side == "destination", truncates=[command])
    with fakes(a, b, **{"leaving" if side == "source" else "arriving": vmm}) as (_, vmms):
        ended = a.wait("fake")
        assert ended.outcome == "failed" and "malformed" in ended.reason
        assert RESUME in vmms["source"].commands and a.vms()["fake"].state == "running"


def test_a_truncated_reply_after_the_handover_is_asked_for_again(rig, a, b):
    vmm = FakeVmm(bytes(len(CONTENT)), incoming=True, truncates=[RESUME, RESUME, END])
    with fakes(a, b, arriving=vmm):
        assert a.wait("fake").outcome == "completed"
    assert vmm.commands.count(RESUME) == 3 and vmm.read() == CONTENT


@contextlib.contextmanager
def stalled_through_a_restart(guest, host, meanwhile=lambda: None):
    guest.process.signal(signal.SIGSTOP)
    wait_until(lambda: is_stopped(guest.process), "the VMM to stop")
    host.kill()
    meanwhile()
    host.start()
    yield
    guest.process.signal(signal.SIGCONT)


def test_a_host_claims_no_phase_until_a_stalled_vmm_is_back(rig, a, b):
    with Staged(rig, a, b) as staged:
        staged.reach("postcopy")
        with stalled_through_a_restart(staged.arriving, b):
            shown = b.status(staged.id)
            assert shown.phase is None and "attach again" in shown.waiting_for
        await_pick_up(b)
        staged.assert_moves()


def test_a_stalled_vmm_does_not_revive_a_move_that_failed_without_it(rig, a, b):
    with Staged(rig, a, b) as staged:
        staged.reach("prepare")
        lose_disk = functools.partial(shutil.rmtree, b.config["state_dir"])
        with stalled_through_a_restart(staged.arriving, b, lose_disk):
            assert "no VMM is waiting" in staged.assert_stays("failed").reason
        assert staged.arriving.ending() == "discarded"
        assert "no VMM is waiting" in b.wait(staged.id).reason


def test_a_move_waits_for_a_vmm_that_is_stalled_for_longer_than_its_agent_takes_to_start(rig, a):
    b = rig.host("b", {"local.reattach_time": "100ms", "migration.peer_timeout": "10min"})
    with Staged(rig, a, b) as staged:
        staged.reach("prepare")
        lose_disk = functools.partial(shutil.rmtree, b.config["state_dir"])
        with stalled_through_a_restart(staged.arriving, b, lose_disk):
            wait_until(b.migrations, "the source to call again")
            time.sleep(0.5)
            assert b.status(staged.id).outcome is None
        staged.assert_moves()


def test_nor_does_its_phase_fall_meanwhile(rig, a):
    b = rig.host("b", {"migration.peer_timeout": "10min"})
    with Staged(rig, a, b) as staged:
        staged.reach("prepare")
        assert b.status(staged.id).phase == "precopy"
        lose_disk = functools.partial(shutil.rmtree, b.config["state_dir"])
        with stalled_through_a_restart(staged.arriving, b, lose_disk):
            (shown,) = wait_until(b.migrations, "the source to call again")
            assert shown.phase == "precopy"
        staged.assert_moves()


def test_a_failed_move_is_not_revived_once_the_disk_has_lost_that_too(rig, a):
    b = rig.host("b", {"migration.peer_timeout": "2s"})
    with Staged(rig, a, b) as staged:
        staged.reach("prepare")
        lose_disk = functools.partial(shutil.rmtree, b.config["state_dir"])
        with stalled_through_a_restart(staged.arriving, b, lose_disk):
            assert "no VMM is waiting" in staged.assert_stays("failed").reason
            b.kill()
            lose_disk()
            b.start()
        assert staged.arriving.ending() == "discarded"
        assert "no VMM is waiting" in b.wait(staged.id).reason


def test_nor_is_it_shown_as_open_while_that_vmm_is_discarded(rig, a):
    b = rig.host("b", {"migration.peer_timeout": "2s"})
    with Staged(rig, a, b) as staged:
        staged.reach("prepare")
        lose_disk = functools.partial(shutil.rmtree, b.config["state_dir"])
        with stalled_through_a_restart(staged.arriving, b, lose_disk):
            staged.assert_stays("failed")
            assert b.wait(staged.id).outcome == "failed"
        while not staged.arriving.events("ended"):
            assert b.status(staged.id).outcome == "failed"


def test_a_move_that_has_failed_for_want_of_a_vmm_does_not_begin_again_on_an_empty_disk(rig, a, b):
    vm = rig.vm(SMALL)
    leaving = vm.boot(a)
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=wire.Stage.PREPARING)
        move = a.migrate(vm.name, relay)
        wait_until(b.migrations, "the source to call")
        assert b.wait(move.id).outcome == "failed"
        relay.closed_channels = ["urgent", "bulk"]
        b.kill()
        shutil.rmtree(b.config["state_dir"])
        b.start()
        vm.expect(b)
        relay.release()
        assert a.wait(move.id).outcome == b.wait(move.id).outcome == "failed"
    assert_runs_on(leaving)


@pytest.mark.parametrize("side", ["source", "destination"])
def test_connections_of_one_vmm_that_arrive_together_pick_its_move_up_once(rig, a, b, side):
    with Staged(rig, a, b) as staged:
        staged.reach("postcopy")
        host, guest = (a, staged.leaving) if side == "source" else (b, staged.arriving)
        with stalled_through_a_restart(guest, host):
            host.pause()
        for _ in range(20):
            time.sleep(0.01)
            shortage.break_connection(guest.process, host.vmm_socket)
        host.resume()
        await_pick_up(host)
        staged.assert_moves()
        assert host.log.read_text().count('"VMM attached"') == 2  # Once to each agent.


@unsanitized
@pytest.mark.parametrize("what, spare", [("threads", -20), ("descriptors", 0)])
def test_a_cancel_frees_the_destinations_memory_once_a_shortage_has_passed(hosts, what, spare):
    a, b = hosts.values()
    leaving, arriving = FakeVmm(b"x" * 2**20), FakeVmm(bytes(2**20), incoming=True)
    assert leaving.attach(a) and arriving.attach(b)
    a.migrate("fake", b, precopy_passes=10**9)
    wait_until(lambda: arriving.read() == leaving.read(), "the first pass")
    with getattr(shortage, what)(b.process, spare):
        a.cancel("fake")
        wait_until(lambda: END in arriving.commands, "the ending")
        time.sleep(0.5)
    wait_until(lambda: os.fstat(arriving.memory.fileno()).st_blocks == 0, "the memory to be freed")


@unsanitized
@pytest.mark.parametrize("end", ["source", "destination"])
def test_an_agent_that_lacks_a_process_to_free_memory_with_still_stops(rig, hosts, end):
    a, b = hosts.values()
    vm = rig.vm(SMALL)
    leaving, _ = vm.boot(a), vm.expect(b)
    id = a.migrate(vm.name, b, precopy_passes=10**9).id
    a.wait(id, lambda now: now.passes > 1)
    with shortage.limited(hosts[end].process, "nproc", 1):
        a.cancel(id)
        leaving.wait("ended")
        time.sleep(3)
        assert hosts[end].stop() == 0


@unsanitized
def test_an_agent_that_waits_for_a_thread_still_stops(hosts):
    a = hosts["source"]
    with shortage.limited(a.process, "nproc", 1), fake_vmm.connect(a):
        wait_until(lambda: '"event":"waiting"' in a.log.read_text(), "it to wait for one")
        a.process.signal(signal.SIGTERM)
        assert a.process.wait(30) == 0
