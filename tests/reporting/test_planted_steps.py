"""`pageferry explain` names the step of the blackout that was held up, and why precopy went on."""

import contextlib
import json
import signal
import time

import pytest
from libvirt import Cloud
from libvirt import Move as VirshMove
from rig import shortage, wait_until
from rig.network import loopback_address
from support import ENDLESS, assert_moved, is_stopped, move, need_hugetlb, spec
from support.counting import Counting
from support.handover.manager import COMPLETED, OFFERED, WANT_VM, attached, steer_until
from support.libvirt.basics import A_MINUTE_MS, CRAWL, FLAT_OUT, booted, held_at_the_offer
from support.relay import final_memory, nothing
from support.reporting.held_steps import assert_covers_the_hold, facts_of, recorded_steps, span_ms
from support.staging import Staged
from support.transfer.dirty_log import Precopy, await_hold, logged
from support.transfer.postcopy_cap import Move, held

pytestmark = pytest.mark.own_cores

# Far longer than all other steps together, and shorter than the agent waits for the last log.
DELAY_S = 0.7


def hold_up(source):
    """Sleeps for longer than all steps so far took, which on a busy machine may be long."""
    (migration,) = source.migrations()
    time.sleep(held_s := 3 * DELAY_S + migration.total_s - migration.precopy_s)
    return held_s


def completed(a, b):
    """Returns the id of the one migration that there has been, once it is over."""
    (migration,) = a.migrations()
    assert a.wait(migration.id).outcome == b.wait(migration.id).outcome == "completed"
    return migration.id


def explanations(a, b):
    return [json.loads(host.cli("explain", completed(a, b), "--json").stdout) for host in (a, b)]


def assert_blames(step, a, b, held_s=DELAY_S):
    """Returns the milliseconds of each step."""
    here, there = (
        assert_covers_the_hold(host, completed(a, b), step, held_s * 1000) for host in (a, b)
    )
    assert here.keys() - {"unexplained"} == there.keys() - {"unexplained"}
    return there


@contextlib.contextmanager
def stopped_until_commanded(vmm, host):
    """Stops a VMM, and ends once its agent has sent it a command. The VMM stays stopped."""
    vmm.signal(signal.SIGSTOP)
    wait_until(lambda: is_stopped(vmm), "the VMM to stop")
    before = shortage.unread_bytes(vmm, host.vmm_socket)[0]
    yield
    wait_until(lambda: shortage.unread_bytes(vmm, host.vmm_socket)[0] > before, "the command")


def decisions(a, b):
    here, there = ([run["decision"] for run in told["passes"]] for told in explanations(a, b))
    assert here == there
    return here


def set_max_blackout(host, limit):
    host.stop()
    host.config["migration.max_blackout"] = limit
    host.start()


@pytest.mark.parametrize("callback", ["pause", "save", "load", "resume"])
def test_a_slow_callback_of_the_vmm(rig, a, b, callback):
    vm = rig.vm(spec("16MiB", "4KiB"), flags=["--on", f"{callback}={DELAY_S * 1000:.0f}ms"])
    leaving, arriving = vm.boot(a), vm.expect(b)
    leaving.ask("start")
    a.migrate(vm.name, b)
    assert_moved(vm, a, b, leaving, arriving)
    assert_blames(f"vmm_{callback}", a, b)
    # The steps leave out nothing of what the guests saw: each host's steps span its guest's events.
    steps = recorded_steps(facts_of(a, completed(a, b)))
    for guest, first, last, from_step, until_step in (
        (leaving, "paused", "saved", "vmm_pause", "vmm_save"),
        (arriving, "loaded", "resumed", "vmm_load", "vmm_resume"),
    ):
        seen_ns = guest.wait(last)["at_ns"] - guest.wait(first)["began_ns"]
        assert span_ms(steps[from_step], steps[until_step]) >= seen_ns / 1e6


def test_a_vmm_that_is_slow_to_hand_in_its_last_log(rig, a, b, relay):
    move = Precopy(rig, a, b, relay, logged("2MiB"))
    need_hugetlb(move.vm)
    await_hold(move.leaving, "pause", move.switch_over)
    await_hold(move.leaving, "collect", move.leaving.release)
    time.sleep(DELAY_S)
    move.leaving.release()
    move.assert_moves()
    assert_blames("vmm_collect", a, b)


