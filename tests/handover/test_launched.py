"""What becomes of a VMM that the launcher has started."""

import contextlib
import os
import shutil
import signal
from pathlib import Path

import pytest
from fake_vmm import BEGIN, END, FakeVmm
from rig import procfs, wait_until
from rig.units import MiB
from support import is_stopped, need_hugetlb, own_tmpfs, spec
from support.hostile import NEVER_LAUNCHES
from support.relay import Relay, final_memory
from support.shims import preloading
from support.staging import SMALL, Staged
from support.tenant import Tenant
from support.wire import Stage

ALICE = 4242


class SlowLauncher:
    """The host `b`, whose launcher starts each VMM only when it is let."""

    def __init__(self, rig, vm, as_daemon=False):
        self.folder = rig.directory / "launches"
        self.folder.mkdir()
        mine = f"{self.folder}/$$"
        script = f'touch {mine}; while [ -e {mine} ]; do sleep 0.01; done; exec "$@"'
        command = ["setsid", "--fork"] * as_daemon + ["sh", "-c", script, "sh", *vm.command]
        self.host, self.pids = rig.host("b", {"launcher.command": command}), {}

    def await_launch(self):
        def find():
            return [int(f.name) for f in self.folder.iterdir() if int(f.name) not in self.pids]

        pid = wait_until(find, "the launcher")[0]
        self.pids[pid] = procfs.identity(pid)
        return pid

    def let(self, pid):
        (self.folder / str(pid)).unlink()

    def lives(self, pid):
        with contextlib.suppress(OSError):
            stat = Path(f"/proc/{pid}/stat").read_text()
            return procfs.identity(pid) == self.pids[pid] and ") Z " not in stat
        return False

    def await_exit(self, pid):
        wait_until(lambda: not self.lives(pid), "the launched VMM to exit", timeout=60)

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for pid in filter(self.lives, self.pids):
            os.kill(pid, signal.SIGKILL)


@pytest.mark.parametrize("as_daemon", [False, True])
def test_a_cancel_frees_the_vmm_that_was_still_being_launched(rig, a, as_daemon):
    vm = rig.vm(SMALL)
    with SlowLauncher(rig, vm, as_daemon) as launcher:
        b = launcher.host
        vm.boot(a)
        id = a.migrate(vm.name, b).id
        pid = launcher.await_launch()
        a.cancel(id)
        assert b.wait(id).outcome == "cancelled"
        launcher.let(pid)
        launcher.await_exit(pid)
        wait_until(lambda: not b.vms(), "b to notice")


def test_a_cancel_frees_a_launched_vmm_that_attaches_as_it_comes(rig, a):
    vm = rig.vm(SMALL)
    with SlowLauncher(rig, vm) as launcher:
        b = launcher.host
        vm.boot(a)
        for _ in range(5):
            wait_until(lambda: a.vms()[vm.name].state == "running", "the VM to be free")
            id = a.migrate(vm.name, b).id
            pid = launcher.await_launch()
            b.pause()
            wait_until(lambda: is_stopped(b.process), "the agent to stop")
            launcher.let(pid)
            wait_until(lambda: procfs.descriptors(pid, "userfaultfd"), "the VMM to call")
            a.cancel(id)
            b.resume()
            launcher.await_exit(pid)
            b.wait(id)


@pytest.mark.heavy
def test_a_cancel_during_the_launch_frees_a_named_files_huge_pages(rig, a):
    need_hugetlb(vm := rig.vm(spec("16MiB", "2MiB")))
    b = rig.host("b", {"launcher.command": ["true"], "launcher.timeout": "1h"})
    vm.boot(a)
    id = a.migrate(vm.name, b).id
    wait_until(lambda: list(b.directory.rglob("*.pending")), "the launch to be noted")
    a.cancel(id)
    assert b.wait(id).outcome == "cancelled"
    with open((pages := own_tmpfs(rig, 16 * MiB, "hugetlbfs")) / vm.name, "w+b") as file:
        file.truncate(16 * MiB)
        vmm = FakeVmm(bytes(16 * MiB), vm.name, incoming=True, file=file)
        vmm.source = a.name
        assert vmm.attach(b)
        wait_until(lambda: END in vmm.commands, "the VMM to be discarded")
        assert b.stop() == 0
    assert shutil.disk_usage(pages).used == 0


