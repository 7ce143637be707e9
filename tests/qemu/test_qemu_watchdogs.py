"""The time that a guest waits for its memory does not count against its watchdog."""

import contextlib
import time

import pytest
from support.counting import Counting
from support.fleets import happens
from support.relay import Relay, final_memory

pytestmark = pytest.mark.heavy

TIMEOUT_S = 4


def configure(vm, address, value, size="l"):
    vm.qtest("outl", 0xCF8, 0x80000000 | address)
    vm.qtest(f"out{size}", 0xCFC, value)


def start_ib700(vm):
    vm.qtest("outb", 0x443, 15 - TIMEOUT_S // 2)


def start_i6300esb(vm):
    registers = 0xE000_0000
    configure(vm, 0x2810, registers)
    configure(vm, 0x2804, 2)
    for stage in (0, 4):
        for key in (0x80, 0x86):
            vm.qtest("writew", registers + 12, key)
        vm.qtest("writel", registers + stage, TIMEOUT_S * 512)
    configure(vm, 0x2868, 2, "b")


def start_tco(vm):
    configure(vm, 0xF840, 0x601)
    configure(vm, 0xF844, 0x80)
    configure(vm, 0xF8F0, 0xFED1C001)
    vm.qtest("writel", 0xFED1F410, 0)  # It may act.
    for register, value in ((0x12, 3), (0x08, 0), (0x00, 1)):  # Twice three ticks of 0.6 s.
        vm.qtest("outw", 0x660 + register, value)


WATCHDOGS = {
    "ib700": ("-device ib700", start_ib700),
    "i6300esb": ("-device i6300esb,addr=5", start_i6300esb),
    "q35": ("-M q35 -global ICH9-LPC.noreboot=off", start_tco),
}


@pytest.mark.parametrize("kind", WATCHDOGS)
def test_a_watchdog_stands_still_until_all_memory_has_arrived(rig, a, b, qemu, kind):
    """The guest never serves it, so it has to fire afterwards."""
    machine, start = WATCHDOGS[kind]
    options = *machine.split(), "-action", "watchdog=poweroff"
    leaving = Counting(rig, a, qemu, *options)
    arriving = Counting(rig, b, qemu, *options, incoming=True)
    leaving.await_counting()
    leaving.monitor.execute("stop")  # So a slow start of the move uses none of its time.
    start(leaving)
    with contextlib.closing(Relay(a, b)) as relay:
        relay.hold(final_memory)
        a.migrate("db1", relay, precopy_passes=0)
        a.wait("db1", lambda move: move.phase == "postcopy")
        arriving.monitor.execute("cont")
        assert not happens(lambda: not arriving.process.alive, TIMEOUT_S + 1)
        released = time.time()
        relay.release()
        assert a.wait("db1").outcome == b.wait("db1").outcome == "completed"
    assert arriving.monitor.time_of("WATCHDOG") > released + TIMEOUT_S - 1
    assert arriving.process.wait() == 0


def tell_the_bmc(vm, *message):
    data, control = 0xCA2, 0xCA3
    vm.qtest("outb", control, 0x61)
    for byte in (0x18, *message[:-1]):
        vm.qtest("outb", data, byte)
    vm.qtest("outb", control, 0x62)
    vm.qtest("outb", data, message[-1])
    while vm.qtest("inb", control) >> 6 == 1:  # It has more of its answer.
        vm.qtest("outb", data, 0x68)


def test_so_does_a_bmcs_that_the_guest_has_served_once_more(rig, a, b, qemu):
    options = "-device ipmi-bmc-sim,id=bmc -device isa-ipmi-kcs,bmc=bmc".split()
    Counting(rig, a, qemu, *options).await_counting()
    arriving = Counting(rig, b, qemu, *options, incoming=True)
    with contextlib.closing(Relay(a, b)) as relay:
        relay.hold(final_memory)
        a.migrate("db1", relay, precopy_passes=0)
        a.wait("db1", lambda move: move.phase == "postcopy")
        arriving.monitor.time_of("RESUME")
        tell_the_bmc(arriving, 0x24, 4, 2, 0, 0, 10, 0)  # Power off after a second,
        tell_the_bmc(arriving, 0x22)  # from now on.
        assert not happens(lambda: not arriving.process.alive, 2)
        released = time.time()
        relay.release()
        assert arriving.monitor.time_of("SHUTDOWN") > released
