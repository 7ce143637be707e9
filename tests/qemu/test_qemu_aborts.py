"""A move asks nothing of QEMU at which that would abort."""

import pytest
from rig import shortage
from support.counting import Counting

pytestmark = pytest.mark.heavy

# The kernel spares root its limit on threads.
AS_NOBODY = (
    "setpriv --reuid=65534 --regid=65534 --clear-groups --pdeathsig=keep"
    " --inh-caps=-all,+dac_override --ambient-caps=-all,+dac_override"
).split()


def test_a_vm_stays_while_its_qemu_can_start_no_thread(rig, qemu):
    rig.directory.chmod(0o755)
    rig.config |= {"local.vmm_users": ["nobody"], "local.vm_owners": ["db1:nobody"]}
    a, b = rig.host("a"), rig.host("b")
    a.wrapper = AS_NOBODY
    vm, _ = Counting(rig, a, qemu), Counting(rig, b, qemu, incoming=True)
    vm.await_counting()
    with shortage.limited(vm.process, "nproc", 1):
        a.migrate("db1", b)
        assert a.wait("db1").outcome == "failed" and "no thread" in vm.log.read_text()
        vm.await_counting()


def test_a_move_adds_no_handler_to_those_of_a_reset(rig, a, b, qemu):
    """QEMU 10 aborts if that happens while a reset waits for a vCPU. 7.2 does not trace them."""
    trace = rig.directory / "trace"
    vm = Counting(rig, a, qemu, "-trace", "resettable_phase_hold_begin", "-D", trace)
    Counting(rig, b, qemu, incoming=True)

    def steps_of_a_reset():
        vm.await_counting()
        before = trace.read_text().count("\n")
        vm.status()
        vm.monitor._events.clear()
        vm.monitor.execute("system_reset")
        vm.monitor.time_of("RESET")
        return trace.read_text().count("\n") - before

    before = steps_of_a_reset()
    a.migrate("db1", b, precopy_passes=1_000_000_000)
    a.wait("db1", lambda move: move.passes >= 3 and move.tracking == "log")
    assert steps_of_a_reset() == before