@pytest.mark.heavy
def test_a_cancel_before_its_huge_pages_are_allocated_frees_a_named_files_reserve(rig, a, b):
    need_hugetlb(vm := rig.vm(spec("16MiB", "2MiB")))
    vm.boot(a)
    path = (pages := own_tmpfs(rig, 16 * MiB, "hugetlbfs")) / vm.name
    with open(path, "w+b") as file:
        file.truncate(16 * MiB)
        vmm = FakeVmm(bytes(16 * MiB), vm.name, incoming=True, hangs_at=BEGIN, file=file)
        assert vmm.attach(b)
        id = a.migrate(vm.name, b).id
        wait_until(lambda: BEGIN in vmm.commands, "the VMM to be claimed")
        a.cancel(id)
        assert b.wait(id).outcome == "cancelled"
        assert b.stop() == 0
    assert (shutil.disk_usage(pages).used, path.stat().st_size) == (0, 16 * MiB)


@pytest.mark.heavy
def test_a_vmm_that_is_not_needed_takes_no_memory_from_another_that_has_its_file(rig, a):
    need_hugetlb(vm := rig.vm(spec("16MiB", "2MiB")))
    b = rig.host("b", NEVER_LAUNCHES)
    vm.boot(a)
    id = a.migrate(vm.name, b).id
    wait_until(lambda: list(b.directory.rglob("*.pending")), "the launch to be noted")
    a.cancel(id)
    assert b.wait(id).outcome == "cancelled"
    with open(own_tmpfs(rig, 16 * MiB, "hugetlbfs") / vm.name, "w+b") as file:
        file.truncate(16 * MiB)
        stray = FakeVmm(bytes(16 * MiB), vm.name, incoming=True, file=file)
        stray.source, stray.mapping[:6] = a.name, b"theirs"
        assert stray.attach(b)
        wait_until(lambda: END in stray.commands, "the VMM to be discarded")
        assert b.stop() == 0
        assert os.pread(file.fileno(), 6, 0) == b"theirs"


def begin_twice(launcher, vm, a, why):
    """Returns the first launch, and the move that is now under way."""
    b = launcher.host
    vm.boot(a)
    id = a.migrate(vm.name, b).id
    first = launcher.await_launch()
    if why == "cancel":
        a.cancel(id)
        b.wait(id)
        wait_until(lambda: a.vms()[vm.name].state == "running", "the VM to be free")
        id = a.migrate(vm.name, b).id
    else:
        b.kill()
        b.start()
    return first, id


@pytest.mark.parametrize("why", ["cancel", "restart"])
@pytest.mark.parametrize("then", ["attaches", "dies"])
def test_nothing_is_launched_beside_a_vmm_that_still_starts(rig, a, why, then):
    vm = rig.vm(SMALL)
    with SlowLauncher(rig, vm) as launcher:
        pid, id = begin_twice(launcher, vm, a, why)
        wait_until(
            lambda: "an earlier launch" in launcher.host.log.read_text()
            or len(os.listdir(launcher.folder)) > 1,
            "the move to need a VMM",
        )
        assert os.listdir(launcher.folder) == [str(pid)]
        if then == "dies":
            os.kill(pid, signal.SIGKILL)
            launcher.let(pid)
            pid = launcher.await_launch()
        launcher.let(pid)
        assert a.wait(id).outcome == "completed"
        assert launcher.host.vms()[vm.name].pid == pid and not os.listdir(launcher.folder)


