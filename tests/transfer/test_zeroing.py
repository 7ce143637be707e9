"""Precopy goes on while the destination zeroes huge pages, and the pause waits for the last."""

import pytest
from rig.units import MiB
from support import assert_moved, assert_runs_on, need_hugetlb, spec
from support.shims import preloading
from support.staging import restart


@pytest.fixture
def move(rig, a):
    """A move to a host `b` that cannot have the VM's last page while the file `b.hold` exists."""
    vm = rig.vm(spec("256MiB"), name="db")
    need_hugetlb(vm)
    b = rig.host("b", start=False)
    b.hold = rig.directory / "hold"
    b.hold.touch()
    b.agent_wrapper = preloading(
        rig, "hold_allocation.c", REGION_BYTES=vm.memory, HOLD_WHILE=b.hold
    )
    b.start()
    guests = vm.boot(a), vm.expect(b)
    a.migrate("db", b)
    a.wait("db", lambda migration: migration.transferred_bytes >= 64 * MiB)
    return vm, b, guests


@pytest.mark.parametrize("restarts", [False, True])
def test_an_order_to_switch_over_waits_for_the_last_huge_page(a, move, restarts):
    vm, b, guests = move
    if restarts:
        b.kill()
        restart(b)
    a.switch_over("db")
    a.wait("db", lambda migration: "allocate the VM's huge pages" in migration.waiting_for)
    assert not guests[0].events("paused")
    b.hold.unlink()
    assert_moved(vm, a, b, *guests)


def test_a_huge_page_that_cannot_be_had_in_precopy_leaves_the_vm_running(a, move):
    _, b, (leaving, _) = move
    b.hold.write_text("fail")
    ended = a.wait("db")
    assert ended.outcome == "failed" and "too few huge pages" in ended.reason
    assert_runs_on(leaving)
