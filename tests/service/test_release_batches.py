"""Large batches and turns beside an agent of b1b81e6d, which knows neither."""

import pytest
from support import ENDLESS, QUERIES, assert_moved, spec
from support.released import BOTH_WAYS, install, taken_from
from support.staging import restart

pytestmark = pytest.mark.heavy

ROWS = QUERIES | {"record": "256B", "touches": 8, "ops_per_s": 5000}
# Zeros and small updates, on a link that is said to be fast, make the largest batches.
SPARSE = spec("512MiB", "2MiB", [ROWS], zero_fraction=0.5, dirty_log=True)
# A frame that is too large ends its lane. No stall of the machine may look like that.
FAST = {"link.rate": "100Gbit", "link.silence": "10s"}


@pytest.fixture
def programs(wire_9_programs):
    return wire_9_programs


def start_host(rig, folder, name, config=None):
    with taken_from(rig, folder):
        return rig.host(name, config)


def begin(rig, a, b, vm_spec, passes, **options):
    """Returns what assert_moved() takes."""
    vm = rig.vm(vm_spec)
    leaving, arriving = vm.boot(a), vm.expect(b)
    leaving.ask("start")
    a.migrate(vm.name, b, passes, **options)
    return vm, a, b, leaving, arriving


@BOTH_WAYS
def test_no_frame_is_too_large_for_the_older_peer(rig, programs, ages):
    a, b = (start_host(rig, programs[age], name, FAST) for name, age in zip("ab", ages))
    vm, *_ = move = begin(rig, a, b, SPARSE, 20)
    assert_moved(*move)
    assert a.status(vm.name).reconnects == 0


def test_a_move_goes_on_when_its_destination_is_rolled_back_while_batches_are_large(rig, programs):
    a, b = rig.host("a", FAST), rig.host("b", FAST)
    vm, *_ = move = begin(rig, a, b, SPARSE, ENDLESS)
    a.wait(vm.name, lambda now: now.passes > 5)
    install(b, programs["released"])
    restart(b)
    passes = a.status(vm.name).passes
    a.wait(vm.name, lambda now: now.passes > passes + 10)
    a.switch_over(vm.name)
    assert_moved(*move)


@BOTH_WAYS
def test_four_moves_at_once_all_end(rig, programs, ages):
    a, b = (start_host(rig, programs[age], name) for name, age in zip("ab", ages))
    for move in [begin(rig, a, b, spec(), None, max_rate_gbit=0) for _ in range(4)]:
        assert_moved(*move)