def test_an_agent_that_dies_before_it_has_recorded_a_launch_leaves_one_vmm(rig, a):
    vm, link = rig.vm(SMALL), rig.directory / "launched"
    with SlowLauncher(rig, vm) as launcher:
        b = launcher.host
        b.kill()
        b.agent_wrapper = preloading(rig, "kill_after_launch.c", LAUNCHED=link)
        b.start()
        vm.boot(a)
        id = a.migrate(vm.name, b).id
        wait_until(link.is_symlink, "the launch")
        first = int(os.readlink(link))
        launcher.pids[first] = procfs.identity(first)
        b.kill()
        b.agent_wrapper = []
        b.start()
        second = launcher.await_launch()
        wait_until(
            lambda: not launcher.lives(first) or (launcher.folder / str(first)).exists(),
            "the first process to exit or run the command",
        )
        assert os.listdir(launcher.folder) == [str(second)]
        launcher.let(second)
        assert a.wait(id).outcome == "completed"


@pytest.mark.heavy
def test_a_launch_that_hangs_takes_nothing_from_the_time_of_the_next(rig, a):
    rig.config |= {"launcher.timeout": "20s"}
    vm = rig.vm(SMALL)
    with SlowLauncher(rig, vm) as launcher:
        _, id = begin_twice(launcher, vm, a, "cancel")
        second = launcher.await_launch()
        a.wait(id, lambda now: now.outcome or now.total_s > 22)
        launcher.let(second)
        assert a.wait(id).outcome == "completed"


@pytest.mark.parametrize("why", ["cancel", "restart"])
def test_of_two_launched_vmms_one_gets_the_vm_and_the_other_is_freed(rig, a, why):
    vm = rig.vm(SMALL)
    with SlowLauncher(rig, vm, as_daemon=True) as launcher:
        first, id = begin_twice(launcher, vm, a, why)
        second = launcher.await_launch()
        launcher.let(first)
        assert a.wait(id).outcome == "completed"
        launcher.let(second)
        launcher.await_exit(second)
        assert launcher.lives(first)


def test_no_other_host_gets_the_vmm_that_is_launched_for_one(rig, a):
    vm, c = rig.vm(SMALL), rig.host("c")
    with SlowLauncher(rig, vm) as launcher:
        b = launcher.host
        vm.boot(a)
        assert FakeVmm(bytes(vm.memory), vm.name).attach(c)
        id = a.migrate(vm.name, b).id
        pid = launcher.await_launch()
        other = c.wait(c.migrate(vm.name, b).id)
        assert other.outcome == "failed" and "from another host" in other.reason
        launcher.let(pid)
        assert a.wait(id).outcome == "completed"


def test_no_other_host_gets_the_launched_vmm_after_a_restart(rig, a):
    vm, c = rig.vm(SMALL), rig.host("c")
    vm.command = ["env", "-u", "PAGEFERRY_SOURCE", *vm.command]  # As the packaged unit.
    with SlowLauncher(rig, vm) as launcher:
        b = launcher.host
        vm.boot(a)
        assert FakeVmm(bytes(vm.memory), vm.name).attach(c)
        id = a.migrate(vm.name, b).id
        pid = launcher.await_launch()
        a.pause()  # So that the other host is the first to call.
        b.kill()
        b.start()
        other = c.migrate(vm.name, b, precopy_passes=10**6).id
        wait_until(lambda: any(known.id == other for known in b.migrations()), "its call")
        launcher.let(pid)
        refused = c.wait(other, lambda now: now.outcome or now.transferred_bytes > 0)
        assert refused.outcome == "failed" and "from another host" in refused.reason
        a.resume()
        assert a.wait(id).outcome == "completed"


