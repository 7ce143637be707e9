"""QEMU's dirty log: it is right where it is used, and is not used where it might be wrong."""

import contextlib
import ctypes
import os
import random
import re
import shutil
import signal
import time
import zlib
from pathlib import Path

import pytest
import support.qemu.log
from database import Database, Shape
from qemu import Client, Guest, Shuttle, Site
from qemu.versions import QEMU
from rig import RigError, wait_until
from rig.units import SMALL_PAGE, MiB
from support.counting import KVM, Counting
from support.qemu.log import NEW, OLD, SPOT, Move, set_msr, write_as_a_device, write_unlogged
from support.qemu.virtqueue import set_up_queue
from support.relay import Relay, final_memory
from support.wire import Stage

accelerator = support.qemu.log.accelerator

pytestmark = pytest.mark.heavy

KVM_RING = "-accel kvm,dirty-ring-size=4096 -cpu host".split()


def test_the_log_has_what_vcpus_and_devices_write_and_nothing_else(rig, a, b, qemu, accelerator):
    """The write that is planted here is the one that the tests below plant."""
    move = Move(rig, a, b, qemu, *accelerator, verify=True)
    write_unlogged(move.vm, NEW)
    for block in range(300, 4096, 97):
        move.vm.qtest("writeq", block * SMALL_PAGE, block)
    migration = move.finish()
    assert (migration.tracking, migration.missed_blocks) == ("log", 1)


