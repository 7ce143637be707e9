"""A write that tracking misses is sent all the same where it can be foreseen, and told if not."""

import contextlib
import http.client
import json
import mmap
import os
import signal
import time

import pytest
from fake_vmm import FakeVmm, memfd
from qemu.versions import QEMU
from rig import wait_until
from rig.units import GiB, MiB
from support import ENDLESS, QUERIES, is_stopped, need_hugetlb, spec
from support.counting import Counting
from support.relay import Relay
from support.reporting.explain import debrief_of
from support.wire import Stage

# No vCPU writes here.
QUIET = 12 * MiB


def logged(page_size):
    groups = [{**QUERIES, "range": [0, 0.5]}]
    return spec("16MiB", page_size, groups=groups, dirty_log=True, log_starts_empty=True)


def make_passes(host, move):
    goal = host.status(move).passes + 3
    return host.wait(move, lambda now: now.passes >= goal)


def metrics_of(host):
    connection = http.client.HTTPConnection(host.endpoint.address, 7422)
    connection.request("GET", "/metrics")
    return connection.getresponse().read().decode().splitlines()


@pytest.mark.parametrize("page_size, missed", [("4KiB", 0), ("4KiB", 1), ("2MiB", 2)])
def test_the_audit_tells_whether_the_vm_has_stale_memory(rig, b, page_size, missed):
    a = rig.host("a", start=False)
    a.config["metrics.listen"] = a.endpoint.address
    a.start()
    wait_until(lambda: '"ready"' in a.log.read_text(), "the agent to be ready")
    vm = rig.vm(logged(page_size))
    if page_size != "4KiB":
        need_hugetlb(vm)
    leaving, _ = vm.boot(a), vm.expect(b)
    move = a.migrate(vm.name, b, precopy_passes=1000 * ENDLESS).id
    a.wait(move, lambda now: now.tracking == "log")
    make_passes(a, move)
    for index in range(missed):
        leaving.ask("miss", offset=QUIET + index * MiB, admit="never")
    a.switch_over(move)

    watch = a.cli("status", "--watch", move)
    assert (watch.returncode, "STALE MEMORY" in watch.stdout) == (18 if missed else 0, missed > 0)
    verdict = "stale" if missed else "clean"
    counted = f'pageferry_audits_total{{result="{verdict}"}} 1'
    wait_until(lambda: counted in metrics_of(a), "the audit to be counted")
    assert f"pageferry_missed_blocks_total {missed}" in metrics_of(a)
    a.kill()
    a.start()
    shown = json.loads(a.cli("status", move, "--json").stdout)
    assert (shown["audit"], int(shown["stale_blocks"])) == (f"AUDIT_{verdict.upper()}", missed)


def await_kept_blocks(host):
    wait_until(lambda: "kept the audit's blocks" in host.log.read_text(), "the blocks to be kept")


def deliver_all_but_the_handover(rig, a, b, relay, missed):
    """Returns a move that has sent all memory, and whose destination is held as it loads the VM."""
    vm = rig.vm(logged("4KiB"))
    leaving, arriving = vm.boot(a), vm.expect(b)
    move = a.migrate(vm.name, relay, precopy_passes=1000 * ENDLESS).id
    a.wait(move, lambda now: now.tracking == "log")
    make_passes(a, move)
    if missed:
        leaving.ask("miss", offset=QUIET, admit="never")
    arriving.hold("load")
    a.switch_over(move)
    arriving.wait("held")
    return move, leaving, arriving


@pytest.mark.parametrize("missed, restarts", [(0, 1), (1, 1), (1, 2)])
def test_the_audit_outlives_the_agent_that_paused_the_vm(rig, a, b, missed, restarts):
    move, _, arriving = deliver_all_but_the_handover(rig, a, b, b, missed)
    arriving.hold("resume")
    arriving.release()
    a.wait(move, lambda now: now.phase == "postcopy" and now.remaining_bytes == 0)
    await_kept_blocks(a)
    for _ in range(restarts):
        a.kill()
        a.start()
        a.wait(move, lambda now: now.phase == "postcopy")
    wait_until(lambda: len(arriving.events("held")) == 2, "the VMM to be asked to resume")
    arriving.release()

    watch = a.cli("status", "--watch", move)
    assert watch.returncode == (18 if missed else 0)
    assert a.status(move).audit == ("stale" if missed else "clean")
    assert "all memory is compared" not in a.cli("status", move).stdout


