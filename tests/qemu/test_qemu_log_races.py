"""Two narrow ways in which QEMU's dirty log could start out wrong."""

import contextlib
import os
import socket

import pytest
from qemu.versions import QEMU_7_2
from rig import RigError, wait_until
from support.counting import KVM, Counting
from support.qemu.log import NEW, SPOT, write_as_a_device
from support.qemu.settings import held_before_the_handover
from support.shims import preloading

pytestmark = pytest.mark.heavy

ENDLESS = 1_000_000_000


def await_passes(host, timeout=120):
    goal = host.status("db1").passes + 3
    wait_until(lambda: host.status("db1").passes >= goal, "three passes", timeout)


def switch_over(a, b):
    a.switch_over("db1")
    assert a.wait("db1").outcome == b.wait("db1").outcome == "completed"
    return a.status("db1")


def set_capability(vm, name, state):
    change = {"capabilities": [{"capability": name, "state": state}]}
    vm.monitor.execute("migrate-set-capabilities", change)


def test_the_log_is_right_though_an_earlier_moves_settings_could_not_be_put_back(rig, a, b, qemu):
    """That move had no log, so it hid the backends from QEMU's."""
    vm = Counting(rig, a, qemu)
    own = "compress" if qemu == QEMU_7_2 else "xbzrle"
    set_capability(vm, own, True)
    Counting(rig, b, qemu, incoming=True)
    with held_before_the_handover(a, b, passes=0):
        vm.await_end_of_save()
        set_capability(vm, "multifd", True)  # It does not go with the other.
        a.cancel("db1")
    assert "migrate-set-capabilities failed" in vm.log.read_text()

    arriving = Counting(rig, b, qemu, incoming=True)
    a.migrate("db1", b, precopy_passes=ENDLESS)
    a.wait("db1", lambda migration: migration.tracking == "log")
    await_passes(a)
    write_as_a_device(vm, NEW)
    assert switch_over(a, b).tracking == "log" and arriving.read(SPOT, 3) == NEW


@contextlib.contextmanager
def listening(path):
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind(str(path))
        listener.listen()
        listener.settimeout(120)
        yield listener
        path.unlink()


def test_a_log_that_starts_in_the_middle_of_a_loadvm_misses_nothing(
    rig, a, b, qemu, kvm, disk, monkeypatch
):
    """`loadvm` lets go of the big lock between its reset and its writes, which leave no mark."""
    with monkeypatch.context() as patch:
        for setting in preloading(rig, "hold_loadvm.c", HOLD_LOADVM=rig.directory)[1:]:
            patch.setenv(*setting.split("=", 1))
        vm = Counting(rig, a, qemu, *KVM, *disk)
    arriving = Counting(rig, b, qemu, *KVM, *disk, incoming=True)
    vm.await_counting()
    os.pwrite(vm.memory.fileno(), b"saved", SPOT)
    assert vm.human("savevm one") == ""
    os.pwrite(vm.memory.fileno(), b"later", SPOT)

    with listening(rig.directory / "main") as main:
        with listening(rig.directory / "adapter") as listener:
            a.migrate("db1", b, precopy_passes=ENDLESS)
            adapter = listener.accept()[0]
        vm.monitor.send("human-monitor-command", {"command-line": "loadvm one"})
        while (loading := main.accept()[0]) and vm.count() != bytes(4):  # The reset clears it.
            loading.close()
    assert vm.read(SPOT, 5) == b"later"
    adapter.close()
    with contextlib.suppress(RigError):  # A log that had begun would be read now.
        await_passes(a, timeout=2)
    loading.close()
    assert vm.monitor.answer("loadvm") == ""
    a.wait("db1", lambda migration: migration.tracking == "log")
    await_passes(a)
    switch_over(a, b)
    assert arriving.read(SPOT, 5) == b"saved"
