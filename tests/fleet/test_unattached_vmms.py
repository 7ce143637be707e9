"""An agent finds each VMM that is not attached, and takes no stranger for one."""

import signal
import sys
import time

import pytest
from fleet.control_plane import ControlPlane
from fleet.machine import Machine
from rig import PROGRAMS, wait_until
from rig.process import Process
from support.fleets import CELL, SEES_EVERY_PROCESS, await_grant, happens, refusal, start_fleet
from support.known import known_issue, the_known_issue
from support.service.basics import unprivileged_host
from support.service.packaging import shut_down
from support.staging import SMALL, Staged

pytestmark = pytest.mark.heavy

NOBODY = 65534

# It has all that shows of a VMM in a move: the lock for ./vmm.sock, the thread and the ledger.
POSES = """
import ctypes, fcntl, os, struct, sys, threading, time
first, length = 2166136261, int(sys.argv[1])
for letter in b"vmm.sock":
    first = (first ^ letter) * 16777619 % 2**32
lock = struct.pack("hhqqi4x", fcntl.F_RDLCK, 0, (first >> 2 << 32) + 7, length, 0)
fcntl.fcntl(os.open(".", os.O_RDONLY), fcntl.F_OFD_SETLK, lock)
os.memfd_create("pageferry-ledger")
def pose():
    ctypes.CDLL(None).prctl(15, b"pf-socket")
    print("locked", flush=True)
    time.sleep(3600)
threading.Thread(target=pose).start()
"""


def pose_as_a_vmm(rig, host, user=NOBODY, length=1):
    log = rig.directory / f"poser-{user}.log"
    host.directory.chmod(0o755)
    time.sleep(0.02)  # The kernel tells a process's age only to 10 ms.
    as_user = ["setpriv", f"--reuid={user}", f"--regid={user}", "--clear-groups"]
    command = [*as_user, "--pdeathsig=KILL", sys.executable, "-I", "-c", POSES, length]
    process = rig.adopt(Process(command, log, cwd=host.directory))
    wait_until(lambda: "locked" in log.read_text(), "the lock")
    return process


def doubt(host):
    return host.api.call("ListVms").unaccounted


@SEES_EVERY_PROCESS
def test_only_a_user_who_may_run_vms_can_pass_for_a_vmm(rig):
    plane, a = start_fleet(rig, dict(a=[]), a={"local.vmm_users": [61002]})
    pose_as_a_vmm(rig, a.host)
    listed = pose_as_a_vmm(rig, a.host, user=61002)
    wait_until(lambda: f"(process {listed.pid})" in doubt(a.host), "its name", every=0.2)
    wait_until(lambda: "not attached" in refusal(a), "a refusal", every=0.2)
    listed.kill()
    wait_until(lambda: not doubt(a.host), "the stranger to be known", every=0.2)


@pytest.mark.parametrize("how", ["agent_down", "former_socket", "unknown_socket"])
def test_no_reboot_is_granted_over_what_may_have_booted_unseen_and_then_given_up_root(rig, how):
    settings = {"local.vmm_socket": rig.directory / "a/new.sock"}
    plane, a = start_fleet(rig, dict(a=[]), a=settings if how == "unknown_socket" else {})
    if how == "agent_down":
        a.host.kill()
    elif how == "former_socket":
        a.host.config.update(settings)
        a.restart_agent()
    vmm = pose_as_a_vmm(rig, a.host, user=61003)
    if how == "agent_down":
        a.host.start()
    wait_until(lambda: "not attached" in refusal(a), "a refusal", every=0.2)
    vmm.kill()
    await_grant(a)


@known_issue("it cannot be told from a VMM that has given up root")
def test_a_stranger_who_poses_as_a_vmm_cannot_keep_a_host_from_rebooting(rig):
    plane, a = start_fleet(rig, dict(a=[]))
    pose_as_a_vmm(rig, a.host)
    with the_known_issue():
        assert happens(lambda: a.ask("pre-reboot")[0] == 200, 10)


@known_issue("it cannot be told from a VMM that has given up root")
def test_a_stranger_who_starts_while_the_agent_is_down_cannot_pass_for_a_vmm(rig, a):
    a.kill()
    pose_as_a_vmm(rig, a)
    a.start()
    with the_known_issue():
        assert not doubt(a)


@pytest.mark.skipif(
    PROGRAMS.parent.name != "release", reason="a sanitizer needs access to its own process"
)
def test_an_agent_without_privilege_finds_a_stalled_vmm_behind_a_strangers_lock(rig):
    a = unprivileged_host(rig, "a")
    pose_as_a_vmm(rig, a, length=0)
    vmm = rig.vm(SMALL).boot(a)
    vmm.process.signal(signal.SIGSTOP)
    a.kill()
    a.start()
    assert "not attached" in a.cli("list", "--vms").stdout
    vmm.process.signal(signal.SIGCONT)


@SEES_EVERY_PROCESS
def test_a_stranger_holds_up_neither_a_shutdown_nor_the_end_of_a_move_whose_vmm_has_gone(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("precopy")
        wait_until(lambda: list(a.config["state_dir"].glob("*.migration")), "a record")
        a.kill()
        move.leaving.process.kill()
        a.start()
        pose_as_a_vmm(rig, a, length=0)
        wait_until(lambda: not any(m.vmm_may_return for m in a.migrations()), "the VMM to go")
        assert shut_down(rig, a).wait() == 0

        def ending():
            a.cli("abandon", move.id, "--yes")
            return a.cli("status", move.vm.name).returncode != 5 and a.status(move.id).outcome

        wait_until(ending, "an ending", every=0.2)


def test_no_reboot_is_granted_over_a_vm_whose_socket_shares_no_directory_but_the_root(rig):
    """Nothing tells this agent of the other's socket, but both have the kernel's boot id."""
    rig.vm(SMALL).boot(rig.host("other"))
    kernels = {"fleet.boot_id_file": "/proc/sys/kernel/random/boot_id"}
    # This agent also lists other tests' QEMUs, so start_fleet() would wait for it to have none.
    plane = ControlPlane(rig, [CELL], 1, etcd_folder=rig.truths)
    a = Machine(rig, "a", CELL, "rack-a", plane.addresses(CELL), "64MiB", kernels)
    plane.await_hosts(1)
    wait_until(lambda: "calls another socket" in refusal(a), "a refusal", every=0.2)
