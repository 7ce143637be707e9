"""All vCPUs are saved and loaded at once, and arrive as they would if QEMU took them in turn."""

import struct
from collections import Counter, defaultdict
from typing import NamedTuple

import pytest
from rig import wait_until
from support.counting import COUNTER, KVM, Counting
from support.images import move
from support.qemu.log import set_msr
from support.qemu.settings import held_before_the_handover
from support.shims import preloading

pytestmark = pytest.mark.heavy

VCPUS = 20  # More than one batch of APICs.
GET_REGS, SET_REGS, GET_MSRS, SET_MSRS = 0x8090AE81, 0x4090AE82, 0xC008AE88, 0x4008AE89
GET_LAPIC, SET_LAPIC, SET_IRQCHIP, TELL_CLOCK = 0x8400AE8E, 0x4400AE8F, 0x8208AE63, 0xAEAD
GET_CLOCK, GET_DIRTY_LOG = 0x8030AE7C, 0x4010AE42
GET_XSAVE = 0x9000AEA4, 0x9000AECF
TSC, SYSENTER_EIP = 0x10, 0x176
IN_TURN = "one after another"


def set_msr_plus_id(index, value):
    """As set_msr(), with `add eax, esi` before the write."""
    code = set_msr(index, value)
    return code[:-2] + bytes.fromhex("6601f0") + code[-2:]


START_OTHERS = set_msr(0x830, 0xC4500) + set_msr(0x830, 0xC46F0)
# Each vCPU gives registers, MSRs and its APIC values of its own, counts itself, and halts.
GUEST = b"".join(
    [
        bytes.fromhex("66b91b000000 0f32 0d000c 0f30"),  # Turns x2APIC on.
        set_msr(0x80F, 0x1FF),
        bytes.fromhex("66b902080000 0f32 6689c6"),  # Has its APIC's id in esi.
        bytes.fromhex("0f23c6 0f22d6"),  # mov dr0, esi; mov cr2, esi.
        set_msr_plus_id(0x808, 0x10),  # Its task priority.
        set_msr_plus_id(0x832, 0x10050),  # Its timer's vector, masked.
        set_msr_plus_id(0x83F, 0x40),  # An interrupt to itself, which stays pending.
        set_msr_plus_id(SYSENTER_EIP, 0x7000),
        set_msr(0x4B564D01, 9 << 20 | 1),  # kvmclock.
        bytes.fromhex("6685f6 75") + bytes([len(START_OTHERS)]) + START_OTHERS,  # If esi is 0.
        bytes.fromhex("f066ff060010 39c0"),  # lock inc dword [COUNTER]; cmp ax, ax, for the flags.
        bytes.fromhex("f4 ebfd"),  # hlt; jmp back.
    ]
)


class Call(NamedTuple):
    vcpu: int
    request: int
    is_on_own_thread: bool
    has_met: bool
    data: bytes

    def state(self):
        """What KVM was told or has answered, but for the time."""
        if self.request in (GET_MSRS, SET_MSRS):
            return [entry for entry in struct.iter_unpack("QQ", self.data[8:]) if entry[0] != TSC]
        if self.request in GET_XSAVE:
            # A processor may say at any time that x87 and SSE registers that are zero are in use.
            # KVM then gives back the MXCSR_MASK that QEMU gave it, which is 0, and not the host's.
            return self.data[:28], self.data[32:512], self.data[512] | 3, self.data[513:]
        # QEMU leaves the padding of some arguments as it finds it.
        is_read = self.request >> 31
        return self.data if is_read or self.request in (SET_REGS, SET_LAPIC) else None


class Lab:
    def __init__(self, rig, qemu, monkeypatch):
        self._rig, self._qemu = rig, qemu
        self._record, self._meet = rig.directory / "calls", rig.directory / "meet"
        files = dict(RECORD_VCPU_CALLS=self._record, MEET=self._meet)
        for setting in preloading(rig, "record_vcpu_calls.c", **files)[1:]:
            monkeypatch.setenv(*setting.split("=", 1))

    def start(self, host, *options, cold=VCPUS, incoming=False):
        options = *KVM, "-smp", f"{cold},maxcpus=32,sockets=32", *options
        return Counting(self._rig, host, self._qemu, *options, first=GUEST, incoming=incoming)

    def boot(self, host, *options, **flags):
        vm = self.start(host, *options, **flags)
        vcpus = len(vm.monitor.execute("query-cpus-fast"))
        wait_until(lambda: vm.read(COUNTER, 1)[0] == vcpus, "every vCPU to be done")
        wait_until(lambda: vm.human("info registers -a").count("HLT=1") == vcpus, "them to halt")
        # Having been asked, QEMU has their registers until they run again.
        vm.monitor.execute("stop")
        vm.monitor.execute("cont")
        return vm

    def record_move(self, source, destination, meet=False):
        self._record.write_text("")
        if meet:
            self._meet.touch()
        assert move(source, destination) == destination.wait("db1").outcome == "completed"
        lines = [line.split() for line in self._record.read_text().splitlines()]
        self._record.unlink()
        self._meet.unlink(missing_ok=True)
        return [Call(*map(int, words), bytes.fromhex(data[1:])) for *words, data in lines]


@pytest.fixture
def lab(kvm, rig, qemu, monkeypatch):
    return Lab(rig, qemu, monkeypatch)


def plugged(*sockets):
    device = "host-x86_64-cpu,id=cpu{0},socket-id={0},core-id=0,thread-id=0"
    return [word for socket in sockets for word in ("-device", device.format(socket))]