def test_an_attempt_that_was_left_and_taken_over_is_audited(rig):
    a, b = (rig.host(name, {"migration.peer_timeout": "3s"}) for name in "ab")
    with contextlib.closing(Relay(a, b)) as relay:
        move, leaving, arriving = deliver_all_but_the_handover(rig, a, b, relay, missed=1)
        for host in (a, b):
            host.wait(move, lambda now: now.remaining_bytes == 0)
        relay.closed_channels = ["urgent", "bulk"]
        relay.cut()
        leaving.process.signal(signal.SIGSTOP)
        wait_until(lambda: is_stopped(leaving.process), "the VMM to stop")
        a.cancel(move)
        a.wait(move, lambda now: "resume" in now.waiting_for)
        leaving.process.kill()
        arriving.release()
        take_over = ["take-over", move, "--source-is-powered-off"]
        wait_until(lambda: b.cli(*take_over).returncode == 0, "the take-over", every=0.5)
        assert b.wait(move).outcome == "completed"
        relay.release()

        def has_ended():
            a.cli("retry", move, "--not-started-elsewhere")
            return a.status(move).outcome

        wait_until(has_ended, "the source to find the VM", every=0.5)
        assert (a.status(move).outcome, a.status(move).audit) == ("completed", "stale")


@pytest.mark.heavy
def test_the_destination_of_a_large_vm_awaits_its_sources_call_beyond_ten_seconds(rig, a, b):
    """The source calls for the debrief only after its audit. Here a relay holds it up instead."""
    for host in (a, b):
        (file := memfd(b"")).truncate(64 * GiB)
        assert FakeVmm(range(64 * GiB), incoming=host is b, file=file).attach(host)
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.HANDED_OVER, destination=Stage.LOST)
        move = a.migrate("fake", relay, precopy_passes=1).id
        wait_until(b.migrations, "the move to reach b")
        assert b.wait(move).outcome == "completed"
        time.sleep(11)
        assert not a.status(move).outcome
        relay.release()
        assert debrief_of(a, move).heard_facts and debrief_of(b, move).heard_facts


def test_a_destination_still_takes_its_sources_call_once_that_is_overdue(rig, a, b):
    for host in (a, b):
        assert FakeVmm(bytes(MiB), incoming=host is b).attach(host)
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.HANDED_OVER, destination=Stage.LOST)
        move = a.migrate("fake", relay, precopy_passes=1).id
        wait_until(b.migrations, "the move to reach b")
        assert b.wait(move).outcome == "completed"
        meanwhile = debrief_of(b, move)
        relay.release()
        assert debrief_of(a, move).heard_facts and debrief_of(b, move).heard_facts
        assert "may still be auditing" in meanwhile.error and not debrief_of(b, move).error


@pytest.mark.heavy
def test_qemus_log_is_not_believed_while_another_process_can_write_the_memory(rig, a, b):
    leaving, arriving = Counting(rig, a, QEMU), Counting(rig, b, QEMU, incoming=True)
    with mmap.mmap(leaving.memory.fileno(), 0) as memory:
        memory[QUIET] = 1
        move = a.migrate("db1", b, precopy_passes=1000 * ENDLESS).id
        wait_until(lambda: arriving.read(QUIET, 1) == b"\1", "the first copy")
        make_passes(a, move)
        memory[QUIET] = 2
        a.switch_over(move)
        ended = a.wait(move)
    assert (ended.outcome, ended.tracking, ended.audit) == ("completed", "comparing", "clean")
    assert arriving.read(QUIET, 1) == b"\2"
    assert f"process {os.getpid()} has mapped guest memory" in leaving.log.read_text()


@pytest.mark.heavy
def test_qemus_log_is_kept_beside_a_process_that_only_reads_the_memory(rig, a, b):
    leaving, _ = Counting(rig, a, QEMU), Counting(rig, b, QEMU, incoming=True)
    with mmap.mmap(leaving.memory.fileno(), 0, prot=mmap.PROT_READ):
        ended = a.wait(a.migrate("db1", b, precopy_passes=3).id)
    assert (ended.outcome, ended.tracking, ended.audit) == ("completed", "log", "clean")
