"""A cap on postcopy under QEMU, which slows its guest by its own means."""

import time

import pytest
from counting import KVM, Counting
from rig import wait_until

pytestmark = pytest.mark.heavy

KVM_RING = "-accel kvm,dirty-ring-size=4096 -cpu host".split()


def held(rig, a, b, qemu, *options, before=lambda vm: None, verify=False):
    """Returns the guest of a move that stays throttled: every pass takes a round trip of 30 ms."""
    a.config["migration.max_blackout"] = "0ms"
    link = rig.link(b, delay_us=15_000)
    vm = Counting(rig, a, qemu, *options)
    arriving = Counting(rig, b, qemu, *options, incoming=True)
    vm.await_counting()
    before(vm)
    a.migrate("db1", link, cap=dict(max_postcopy_s=0.01, deadline_s=3600), verify=verify)
    a.wait("db1", lambda migration: migration.throttle.active)
    return vm, arriving


def counts_seen(vm):
    """Within 0.8 s. With 1% of its time, a vCPU sleeps for 0.99 s on end."""
    began, seen = time.monotonic(), set()
    while time.monotonic() < began + 0.8:
        seen.add(vm.count())
        time.sleep(0.05)
    return len(seen)


def limits(vm):
    return [vcpu["limit-rate"] for vcpu in vm.monitor.execute("query-vcpu-dirty-limit")]


def test_a_qemu_without_a_ring_has_all_its_vcpus_slowed_until_the_agent_dies(rig, a, b, qemu):
    vm, _ = held(rig, a, b, qemu)
    assert "all vCPUs slowed to" in a.cli("status", "db1").stdout
    wait_until(lambda: counts_seen(vm) == 1, "the vCPU to sleep")
    a.kill()
    wait_until(lambda: counts_seen(vm) > 3, "the vCPU to run freely")


def test_the_log_misses_nothing_of_a_throttled_vm(rig, a, b, qemu, kvm):
    _, arriving = held(rig, a, b, qemu, *KVM, verify=True)
    a.switch_over("db1")
    migration = a.wait("db1")
    assert (migration.outcome, migration.tracking) == ("completed", "log")
    assert migration.missed_blocks == 0
    wait_until(lambda: counts_seen(arriving) > 3, "the vCPU to run freely")


@pytest.mark.parametrize("own_limits", [[], [500]])
def test_a_qemu_with_a_ring_limits_each_vcpu_and_gets_its_own_limits_back(
    rig, a, b, qemu, kvm, own_limits
):
    def before(vm):
        for limit in own_limits:
            vm.monitor.execute("set-vcpu-dirty-limit", {"dirty-rate": limit})

    vm, _ = held(rig, a, b, qemu, *KVM_RING, before=before)
    assert "the heaviest writers held to" in a.cli("status", "db1").stdout
    assert limits(vm) == [1]
    a.cancel("db1")
    wait_until(lambda: limits(vm) == own_limits, "the limit to be lifted")
    vm.await_counting()
