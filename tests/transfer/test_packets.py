"""Migrations over a link of packets, where the agents' own TCP meets delay, loss and tenants."""

import re
import subprocess

import pytest
from rig import wait_until
from rig.units import KiB, MiB
from support import ENDLESS, assert_moved, move, spec

LANES = 8


@pytest.fixture
def a(rig):
    return rig.host("a", own_network=True)


@pytest.fixture
def b(rig):
    return rig.host("b", own_network=True)


@pytest.mark.parametrize("control", ["bbr", "cubic"])
def test_a_busy_vm_crosses_a_shallow_and_lossy_link(rig, control):
    rig.config["link.congestion_control"] = [control]
    a, b = (rig.host(name, own_network=True) for name in "ab")
    link = rig.packet_link(b, {"buffer": "256KiB", "loss": 0.002})
    move(rig.vm(spec()), a, b, over=link, precopy_passes=0)
    assert link.stats()["lost"] > 0


def urgent_windows(host):
    command = [*host.wrapper, "ss", "-tiH", "dport", "7420"]
    listing = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    return [int(segments) for segments in re.findall(r"\bcwnd:(\d+)", listing)]


@pytest.mark.heavy
def test_urgent_lanes_are_warm_in_precopy_and_carry_little_else(rig, a, b):
    assert_lanes_get_warm(rig, a, b, delay_us=2000)


def test_urgent_lanes_get_warm_however_slow_the_link_emulator_is(rig):
    """BBR's window follows the rate that it measures, which under a sanitizer is the emulator's.
    Reno's follows only what was acknowledged, and a long path leaves time for late answers."""
    rig.config["link.congestion_control"] = ["reno"]
    a, b = (rig.host(name, own_network=True) for name in "ab")
    keep_windows = "echo 0 >/proc/sys/net/ipv4/tcp_slow_start_after_idle"
    subprocess.run([*a.wrapper, "sh", "-c", keep_windows], check=True)
    assert_lanes_get_warm(rig, a, b, delay_us=20_000)


def assert_lanes_get_warm(rig, a, b, delay_us):
    link, vm = rig.packet_link(b, delay_us=delay_us), rig.vm(spec())
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, link, precopy_passes=ENDLESS)
    a.wait(vm.name, lambda migration: migration.passes >= 2)
    wait_until(lambda: sum(window > 30 for window in urgent_windows(a)) == LANES, "warm lanes")
    stats = link.stats()
    assert stats["bytes"] > 64 * MiB
    assert stats["urgent_bytes"] < LANES * 1024 * KiB
    a.switch_over(vm.name)
    assert_moved(vm, a, b, leaving, arriving)
