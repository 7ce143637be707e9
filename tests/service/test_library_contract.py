"""What pageferry.h promises a VMM about attaching."""

import time

import pytest
from fake_vmm import FakeVmm
from rig import RigError, wait_until
from support import assert_runs_on, shims
from support.handover.second_attempt import kill
from support.service.library_contract import host_that_holds
from support.staging import SMALL

pytestmark = pytest.mark.heavy


def test_a_vmm_attaches_as_soon_as_its_detach_has_returned(rig):
    a, hold = host_that_holds(rig, "a", "HOLD_DETACH_WHILE")
    vmm = shims.c_vmm(rig, "detaching_vmm.c")(a.vmm_socket, "boot")
    vmm.wait("ready")
    hold.touch()
    refusal = vmm.ask("attach_again")["refusal"]
    wait_until(hold.read_text, "the agent to have read the Detach")
    hold.unlink()
    assert not refusal
    wait_until(lambda: [vm.state for vm in a.api.call("ListVms").vms] == ["running"], "one VM")


def fail_to_launch(rig, a):
    b = rig.host("b", {"launcher.command": ["/bin/false"], "launcher.timeout": "5min"})
    first = (vm := rig.vm(SMALL)).boot(a)
    move = a.migrate(vm.name, b).id
    assert a.wait(move).outcome == b.wait(move).outcome == "failed"
    time.sleep(0.01)  # The kernel tells a process's birth no more finely.
    return b, vm, first


def test_a_vm_that_runs_nowhere_boots_where_its_launch_has_failed(rig, a):
    b, vm, first = fail_to_launch(rig, a)
    kill(first, a)
    assert_runs_on(rig.vm(SMALL, name=vm.name).boot(b))


def test_what_a_failed_launcher_may_have_started_never_boots_the_vm(rig, a):
    """This process is older than the failure. What follows its refusal may be a supervisor."""
    b, vm, first = fail_to_launch(rig, a)
    assert not FakeVmm(bytes(vm.memory), vm.name).attach(b)
    b.kill()
    b.start()
    with pytest.raises(RigError, match="not-running-elsewhere"):
        rig.vm(SMALL, name=vm.name).boot(b)
    kill(first, a)
    b.forget_departure(vm.name)
    assert_runs_on(rig.vm(SMALL, name=vm.name).boot(b))
