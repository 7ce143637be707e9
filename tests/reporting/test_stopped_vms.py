"""A VM is said to stand still after its move when it does, and only then."""

import contextlib
import shutil

import pytest
from qemu.versions import QEMU
from rig import RigError, wait_until
from support.counting import Counting
from support.fleets import start_fleet
from support.images import drive, image
from support.qemu.settings import held_before_the_handover
from support.relay import Relay
from support.reporting.outdated_words import assert_is_said_to_run, await_vmm, leave_paused
from support.reporting.stopped_vms import lock
from support.staging import Staged, restart
from support.wire import Stage

pytestmark = pytest.mark.heavy


def test_a_resume_that_outlasts_its_agent_is_heard_of(rig, a, b):
    with Staged(rig, a, b) as move:
        leave_paused(move)
        move.leaving.hold("resume")
        wait_until(lambda: a.cli("cancel", move.id).returncode == 15, "the cancel to stand")
        a.kill()
        restart(a)
        wait_until(a.vms, "the VMM")
        assert a.status(move.id).still_paused
        move.leaving.release()
        assert_is_said_to_run(move)
        await_vmm(a)
        move.vm.expect(c := rig.host("c"))
        assert a.wait(a.migrate(move.vm.name, c).id).outcome == "completed"


def test_an_old_disk_does_not_call_a_resumed_vm_paused(rig, a, b):
    with Staged(rig, a, b) as move:
        leave_paused(move)
        state, old = a.config["state_dir"], rig.directory / "old"
        shutil.copytree(state, old)
        wait_until(lambda: a.cli("cancel", move.id).returncode == 0, "the VMM to answer")
        a.kill()
        shutil.rmtree(state)
        old.rename(state)
        restart(a)
        await_vmm(a)
        said = a.cli("status", "--watch", move.id)
        assert said.returncode == 11 and said.stdout.count("had it resumed") == 1


def test_a_vm_that_qemus_own_cont_has_resumed_is_not_called_paused(rig, a, b):
    file = image(rig)
    vm = Counting(rig, a, QEMU, *drive(file))
    Counting(rig, b, QEMU, *drive(file), incoming=True)
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.COPYING, destination=Stage.PAUSED)
        id = a.migrate("db1", relay, precopy_passes=1).id
        wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the VM to be loaded")
        holder = lock(rig, file)
        a.cancel(id)
        assert a.cli("status", "--watch", id).returncode == 17
    holder.kill()
    vm.monitor.execute("cont")
    assert a.cli("status", "--watch", id).returncode == 11


@pytest.mark.parametrize("where", ["source", "destination"])
def test_no_command_aborts_a_vm_that_was_left_without_its_disks(rig, a, b, qemu, where):
    file = image(rig)
    vm = Counting(rig, a, qemu, *drive(file))
    arriving = Counting(rig, b, qemu, *drive(file), incoming=True)
    with held_before_the_handover(a, b):
        holder = lock(rig, file)
        if where == "source":
            a.cancel("db1")
        else:
            vm = arriving
    assert a.cli("status", "--watch", "db1").returncode == 17
    holder.kill()
    for line in ("block_resize disk 3G", 'migrate "exec:cat >/dev/null"'):
        assert "give it `cont` first" in vm.human(line)
    with pytest.raises(RigError, match="give it `cont` first"):
        vm.monitor.execute("block_resize", {"device": "disk", "size": 3 << 30})
    vm.monitor.execute("cont")
    assert vm.human("block_resize disk 3G") == ""
    vm.await_counting()


@pytest.mark.parametrize("disk", ["locked", "free"])
def test_both_hosts_tell_of_a_vm_that_has_arrived_stopped(rig, a, b, disk):
    file = image(rig)
    Counting(rig, a, QEMU, *drive(file)).await_counting()
    arriving = Counting(rig, b, QEMU, *drive(file), incoming=True)
    with held_before_the_handover(a, b):
        holder = disk == "locked" and lock(rig, file)

    def assert_tells(host):
        said = host.cli("status", "--watch", "db1")
        assert said.returncode == (17 if holder else 0)
        assert ("ARRIVED STOPPED" in said.stdout) == bool(holder)

    assert_tells(a)
    assert_tells(b)
    b.kill()
    shutil.rmtree(b.config["state_dir"])
    b.start()
    await_vmm(b)
    assert_tells(b)

    if holder:
        holder.kill()
        arriving.monitor.execute("cont")
    back = Counting(rig, a, QEMU, *drive(file), incoming=True)
    b.migrate("db1", a)
    assert b.cli("status", "--watch", "db1").returncode == 0
    back.await_counting()


@pytest.mark.heavy
@pytest.mark.usefixtures("grpc_over_tls")
def test_a_drain_tells_of_a_vm_that_has_arrived_stopped(rig):
    plane, a, b = start_fleet(rig, dict(a=[], b=[]))
    file, other = image(rig), rig.directory / "other.img"
    other.write_bytes(file.read_bytes())
    Counting(rig, a.host, QEMU, *drive(file)).await_counting()
    Counting(rig, b.host, QEMU, *drive(other), incoming=True)
    lock(rig, other)
    wait_until(b.host.vms, "the QEMU that waits")
    said = plane.cli("drain", "a")
    assert said.returncode == 13 and "ARRIVED STOPPED at b" in said.stdout