class OwnMigration:
    """QEMU's own. From start() until finish() it stands still, having sent what is at SPOT."""

    FILLING = b"filling!" * (4 * MiB // 8)

    def __init__(self, rig, host, program, *options):
        self._folder = rig.directory
        self._start_copy = lambda *more: Counting(rig, host, program, *options, *more, alone=True)
        os.mkfifo(self._folder / "stream")

    def start(self, vm):
        self._vm = vm
        write_unlogged(vm, self.FILLING, SPOT + MiB)
        vm.monitor.execute("migrate-set-parameters", {"downtime-limit": 0})
        vm.monitor.execute("migrate", {"uri": f"exec:cat >{self._folder}/stream"})
        self._stream = open(self._folder / "stream", "rb")
        self._sent = self._stream.read(MiB)
        assert self.FILLING[:SMALL_PAGE] in self._sent

    def finish(self):
        """Loads QEMU's copy into a second QEMU, which must then have the same memory."""
        self._vm.monitor.execute("migrate-set-parameters", {"downtime-limit": 60_000})
        with self._stream:
            (self._folder / "copy").write_bytes(self._sent + self._stream.read())
        assert self._vm.monitor.execute("query-migrate")["status"] == "completed"
        copy = self._start_copy("-S", "-incoming", f"exec:cat {self._folder}/copy")
        wait_until(lambda: copy.status() == "paused", "QEMU to load its copy")
        assert copy.read(SPOT, 3) == self._vm.read(SPOT, 3)
        assert zlib.crc32(copy.read(0, 16 * MiB)) == zlib.crc32(self._vm.read(0, 16 * MiB))


@pytest.mark.parametrize("order, outcome", [("cancel", "cancelled"), ("switch_over", "failed")])
def test_a_vm_stays_while_qemu_is_migrating_it_and_qemus_copy_is_right(
    rig, a, b, qemu, accelerator, order, outcome
):
    own, found = OwnMigration(rig, b, qemu, *accelerator), {}

    def before(vm):
        own.start(vm)
        write_as_a_device(vm, NEW)
        found.update(vm.settings())

    move = Move(rig, a, b, qemu, *accelerator, before=before)
    getattr(a, order)("db1")
    assert a.wait("db1").outcome == outcome
    assert move.vm.monitor.execute("query-migrate")["status"] == "active"
    assert move.vm.settings() == found
    own.finish()
    assert move.vm.log.read_text().count("cannot be used: QEMU is busy with a migration") == 1


def cancel(move, a):
    a.cancel("db1")
    a.wait("db1")


def kill_the_agent(move, a):
    a.kill()
    wait_until(lambda: not move.vm.settings()["blockers"], "QEMU to see that its agent has gone")


@pytest.mark.parametrize("end", [cancel, kill_the_agent])
def test_qemus_own_migration_is_refused_while_the_log_is_on_and_its_copy_is_right(
    rig, a, b, qemu, accelerator, end
):
    own, move = OwnMigration(rig, b, qemu, *accelerator), Move(rig, a, b, qemu, *accelerator)
    a.pause()  # The log is to be read just after the write.
    refusal = ""
    try:
        own.start(move.vm)
    except RigError as error:
        refusal = str(error)
    write_as_a_device(move.vm, NEW)
    a.resume()
    move.await_passes()
    assert not refusal or move.tracking() == "log"
    end(move, a)
    if refusal:
        own.start(move.vm)
        write_as_a_device(move.vm, OLD)
    own.finish()
    assert "pageferry is moving this VM" in refusal


def test_a_snapshot_is_refused_while_the_log_is_on_and_is_right_at_once_afterwards(
    rig, a, b, qemu, accelerator, disk
):
    move = Move(rig, a, b, qemu, *accelerator, *disk)
    assert "pageferry is moving this VM" in move.vm.human("savevm one")
    write_as_a_device(move.vm, NEW)
    move.await_passes()
    assert move.tracking() == "log"
    cancel(move, a)
    assert move.vm.human("savevm one") == ""
    write_as_a_device(move.vm, OLD)
    assert move.vm.human("loadvm one") == ""
    assert move.vm.read(SPOT, 3) == NEW


def test_an_ending_is_told_only_once_qemu_has_had_its_time_to_turn_the_log_off(rig, a, b):
    move = Move(rig, a, b, QEMU)
    move.vm.process.signal(signal.SIGSTOP)
    began = time.monotonic()
    cancel(move, a)
    assert time.monotonic() - began >= 2
    move.vm.process.signal(signal.SIGCONT)
    wait_until(lambda: not move.vm.settings()["blockers"], "QEMU to turn the log off")


def test_other_users_of_qemus_log_cannot_turn_ours_off(rig, a, b, qemu, kvm):
    """These are all the commands that end in memory_global_dirty_log_stop() while it is on."""
    move = Move(rig, a, b, qemu, *KVM, verify=True)
    ask = move.vm.monitor.execute
    with pytest.raises(RigError, match="dirty-ring-size"):
        ask("set-vcpu-dirty-limit", {"dirty-rate": 1000})
    ask("cancel-vcpu-dirty-limit")
    ask("calc-dirty-rate", {"calc-time": 1, "mode": "dirty-bitmap"})
    wait_until(lambda: ask("query-dirty-rate")["status"] == "measured", "QEMU's measurement")
    move.await_passes()
    write_as_a_device(move.vm, NEW)
    migration = move.finish()
    assert (migration.tracking, migration.missed_blocks) == ("log", 0)


def reset(vm):
    vm.monitor.execute("system_reset")


def load_a_snapshot(vm):
    assert vm.human("loadvm one") == ""


def adapters_key(vm):
    process = Path(f"/proc/{vm.process.pid}")
    heaps = re.findall(r"^(\w+)-(\w+) rw-p 0+ 00:00 ", (process / "maps").read_text(), re.M)
    with open(process / "mem", "rb", 0) as memory:
        for start, end in ((int(start, 16), int(end, 16)) for start, end in heaps):
            with contextlib.suppress(OSError):  # It may have been unmapped since.
                heap = os.pread(memory.fileno(), end - start, start)
                if key := re.search(rb"pageferry-key-[0-9a-f]{16}", heap):
                    return key[0].decode()


def migrate_past_the_blocker(vm):
    """It takes the adapter's own command, and the key to it from QEMU's memory."""
    arguments = {"uri": "exec:cat >/dev/null", "key": adapters_key(vm)}
    vm.monitor.execute("x-pageferry-migrate", arguments)
    wait_until(lambda: vm.status() == "postmigrate", "QEMU's own migration")
    vm.monitor.execute("cont")


def remap_low_memory(vm):
    """The chipset's PAM register puts RAM in place of the option ROMs, and takes it away again."""
    vm.qtest("outl", 0xCF8, 0x80000058)
    vm.qtest("outb", 0xCFE, 0x33)
    vm.qtest("outb", 0xCFE, 0)


def write_through_the_file(vm):
    os.pwrite(vm.memory.fileno(), b"file", SPOT + SMALL_PAGE)


RESET = "the VM was reset, or a snapshot was loaded"
DISTURBANCES = [
    (reset, RESET),
    (load_a_snapshot, RESET),
    (migrate_past_the_blocker, "another migration or a snapshot"),
    (remap_low_memory, "a memory slot has changed"),
    (write_through_the_file, "memory was written or discarded through its file"),
]


def take_a_snapshot(vm):
    assert vm.human("savevm one") == ""
    vm.qtest("writeb", SPOT, 0)  # So that loading the snapshot is itself a missed write.


@pytest.mark.parametrize("disturb, reason", DISTURBANCES)
def test_a_missed_write_arrives_after(rig, a, b, qemu, accelerator, disk, disturb, reason):
    move = Move(rig, a, b, qemu, *accelerator, *disk, before=take_a_snapshot)
    assert move.tracking() == "log"
    write_unlogged(move.vm, NEW)
    disturb(move.vm)
    move.finish()
    assert move.failures(reason)


@pytest.mark.parametrize("disturb, reason", DISTURBANCES)
def test_the_log_starts_again_and_is_right_after(
    rig, a, b, qemu, accelerator, disk, disturb, reason
):
    """Of the writes that no log sees, those before a start arrive, and the one after is missed."""
    move = Move(rig, a, b, qemu, *accelerator, *disk, before=take_a_snapshot, verify=True)
    for block in (100, 200):
        write_unlogged(move.vm, NEW, block * SMALL_PAGE + MiB)
        move.restart_the_log(disturb, reason)
    assert "pageferry is moving this VM" in move.vm.human("savevm two")
    move.vm.await_counting()
    write_unlogged(move.vm, b"missed")
    for block in range(300, 4096, 97):
        move.vm.qtest("writeq", block * SMALL_PAGE, block)
    migration = move.finish()
    assert (migration.tracking, migration.missed_blocks) == ("log", 1)


def test_a_guest_that_is_reset_in_precopy_moves_by_the_log(rig, a, b, qemu, accelerator):
    move = Move(rig, a, b, qemu, *accelerator)
    write_unlogged(move.vm, NEW)
    move.restart_the_log(reset, RESET)
    move.vm.qtest("writeq", SPOT + MiB, 1)
    assert move.finish().tracking == "log"


def try_a_snapshot(vm):
    assert (answer := vm.human("savevm one")) == "" or "pageferry is moving this VM" in answer


def try_a_migration(vm):
    try:
        vm.monitor.execute("migrate", {"uri": "exec:cat >/dev/null"})
    except RigError as error:
        assert "pageferry is moving this VM" in str(error)
    else:
        wait_until(lambda: vm.status() == "postmigrate", "QEMU's own migration")
        vm.monitor.execute("cont")


def test_all_writes_arrive_whatever_qemu_is_told_in_precopy(
    rig, a, b, qemu, accelerator, disk, seed
):
    dice = random.Random(seed)
    orders = [reset, load_a_snapshot, remap_low_memory, try_a_snapshot, try_a_migration]
    move = Move(rig, a, b, qemu, *accelerator, *disk, before=take_a_snapshot)
    for order in dice.choices(orders, k=8):
        order(move.vm)
        until = time.monotonic() + dice.uniform(0, 0.4)
        while time.monotonic() < until:
            move.vm.qtest("writeq", dice.randrange(MiB, 16 * MiB, 8), dice.getrandbits(64))
    move.finish()


def test_a_missed_write_arrives_with_kvms_dirty_ring_and_a_dirty_limit(rig, a, b, qemu, kvm):
    move = Move(rig, a, b, qemu, *KVM_RING)
    assert move.tracking() == "comparing"
    move.vm.monitor.execute("set-vcpu-dirty-limit", {"dirty-rate": 1000})
    write_unlogged(move.vm, NEW)
    move.vm.monitor.execute("cancel-vcpu-dirty-limit")
    move.finish_by_comparing("KVM's dirty ring")


def test_a_hole_that_is_punched_in_the_file_arrives(rig, a, b, qemu):
    move = Move(rig, a, b, qemu, backend="file,mem-path=/dev/shm")
    assert move.tracking() == "log"
    punch_hole, long = 3, ctypes.c_int64
    ctypes.CDLL(None).fallocate(move.vm.memory.fileno(), punch_hole, long(SPOT), long(SMALL_PAGE))
    assert move.vm.read(SPOT, 3) == bytes(3)
    move.finish()
    assert move.failures("memory was written or discarded through its file")


class Balloon:
    """A legacy virtio balloon, plugged into slot 5 and driven as a guest would."""

    PORTS, RING, PAGE_LIST = 0xC000, 4 * MiB, 5 * MiB

    def __init__(self, vm):
        self._vm, self._given = vm, 0
        vm.monitor.execute("device_add", {"driver": "virtio-balloon-pci", "id": "it", "addr": "5"})
        for register, value in ((0x10, self.PORTS), (0x04, 5)):
            vm.qtest("outl", 0xCF8, 0x80002800 + register)
            vm.qtest("outl", 0xCFC, value)
        self._queue = set_up_queue(vm, self.PORTS, self.RING)
        vm.qtest("outb", self.PORTS + 18, 7)
        vm.qtest("writel", self.PAGE_LIST, SPOT // SMALL_PAGE)
        vm.qtest("writeq", self.RING, self.PAGE_LIST)
        vm.qtest("writeq", self.RING + 8, 4)

    def discards_the_spot(self):
        vm, offered, taken = self._vm, self._queue.available, self._queue.used
        self._given += 1
        vm.qtest("writew", offered, self._given)
        vm.qtest("outw", self.PORTS + 16, 0)
        wait_until(lambda: vm.qtest("readw", taken) == self._given, "the balloon to take the page")
        return vm.read(SPOT, 3) == bytes(3)

    def eject(self):
        self._vm.qtest("outl", 0xAE10, 0)
        self._vm.qtest("outl", 0xAE08, 1 << 5)


def test_a_balloon_that_comes_and_goes_in_precopy_discards_nothing(rig, a, b, qemu):
    move = Move(rig, a, b, qemu)
    balloon = Balloon(move.vm)
    assert not balloon.discards_the_spot()
    balloon.eject()
    assert move.finish().tracking == "log"


def test_a_balloon_works_again_after_a_cancel(rig, a, b, qemu):
    move = Move(rig, a, b, qemu)
    a.cancel("db1")
    wait_until(Balloon(move.vm).discards_the_spot, "the balloon to work")


def test_a_log_that_has_started_again_leaves_nothing_behind(rig, a, b, qemu):
    move = Move(rig, a, b, qemu)
    move.restart_the_log(reset, RESET)
    cancel(move, a)
    assert Balloon(move.vm).discards_the_spot() and not move.vm.settings()["blockers"]


def test_a_qemu_that_lacks_a_symbol_moves_without_its_log(rig, a, b):
    original, name = Path(shutil.which("qemu-system-x86_64")), b"\0precopy_add_notifier\0"
    (rig.directory / "bin").mkdir()
    (rig.directory / "lib").symlink_to(original.parent.parent / "lib")  # It has QEMU's modules.
    program = rig.directory / "bin" / original.name
    program.write_bytes(original.read_bytes().replace(name, name.upper()))
    program.chmod(0o755)
    move = Move(rig, a, b, program, "-L", original.parent.parent / "share/qemu")
    write_unlogged(move.vm, NEW)
    move.finish_by_comparing("this QEMU does not export precopy_add_notifier")


def test_an_agent_can_die_while_a_cont_is_held(rig, a, b, qemu, accelerator):
    """The log is then told to stop, while the `cont` has QEMU's big lock."""
    leaving = Counting(rig, a, qemu, *accelerator)
    Counting(rig, b, qemu, *accelerator, incoming=True)
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.COPYING, destination=Stage.PAUSED)
        a.migrate("db1", relay, precopy_passes=1)
        wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the VM to be loaded")
        assert a.status("db1").tracking == "log"
        leaving.await_end_of_save()
        leaving.monitor.send("cont")
        wait_until(lambda: "waits until" in leaving.log.read_text(), "QEMU to take the command")
        a.kill()
        a.start()
        wait_until(a.migrations, "the agent to find its migration")
        a.cancel("db1")
    leaving.await_counting()
    leaving.monitor.answer("cont")
    assert a.wait("db1").outcome == "cancelled" and not leaving.settings()["blockers"]


def move_by_the_log(shuttle, verify):
    shuttle.begin(passes=3, verify=verify)
    migration = shuttle.finish()
    assert migration.tracking == "log"
    assert not verify or migration.missed_blocks == 0


def test_the_log_misses_nothing_of_a_linux_that_reads_its_disk_directly(rig, qemu):
    site = Site(rig, qemu=qemu)
    guest = Guest(site, [("192MiB", "4KiB")], load_mib=16, disk_mib=32)
    shuttle = Shuttle(site, guest, gbit=5)
    guest.boot(shuttle.source)
    with Client(site) as client:
        for verify in (True, False, True):
            before = guest.audit()
            move_by_the_log(shuttle, verify)
            client.await_writes(10)
            assert guest.audit()["disk_reads"] > before["disk_reads"]


def test_the_log_misses_nothing_of_a_database_on_kvm(rig, qemu, kvm):
    site = Site(rig, linux=False, qemu=qemu)
    guest = Database(site, Shape(memory=128 * MiB, page_bytes=SMALL_PAGE, data=48 * MiB, vcpus=2))
    shuttle = Shuttle(site, guest, gbit=5)
    guest.boot(shuttle.source)
    for verify in (True, False, True):
        guest.run()
        move_by_the_log(shuttle, verify)
        guest.follow(shuttle.source.vms()[guest.name].pid)
        guest.check()


def test_kvms_clock_pages_are_fetched_at_once(rig, a, b, qemu, kvm):
    """KVM touches them one after the other, so while none arrives it asks for only the first."""
    wall, system = 5 << 20, 9 << 20
    options = dict(first=set_msr(0x4B564D00, wall) + set_msr(0x4B564D01, system | 1))
    leaving = Counting(rig, a, qemu, *KVM, **options)
    arriving = Counting(rig, b, qemu, *KVM, incoming=True, **options)
    leaving.await_counting()
    with contextlib.closing(Relay(a, b)) as relay:
        relay.hold(final_memory)
        a.migrate("db1", relay, precopy_passes=0)
        wait_until(lambda: relay.requested() >= {wall >> 12, system >> 12}, "both", timeout=30)
        relay.release()
        assert a.wait("db1").outcome == "completed"
    arriving.await_counting()
