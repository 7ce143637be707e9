"""What happens between the stop of a guest and its save, while QEMU flushes its disks."""

import struct
import subprocess
import time

import pytest
from qemu.versions import QEMU
from rig import shortage, wait_until
from support.counting import KVM, Counting

pytestmark = pytest.mark.heavy

HOLD_FLUSH = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
  rename(ARMED, HELD);
  while (access(HELD, F_OK) == 0) usleep(1000);
  return syscall(SYS_fdatasync, fd);
}
"""
# The kernel spares root its limit on threads.
AS_NOBODY = (
    "setpriv --reuid=65534 --regid=65534 --clear-groups --pdeathsig=keep"
    " --inh-caps=-all,+dac_override --ambient-caps=-all,+dac_override"
).split()

CLOCK_PAGE, LAST_TSC = 9 << 20, 0x2000
# mov ecx, MSR_KVM_SYSTEM_TIME_NEW; mov eax, CLOCK_PAGE | 1; xor edx, edx; wrmsr.
ASK_FOR_CLOCK = struct.pack("<HIHI", 0xB966, 0x4B564D01, 0xB866, CLOCK_PAGE | 1) + bytes.fromhex(
    "6631d2 0f30"
)
# rdtsc; mov [LAST_TSC], eax; mov [LAST_TSC + 4], edx; inc dword [COUNTER]; jmp back.
NOTE_TSC = bytes.fromhex("0f31 66a30020 6689160420 66ff060010 ebee")


class Flush:
    """Holds the flush of a QEMU that is started after this."""

    def __init__(self, rig, monkeypatch):
        self._armed, self._held = rig.directory / "armed", rig.directory / "held"
        shim = rig.directory / "hold-flush.so"
        names = f'-DARMED="{self._armed}"', f'-DHELD="{self._held}"'
        command = ["cc", "-shared", "-fPIC", *names, "-xc", "-o", shim, "-"]
        subprocess.run(command, input=HOLD_FLUSH.encode(), check=True)
        monkeypatch.setenv("LD_PRELOAD", str(shim))

    def hold_in_a_move(self, vm, source, destination):
        assert vm.human('qemu-io virtio0 "write 0 4k"') == ""
        self._armed.touch()
        source.migrate("db1", destination)
        wait_until(self._held.exists, "the flush")

    def release(self):
        self._held.unlink()


def clock_of(vm):
    """What the guest computes from its clock page and its latest rdtsc, in seconds."""
    vm.await_counting()
    vm.await_counting()
    vm.monitor.execute("stop")
    _, _, stamp, system, factor, shift = struct.unpack("<IIQQIb", vm.read(CLOCK_PAGE, 29))
    ticks = max(0, struct.unpack("<Q", vm.read(LAST_TSC, 8))[0] - stamp)
    vm.monitor.execute("cont")
    ticks = ticks << shift if shift >= 0 else ticks >> -shift
    return (system + (ticks * factor >> 32)) / 1e9


def test_the_guests_clock_counts_the_time_of_the_flush(rig, a, b, qemu, kvm, disk, monkeypatch):
    flush, guest, delay_s = Flush(rig, monkeypatch), ASK_FOR_CLOCK + NOTE_TSC, 2
    leaving = Counting(rig, a, qemu, *KVM, *disk, first=guest)
    arriving = Counting(rig, b, qemu, *KVM, *disk, first=guest, incoming=True)
    before = clock_of(leaving)
    flush.hold_in_a_move(leaving, a, b)
    time.sleep(delay_s)
    flush.release()
    assert a.wait("db1").outcome == b.wait("db1").outcome == "completed"
    assert clock_of(arriving) >= before + delay_s


def test_a_save_waits_for_the_room_for_threads_that_was_taken_in_the_pause(rig, disk, monkeypatch):
    rig.directory.chmod(0o755)
    rig.config |= {"local.vmm_users": ["nobody"], "local.vm_owners": ["db1:nobody"]}
    a, b = rig.host("a"), rig.host("b")
    a.wrapper = AS_NOBODY
    flush = Flush(rig, monkeypatch)
    leaving, arriving = Counting(rig, a, QEMU, *disk), Counting(rig, b, QEMU, *disk, incoming=True)
    flush.hold_in_a_move(leaving, a, b)
    with shortage.limited(leaving.process, "nproc", 1):
        flush.release()
        wait_until(
            lambda: "waits for room" in leaving.log.read_text() or not leaving.process.alive,
            "QEMU to start a thread",
        )
        assert leaving.process.alive
    assert a.wait("db1").outcome == b.wait("db1").outcome == "completed"
    arriving.await_counting()
