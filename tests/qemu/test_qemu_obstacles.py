"""What keeps QEMU from saving a VM safely is named by a dry run, and before any memory is sent."""

import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from qemu.versions import QEMU
from support.counting import Counting
from support.images import drive, image
from support.shims import preloading

pytestmark = pytest.mark.heavy

NVME = "-blockdev null-co,node-name=d -device nvme,drive=d,serial=1"
BMC = "-chardev null,id=c -device ipmi-bmc-extern,id=bmc,chardev=c -device isa-ipmi-kcs,bmc=bmc"


@pytest.mark.parametrize(
    "options, why",
    [(NVME, "QEMU cannot migrate the VM: "), (BMC, "the watchdog of an external BMC")],
    ids=["blocker", "external-bmc"],
)
def test_the_vm_stays_without_being_stopped(rig, a, b, options, why):
    leaving = Counting(rig, a, QEMU, *options.split())
    Counting(rig, b, QEMU, incoming=True)
    forecast = a.dry_run("db1", b)
    assert not forecast.fits and why in forecast.obstacles[0]
    move = a.wait(a.migrate("db1", b).id)
    assert move.outcome == "failed" and why in move.reason
    assert (move.transferred_bytes, move.blackout_ms) == (0, 0)
    leaving.await_counting()


def test_a_dry_run_promises_nothing_while_the_monitor_is_silent(rig, a, b):
    leaving = Counting(rig, a, QEMU)
    leaving.await_counting()
    Counting(rig, b, QEMU, incoming=True)
    os.mkfifo(fifo := rig.directory / "memory")
    dump = {"val": 0, "size": 4 << 20, "filename": str(fifo)}
    with ThreadPoolExecutor() as pool:
        pool.submit(leaving.monitor.execute, "pmemsave", dump)
        with open(fifo, "rb") as reader:  # QEMU's main loop stands until this is read.
            forecast = a.dry_run("db1", b)
            reader.read()
    assert not forecast.fits and "QEMU's monitor does not answer" in forecast.obstacles[0]
    assert a.dry_run("db1", b).fits


def test_a_dry_run_asks_the_monitor_while_the_disks_are_slow(rig, a, b):
    disk = drive(image(rig))
    (switch := rig.directory / "slow").touch()
    a.wrapper = preloading(rig, "hold_reading_of_bases.c", HOLD_WHILE=switch, HOLD_SAMPLES=1)
    Counting(rig, a, QEMU, *disk, *NVME.split())
    Counting(rig, b, QEMU, *disk, incoming=True)
    assert "QEMU cannot migrate the VM: " in a.dry_run("db1", b).obstacles[0]
