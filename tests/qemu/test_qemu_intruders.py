"""No other monitor's migration or snapshot gets in while QEMU saves or loads a VM for a move."""

import contextlib
import os
import threading

import pytest
from rig import RigError, wait_until
from support.counting import Counting
from support.qemu.intruders import Stops, setting
from support.relay import Relay
from support.wire import Stage

pytestmark = pytest.mark.heavy

SPOT = 8 << 20
NOWHERE = {"uri": "exec:cat >/dev/null"}
JOB = {"job-id": "job", "tag": "one", "vmstate": "disk", "devices": ["disk"]}
INTRUDERS = {
    "migrate": ("migrate", NOWHERE),
    "snapshot-save": ("snapshot-save", JOB),
    "snapshot-load": ("snapshot-load", JOB),
    "x-pageferry-migrate": ("x-pageferry-migrate", NOWHERE | {"key": "a guess"}),
    **{
        f"human {line.split()[0]}": ("human-monitor-command", {"command-line": line})
        for line in ("savevm one", "loadvm one", "migrate -d exec:true")
    },
}


def assert_refuses(vm, *intruders):
    for intruder in intruders or INTRUDERS:
        try:
            answer = str(vm.monitor.execute(*INTRUDERS[intruder]))
        except RigError as error:
            answer = str(error)
        assert "pageferry is moving" in answer or "only pageferry may" in answer, intruder


@pytest.fixture
def stops(rig, a, b, monkeypatch):
    return Stops(rig, monkeypatch)


@pytest.fixture
def vm(rig, a, qemu, disk, stops):
    """It has a snapshot, which differs from its memory."""
    vm = Counting(rig, a, qemu, disk[0], disk[1] + ",node-name=disk")
    vm.await_counting()
    os.pwrite(vm.memory.fileno(), b"saved", SPOT)
    assert vm.human("savevm one") == ""
    os.pwrite(vm.memory.fileno(), b"later", SPOT)
    stops.arm()
    return vm


def await_clean_up(vm):
    """Until then QEMU accepts a `savevm`, and dies of it, with or without pageferry."""
    migration = {"type": "migration"}
    wait_until(lambda: migration not in vm.monitor.execute("query-yank"), "QEMU to clean up")


def assert_loads_the_snapshot(vm):
    assert vm.read(SPOT, 5) == b"later"
    vm.await_counting()
    # After a migration has failed, QEMU 10 loads no snapshot until it has taken one.
    wait_until(lambda: vm.human("savevm two") == "", "QEMU to take snapshots again")
    assert vm.human("loadvm one") == ""
    assert vm.read(SPOT, 5) == b"saved"


@pytest.mark.parametrize("intruder", INTRUDERS)
def test_no_moment_of_a_switchover_lets_in(rig, a, b, qemu, disk, stops, vm, intruder):
    arriving = Counting(rig, b, qemu, *disk, incoming=True)
    assert_refuses(arriving, intruder)
    statuses = []
    with contextlib.closing(Relay(a, b)) as relay:
        # The move does not wait for the last stop, and its end takes the source's QEMU away.
        relay.let_hear(source=Stage.COPYING, destination=Stage.PAUSED)
        a.migrate("db1", relay)
        for status in stops.of(vm):
            statuses.append(status)
            assert_refuses(vm, intruder)
        assert "active" in statuses and statuses[-1] == "completed"
        relay.release()
        assert a.wait("db1").outcome == b.wait("db1").outcome == "completed"
    assert vm.process.wait() == 0
    assert_loads_the_snapshot(arriving)


def test_nor_does_a_save_that_has_failed_and_is_not_yet_cleaned_up(
    rig, a, b, qemu, disk, stops, vm
):
    Counting(rig, b, qemu, *disk, incoming=True)
    a.migrate("db1", b)
    for status in stops.of(vm):
        if status == "active":
            vm.monitor.execute("migrate_cancel")
        assert_refuses(vm)
    assert a.wait("db1").outcome == "failed"
    assert_loads_the_snapshot(vm)


def test_a_vm_stays_until_qemu_has_cleaned_up_after_a_migration_of_its_own(
    rig, a, b, qemu, disk, stops, vm
):
    Counting(rig, b, qemu, *disk, incoming=True)
    vm.monitor.execute("migrate", {"uri": "exec:true"})
    for status in stops.of(vm):
        if status == "failed":
            a.migrate("db1", b)
            assert a.wait("db1").outcome == "failed"
    assert "QEMU is busy with a migration" in vm.log.read_text()
    await_clean_up(vm)
    assert_loads_the_snapshot(vm)


def test_a_source_outlives_multifd_that_is_turned_on_just_after_its_save(
    rig, a, b, qemu, disk, stops, vm
):
    Counting(rig, b, qemu, *disk, incoming=True)
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.COPYING, destination=Stage.PAUSED)
        a.migrate("db1", relay, precopy_passes=0)
        for status in stops.of(vm):
            if status == "completed":
                wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the VM to be loaded")
                with contextlib.suppress(RigError):
                    vm.monitor.execute("migrate-set-capabilities", setting("multifd", True))
        await_clean_up(vm)
        a.cancel("db1")
    vm.await_counting()


def test_a_vm_arrives_though_another_monitor_has_turned_the_events_off(rig, a, b, qemu):
    Counting(rig, a, qemu).await_counting()
    arriving = Counting(rig, b, qemu, incoming=True)
    arriving.monitor.execute("migrate-set-capabilities", setting("events", False))
    a.migrate("db1", b)
    assert a.wait("db1").outcome == "completed"
    arriving.await_counting()


MEDDLING = [("events", False), ("pause-before-switchover", True), ("x-colo", True)]


@pytest.mark.parametrize("meddling", MEDDLING)
def test_a_switchover_ends_though_another_monitor_keeps_setting(rig, a, b, qemu, meddling):
    leaving = Counting(rig, a, qemu)
    leaving.await_counting()
    arriving = Counting(rig, b, qemu, incoming=True)
    ended = threading.Event()

    def meddle():
        while not ended.is_set():
            with contextlib.suppress(RigError, OSError):
                leaving.monitor.execute("migrate-set-capabilities", setting(*meddling))

    meddler = threading.Thread(target=meddle)
    meddler.start()
    try:
        a.migrate("db1", b)
        move = a.wait("db1")
    finally:
        ended.set()
        meddler.join()
    assert move.outcome == "completed" or "another monitor has changed" in leaving.log.read_text()
    (arriving if move.outcome == "completed" else leaving).await_counting()