def test_a_launch_from_before_a_restart_keeps_no_host_out_once_its_move_is_over(rig, a):
    vm, c, asked = rig.vm(SMALL), rig.host("c"), rig.directory / "asked"
    b = rig.host("b", {"launcher.command": ["sh", "-c", f"echo >>{asked}"]})  # As systemctl does.
    vm.boot(a)
    id = a.migrate(vm.name, b).id
    wait_until(asked.exists, "the launcher")
    b.kill()
    b.start()
    wait_until(lambda: asked.read_text().count("\n") > 1, "the second launch")
    arriving = vm.expect(b)
    assert a.wait(id).outcome == b.wait(id).outcome == "completed"
    arriving.process.kill()
    wait_until(lambda: vm.name not in b.vms(), "the VM to go")
    vm.boot(c), vm.expect(b)
    assert c.wait(c.migrate(vm.name, b).id).outcome == "completed"


def test_a_launch_whose_cancel_was_not_heard_lapses_as_a_silent_source_does(rig, a):
    vm, c = rig.vm(SMALL), rig.host("c")
    launcher = {"launcher.command": ["true"], "launcher.timeout": "1h"}
    b = rig.host("b", launcher | {"migration.peer_timeout": "5s"})
    vm.boot(a)
    id = a.migrate(vm.name, b).id
    wait_until(lambda: list(b.directory.rglob("*.pending")), "the launch to be noted")
    b.kill()
    a.cancel(id), a.wait(id)
    wait_until(lambda: a.vms()[vm.name].state == "running", "the VM")
    vm.expect(c)
    assert a.wait(a.migrate(vm.name, c).id).outcome == "completed"
    b.start()
    vm.expect(b)

    def gets_in():
        wait_until(lambda: c.vms()[vm.name].state == "running", "the VM")
        return c.wait(c.migrate(vm.name, b).id).outcome == "completed"

    wait_until(gets_in, "the other host to be let in", every=1)


def test_a_vmm_that_an_operator_has_started_goes_on_waiting_after_a_cancel(rig, a):
    vm = rig.vm(SMALL)
    with SlowLauncher(rig, vm) as launcher:
        b = launcher.host
        vm.boot(a)
        id = a.migrate(vm.name, b).id
        launcher.await_launch()
        a.cancel(id)
        b.wait(id)
        vm.expect(b)
        wait_until(lambda: a.vms()[vm.name].state == "running", "the VM to be free")
        assert a.wait(a.migrate(vm.name, b).id).outcome == "completed"


def test_a_launched_vmm_is_taken_back_in_postcopy_though_its_launcher_has_exited(rig, a):
    rig.config["local.vmm_users"] = [ALICE]
    vmm, pid = Tenant(rig, ALICE, MiB, name="db", incoming=True), rig.directory / "pid"
    script = f'echo $$ >{pid}; "$@" & while [ -e {pid} ]; do sleep 0.01; done'
    b = rig.host("b", {"launcher.command": ["sh", "-c", script, "sh", *vmm.command]})
    assert FakeVmm(b"x" * MiB, "db").attach(a)
    with contextlib.closing(Relay(a, b)) as relay:
        relay.hold(final_memory)
        a.migrate("db", relay, precopy_passes=0)
        assert vmm.meet().attach(b)
        wait_until(lambda: relay.destination_stage == Stage.HANDED_OVER, "the handover")
        launcher = int(pid.read_text())
        pid.unlink()
        wait_until(lambda: not procfs.identity(launcher), "the launcher to exit")
        assert b.stop() == 0
        b.start()
        relay.release()
        assert vmm.attach(b)
        assert a.wait("db").outcome == "completed"


@pytest.mark.heavy
def test_a_cancel_frees_a_vmm_that_a_daemon_starts_for_an_agent_that_has_restarted(rig, a):
    vm = rig.vm(SMALL)
    with SlowLauncher(rig, vm, as_daemon=True) as launcher:
        b = launcher.host
        vm.boot(a)
        id = a.migrate(vm.name, b).id
        pid = launcher.await_launch()
        a.cancel(id)
        assert b.wait(id).outcome == "cancelled"
        b.kill()
        b.start()
        launcher.let(pid)
        wait_until(lambda: not launcher.lives(pid), "the launched VMM to exit", timeout=10)


