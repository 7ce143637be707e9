"""An operator's caps on the rate. A slow machine can only make these pass more easily."""

import time

import pytest
from support import assert_moved, spec

MBIT = 1e6 / 8
# A frame is counted whole when it leaves.
SLACK = 1 << 20


def assert_sends_at_most(host, vms, mbit):
    def sent():
        return sum(host.status(vm.name).transferred_bytes for vm in vms)

    began, first = time.monotonic(), sent()
    time.sleep(0.5)
    assert sent() - first <= (time.monotonic() - began) * mbit * MBIT + SLACK


def test_a_cap_on_a_migration_outlives_the_agent_and_can_be_lifted(rig, a, b):
    vm = rig.vm(spec())
    leaving, arriving = vm.boot(a), vm.expect(b)
    flags = [*b.endpoint.cli_flags(), "--max-rate", "2Mbit", "--detach"]
    assert a.cli("migrate", vm.name, *flags).returncode == 0
    a.wait(vm.name, lambda migration: migration.transferred_bytes > 0)
    assert_sends_at_most(a, [vm], 2)
    assert b.cli("max-rate", "none", vm.name).returncode == 5

    a.stop(), a.start()
    a.wait(vm.name, lambda migration: migration.transferred_bytes > 0)
    assert a.status(vm.name).max_rate_gbit == pytest.approx(0.002)
    assert_sends_at_most(a, [vm], 2)
    assert a.cli("max-rate", "1bit", vm.name).returncode == 2
    assert a.cli("max-rate", "0Mbit", vm.name).returncode == 2
    assert a.cli("max-rate", "1Gbit", "").returncode == 2  # As from a script's empty variable.
    assert a.cli("max-rate", "none", vm.name).returncode == 0
    assert_moved(vm, a, b, leaving, arriving)


def test_the_hosts_cap_is_shared_and_faults_pass_it(rig, a, b):
    vms = [rig.vm(spec()) for _ in range(2)]
    guests = [(vm.boot(a), vm.expect(b)) for vm in vms]
    a.set_max_rate(0.002)
    for vm in vms:
        a.migrate(vm.name, b)
    for vm in vms:
        a.wait(vm.name, lambda migration: migration.transferred_bytes > 0)
    assert_sends_at_most(a, vms, 2)
    assert "2.00 Mbit/s" in a.cli("status", vms[0].name).stdout

    # At the cap this would take over four minutes, but the guest asks for every page.
    guests[0][0].ask("start")
    a.switch_over(vms[0].name)
    assert_moved(vms[0], a, b, *guests[0])
    assert a.cli("max-rate", "none").returncode == 0
    assert_moved(vms[1], a, b, *guests[1])
