"""A firmware's variables reach the destination's file once the VM is that host's, and no sooner."""

import struct
import uuid

import pytest
from qemu import versions
from rig import wait_until
from rig.process import Process
from support.counting import Counting
from support.images import drive, finish, image
from support.qemu.settings import held_before_the_handover
from support.qemu.switchover import FLASH_BYTES, PROGRAM_THE_FLASH

pytestmark = pytest.mark.heavy

REGISTERS, BUFFER = 0xFEF10000, 0x10000
VARIABLE_SERVICE = uuid.UUID("ed32d533-99e6-4209-9cc0-2d72cdd998a7").bytes_le


def occupy(rig, disk):
    command = ["stdbuf", "-oL", "qemu-io", "-r", "-c", "read 0 512", "-c", "sleep 600000", disk]
    rig.adopt(Process(command, log := rig.directory / "reader.log"))
    wait_until(lambda: "read 512" in log.read_text(), "the reader")


BUSY = pytest.mark.parametrize("is_busy", [False, True], ids=["its disk is free", "it is not"])


@BUSY
def test_a_vm_that_moves_paused_and_never_runs_again_keeps_its_flash(rig, a, b, qemu, is_busy):
    disk = image(rig)

    def start(host):
        (variables := host.directory / "variables").write_bytes(b"\xff" * FLASH_BYTES)
        code = f"if=pflash,format=raw,readonly=on,file={host.directory}/firmware"
        options = "-M", "q35", "-drive", code, "-drive", f"if=pflash,format=raw,file={variables}"
        return Counting(
            rig, host, qemu, *drive(disk), *options, first=PROGRAM_THE_FLASH, incoming=host is b
        )

    leaving, _ = start(a), start(b)
    leaving.await_counting()
    leaving.monitor.execute("stop")
    with held_before_the_handover(a, b):
        if is_busy:
            occupy(rig, disk)
    assert finish(a, b) == "completed"
    written = [(host.directory / "variables").read_bytes().count(0x5A) for host in (a, b)]
    assert written[0] == written[1] > 0


def set_variable(vm, name):
    """As the firmware's SetVariable() does, for one that is not volatile."""
    name = f"{name}\0".encode("utf-16-le")
    call = struct.pack("<QQ16sQQI", 3, 1, bytes(range(16)), 1, len(name), 7) + name + b"x"
    for offset, byte in enumerate(VARIABLE_SERVICE + struct.pack("<Q", len(call)) + call):
        vm.qtest("writeb", BUFFER + offset, byte)
    vm.qtest("writel", REGISTERS + 4, 4096)
    vm.qtest("writel", REGISTERS + 8, BUFFER)
    vm.qtest("writew", REGISTERS + 2, 2)
    assert vm.qtest("readq", BUFFER + 32) == 0


@BUSY
def test_a_file_of_variables_is_written_only_after_the_handover(rig, a, b, monkeypatch, is_busy):
    disk = image(rig)
    qemu = versions.program("10", rig.programs)
    monkeypatch.setenv("QEMU_MODULE_DIR", versions.modules_of(qemu))
    # QEMU 10.0 leaves part of each variable that it loads as malloc() gave it. This spoils that.
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.perturb=1:glibc.malloc.tcache_count=0")

    def start(host):
        device = f"uefi-vars-x64,jsonfile={host.directory}/variables"
        return Counting(
            rig, host, qemu, "-M", "q35", "-device", device, *drive(disk), incoming=host is b
        )

    leaving, arriving, file = start(a), start(b), b.directory / "variables"
    set_variable(leaving, "Before")
    with held_before_the_handover(a, b):
        assert "Before" not in file.read_text()
        if is_busy:
            occupy(rig, disk)
    assert finish(a, b) == "completed" and "Before" in file.read_text()
    set_variable(arriving, "After")
    assert "After" in file.read_text()