@pytest.mark.heavy
def test_a_daemons_vmm_is_freed_if_the_agent_that_launched_it_never_heard_of_the_cancel(rig, a):
    vm = rig.vm(SMALL)
    with SlowLauncher(rig, vm, as_daemon=True) as launcher:
        b = launcher.host
        vm.boot(a)
        id = a.migrate(vm.name, b).id
        pid = launcher.await_launch()
        b.kill()
        a.cancel(id)
        a.wait(id)
        a.kill()
        b.start()
        launcher.let(pid)
        launcher.await_exit(pid)


@pytest.mark.heavy
def test_a_cancel_frees_the_vmm_of_the_packaged_unit(rig, a):
    """It neither descends from the launcher, nor is told its source."""
    vm = rig.vm(SMALL)
    launched = rig.directory / "launched"
    b = rig.host("b", {"launcher.command": ["touch", str(launched)]}, start=False)
    unit = f"pageferry-incoming@{vm.name}.service"
    b.agent_wrapper = preloading(rig, "pose_as_unit.c", POSE_AS_UNIT=unit)
    b.start()
    vm.boot(a)
    id = a.migrate(vm.name, b).id
    wait_until(launched.exists, "the launcher")
    a.cancel(id)
    assert b.wait(id).outcome == "cancelled"
    vm.spawn(b, "--incoming")
    wait_until(lambda: "no longer needed" in b.log.read_text(), "the VMM to be freed", timeout=20)


@pytest.mark.heavy
def test_a_launch_is_repeated_once_the_vms_last_vmm_has_exited(rig, a):
    """`systemctl start` does nothing to a unit that is still active."""
    vm, active = rig.vm(SMALL), rig.directory / "active"
    script = f'if [ -e {active} ]; then touch {active}.asked; else exec "$@"; fi'
    b = rig.host("b", {"launcher.command": ["sh", "-c", script, "sh", *vm.command]})
    active.touch()
    last, arriving = vm.boot(b), vm.expect(a, "--on", "resume=hold")
    id = b.migrate(vm.name, a).id
    arriving.wait("held")
    last.process.signal(signal.SIGSTOP)
    arriving.release()
    assert b.wait(id).outcome == a.wait(id).outcome == "completed"
    wait_until(lambda: a.vms()[vm.name].state == "running", "the VM to be free")
    id = a.migrate(vm.name, b).id
    wait_until(Path(f"{active}.asked").exists, "the launcher")
    active.unlink()
    last.process.kill()
    assert a.wait(id).outcome == "completed"
    os.kill(b.vms()[vm.name].pid, signal.SIGKILL)  # The rig ends only what it has started itself.


@pytest.mark.heavy
def test_a_launch_is_repeated_if_the_vms_last_move_from_there_had_yet_to_end(rig, a):
    """The old VMM lives until its agent has audited the move, and so its unit is still active."""
    active, b = rig.directory / "active", rig.host("b")
    script = f'if [ -e {active} ]; then touch {active}.asked; else exec "$@"; fi'
    active.touch()
    with Staged(rig, b, a) as away:
        b.config["launcher.command"] = ["sh", "-c", script, "sh", *away.vm.command]
        b.stop(), b.start()
        wait_until(b.vms, "the VMM to attach again")
        away.reach("finish")
        wait_until(lambda: a.vms()[away.vm.name].state == "running", "the VM to be free")
        back = a.migrate(away.vm.name, b).id
        wait_until(Path(f"{active}.asked").exists, "the launcher")
        active.unlink()
        away.go_on()
        assert a.wait(back).outcome == "completed"
    os.kill(b.vms()[away.vm.name].pid, signal.SIGKILL)
