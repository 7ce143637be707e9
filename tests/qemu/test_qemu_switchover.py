"""From the move's own stop until the VM is resumed, the guest stands still, and nothing starts it
without its disks."""

import contextlib
import os
import socket
import struct

import pytest
from rig import RigError, wait_until
from rig.units import MiB
from support.counting import Counting
from support.qemu.interrupts import Disk
from support.qemu.intruders import Stops
from support.qemu.run_state import ACPI_PORTS
from support.qemu.settings import held_before_the_handover
from support.qemu.switchover import FLASH_BYTES, PROGRAM_THE_FLASH
from support.relay import Relay
from support.wire import Stage

pytestmark = pytest.mark.heavy


@pytest.fixture
def stops(rig, a, b, monkeypatch):
    (stops := Stops(rig, monkeypatch)).arm()
    return stops


@pytest.fixture
def start(rig, qemu):
    """Starts QEMUs that share a disk, and wait for a debugger."""
    (file := rig.directory / "disk").write_bytes(bytes(MiB))
    options = ["-drive", f"file={file},format=raw,if=none,id=disk"]
    options += ["-device", "virtio-blk-pci,addr=5,drive=disk"]

    def start(host, **flags):
        stub = f"unix:{host.directory}/gdb,server=on,wait=off"
        return Counting(rig, host, qemu, *options, "-gdb", stub, **flags)

    return start


def leave_a_write_in_the_ring(vm):
    """QEMU finds it when it next stops or starts the disk, and aborts if it does not hold that."""
    vm.await_counting()
    disk = Disk(vm, "blk")
    os.pwrite(vm.memory.fileno(), struct.pack("<I", 1), disk.REQUEST)
    os.pwrite(vm.memory.fileno(), struct.pack("<H", 1), disk.RING + 28)
    disk._asked = 1
    vm.qtest("writew", disk.rings.available, 1)
    return disk


def assert_runs_and_writes(vm, disk):
    vm.await_counting()
    disk.vm = vm
    disk.read_a_sector()  # The request is still that write.
    wait_until(disk.is_done, "the write")
    assert vm.read(disk.REQUEST + 2048, 1) == b"\0"


@contextlib.contextmanager
def continued_by_a_debugger(host):
    with socket.socket(socket.AF_UNIX) as debugger:
        debugger.connect(f"{host.directory}/gdb")
        debugger.sendall(b"$c#63")
        yield


def test_no_stop_or_cont_gets_into_the_save(a, b, stops, start):
    leaving, arriving = start(a), start(b, incoming=True)
    disk = leave_a_write_in_the_ring(leaving)
    for _ in stops.of_a_move(leaving, a, b):
        with pytest.raises(RigError, match="pageferry is moving"):
            leaving.monitor.execute("stop")
        if leaving.status() == "paused":
            leaving.monitor.execute("cont")
        assert leaving.status() in ("paused", "finish-migrate")
    assert a.wait("db1").outcome == "completed" and leaving.process.wait() == 0
    assert_runs_and_writes(arriving, disk)


def test_a_cont_in_the_save_of_a_paused_vm_takes_effect_where_it_arrives(a, b, stops, start):
    leaving, arriving = start(a), start(b, incoming=True)
    disk = leave_a_write_in_the_ring(leaving)
    leaving.monitor.execute("stop")
    for status in stops.of_a_move(leaving, a, b):
        if status == "active":
            leaving.monitor.execute("cont")
    assert a.wait("db1").outcome == "completed"
    assert_runs_and_writes(arriving, disk)


def test_a_migrate_cancel_as_qemu_is_about_to_let_go_of_the_disks(a, b, stops, start):
    leaving, _ = start(a), start(b, incoming=True)
    disk = leave_a_write_in_the_ring(leaving)
    for status in stops.of_a_move(leaving, a, b):
        if status == "active":
            leaving.monitor.execute("migrate_cancel")
            assert leaving.status() == "paused"  # Or QEMU would start it, with or without them.
    assert a.wait("db1").outcome == "failed"
    assert_runs_and_writes(leaving, disk)


