"""A page that the kernel declines to map is mapped later, and no vCPU is forgotten."""

import shutil
import time

import pytest
from rig import wait_until
from rig.process import Process
from rig.units import MiB
from support import ENDLESS, QUERIES, assert_moved, assert_runs_on, need_hugetlb, spec
from support.shims import c_vmm, preloading
from support.staging import restart

pytestmark = pytest.mark.heavy

CALLS = {"none": 99, "unregister": 1, "continue": 7}
# Faults pass a cap on the rate, which only makes postcopy last.
LONG_POSTCOPY = dict(precopy_passes=0, max_rate_gbit=0.001)
READERS = {**QUERIES, "write_fraction": 0}


@pytest.fixture
def small_vmm(rig):
    run = c_vmm(rig, "small_vmm.c")

    def start(host, *words):
        guest = run(host.vmm_socket, *words)
        guest.wait("ready")
        return guest

    return start


def host_where_a_call_fails(rig, call):
    """The host `b`. The call fails once, and then for as long as its file `shortage` exists."""
    host = rig.host("b", start=False)
    host.shortage = rig.directory / "shortage"
    host.agent_wrapper = preloading(
        rig, "fail_ioctls.c", FAIL_IOCTL=CALLS[call], FAIL_WHILE=host.shortage
    )
    host.start()
    return host


def test_a_thread_whose_page_is_dropped_from_the_page_tables_goes_on(a, b, small_vmm):
    """Nothing is injected. The kernel says EAGAIN if a page table goes while it maps a page."""
    small_vmm(a, "boot")
    arriving = small_vmm(b, "incoming", "drop")
    a.migrate("small", b, **LONG_POSTCOPY)
    arriving.wait("resumed")
    before = None
    for _ in range(6):
        time.sleep(5)
        reads = arriving.ask("report")["reads"]
        assert reads != before, f"it waits, and status counts {b.status('small').waiting_vcpus}"
        before = reads


@pytest.mark.parametrize("failing", ["none", "continue"])
def test_one_failed_mapping_does_not_keep_a_vm_from_resuming(rig, a, small_vmm, failing):
    b = host_where_a_call_fails(rig, failing)
    small_vmm(a, "boot")
    arriving = small_vmm(b, "incoming", "touch")
    a.migrate("small", b, **LONG_POSTCOPY)
    a.wait("small", lambda now: now.phase == "postcopy")
    time.sleep(1)
    a.set_max_rate(0, "small")
    assert arriving.await_event("ended", timeout=30), b.status("small").waiting_for


@pytest.mark.parametrize("failing", ["none", "unregister"])
def test_one_failure_to_stop_trapping_does_not_freeze_a_vm_that_has_arrived(rig, a, failing):
    b = host_where_a_call_fails(rig, failing)
    vm = rig.vm(spec("256MiB", "4KiB", [READERS]))
    vm.boot(a)
    arriving = vm.expect(b)
    a.migrate(vm.name, b)
    assert a.wait(vm.name).outcome == b.wait(vm.name).outcome == "completed"
    time.sleep(5)
    # That reads every page.
    assert_runs_on(arriving)


def test_the_status_names_a_mapping_that_keeps_failing(rig, a):
    b = host_where_a_call_fails(rig, "continue")
    b.shortage.touch()
    vm = rig.vm(spec("16MiB", "4KiB", [READERS]))
    leaving, arriving = vm.boot(a), vm.expect(b)
    leaving.ask("start")
    move = a.migrate(vm.name, b, **LONG_POSTCOPY).id
    arriving.wait("resumed")
    b.wait(move, lambda now: "placing a page" in now.waiting_for)
    b.shortage.unlink()
    a.set_max_rate(0, vm.name)
    assert_moved(vm, a, b, leaving, arriving)


@pytest.mark.parametrize("restarts", [False, True])
def test_faults_are_served_for_as_long_as_trapping_cannot_be_stopped(rig, a, restarts):
    b = host_where_a_call_fails(rig, "unregister")
    b.shortage.touch()
    vm = rig.vm(spec("16MiB", "4KiB", [READERS]))
    leaving, arriving = vm.boot(a), vm.expect(b)
    leaving.ask("start")
    move = a.migrate(vm.name, b).id
    arriving.wait("resumed")
    b.wait(move, lambda now: "unregistering" in now.waiting_for)
    if restarts:
        b.kill()
        restart(b)
    assert_runs_on(arriving)
    assert not a.status(move).outcome
    b.shortage.unlink()
    assert_moved(vm, a, b, leaving, arriving)
    assert not b.status(move).waiting_for


@pytest.mark.parametrize("page_size", ["2MiB", "4KiB"])
def test_a_hole_that_is_punched_in_postcopy_reads_as_zeros(rig, a, b, page_size):
    vm = rig.vm(spec("64MiB", page_size, [{**QUERIES, "range": [0, 1 / 16]}]))
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b, **LONG_POSTCOPY)
    arriving.wait("resumed")
    arriving.ask("refill", offset=32 * MiB)  # The page is here now.
    arriving.ask("punch", offset=32 * MiB, read=True)
    assert b.status(vm.name).phase == "postcopy"
    a.set_max_rate(0, vm.name)
    assert_moved(vm, a, b, leaving, arriving)


@pytest.mark.parametrize("lend_pages", [False, True])
def test_a_kill_between_settling_and_sealing_costs_only_time(rig, a, b, lend_pages):
    assert shutil.which("gdb"), "./dev test installs it"
    vm = rig.vm(spec("16MiB", "2MiB", [dict(vcpus=2, ops_per_s=100)], lend_pages=lend_pages))
    need_hugetlb(vm)
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b, precopy_passes=ENDLESS, lend_pages=lend_pages)
    a.wait(vm.name, lambda now: now.passes >= 2)

    # The one CleanRange has then settled all memory, and no page is sealed yet.
    orders = ["break pageferry::Receiver::seal", "echo armed\\n", "continue", "kill"]
    command = ["gdb", "-batch", "-p", b.process.pid, *(w for o in orders for w in ("-ex", o))]
    killer = rig.adopt(Process(command, rig.directory / "gdb.txt"))
    wait_until(lambda: "armed" in killer.log.read_text(), "gdb")
    a.switch_over(vm.name)
    b.process.wait()
    assert "hit Breakpoint 1" in killer.log.read_text()
    restart(b)

    ended = arriving.await_event("ended", timeout=30)
    now = b.status(vm.name)
    assert ended, f"{now.phase}, {now.remaining_bytes} bytes missing, waiting for {now.waiting_for}"
    assert_moved(vm, a, b, leaving, arriving)


def test_a_vm_arrives_though_the_kernel_would_make_no_mapping_writable(rig, a):
    b = rig.host("b", start=False)
    b.agent_wrapper = preloading(rig, "refuse_writing.c", REFUSED_BYTES=18 * MiB)
    b.start()
    vm = rig.vm(spec("18MiB", "4KiB"))
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b)
    wait_until(lambda: arriving.events("ended") or not b.process.alive, "the move to end")
    assert b.process.alive
    assert_moved(vm, a, b, leaving, arriving)