def test_a_pause_that_waits_behind_an_earlier_command(rig, a, b, relay):
    move = Precopy(rig, a, b, relay, logged())
    await_hold(move.leaving, "collect")
    with stopped_until_commanded(move.leaving.process, a):
        move.switch_over()
    move.leaving.process.signal(signal.SIGCONT)
    held_s = hold_up(a)
    move.leaving.release()
    move.assert_moves()
    assert_blames("pause_queued", a, b, held_s)


@pytest.mark.parametrize("point, step", [("state", "load_queued"), ("given-up", "resume_queued")])
def test_a_destinations_vmm_that_does_not_run(rig, a, b, point, step):
    with Staged(rig, a, b) as staged:
        vmm = staged.reach(point).arriving.process
        with stopped_until_commanded(vmm, b):
            staged.go_on()
        held_s = hold_up(a)
        vmm.signal(signal.SIGCONT)
        staged.assert_moves()
        assert_blames(step, a, b, held_s)


@pytest.mark.parametrize(
    "point, step", [("state", "sending_state"), ("loaded", "handover"), ("given-up", "handover")]
)
def test_a_frame_that_is_held_up(rig, a, b, point, step):
    with Staged(rig, a, b) as staged:
        staged.reach(point)
        held_s = hold_up(a)
        staged.assert_moves()
        assert_blames(step, a, b, held_s)


def test_a_load_that_waits_for_memory(rig, a, b, relay):
    vm = rig.vm(spec("16MiB", "4KiB"), flags=["--load-touches", "4"])
    leaving, arriving = vm.boot(a), vm.expect(b)
    relay.hold(final_memory)
    a.migrate(vm.name, relay, precopy_passes=0)
    wait_until(relay.requested, "the load to ask for a page")
    held_s = hold_up(a)
    relay.hold(nothing)
    assert_moved(vm, a, b, leaving, arriving)
    assert_blames("load_faults", a, b, held_s)


def test_a_pause_that_waits_for_the_rest_of_memory(rig, a, b, relay):
    set_max_blackout(a, "30s")
    vm = rig.vm(spec("16MiB", "4KiB"))
    leaving, arriving = vm.boot(a), vm.expect(b)
    relay.hold(final_memory)
    a.migrate(vm.name, relay)
    arriving.wait("loaded")

    def waits_only_for_memory():
        steps = recorded_steps(facts_of(a, vm.name))
        return "rest_of_memory" in steps and not steps["last_scan"].unfinished

    wait_until(waits_only_for_memory, "the handover to wait for memory")
    held_s = hold_up(a)
    relay.hold(nothing)
    assert_moved(vm, a, b, leaving, arriving)
    assert_blames("rest_of_memory", a, b, held_s)
    assert decisions(a, b) == ["fits_pause"]


def test_a_slow_manager_of_a_vmm_whose_library_times_nothing(rig, a):
    address = loopback_address()
    b = rig.host(address, {"link.listen": address})
    source, destination = attached(a, "db", 7), attached(b, "db", 7, incoming=True)
    steer_until(OFFERED, source, request=1, to=b.name)
    held_s = hold_up(a)
    steer_until(COMPLETED, destination, WANT_VM)
    steps = assert_blames("manager", a, b, held_s)
    assert {"pause_command", "resume_command"} <= steps.keys()
    assert not any(step.startswith("vmm_") for step in steps)


@pytest.mark.heavy
def test_a_qemu_that_does_not_run(rig, a, b, qemu):
    vm, arriving = Counting(rig, a, qemu), Counting(rig, b, qemu, incoming=True)
    vm.await_counting()
    a.migrate("db1", b, ENDLESS)
    a.wait("db1", lambda migration: migration.passes > 1)
    with stopped_until_commanded(arriving.process, b):
        a.switch_over("db1")
    time.sleep(2 * DELAY_S)
    arriving.process.signal(signal.SIGCONT)
    steps = assert_blames("load_queued", a, b, 2 * DELAY_S)
    assert {"vmm_prepare", "vmm_pause", "vmm_save", "vmm_load", "vmm_resume"} <= steps.keys()
    assert {"source_disk_check", "fence_mark", "destination_disk_check"} <= steps.keys()