@pytest.mark.parametrize("side", ["source", "destination"])
def test_a_debuggers_continue_in_the_pause_waits_for_the_disks(a, b, start, side):
    leaving, arriving = start(a), start(b, incoming=True)
    disk = leave_a_write_in_the_ring(leaving)
    host, vm = (a, leaving) if side == "source" else (b, arriving)
    with contextlib.ExitStack() as debugging:
        with held_before_the_handover(a, b):
            debugging.enter_context(continued_by_a_debugger(host))
            wait_until(lambda: "waits until" in vm.log.read_text(), "QEMU to take the command")
            if side == "source":
                a.cancel("db1")
        assert a.wait("db1").outcome == ("cancelled" if side == "source" else "completed")
    assert_runs_and_writes(vm, disk)


@pytest.mark.parametrize("moment", ["active", "completed"])
def test_nor_does_one_overtake_the_thread_that_saves(a, b, stops, start, moment):
    leaving, _ = start(a), start(b, incoming=True)
    disk = leave_a_write_in_the_ring(leaving)
    with contextlib.closing(Relay(a, b)) as relay, contextlib.ExitStack() as debugging:
        relay.let_hear(source=Stage.COPYING, destination=Stage.PAUSED)
        a.migrate("db1", relay, precopy_passes=1)
        steps = stops.of(leaving)
        while next(steps) != moment:
            pass
        leaving.monitor._events.clear()
        debugging.enter_context(continued_by_a_debugger(a))
        leaving.monitor.time_of("RESUME")
        stops.end()
        steps.close()
        a.cli("cancel", "db1")  # Unless the start has failed the move.
        relay.release()
        assert a.wait("db1").outcome in ("failed", "cancelled")
    assert_runs_and_writes(leaving, disk)


def test_a_debugger_cannot_run_a_destination_that_waits(b, start):
    waiting = start(b, incoming=True)
    with continued_by_a_debugger(b):
        with pytest.raises((RigError, OSError)):
            waiting.monitor.time_of("RESUME")
            waiting.status()
    assert waiting.process.wait() == 1 and "still loading" in waiting.log.read_text()


def test_a_destination_refuses_a_stop_from_its_first_answer(rig, b, qemu):
    """The commands are there before QEMU is."""
    pipe = rig.directory / "tool"
    for end in ("in", "out"):
        os.mkfifo(f"{pipe}.{end}")
    with open(f"{pipe}.in", "r+b", 0) as commands, open(f"{pipe}.out", "r+b", 0) as answers:
        commands.write(b'{"execute":"qmp_capabilities"}{"execute":"stop","id":"early"}')
        Counting(rig, b, qemu, "-qmp", f"pipe:{pipe}", incoming=True)
        assert b"pageferry is moving" in next(line for line in answers if b"early" in line)


@pytest.mark.parametrize("moment", ["before the stop", "as it is stopped"])
def test_a_guest_that_goes_to_sleep_stays_and_can_be_woken(a, b, stops, start, moment):
    """QEMU may come to a vCPU's last request only once the VM stands still."""
    leaving, _ = start(a), start(b, incoming=True)
    leaving.await_counting()
    for register, value in ((0x40, ACPI_PORTS | 1), (0x80, 1)):
        leaving.qtest("outl", 0xCF8, 0x80000B00 | register)
        leaving.qtest("outl", 0xCFC, value)

    def sleep():
        leaving.qtest("outw", ACPI_PORTS + 4, 0x2400)

    if moment == "before the stop":
        sleep()
        a.migrate("db1", b)
    else:
        a.migrate("db1", b)
        with contextlib.closing(stops.of(leaving)) as steps:
            next(steps)
            leaving.monitor._events.clear()
            sleep()
            leaving.monitor.time_of("RESUME")  # A vCPU's would be done before the migration.
            stops.end()
    assert a.wait("db1").outcome == "failed" and leaving.status() == "suspended"
    leaving.monitor.execute("system_wakeup")
    leaving.await_counting()


