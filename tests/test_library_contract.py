"""What pageferry.h promises a VMM about attaching."""

import pytest
import shims
from known import known_issue, the_known_issue
from rig import wait_until
from staging import SMALL
from test_second_attempt import kill

pytestmark = pytest.mark.heavy


def host_that_holds(rig, name, variable):
    """Returns it, and the file for that variable of hold_a_thread.c."""
    host, hold = rig.host(name, start=False), rig.directory / "hold"
    host.agent_wrapper = shims.preloading(rig, "hold_a_thread.c", **{variable: hold})
    host.start()
    return host, hold


@known_issue("an attach just after a detach is refused")
def test_a_vmm_attaches_as_soon_as_its_detach_has_returned(rig):
    a, hold = host_that_holds(rig, "a", "HOLD_DETACH_WHILE")
    vmm = shims.c_vmm(rig, "detaching_vmm.c")(a.vmm_socket, "boot")
    vmm.wait("ready")
    hold.touch()
    refusal = vmm.ask("attach_again")["refusal"]
    wait_until(hold.read_text, "the agent to have read the Detach")
    hold.unlink()
    assert not refusal or "has already attached" in refusal
    with the_known_issue():
        assert not refusal


@known_issue("a launch that has failed bars a boot")
def test_a_vm_that_runs_nowhere_boots_where_its_launch_has_failed(rig, a):
    b = rig.host("b", {"launcher.command": ["/bin/false"], "launcher.timeout": "5min"})
    vm = rig.vm(SMALL)
    first = vm.boot(a)
    move = a.migrate(vm.name, b).id
    assert a.wait(move).outcome == b.wait(move).outcome == "failed"
    kill(first, a)
    second = rig.vm(SMALL, name=vm.name).spawn(b)
    wait_until(lambda: second.events("ready") or not second.process.alive, "the agent's verdict")
    with the_known_issue():
        assert second.events("ready")