def by_vcpu(calls):
    found = defaultdict(list)
    for call in calls:
        if call.vcpu >= 0:
            found[call.vcpu].append((hex(call.request), call.state()))
    return found


def of(calls, *requests):
    return [call for call in calls if call.request in requests]


def there_and_back(lab, a, b, *options, is_paused=False, meet=False, **flags):
    """The calls of both moves. The second reads back what the first has given KVM."""
    vm = lab.boot(a, *options, **flags)
    if is_paused:
        vm.monitor.execute("stop")
    lab.start(b, *options, **flags, incoming=True)
    calls = lab.record_move(a, b, meet)
    vm = lab.start(a, *options, **flags, incoming=True)
    calls += lab.record_move(b, a, meet)
    assert vm.status() == ("paused" if is_paused else "running")
    vm.monitor.execute("quit")
    wait_until(lambda: not a.vms(), "QEMU to exit")
    return calls, vm.log.read_text()


@pytest.mark.parametrize("kind", ["running", "paused", "plugged"])
def test_every_register_msr_and_apic_is_as_with_qemus_own_rounds(lab, a, b, kind):
    options = plugged(25, 22, 28) if kind == "plugged" else []
    flags = dict(is_paused=kind == "paused", cold=VCPUS - len(options) // 2)
    ours, log = there_and_back(lab, a, b, *options, **flags)
    assert IN_TURN not in log
    theirs, log = there_and_back(lab, a, b, *options, "-enable-sync-profile", **flags)
    assert IN_TURN in log and all(call.is_on_own_thread for call in theirs if call.vcpu >= 0)

    assert len(by_vcpu(ours)) == len(by_vcpu(theirs)) == VCPUS
    for vcpu, calls in by_vcpu(ours).items():
        for one, other in zip(calls, by_vcpu(theirs)[vcpu], strict=True):
            assert one == other
    assert len({call.data for call in of(ours, GET_LAPIC)}) == VCPUS
    for call in of(ours, SET_MSRS):
        assert dict(call.state()).get(SYSENTER_EIP, 0x7000 + call.vcpu) == 0x7000 + call.vcpu
    assert all(call.is_on_own_thread for call in of(ours, GET_REGS, SET_REGS, SET_LAPIC))

    def order(calls):
        """The I/O APIC may send interrupts as it is loaded, and the first vCPU sets the TSC."""
        calls = of(calls, SET_LAPIC, SET_IRQCHIP, SET_REGS)
        return [(call.request, call.request == SET_REGS and call.vcpu == 0) for call in calls]

    assert order(ours) == order(theirs)


def test_no_vcpu_waits_for_the_one_before_it(lab, a, b):
    lab.boot(a)
    lab.start(b, incoming=True)
    calls = lab.record_move(a, b, meet=True)
    met = {call.request for call in calls if call.vcpu == 1 and call.has_met}
    assert met == {GET_REGS, SET_LAPIC, SET_REGS}
    assert sum(not call.is_on_own_thread for call in of(calls, TELL_CLOCK)) > 0


def test_kvms_log_of_the_memory_is_fetched_once_in_the_pause(lab, a, b):
    lab.boot(a)
    lab.start(b, incoming=True)
    calls = lab.record_move(a, b)
    paused = calls[calls.index(of(calls, GET_CLOCK)[0]) :]
    # Those of the firmware's slots are QEMU's own business.
    assert min(Counter(call.data[:4] for call in of(paused, GET_DIRTY_LOG)).values()) == 1


@pytest.mark.parametrize("switch", ["on", "off"])
def test_the_lock_profiler_may_be_switched_while_vcpus_are_parked(lab, a, b, switch):
    lab.boot(a)
    vm = lab.start(b, incoming=True)
    vm.human(f"sync-profile {switch}")
    assert len(of(lab.record_move(a, b), SET_REGS)) == VCPUS
    vm.monitor.execute("stop")
    assert vm.human("info registers -a").count("HLT=1") == VCPUS


def test_vcpus_come_and_go_between_two_moves(lab, a, b):
    def unplug(vm, socket):
        """As the guest's ACPI would: leave the legacy interface, choose the vCPU, and eject it."""
        vm.qtest("outb", 0xAF00, 0)
        vm.monitor.execute("device_del", dict(id=f"cpu{socket}"))
        vm.qtest("outl", 0xAF00, socket)
        vm.qtest("outb", 0xAF04, 8)

    vm = lab.boot(a, *plugged(5, 6), cold=4)
    vm.monitor.execute("stop")  # So its vCPUs stay parked when the first move has been called off.
    lab.start(b, *plugged(5, 6), cold=4, incoming=True)
    with held_before_the_handover(a, b):
        a.cancel("db1")
    wait_until(lambda: "blocked-reasons" not in vm.monitor.execute("query-migrate"), "the ending")
    unplug(vm, 5)
    new = {"driver": "host-x86_64-cpu", "id": "cpu9", "socket-id": 9, "core-id": 0, "thread-id": 0}
    vm.monitor.execute("device_add", new)
    vm.monitor.execute("cont")
    arrived = lab.start(b, *plugged(6, 9), cold=4, incoming=True)
    calls = lab.record_move(a, b)
    for request in (GET_REGS, SET_LAPIC, SET_REGS):
        assert sorted(call.vcpu for call in of(calls, request)) == [0, 1, 2, 3, 6, 9]
    assert arrived.status() == "running"