@pytest.mark.parametrize("end", ["shutdown", "guest-panicked"])
def test_a_guest_that_ends_as_it_is_stopped_is_not_run_again(rig, a, b, qemu, stops, end):
    options = "-device", "pvpanic", "-action", "panic=pause,shutdown=pause"
    leaving = Counting(rig, a, qemu, *options)
    arriving = Counting(rig, b, qemu, *options, incoming=True)
    leaving.await_counting()
    for register, value in ((0x40, ACPI_PORTS | 1), (0x80, 1)):
        leaving.qtest("outl", 0xCF8, 0x80000B00 | register)
        leaving.qtest("outl", 0xCFC, value)
    a.migrate("db1", b)
    with contextlib.closing(stops.of(leaving)) as steps:
        next(steps)
        last = ("outw", ACPI_PORTS + 4, 0x2000) if end == "shutdown" else ("outb", 0x505, 1)
        leaving.qtest(*last)
        leaving.monitor.time_of(end.upper().replace("-", "_"))
        stops.end()
    assert a.wait("db1").outcome == "failed" and leaving.status() == end
    arriving.process.kill()
    wait_until(lambda: not b.vms(), "that QEMU to go")
    leaving.monitor.execute("system_reset")
    wait_until(lambda: leaving.status() != end, "the reset")
    leaving.monitor.execute("cont")
    arriving = Counting(rig, b, qemu, *options, incoming=True)
    assert a.wait(a.migrate("db1", b).id).outcome == "completed"
    arriving.await_counting()


def test_all_that_a_guest_has_written_to_its_flash_arrives(rig, a, b, qemu, stops):
    (variables := rig.directory / "variables").write_bytes(b"\xff" * FLASH_BYTES)

    def start(host, **flags):
        code = f"if=pflash,format=raw,readonly=on,file={host.directory}/firmware"
        flash = "-drive", code, "-drive", f"if=pflash,format=raw,file={variables}"
        return Counting(rig, host, qemu, "-M", "q35", *flash, first=PROGRAM_THE_FLASH, **flags)

    leaving, arriving = start(a), start(b, incoming=True)
    leaving.await_counting()
    for _ in stops.of_a_move(leaving, a, b):
        if leaving.status() == "running":  # QEMU has copied the flash by now.
            leaving.await_counting()
    assert a.wait("db1").outcome == b.wait("db1").outcome == "completed"
    arriving.await_counting()
    arriving.monitor.execute("stop")
    confirmed = int.from_bytes(arriving.count(), "little")
    assert variables.read_bytes()[:confirmed].count(0x5A) == confirmed


def test_a_vm_whose_guest_has_its_failover_card_stays_and_is_told_why(rig, a, b, qemu):
    card = "mac=52:54:00:00:00:01,romfile="
    options = (
        "-M q35 -device pcie-root-port,id=slot1,chassis=1"
        f" -device virtio-net-pci,id=standby,addr=5,failover=on,{card}"
        f" -device e1000e,id=primary,bus=slot1,failover_pair_id=standby,{card}"
    ).split()
    vm, registers = Counting(rig, a, qemu, *options), 0xE000_0000
    vm.await_counting()
    for register, value in (0x20, registers), (0x24, 0), (0x04, 6):
        vm.qtest("outl", 0xCF8, 0x80002800 + register)
        vm.qtest("outl", 0xCFC, value)
    # The driver takes the feature STANDBY, on which QEMU plugs the other card in.
    for size, at, value in ("b", 20, 3), ("l", 8, 1), ("l", 12, 1 | 1 << 30), ("b", 20, 11):
        vm.qtest(f"write{size}", registers + at, value)
    Counting(rig, b, qemu, *options, incoming=True)
    a.migrate("db1", b)
    assert a.wait("db1").outcome == "failed"
    assert "the failover card primary" in vm.log.read_text()
    vm.await_counting()