@pytest.mark.heavy
def test_a_libvirtd_that_is_slow_to_let_qemu_save(rig):
    cloud = Cloud(rig)
    alpha, beta = cloud.hosts("alpha", "beta")
    move = VirshMove(booted(cloud), alpha, beta, *CRAWL)
    move.await_progress()
    alpha.cut()  # So that precopy cannot end before libvirtd has stopped.
    alpha.virsh("migrate-setmaxdowntime", "db1", A_MINUTE_MS)
    alpha.virsh("migrate-setspeed", "db1", FLAT_OUT)
    alpha.signal_libvirtd(signal.SIGSTOP)
    alpha.mend()
    monitor = alpha.monitor("db1")
    wait_until(lambda: monitor.execute("query-migrate").get("status") == "pre-switchover", "pause")
    time.sleep(4 * DELAY_S)
    alpha.signal_libvirtd(signal.SIGCONT)
    move.succeed()
    # QEMU shows that state a moment before the step begins.
    assert "taking_disks" in assert_blames("source_manager", alpha.agent, beta.agent, 3 * DELAY_S)


@pytest.mark.heavy
def test_a_libvirtd_that_is_slow_to_claim(rig):
    cloud = Cloud(rig)
    alpha, beta = cloud.hosts("alpha", "beta")
    move = held_at_the_offer(booted(cloud), alpha, beta)
    time.sleep(4 * DELAY_S)
    beta.signal_libvirtd(signal.SIGCONT)
    move.succeed()
    assert_blames("manager", alpha.agent, beta.agent, 4 * DELAY_S)


def test_a_log_that_breaks(rig, a, b, relay):
    set_max_blackout(a, "0ms")
    vm = rig.vm(logged(groups=[]))
    leaving, arriving = vm.boot(a), vm.expect(b)
    await_hold(leaving, "collect", lambda: a.migrate(vm.name, relay))
    leaving.ask("miss", offset=0, admit="at_once")
    leaving.release()
    assert_moved(vm, a, b, leaving, arriving)
    assert decisions(a, b)[0] == "log_broke"


def test_a_pause_that_waits_for_half_of_the_link(rig, a, b):
    with Staged(rig, a, b) as staged:
        relay = staged.reach("precopy").relay
        relay.closed_channels = ["urgent"]
        relay.cut()
        relay.hold(nothing)

        def latest():
            return json.loads(a.cli("explain", staged.id, "--json").stdout)["passes"][-1]

        wait_until(lambda: latest()["decision"] == "link_half_down", "the pause to be due")
        # Only what has taken most of precopy is blamed, and a busy machine makes the pass long.
        time.sleep(2 * DELAY_S + latest()["total_ms"] / 1000)
        staged.assert_moves()
        for told in explanations(a, b):
            assert "link_half_down" in [verdict["cause"] for verdict in told["verdicts"]]
            assert "half of the link down" in told["passes"][-1]["text"]


def test_passes_that_a_throttle_prolongs_until_an_order(rig, a, b):
    move = held(rig, a, b)
    enough = a.status(move.name).passes + 2
    a.wait(move.name, lambda migration: migration.passes >= enough)
    a.switch_over(move.name)
    move.assert_moved()
    assert decisions(a, b)[-2:] == ["throttled", "ordered"]


@pytest.mark.heavy
def test_a_guest_that_outruns_the_link(rig, a, b):
    move = Move(rig, a, b)
    move.start(cap=None)
    move.assert_moved()
    assert decisions(a, b)[-1] in ("stopped_shrinking", "lap_over")


def test_thousands_of_passes_still_reach_the_destination(rig, a, b):
    move(rig.vm(spec("1MiB", "4KiB")), a, b, precopy_passes=2000)
    for told in explanations(a, b):
        runs = [(run["count"], run["decision"]) for run in told["passes"]]
        assert runs == [(1999, "more_ordered"), (1, "fixed_count")]
