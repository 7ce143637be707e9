"""A VM that is neither libvirt's nor uses the library keeps its host from a reboot."""

import sys

import pytest
from rig import wait_until
from rig.process import Process
from support.fleets import await_grant, refusal, start_fleet

pytestmark = [pytest.mark.heavy, pytest.mark.usefixtures("grpc_over_tls")]

# Its vCPU has no memory, and so stops at its first instruction.
UNKNOWN_VMM = """
import contextlib, fcntl, os, signal
CREATE_VM, CREATE_VCPU, RUN = 0xAE01, 0xAE41, 0xAE80
vcpu = fcntl.ioctl(fcntl.ioctl(os.open("/dev/kvm", os.O_RDWR), CREATE_VM, 0), CREATE_VCPU, 0)
with contextlib.suppress(OSError):
    fcntl.ioctl(vcpu, RUN, 0)
open("started", "w").close()
signal.pause()
"""
VMMS = {
    "qemu": "qemu-system-x86_64 -nodefaults -display none -m 16 -S -pidfile started".split(),
    "unknown": [sys.executable, "-c", UNKNOWN_VMM],
}


@pytest.mark.parametrize("vmm", VMMS)
def test_a_host_with_a_foreign_vm_is_neither_drained_nor_rebooted(request, rig, vmm):
    if vmm == "unknown":
        request.getfixturevalue("kvm")
    plane, a, _ = start_fleet(rig, dict(a=["db"], b=[]))
    foreign = rig.adopt(Process(VMMS[vmm], rig.directory / "foreign.log", cwd=a.host.directory))
    wait_until((a.host.directory / "started").exists, "the foreign VM")
    plane.ask("drain", "a", "--detach")
    wait_until(lambda: not a.vmms.needed(), "the other VM to leave", every=0.2)
    wait_until(lambda: f"process {foreign.pid} stays" in refusal(a), "its name", every=0.2)
    assert plane.hosts()["a"]["state"] == "STATE_DRAINING"
    rehearsal = plane.cli("drain", "a", "--dry-run")
    assert rehearsal.returncode == 13 and f"process {foreign.pid}" in rehearsal.stdout

    foreign.kill()
    assert plane.cli("drain", "a").returncode == 0
    await_grant(a)


@pytest.mark.parametrize("hidepid", ["invisible", "noaccess"])
def test_no_reboot_is_granted_while_proc_hides_processes(rig, hidepid):
    _, a, _ = start_fleet(rig, dict(a=[], b=[]))

    def restart_agent(groups):
        hide = f"mount -t proc -o hidepid={hidepid},gid=4242 proc /proc"
        drop = f'exec setpriv {groups} --bounding-set=-sys_ptrace --inh-caps=-sys_ptrace "$@"'
        a.host.stop()
        a.host.agent_wrapper = ["unshare", "--mount", "sh", "-c", f"{hide} && {drop}", "sh"]
        a.host.start()

    foreign = rig.adopt(Process(VMMS["qemu"], rig.directory / "foreign.log", cwd=a.host.directory))
    wait_until((a.host.directory / "started").exists, "the foreign VM")
    restart_agent("--clear-groups")
    wait_until(lambda: "hidepid" in refusal(a), "the reason", every=0.2)
    assert "hidepid" in a.host.cli("check", "--config", a.host.config_file).stdout

    foreign.kill()
    restart_agent("--groups=4242")
    await_grant(a)
