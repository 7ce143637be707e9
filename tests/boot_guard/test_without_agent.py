"""A VM boots while its agent is down, and can be moved once that is back."""

import pytest
from rig import wait_until
from support import assert_moved, assert_runs_on, spec
from support.counting import Counting


def test_a_vm_boots_though_its_agent_is_stopped_but_an_incoming_one_does_not(rig, a, b):
    vm, other = (rig.vm(spec("16MiB", "4KiB")) for _ in range(2))
    a.pause()
    try:
        incoming = other.spawn(a, "--incoming")
        leaving = vm.boot(a)
        leaving.ask("start")
        assert_runs_on(leaving)
        assert incoming.process.wait() != 0
    finally:
        a.resume()
    wait_until(lambda: list(a.vms()) == [vm.name], "only the running VM to attach")
    arriving = vm.expect(b)
    a.migrate(vm.name, b)
    assert_moved(vm, a, b, leaving, arriving)


@pytest.mark.heavy
def test_qemu_boots_though_its_agent_is_down_but_an_incoming_one_does_not(
    rig, a, b, qemu, monkeypatch
):
    a.kill()
    b.kill()
    leaving = Counting(rig, a, qemu, attaches=False)
    leaving.await_counting()
    assert "is pageferry-agent running?" in leaving.log.read_text()
    ram = "-m 16M -object memory-backend-memfd,id=ram,size=16M,share=on -machine memory-backend=ram"
    run = ["run", "--name", "db1", "--incoming", "--", qemu, "-nodefaults", "-display", "none"]
    monkeypatch.setenv("PAGEFERRY_VMM_SOCKET", str(b.vmm_socket))
    refused = b.cli(*run, *ram.split())
    assert refused.returncode == 1 and "is pageferry-agent running?" in refused.stderr

    a.start()
    b.start()
    wait_until(a.vms, "QEMU to attach")
    arriving = Counting(rig, b, qemu, incoming=True)
    a.migrate("db1", b)
    assert a.wait("db1").outcome == "completed" and leaving.process.wait() == 0
    arriving.await_counting()
