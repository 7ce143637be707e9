"""An order is carried out or refused, and its answer is true, whatever a disk or a clock says."""

import os
import shutil
import signal
import subprocess
import time

import pytest
from rig import ApiError, wait_until
from rig.network import loopback_address
from support import AWAITS_VMMS, ENDLESS, assert_healthy, assert_moved, is_stopped
from support.handover.basics import fill
from support.handover.orders import await_rest
from support.relay import nothing
from support.staging import SMALL, SMALL_STORM, Staged
from support.wire import Stage

FAST_CLOCK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t clock, struct timespec* time) {
  int (*real)(clockid_t, struct timespec*) = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += 3600;
  return result;
}
"""


def stall(vmm):
    vmm.process.signal(signal.SIGSTOP)
    wait_until(lambda: is_stopped(vmm.process), "the VMM to stop")


@pytest.mark.parametrize("side, point", [("a", "given-up"), ("b", "postcopy")])
def test_abandon_is_refused_while_the_vmm_lives(rig, a, b, side, point):
    with Staged(rig, a, b, SMALL_STORM) as move:
        host, vmm = (a, move.leaving) if side == "a" else (b, move.arriving)
        move.reach(point)
        stall(vmm)
        host.kill()
        host.start()
        said = host.cli("abandon", move.id, "--yes")
        vmm.process.signal(signal.SIGCONT)
        assert said.returncode == 5 and "may still live" in said.stderr
        wait_until(lambda: host.status(move.id).phase, "the VMM to attach")
        move.assert_moves()


def test_abandon_does_not_wait_for_the_vmm_of_another_vm(rig, a, b):
    other = rig.vm(SMALL).boot(a)
    with Staged(rig, a, b) as move:
        move.reach("precopy")
        stall(other)
        a.kill()
        move.leaving.process.kill()
        a.start()
        assert a.abandon(move.id).outcome == "unknown"


def test_a_source_that_hears_that_the_vm_has_arrived_stops_calling_it_lost(rig, b):
    a = rig.host("a")
    with Staged(rig, a, b) as move:
        move.reach("finish").cut_off()
        wait_until(lambda: a.cli("abandon", move.id, "--yes").returncode == 0, "abandon", every=0.2)
        assert a.wait(move.id).outcome == "unknown"
        move.go_on()
        wait_until(lambda: not a.status(move.id).untold_destination, "b to say its ending")
        now = a.status(move.id)
        assert now.outcome == "unknown" and "but b has it" in now.reason
        assert_healthy(move.arriving)


def cancelled_move(vm, a, b):
    arriving = vm.expect(b)
    id = a.migrate(vm.name, b, ENDLESS).id
    a.wait(id, lambda now: now.phase == "precopy")
    a.cancel(id)
    assert arriving.ending() == "discarded"
    await_rest(a, vm)
    wait_until(lambda: not b.vms(), "the VMM at b to exit")


@pytest.mark.parametrize("reboots", [False, True])
def test_no_vm_is_said_to_stay_that_has_left_unrecorded(rig, a, b, reboots):
    vm = rig.vm(SMALL)
    leaving = vm.boot(a)
    cancelled_move(vm, a, b)
    fill(a.config["state_dir"], None)
    arriving = vm.expect(b)
    a.migrate(vm.name, b)
    assert_moved(vm, a, b, leaving, arriving)
    a.kill()
    if reboots:
        shutil.rmtree(f"{a.vmm_socket}.shown")
    a.start()
    refused, watched = a.cli("cancel", vm.name), a.cli("status", "--watch", vm.name)
    assert refused.returncode == 5
    if reboots:
        assert "no longer on this host" in refused.stderr
        assert watched.returncode == 15 and "EARLIER move" in watched.stdout
    else:
        assert "has already ended" in refused.stderr
        assert watched.returncode == 0 and f"Moved {vm.name} to b" in watched.stdout


@pytest.mark.parametrize("disk", ["old", "full", "good"])
def test_a_restarted_agent_does_not_answer_from_an_earlier_move(rig, a, b, disk):
    vm, folder = rig.vm(SMALL), a.config["state_dir"]
    leaving = vm.boot(a)
    cancelled_move(vm, a, b)
    old = {file: file.read_bytes() for file in folder.glob("*.migration")}
    if disk == "full":
        fill(folder, None)
    vm.expect(b)
    id = a.migrate(vm.name, b, ENDLESS).id
    a.wait(id, lambda now: now.phase == "precopy")

    stall(leaving)
    a.kill()
    if disk == "old":
        shutil.rmtree(folder)
        folder.mkdir()
        for file, content in old.items():
            file.write_bytes(content)
    a.start()
    cancel, status = a.cli("cancel", vm.name), a.cli("status", vm.name)
    leaving.process.signal(signal.SIGCONT)
    assert cancel.returncode == 5 and "cancelled" not in status.stdout
    wait_until(lambda: a.cli("cancel", vm.name).returncode == 0, "the VMM to attach")
    assert a.wait(id).outcome == "cancelled"


@pytest.mark.heavy
def test_a_name_stands_for_the_latest_move_though_the_clock_was_set_back(rig, b):
    shim = rig.directory / "clock.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", shim, "-xc", "-"], input=FAST_CLOCK.encode())
    a = rig.host("a", start=False)
    a.agent_wrapper = ["env", f"LD_PRELOAD={shim}"]
    a.start()
    vm = rig.vm(SMALL)
    leaving = vm.boot(a)
    cancelled_move(vm, a, b)
    assert a.stop() == 0
    a.agent_wrapper = []
    a.start()
    await_rest(a, vm)

    arriving = vm.expect(b)
    id = a.migrate(vm.name, b, ENDLESS).id
    assert a.switch_over(vm.name).id == id
    assert a.wait(id).outcome == "completed"
    assert arriving.ending() == "arrived" and leaving.process.wait() == 0
    status, cancel = a.cli("status", "--watch", vm.name), a.cli("cancel", vm.name)
    assert (status.returncode, cancel.returncode) == (0, 5)


@pytest.mark.parametrize("is_heard", [False, True])
def test_a_preparing_destination_confirms_only_a_cancel_that_the_source_has_heard(rig, a, is_heard):
    b = rig.host("b", {"launcher.command": ["true"], "launcher.timeout": "1h"})
    with Staged(rig, a, b) as move:
        move.arriving.process.kill()  # So b waits for its launcher's VMM.
        wait_until(lambda: not b.vms(), "b to notice")
        move.id = a.migrate(move.vm.name, move.relay).id
        wait_until(b.migrations, "the source to call")
        if not is_heard:
            move.cut_off()
            assert b.cli("cancel", move.id).returncode == 15
            move.go_on()
        wait_until(lambda: b.cli("cancel", move.id).returncode == 0, "the source's answer")
        b.kill()
        shutil.rmtree(b.config["state_dir"])
        b.start()
        assert a.wait(move.id).outcome == "cancelled"


def test_a_stale_copy_neither_hides_the_vm_nor_is_taken_over(rig, a):
    """a gives a move to b up while they are cut off. The VM then reaches b by way of c."""
    b, c = rig.host("b"), rig.host("c")
    with Staged(rig, a, b) as move:
        vm = move.vm
        move.reach("loaded").relay.hold(nothing)
        b.wait(move.id, lambda now: now.remaining_bytes == 0)
        move.cut_off()
        a.cancel(move.id)
        on_c = vm.expect(c)
        await_rest(a, vm)
        assert a.wait(a.migrate(vm.name, c).id).outcome == "completed"
        await_rest(c, vm)
        on_b = vm.expect(b)
        latest = c.migrate(vm.name, b).id
        assert_moved(vm, c, b, on_c, on_b)

        a.kill()  # It really is off.
        assert b.stop() == 0
        b.config["migration.peer_timeout"] = "100ms"
        b.start()
        await_rest(b, vm)
        b.wait(move.id, lambda now: "all of it is here" in now.waiting_for)
        said = b.cli("take-over", move.id, "--source-is-powered-off")
        assert said.returncode == 5 and "stale" in said.stderr
        assert b.status(vm.name).id == latest

        assert b.stop() == 0
        b.config["migration.peer_timeout"] = "60s"
        b.start()
        await_rest(b, vm)
        b.wait(move.id, lambda now: now.phase)
        on_c = vm.expect(c)
        b.migrate(vm.name, c)
        assert_moved(vm, b, c, on_b, on_c)
        assert "stale" in b.cli("take-over", move.id, "--source-is-powered-off").stderr
        assert not move.arriving.events("resumed")


def test_a_name_stands_for_the_move_under_way_though_a_later_one_was_refused(rig, a, b):
    vm, c = rig.vm(SMALL), rig.host("c")
    vm.boot(a), vm.expect(b)
    id = a.migrate(vm.name, b, ENDLESS).id
    a.wait(id, lambda now: now.phase == "precopy")
    vm.boot(c)  # Another VM of that name, or a stale copy.
    assert c.wait(c.migrate(vm.name, b).id).outcome == "failed"
    assert b.status(vm.name).id == id


def test_a_watch_waits_for_the_vmm_only_for_its_patience(rig, a, b):
    vm = rig.vm(SMALL)
    leaving, _ = vm.boot(a), vm.expect(b)
    id = a.migrate(vm.name, b, ENDLESS).id
    a.wait(id, lambda now: now.phase == "precopy")
    a.kill()
    leaving.process.kill()
    a.start()
    assert not a.status(id).phase
    command = a.cli_command("status", "--watch", "--patience", "1s", id)
    said = subprocess.run(command, capture_output=True, text=True, timeout=60)
    assert said.returncode in (3, 4) and "lost track" in said.stderr


@pytest.mark.parametrize("cap", [None, dict(max_postcopy_s=0, no_throttle=True)], ids=["", "cap"])
def test_an_order_to_switch_over_outlives_the_agent(rig, a, b, relay, cap):
    vm = rig.vm(SMALL)
    leaving, arriving = vm.boot(a), vm.expect(b)
    id = a.migrate(vm.name, relay, ENDLESS, cap=cap).id
    a.wait(id, lambda now: now.phase == "precopy")
    relay.closed_channels = ["urgent"]  # Postcopy is not begun over a link that is half down.
    relay.cut("urgent")
    a.wait(id, lambda now: "the urgent channel" in now.waiting_for)
    a.switch_over(id)
    assert a.stop() == 0
    a.start()
    relay.release()
    assert_moved(vm, a, b, leaving, arriving)


def test_a_disk_that_hangs_at_the_destination_does_not_keep_the_vm_paused(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("given-up")
        draft = b.config["state_dir"] / "migration.draft"
        os.mkfifo(draft)  # Opening it waits for a reader.
        try:
            move.arriving.process.kill()
            move.go_on()
            move.leaving.wait("resumed")
            b.wait(move.id, lambda now: "the disk here" in now.waiting_for)
        finally:
            reader = os.open(draft, os.O_RDONLY | os.O_NONBLOCK)
            draft.unlink()
        move.assert_stays("failed")
        b.wait(move.id)
        os.close(reader)


def test_a_second_agent_on_one_state_dir_is_refused(rig, a):
    b = rig.host("b", {"state_dir": a.config["state_dir"]}, start=False)
    b.spawn()
    assert b.process.wait(30) == 1 and "a state_dir of its own" in b.log.read_text()


def test_a_managed_move_is_not_said_to_have_ended_while_its_vmm_is_only_stalled(rig, a):
    address = loopback_address()
    b = rig.host(address, {"link.listen": address})
    vm = rig.vm(SMALL, flags=["--ticket", "7"])
    leaving, _ = vm.boot(a), vm.expect(b)
    leaving.ask("steer", request=1, destination=b.name)  # With no downtime allowed, it goes on.
    wait_until(a.migrations, "the migration to begin")
    id = a.wait(vm.name, lambda now: now.passes > 0).id
    stall(leaving)
    a.kill()
    a.start()
    meanwhile = a.status(id)
    leaving.process.signal(signal.SIGCONT)
    assert not meanwhile.outcome
    wait_until(lambda: a.status(id).phase == "precopy", "the move to go on")


def test_a_destination_does_not_answer_a_cancel_from_an_earlier_move(rig, a, b, relay):
    vm = rig.vm(SMALL)
    vm.boot(a)
    cancelled_move(vm, a, b)
    earlier = b.status(vm.name).id
    relay.closed_channels = ["urgent", "bulk"]
    a.migrate(vm.name, relay)
    assert b.cli("cancel", vm.name).returncode == 5
    assert b.cli("cancel", earlier).returncode == 0


def test_abandon_is_refused_for_a_vm_that_needs_nothing_more_of_its_source(rig, a):
    b = rig.host("b")
    vm = rig.vm(SMALL)
    leaving, arriving = vm.boot(a), vm.expect(b)
    arriving.hold("resume")
    id = a.migrate(vm.name, b).id
    arriving.wait("held")
    b.wait(id, lambda now: now.phase == "postcopy" and now.remaining_bytes == 0)
    a.kill()
    leaving.process.kill()
    b.wait(id, lambda now: now.waiting_for)
    assert b.cli("abandon", id, "--yes").returncode == 5
    assert b.status(id).waiting_for == "the VMM here to resume the VM"
    arriving.release()
    assert arriving.ending() == "arrived"


@pytest.mark.parametrize("vmm", ["dead", "stalled"])
def test_an_agent_that_may_wait_long_for_vmms_still_stops(rig, a, b, vmm):
    vm = rig.vm(SMALL)
    leaving, _ = vm.boot(a), vm.expect(b)
    a.wait(a.migrate(vm.name, b, ENDLESS).id, lambda now: now.passes > 0)
    a.kill()
    leaving.process.kill() if vmm == "dead" else stall(leaving)
    a.config |= AWAITS_VMMS
    a.start()
    if vmm == "dead":
        assert "attach again" in a.migrations()[0].waiting_for
    else:
        with pytest.raises(ApiError, match="DEADLINE_EXCEEDED"):
            a.status(vm.name, timeout=1)
    assert a.stop() == 0


def test_a_restarted_agent_gives_its_vmms_a_second_before_it_lists_them(rig, a):
    stall(rig.vm(SMALL).boot(a))
    a.kill()
    started = time.monotonic()
    a.start()
    assert not a.vms() and time.monotonic() >= started + 1


@pytest.mark.parametrize("disk", ["old", "good"])
def test_a_source_whose_disk_lacks_the_ending_asks_its_peer(rig, a, b, disk):
    with Staged(rig, a, b) as move:
        record = move.reach("precopy").a.config["state_dir"] / f"{move.id}.migration"
        old = record.read_bytes()
        move.assert_moves()
        a.kill()
        if disk == "old":
            record.write_bytes(old)
        a.start()
        assert a.wait(move.id).outcome == "completed"


def test_abandon_is_refused_while_the_vmm_lives_and_calls_a_former_socket(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("postcopy")
        b.kill()
        b.config["local.vmm_socket"] = f"{b.vmm_socket}.new"
        b.start()
        said = b.cli("abandon", move.id, "--yes")
        assert said.returncode == 5 and "may still live" in said.stderr
        move.arriving.process.kill()
        assert b.cli("abandon", move.id, "--yes").returncode == 0


@pytest.mark.parametrize("disk", ["kept", "empty"])
@pytest.mark.parametrize(
    "order", [("abandon", "--yes"), ("take-back", "--destination-is-powered-off")]
)
@pytest.mark.own_cores  # The 3 s also run while the move is staged.
def test_no_vm_is_given_up_while_its_destination_answers_and_its_vmm_lives(rig, b, order, disk):
    a = rig.host("a", {"migration.peer_timeout": "3s"})
    with Staged(rig, a, b, SMALL_STORM) as move:
        # b runs the VM, and a has not heard so.
        move.reach("given-up").relay.let_hear(source=Stage.PAUSED, destination=Stage.LOST)
        move.arriving.wait("resumed")
        stall(move.arriving)
        b.kill()
        if disk == "empty":
            shutil.rmtree(b.config["state_dir"])
        b.start()
        a.wait(move.id, lambda now: "has no record" in now.waiting_for)
        time.sleep(4)
        said = a.cli(order[0], move.id, order[1])
        assert said.returncode == 5 and "a VMM lives there" in said.stderr
        move.arriving.process.signal(signal.SIGCONT)
        move.assert_moves()
