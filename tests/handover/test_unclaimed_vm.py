"""A managed VM whose source VMM has died before the offer needs no claim, which may never come."""

import signal

import pytest
from rig import wait_until
from rig.network import loopback_address
from support import assert_healthy, is_stopped, spec


@pytest.mark.heavy
def test_a_vm_that_is_offered_without_its_vmm_is_handed_over(rig, a):
    address = loopback_address()
    b = rig.host(address, {"link.listen": address})
    vm = rig.vm(spec("16MiB", "4KiB"), flags=["--ticket", "7"])
    leaving, arriving = vm.boot(a), vm.expect(b)
    leaving.ask("steer", request=1, destination=b.name, max_downtime_ms=0)
    move = wait_until(a.migrations, "the move to begin")[0].id
    a.wait(move, lambda now: now.passes > 2)

    arriving.process.signal(signal.SIGSTOP)  # It cannot load, so there is no offer.
    wait_until(lambda: is_stopped(arriving.process), "the VMM to stop")
    leaving.ask("steer", request=1, destination=b.name, max_downtime_ms=60_000)
    a.wait(move, lambda now: "to load the VM" in now.waiting_for)
    leaving.process.kill()
    a.wait(move, lambda _: vm.name not in a.vms())
    arriving.process.signal(signal.SIGCONT)
    assert a.wait(move).outcome == b.wait(move).outcome == "completed"
    assert_healthy(arriving)
