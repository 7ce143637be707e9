"""The guest's check can fail, so its silence elsewhere means something."""

import pytest
from rig import wait_until
from rig.units import MiB
from support import QUERIES, assert_moved, spec

DAMAGES = ["zeroed", "stale", "torn", "misplaced"]


@pytest.mark.parametrize("damage", DAMAGES)
def test_a_vcpu_notices_damage_when_it_reads(rig, a, damage):
    reader = dict(vcpus=1, pattern="sequential", record="4KiB")
    guest = rig.vm(spec("4MiB", "4KiB", [reader])).boot(a)
    wait_until(lambda: guest.report()["ops_done"] > 2048, "the vCPU to read all of memory")
    assert guest.report()["bad_reads"] == 0
    guest.ask("plant", damage=damage, offset=MiB)
    wait_until(lambda: guest.report()["bad_reads"] > 0, "the vCPU to notice")


@pytest.mark.parametrize("damage", DAMAGES)
def test_the_comparison_after_a_move_notices_damage_that_no_vcpu_reads(rig, a, b, damage):
    vm = rig.vm(spec("16MiB", groups=[{**QUERIES, "range": [0, 0.5]}]))
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b, precopy_passes=1)
    assert_moved(vm, a, b, leaving, arriving)
    arriving.ask("plant", damage=damage, offset=12 * MiB)
    assert not arriving.verify()["identical"]
