"""A KVM guest's clock never goes back in a move, and counts most of a running guest's pause."""

import struct
import time

import pytest
from rig import wait_until
from support.counting import KVM, Counting
from support.images import move
from support.qemu.log import set_msr
from support.qemu.settings import held_before_the_handover

pytestmark = pytest.mark.heavy

CLOCK_PAGE, LAST_TSC = 9 << 20, 0x2000
# rdtsc; mov [LAST_TSC], eax; mov [LAST_TSC + 4], edx; inc dword [COUNTER]; jmp back.
LOOP = bytes.fromhex("0f31 66a30020 6689160420 66ff060010 ebee")
GUEST = set_msr(0x4B564D01, CLOCK_PAGE | 1) + LOOP


def run_and_read_clock(vm):
    vm.monitor.execute("cont")
    vm.await_counting()
    vm.await_counting()
    vm.monitor.execute("stop")
    return read_clock(vm)


def read_clock(vm):
    """What the guest would compute from its clock page and its last rdtsc, in seconds."""
    _, _, stamp, system, factor, shift = struct.unpack("<IIQQIb", vm.read(CLOCK_PAGE, 29))
    ticks = max(0, struct.unpack("<Q", vm.read(LAST_TSC, 8))[0] - stamp)
    ticks = ticks << shift if shift >= 0 else ticks >> -shift
    return (system + (ticks * factor >> 32)) / 1e9


@pytest.mark.parametrize("then", ["runs", "moves", "is-saved-and-stays"])
def test_the_clock_of_a_vm_that_has_arrived_paused_does_not_go_back(rig, a, b, qemu, kvm, then):
    def start(host, **flags):
        return Counting(rig, host, qemu, *KVM, first=GUEST, **flags)

    vm = start(a)
    wait_until(lambda: run_and_read_clock(vm) > 3 or vm.monitor.execute("cont"), "3 s of uptime")
    before = run_and_read_clock(vm)
    vm = start(b, incoming=True)
    assert move(a, b) == b.wait("db1").outcome == "completed"
    if then == "moves":
        vm = start(a, incoming=True)
        assert move(b, a) == a.wait("db1").outcome == "completed"
    elif then == "is-saved-and-stays":
        start(a, incoming=True)
        with held_before_the_handover(b, a):
            b.cancel("db1")
    assert run_and_read_clock(vm) >= before


def test_the_clock_counts_the_wait_at_the_destination_and_no_more(rig, a, b, qemu, kvm):
    source = Counting(rig, a, qemu, *KVM, first=GUEST)
    arriving = Counting(rig, b, qemu, *KVM, first=GUEST, incoming=True)
    began = time.monotonic()
    source.await_counting()
    source.await_counting()
    with held_before_the_handover(a, b):
        before = read_clock(source)
        time.sleep(0.5)
    assert 0.5 < run_and_read_clock(arriving) - before < time.monotonic() - began
