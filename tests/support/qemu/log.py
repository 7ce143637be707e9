"""What test_qemu_log.py shares with other tests."""

import mmap
import struct
import zlib

import pytest
from rig import wait_until
from rig.units import SMALL_PAGE, MiB
from support.counting import KVM, Counting

SPOT, OLD, NEW = 8 * MiB, b"old", b"new"


@pytest.fixture(params=["tcg", "kvm"])
def accelerator(request):
    if request.param == "tcg":
        return []
    request.getfixturevalue("kvm")
    return KVM


def write_unlogged(vm, data, address=SPOT):
    """Neither QEMU nor KVM can know of a write through another process's mapping."""
    with mmap.mmap(vm.memory.fileno(), 0) as memory:
        memory[address : address + len(data)] = data


def write_as_a_device(vm, data):
    vm.qtest("writel", SPOT, int.from_bytes(data, "little"))


class Move:
    """A move whose precopy lasts until finish(). Once it is made, it has sent what is at SPOT."""

    def __init__(self, rig, a, b, program, *options, verify=False, before=None, **flags):
        self._a, self._b = a, b
        self.vm = Counting(rig, a, program, *options, **flags)
        self._arriving = Counting(rig, b, program, *options, incoming=True, **flags)
        self.vm.await_counting()
        write_unlogged(self.vm, OLD)
        if before:
            before(self.vm)
        a.migrate("db1", b, precopy_passes=1_000_000_000, verify=verify)
        self.await_passes()
        wait_until(lambda: self._arriving.read(SPOT, 3) == self.vm.read(SPOT, 3), "the first copy")

    def await_passes(self):
        goal = self._a.status("db1").passes + 2
        self._a.wait("db1", lambda migration: migration.passes >= goal)

    def tracking(self):
        return self._a.status("db1").tracking

    def finish(self):
        """Returns the migration, once all memory but the counter is the same on both hosts."""
        self._a.switch_over("db1")
        migration = self._a.wait("db1")
        assert migration.outcome == self._b.wait("db1").outcome == "completed"
        left, arrived = (vm.read(2 * SMALL_PAGE, 16 * MiB) for vm in (self.vm, self._arriving))
        assert zlib.crc32(left) == zlib.crc32(arrived)
        self._arriving.await_counting()
        return migration

    def failures(self, reason):
        """How often the log has failed for that reason."""
        return self.vm.log.read_text().count(f"dirty log cannot be used: {reason}")

    def finish_by_comparing(self, reason):
        assert self.finish().tracking == "comparing" and self.failures(reason) == 1

    def restart_the_log(self, disturb, reason):
        """Returns once `disturb` has made the log fail, and a pass has been made with a new one."""
        before = self.failures(reason)
        disturb(self.vm)
        wait_until(lambda: self.failures(reason) > before, "the log to fail")
        self.await_passes()
        self._a.wait("db1", lambda migration: migration.tracking == "log")
        self.await_passes()


def set_msr(index, value):
    """mov ecx, index; mov eax, value; xor edx, edx; wrmsr."""
    return struct.pack("<2sI2sI5s", b"\x66\xb9", index, b"\x66\xb8", value, b"\x66\x31\xd2\x0f\x30")
