"""A VMM has dealt its memory out in stripes, and is then left with an agent that knows of none."""

import pytest
from rig import wait_until
from support import (
    ENDLESS,
    QUERIES,
    assert_healthy,
    assert_moved,
    need_hugetlb,
    spec,
    wait_until_vcpus_run,
)
from support.relay import final_memory
from support.released import install
from support.staging import Staged, restart
from support.wire import Request

QUEUES, STRIPE = 16, 2 << 20  # In a region of up to 128 MiB.
TWO_VCPUS = QUERIES | {"vcpus": 2}


@pytest.fixture
def programs(wire_9_programs):
    return wire_9_programs


def replace_agent(host, folder):
    install(host, folder)
    host.start()
    wait_until(host.vms, "the VMM to attach again")


def queues_asked_for(staged, earlier):
    """On all but the `earlier` connections, also those that closed as the last page came."""
    frames = (frame for c in staged.relay.connections if c not in earlier for frame in c.answers)
    pages = {frame.page for frame in frames if isinstance(frame, Request)}
    return {page * staged.vm.page_bytes // STRIPE % QUEUES for page in pages}


@pytest.mark.parametrize("page_size", ["4KiB", "2MiB"])
@pytest.mark.parametrize("ages", [["released"], ["released", "today"]], ids="-then-".join)
@pytest.mark.parametrize("point", ["waiting", "precopy", "postcopy"])
def test_faults_on_every_queue_are_served_while_bulk_is_held(
    rig, programs, a, b, point, ages, page_size
):
    """A vCPU asks for one page at a time, so two of them reach sixteen queues only if served."""
    vm_spec = spec("128MiB", page_size, [TWO_VCPUS], zero_fraction=0.9)
    with Staged(rig, a, b, vm_spec, passes=int(point == "precopy")) as staged:
        if point != "waiting":
            staged.reach(point)
        earlier = list(staged.relay.connections)
        replace_agent(b, programs[ages[0]])
        if point == "precopy" and page_size == "2MiB":
            # A huge page that is clean arrives on an urgent lane, and nobody asks for it.
            wait_until_vcpus_run(staged.leaving, 1000)
        staged.reach("postcopy")
        for age in ages[1:]:
            wait_until(staged.relay.requested, "the released agent to hear a fault")
            earlier = list(staged.relay.connections)
            replace_agent(b, programs[age])
        staged.relay.hold(final_memory, "bulk")
        wait_until(
            lambda: len(queues_asked_for(staged, earlier)) == QUEUES,
            "a request from every queue",
        )
        staged.assert_moves()


@pytest.mark.parametrize("point", ["precopy", "postcopy"])
def test_a_move_that_lends_pages_outlasts_a_rollback(rig, programs, a, b, point):
    with Staged(rig, a, b, spec("32MiB", "2MiB", lend_pages=True)) as staged:
        need_hugetlb(staged.vm)
        staged.reach(point)
        replace_agent(b, programs["released"])
        staged.reach("postcopy")
        staged.assert_moves()


def arrive_after_a_rollback(rig, programs, a, b, vm_spec):
    vm = rig.vm(vm_spec)
    leaving, arriving = vm.boot(a), vm.expect(b, "--load-touches", "16")
    replace_agent(b, programs["released"])
    a.migrate(vm.name, b, 0)
    assert_moved(vm, a, b, leaving, arriving)
    return vm, arriving


@pytest.mark.parametrize("page_size, dirty_log", [("4KiB", False), ("2MiB", False), ("2MiB", True)])
def test_the_released_agent_sends_the_vm_on_with_all_its_writes(
    rig, programs, a, b, page_size, dirty_log
):
    vm_spec = spec("32MiB", page_size, dirty_log=dirty_log)
    vm, leaving = arrive_after_a_rollback(rig, programs, a, b, vm_spec)
    arriving = vm.expect(a)
    b.migrate(vm.name, a, ENDLESS)
    b.wait(vm.name, lambda now: now.passes > 3)
    b.switch_over(vm.name)
    assert_moved(vm, b, a, leaving, arriving)


def test_a_keeper_of_the_released_agent_brings_the_vm_back_to_todays(rig, programs, a, b):
    vm, leaving = arrive_after_a_rollback(rig, programs, a, b, spec("32MiB", "4KiB"))
    arriving = vm.expect(a)
    move = b.migrate(vm.name, a, 0, max_rate_gbit=0.005).id
    arriving.wait("resumed")
    install(b, programs["today"])
    leaving.process.kill()
    restart(b)
    b.set_max_rate(0, move)
    assert b.wait(move).outcome == "completed" and arriving.ending() == "arrived"
    assert_healthy(arriving)


@pytest.mark.heavy
def test_the_released_agent_hears_faults_on_1gib_pages(rig, programs, a, b):
    vm = rig.vm(spec("2GiB", "1GiB"))
    need_hugetlb(vm)
    leaving, arriving = vm.boot(a), vm.expect(b, "--load-touches", "16")
    replace_agent(b, programs["released"])
    a.migrate(vm.name, b, 0, max_rate_gbit=0.005)  # Bulk would need an hour.
    assert_moved(vm, a, b, leaving, arriving)
    assert b.status(vm.name).faults.count == 2
