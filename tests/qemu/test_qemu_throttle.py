"""A cap on postcopy under QEMU, which slows its guest by its own means."""

import time

import pytest
from database import Database, Shape
from qemu import Shuttle, Site
from qemu.monitor import Monitor, monitor_options
from rig import wait_until
from rig.units import SMALL_PAGE, MiB
from support import slow_link
from support.counting import KVM, Counting

pytestmark = pytest.mark.heavy

RING = "kvm,dirty-ring-size=4096"


def boot(rig, a, b, qemu, *options):
    """Returns a slow link and both QEMUs. No pass fits into the pause, so none meets a cap of 0."""
    a.config["migration.max_blackout"] = "0ms"
    link = slow_link(rig, a, b, 0.01)
    vm, arriving = Counting(rig, a, qemu, *options), Counting(rig, b, qemu, *options, incoming=True)
    vm.await_counting()
    return link, vm, arriving


def await_throttle(a):
    a.wait("db1", lambda migration: migration.throttle.active)
    return a.cli("status", "db1").stdout


def counts_seen(vm):
    """Within 0.8 s. With 1% of its time, a vCPU sleeps for 0.99 s on end."""
    began, seen = time.monotonic(), set()
    while time.monotonic() < began + 0.8:
        seen.add(vm.count())
        time.sleep(0.05)
    return len(seen)


def test_without_a_ring_all_vcpus_are_slowed_until_the_agent_dies(rig, a, b, qemu):
    link, vm, _ = boot(rig, a, b, qemu)
    a.migrate("db1", link, cap=dict(max_postcopy_s=0, deadline_s=3600))
    assert "all vCPUs slowed to" in await_throttle(a)
    wait_until(lambda: counts_seen(vm) == 1, "the vCPU to sleep")
    a.kill()
    wait_until(lambda: counts_seen(vm) > 3, "the vCPU to run freely")


def test_the_log_loses_nothing_as_a_throttle_is_set_and_lifted(rig, a, b, qemu, kvm):
    link, vm, arriving = boot(rig, a, b, qemu, *KVM)
    a.migrate("db1", link, cap=dict(max_postcopy_s=0, deadline_s=3600))
    await_throttle(a)
    a.pause()
    vm.qtest("writeq", 8 * MiB, 1)
    time.sleep(1.2)  # The throttle lapses.
    vm.await_counting()
    vm.monitor.execute("stop")
    a.resume()
    a.switch_over("db1")
    migration = a.wait("db1")
    assert (migration.outcome, migration.tracking) == ("completed", "log")
    assert arriving.read(0, 16 * MiB) == vm.read(0, 16 * MiB)


def boot_a_database_with_a_ring(rig, qemu, data):
    """The counting guest will not do: KVM emulates its code, which overflows a ring."""
    site = Site(rig, linux=False, qemu=qemu)
    guest = Database(site, Shape(memory=128 * MiB, page_bytes=SMALL_PAGE, data=data, vcpus=2))
    guest.command[guest.command.index("kvm")] = RING
    guest.install()
    shuttle = Shuttle(site, guest, gbit=0.1)
    guest.boot(shuttle.source, *monitor_options(qmp := rig.directory / "own-monitor"))
    guest.run()
    return site, guest, shuttle, Monitor(qmp)


def limits_of(monitor):
    return {vcpu["limit-rate"] for vcpu in monitor.execute("query-vcpu-dirty-limit")}


@pytest.mark.parametrize("own_limits", [set(), {500}])
def test_with_a_ring_all_vcpus_are_slowed_on_a_long_link_until_a_cancel(rig, qemu, kvm, own_limits):
    site, guest, shuttle, monitor = boot_a_database_with_a_ring(rig, qemu, 16 * MiB)
    for limit in own_limits:
        monitor.execute("set-vcpu-dirty-limit", {"dirty-rate": limit})
    # No pass that finds anything meets the cap, since it takes a round trip.
    link = site.link(shuttle.destination, gbit=0.1, delay_us=150_000)
    shuttle.source.migrate(guest.name, link, 1, cap=dict(max_postcopy_s=0.1, deadline_s=3600))
    shuttle.source.wait(guest.name, lambda migration: migration.throttle.cpu_percent)
    assert limits_of(monitor) == own_limits
    shuttle.source.cancel(guest.name)
    guest.check()
    assert limits_of(monitor) == own_limits


def test_with_a_ring_a_busy_database_is_slowed_until_it_moves_within_its_cap(rig, qemu, kvm):
    _, guest, shuttle, _ = boot_a_database_with_a_ring(rig, qemu, 4 * MiB)
    shuttle.begin(cap=dict(max_postcopy_s=0.1, deadline_s=3600))
    migration = shuttle.finish()
    assert migration.postcopy_forecast_s <= 0.1
    assert migration.throttle.cpu_percent and not migration.throttle.active
    guest.follow(shuttle.source.vms()[guest.name].pid)
    guest.check()
