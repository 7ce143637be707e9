"""An agent gives back the memory that many moves at once have taken."""

import os

import pytest
from rig import wait_until
from rig.units import MiB
from support import spec


@pytest.mark.heavy
@pytest.mark.skipif(bool(os.environ.get("SANITIZE")), reason="a sanitizer has its own heap")
def test_an_idle_agent_keeps_little_of_a_burst(rig, a, b):
    before = {host: host.extra_memory() for host in (a, b)}
    vms = [rig.vm(spec("16MiB", "4KiB", groups=()), name=f"vm{number}") for number in range(20)]
    for guest in [g for vm in vms for g in (vm.spawn(a), vm.spawn(b, "--incoming"))]:
        guest.wait("ready")
    for vm in vms:
        a.migrate(vm.name, b)
    assert {a.wait(vm.name).outcome for vm in vms} == {"completed"}
    for host, had in before.items():
        wait_until(
            lambda: 0 < host.extra_memory() < had + 20 * MiB, f"{host.name} to give memory back"
        )
