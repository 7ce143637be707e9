"""A move leaves QEMU as it found it: its settings, its snapshots, and a VM that was paused."""

import json
import os

import pytest
from rig import RigError, wait_until
from support.counting import COUNTER, KVM, Counting
from support.qemu.settings import held_before_the_handover

pytestmark = pytest.mark.heavy

SPOT = 8 << 20
# What an operator might have set. The adapter cannot use any of it.
OWN_SETTINGS = "-global migration.x-xbzrle=on -global migration.x-max-bandwidth=1234567".split()


@pytest.fixture
def start(rig, qemu, disk):
    """Starts QEMUs that share a disk, on which they can take snapshots."""
    options = [*disk, *OWN_SETTINGS]
    return lambda host, *more, **flags: Counting(rig, host, qemu, *options, *more, **flags)


def assert_is_as_found(vm, found):
    wait_until(lambda: vm.settings() == found, "QEMU's settings to be put back", timeout=30)
    os.pwrite(vm.memory.fileno(), b"saved", SPOT)
    assert vm.human("savevm one") == ""
    os.pwrite(vm.memory.fileno(), b"later", SPOT)
    assert vm.human("loadvm one") == ""
    assert vm.read(SPOT, 5) == b"saved"


@pytest.mark.parametrize("ending", ["completed", "cancelled", "failed", "agent killed"])
def test_a_snapshot_holds_memory_after_every_ending(a, b, start, ending):
    leaving = start(a)
    leaving.await_counting()
    found = leaving.settings()
    if ending == "failed":
        start(b, "-device", "virtio-rng,addr=2", "-machine", "pc-i440fx-6.0", incoming=True)
        a.migrate("db1", b)
        assert a.wait("db1").outcome == "failed"
        return assert_is_as_found(leaving, found)

    arriving = start(b, incoming=True)
    with held_before_the_handover(a, b):
        if ending == "agent killed":
            a.kill()
            a.start()
            wait_until(a.migrations, "the agent to find its migration")
        if ending != "completed":
            a.cancel("db1")
    assert_is_as_found(arriving if ending == "completed" else leaving, found)


def test_qemu_refuses_its_own_migration_and_snapshots_while_they_would_hold_no_memory(a, b, start):
    leaving, arriving = start(a), start(b, incoming=True)
    assert "pageferry is moving" in arriving.human("savevm one")
    with held_before_the_handover(a, b):
        for vm in (leaving, arriving):
            assert "pageferry is moving" in vm.human("savevm one")
            with pytest.raises(RigError, match="pageferry is moving|previous migration"):
                vm.monitor.execute("migrate", {"uri": "exec:cat >/dev/null"})


@pytest.mark.parametrize("how", ["stop", "-S"])
def test_a_paused_vm_moves_and_stays_paused(a, b, start, how):
    vm = start(a, *["-S"] * (how == "-S"))
    if how == "stop":
        vm.await_counting()
        vm.monitor.execute("stop")
    found, count = vm.settings(), vm.count()

    def assert_is_paused():
        assert_is_as_found(vm, found)
        assert vm.status() in ("paused", "prelaunch") and vm.count() == count

    start(b, incoming=True)
    with held_before_the_handover(a, b):
        a.cancel("db1")
    assert_is_paused()

    for source, destination in ((a, b), (b, a)):
        leaving, vm = vm, start(destination, incoming=True)
        source.migrate("db1", destination)
        assert source.wait("db1").outcome == "completed" and leaving.process.wait() == 0
        wait_until(lambda: not source.vms(), "the agent to forget the VM")
        assert_is_paused()
    vm.monitor.execute("cont")
    vm.await_counting()


def test_a_vm_that_has_panicked_stays(a, b, start):
    options = "-device pvpanic -action panic=pause".split()
    vm, _ = start(a, *options), start(b, *options, incoming=True)
    found = vm.settings()
    vm.qtest("outb", 0x505, 1)
    wait_until(lambda: vm.status() == "guest-panicked", "QEMU to see the panic")
    a.migrate("db1", b)
    assert a.wait("db1").outcome == "failed"
    assert "guest-panicked; only a running or paused VM can move" in vm.log.read_text()
    wait_until(lambda: vm.settings() == found, "QEMU's settings to be put back")
    assert vm.status() == "guest-panicked"


def test_qemus_own_migration_sees_writes_after_a_paused_move_was_cancelled(rig, a, b, start, kvm):
    """QEMU leaves its log on while a VM is stopped, as the adapter's migration had set it up."""
    vm, _ = start(a, *KVM), start(b, *KVM, incoming=True)
    vm.await_counting()
    vm.monitor.execute("stop")
    found = vm.settings()
    with held_before_the_handover(a, b, passes=0):
        a.cancel("db1")
    wait_until(lambda: vm.settings() == found, "QEMU's settings to be put back")

    os.pwrite(vm.memory.fileno(), b"filling!" * (1 << 19), SPOT)
    vm.human("migrate_set_capability xbzrle off")
    vm.human("migrate_set_parameter max-bandwidth 10G")
    os.mkfifo(pipe := rig.directory / "stream")
    vm.monitor.execute("migrate", {"uri": f"exec:cat >{pipe}"})
    with open(pipe, "rb") as stream:
        assert b"filling!" in stream.read(1 << 20)  # The counter has been sent, and QEMU waits.
        vm.monitor.execute("cont")
        vm.await_counting()
        rest = stream.read()
    assert rest.count(vm.read(COUNTER, 4096)) > 0


def test_a_vm_stays_if_a_backend_was_replaced_by_its_like(a, b, start):
    backend = {"qom-type": "memory-backend-memfd", "id": "more", "size": 2 << 20, "share": True}
    dimm = {"driver": "pc-dimm", "id": "dimm", "memdev": "more"}
    options = ["-m", "slots=1,maxmem=1G", "-object", json.dumps(backend)]
    options += ["-device", json.dumps(dimm)]
    vm, _ = start(a, *options), start(b, *options, incoming=True)
    vm.qtest("outl", 0xA00, 0)
    vm.qtest("outb", 0xA14, 8)  # The guest ejects the DIMM.
    vm.monitor.execute("object-del", {"id": "more"})
    vm.monitor.execute("stop")  # QEMU finishes the removal once the vCPU has left the guest.
    vm.monitor.time_of("DEVICE_DELETED")
    vm.monitor.execute("object-add", backend)
    vm.monitor.execute("device_add", dimm)
    vm.monitor.execute("cont")
    a.migrate("db1", b)
    assert a.wait("db1").outcome == "failed"
    assert "memory backends have changed" in vm.log.read_text()
    vm.await_counting()


def test_settings_that_qemu_refuses_in_postcopy_are_put_back_after_it(rig, a, b, qemu):
    """QEMU tries its own userfaultfd on the memory, which is still registered with ours."""
    options = ["-global", "migration.x-background-snapshot=on"]
    leaving = Counting(rig, a, qemu, *options)
    arriving = Counting(rig, b, qemu, *options, incoming=True)
    os.pwrite(leaving.memory.fileno(), os.urandom(4 << 20), SPOT)
    found = leaving.settings()
    a.migrate("db1", b, precopy_passes=0, max_rate_gbit=0.001)
    wait_until(lambda: arriving.status() == "running", "the VM to run")
    a.set_max_rate(0, "db1")
    assert a.wait("db1").outcome == b.wait("db1").outcome == "completed"
    wait_until(lambda: arriving.settings() == found, "the settings to be put back", timeout=30)
