"""A host loses its way to the storage, or a backup has a hold on a disk. The VM moves unharmed, or
stays and is told why."""

import subprocess

import pytest
import suites
from rig import RigError, wait_until
from rig.process import Process
from support.counting import Counting
from support.images import (
    SECRET,
    create_with_secret,
    drive,
    finish,
    holds_the_write,
    image,
    in_precopy,
    long_chain,
    move,
    write,
)
from support.known import KnownIssue, the_known_issue
from support.qemu.machines import assert_moves, assert_stays, pair, verdict
from support.qemu.settings import held_before_the_handover
from support.qemu.storage import StoragePath

pytestmark = pytest.mark.heavy

UNREADABLE = "QEMU cannot read the disk"
BITMAP = {"node": "disk", "name": "since-monday"}


@pytest.fixture
def on_storage(rig, a, b, qemu):
    """Both QEMUs, each with its `path`. A second disk is activated after the one on that."""
    file = image(rig)
    second = "-drive", f"file={image(rig, name='second')},if=virtio,id=second"
    vms = []
    for host in (a, b):
        path = StoragePath(rig, file, host.directory / "storage")
        vms.append(Counting(rig, host, qemu, *drive(path.url), *second, incoming=host is b))
        vms[-1].path = path
    vms[0].await_counting()
    write(vms[0])
    return vms


def assert_has_its_disks(vm):
    vm.await_counting()
    assert holds_the_write(vm)
    write(vm, "1G")
    assert vm.human('qemu-io second "write 0 64k"') == ""
    assert holds_the_write(vm, "1G")


def await_cont(vm):
    def runs_on_cont():
        vm.human("cont")
        return vm.status() == "running"

    wait_until(runs_on_cont, "QEMU to connect again")


def test_a_vm_moves_although_the_destinations_connection_was_reset(a, b, on_storage):
    _, arriving = on_storage
    in_precopy(a, b)
    arriving.path.reset()
    a.switch_over("db1")
    assert finish(a, b) == "completed"
    assert_has_its_disks(arriving)


def test_it_stays_if_the_destination_loses_its_storage_in_precopy(a, b, on_storage):
    leaving, arriving = on_storage
    in_precopy(a, b)
    arriving.path.cut()
    a.switch_over("db1")
    assert finish(a, b) == "failed" and UNREADABLE in arriving.log.read_text()
    assert_has_its_disks(leaving)


def test_it_is_not_even_paused_if_that_was_before_the_move(a, b, on_storage):
    leaving, arriving = on_storage
    arriving.path.cut()
    # The lab's dry run is over sooner than QEMU gives up on its storage.
    wait_until(lambda: not a.dry_run("db1", b).fits, "a dry run to tell")
    assert_stays(a, b, leaving, UNREADABLE)
    arriving.path.mend()
    wait_until(lambda: a.dry_run("db1", b).fits, "QEMU to connect again")
    assert move(a, b) == "completed"
    assert_has_its_disks(arriving)


def test_it_runs_on_after_a_cancel_although_the_sources_connection_was_reset(a, b, on_storage):
    leaving, _ = on_storage
    with held_before_the_handover(a, b):
        leaving.path.reset()
        a.cancel("db1")
    assert_has_its_disks(leaving)


def test_after_a_cancel_it_waits_for_the_sources_storage(a, b, on_storage):
    leaving, _ = on_storage
    with held_before_the_handover(a, b):
        leaving.path.cut()
        a.cancel("db1")
        wait_until(lambda: UNREADABLE in leaving.log.read_text(), "QEMU to try its storage")
        assert leaving.status() != "running"
        leaving.path.mend()
    assert_has_its_disks(leaving)


def test_it_arrives_stopped_and_whole_if_the_storage_goes_after_the_load(a, b, on_storage):
    _, arriving = on_storage
    with held_before_the_handover(a, b):
        arriving.path.cut()
    wait_until(lambda: "the VM arrives stopped" in arriving.log.read_text(), "QEMU to give up")
    with pytest.raises(RigError, match=UNREADABLE):
        arriving.monitor.execute("cont")
    arriving.path.mend()
    await_cont(arriving)
    assert_has_its_disks(arriving)


def fault_at_the_first_table(file, *more):
    """The header can still be read, so it strikes within QEMU's activation."""
    with open(file, "rb") as header:
        table = int.from_bytes(header.read(48)[40:], "big")
    return [
        f"inject-error.0.{each}" for each in ("event=read_aio", f"sector={table // 512}", *more)
    ]


@pytest.mark.parametrize("side", ["destination", "source"])
def test_it_survives_a_read_error_within_qemus_activation(rig, a, b, on_storage, side):
    vm = on_storage[side == "destination"]
    with held_before_the_handover(a, b):
        vm.path.reset(*fault_at_the_first_table(rig.directory / "disk.qcow2", "once=on"))
        if side == "source":
            a.cancel("db1")
    assert_has_its_disks(vm)


ENCRYPTED = "encrypt.format=luks,encrypt.iter-time=10,encrypt.key-secret=key"
KINDS = {
    "with a bitmap": "",
    "encrypted": ENCRYPTED,
    "encrypted, on a long chain": ENCRYPTED,
    "with a data file": "data_file={}/data",
    "on an I/O thread": "",
    "a base": "",
}


@pytest.mark.parametrize("kind", KINDS)
def test_any_qcow2_waits_until_its_tables_can_be_read_again(rig, a, b, qemu, kind):
    features = KINDS[kind].format(rig.directory) or "compat=1.1"
    file = rig.directory / "stored.qcow2"
    create_with_secret(file, "qcow2", features, "2G")
    top = kind == "a base" and image(rig)
    chain = long_chain(rig, is_writable=False) if "chain" in kind else []

    def start(host, path, incoming):
        server = "driver=nbd", "server.type=unix", f"server.path={path.socket}"
        base = ",backing.file.".join(["backing.driver=qcow2", *server])
        disk = f"{top},{base}" if top else path.url
        disk += ",encrypt.key-secret=key" * ("encrypted" in kind) + ",backing=level24" * bool(chain)
        options = chain + drive(disk)
        if kind == "on an I/O thread":
            options = (
                f"-drive file={disk},if=none,id=disk -object iothread,id=io"
                " -device virtio-scsi-pci,iothread=io -device scsi-hd,drive=disk"
            ).split()
        return Counting(rig, host, qemu, "-object", SECRET, *options, incoming=incoming)

    here, there = (StoragePath(rig, file, host.directory / "storage") for host in (a, b))
    leaving, arriving = start(a, here, False), start(b, there, True)
    if kind == "with a bitmap":
        leaving.monitor.execute("block-dirty-bitmap-add", BITMAP | {"persistent": True})
    write(leaving)
    with held_before_the_handover(a, b):
        there.reset(*fault_at_the_first_table(file))
    wait_until(lambda: "has given up the disk" in arriving.log.read_text(), "QEMU to give up")
    there.reset()
    await_cont(arriving)
    write(arriving, "1G")
    assert finish(a, b) == "completed"

    back = start(a, here, True)
    assert move(b, a) == "completed"
    for offset in (0, "1G"):  # With an I/O thread, QEMU 7.2 would abort as an export ends.
        assert back.human(f'qemu-io disk "read -P 0x5A {offset} 64k"') == ""
    wait_until(lambda: back.log.read_text().count("read 65536/65536") == 2, "both reads")
    assert "verification failed" not in back.log.read_text()
    assert bitmaps(back) == ({"since-monday": 2 * 65536} if kind == "with a bitmap" else {})


@pytest.mark.xfail(
    suites.OWN.number == 13,
    reason="QEMU 10.0.13 holds the image's lock until it exits, so the VM arrives stopped",
    raises=KnownIssue,
    strict=True,
)
def test_it_moves_after_a_stream_that_has_yet_to_be_dismissed(rig, a, b, qemu):
    base = image(rig, name="base")
    subprocess.run(["qemu-io", "-c", "write -P 0x5A 0 64k", base], check=True, capture_output=True)
    options = drive(image(rig, "-b", base, "-F", "qcow2"))
    execute = Counting(rig, a, qemu, *options).monitor.execute
    execute("block-stream", {"device": "disk", "job-id": "pull", "auto-dismiss": False})
    wait_until(lambda: execute("query-jobs")[0]["status"] == "concluded", "the job to end")
    arriving = Counting(rig, b, qemu, *options, incoming=True)
    assert verdict(a, b).fits and move(a, b) == "completed"
    if "arrived stopped" in (reason := a.status("db1").reason):
        await_cont(arriving)
    arriving.await_counting()
    assert holds_the_write(arriving)
    with the_known_issue():
        assert reason == ""


def bitmaps(vm):
    disk = vm.monitor.execute("query-block")[0]
    return {each["name"]: each["count"] for each in disk["inserted"].get("dirty-bitmaps", [])}


@pytest.mark.parametrize(
    "export", [{"bitmap": BITMAP["name"]}, {"writable": True}], ids=["bitmap", "writable"]
)
def test_it_stays_while_an_export_holds_a_persistent_bitmap(rig, a, b, qemu, export):
    options = [*drive(image(rig)), "-global", "virtio-blk-device.share-rw=on"]
    leaving, arriving = pair(rig, a, b, qemu, options, options)
    execute = leaving.monitor.execute
    execute("block-dirty-bitmap-add", BITMAP | {"persistent": True})
    write(leaving)
    execute("block-dirty-bitmap-disable", BITMAP)

    def begin_backup():
        address = {"type": "unix", "data": {"path": f"{rig.directory}/backup"}}
        execute("nbd-server-start", {"addr": address})
        execute("nbd-server-add", {"device": "disk", **export})

    why = "an export or a job uses the dirty bitmap since-monday"
    begin_backup()
    assert_stays(a, b, leaving, why)
    execute("nbd-server-stop")

    in_precopy(a, b)
    begin_backup()
    a.switch_over("db1")
    assert finish(a, b) == "failed" and why in leaving.log.read_text()
    execute("nbd-server-stop")

    arriving = Counting(rig, b, qemu, *options, incoming=True)
    assert_moves(a, b, arriving)
    assert bitmaps(arriving) == {"since-monday": 65536}


def test_it_stays_with_a_bitmap_that_is_to_be_migrated_and_cannot_be(rig, a, b, qemu):
    options = drive(image(rig))
    leaving, arriving = pair(rig, a, b, qemu, options, options)
    leaving.monitor.execute("block-dirty-bitmap-add", BITMAP)
    assert leaving.human("migrate_set_capability dirty-bitmaps on") == ""
    assert_stays(a, b, leaving, "told to migrate the dirty bitmap since-monday")
    assert leaving.human("migrate_set_capability dirty-bitmaps off") == ""
    assert_moves(a, b, arriving)
    assert "since-monday is not persistent, and does not move" in leaving.log.read_text()


def test_a_bitmap_goes_on_recording_after_a_later_disk_was_busy_for_a_while(rig, a, b, qemu):
    second = image(rig, name="second")
    options = [*drive(image(rig)), "-drive", f"file={second},if=virtio"]
    leaving, arriving = pair(rig, a, b, qemu, options, options)
    leaving.monitor.execute("block-dirty-bitmap-add", BITMAP | {"persistent": True})
    write(leaving)
    with held_before_the_handover(a, b):
        log = rig.directory / "reader.log"
        command = ["stdbuf", "-oL", "qemu-io", "-r", "-c", "read 0 512", "-c", "sleep 600000"]
        reader = rig.adopt(Process([*command, second], log))
        wait_until(lambda: "read 512" in log.read_text(), "the reader")
    wait_until(lambda: "the VM arrives stopped" in arriving.log.read_text(), "QEMU to give up")
    reader.kill()
    reader.wait()
    arriving.monitor.execute("cont")
    write(arriving, "1G")
    assert holds_the_write(arriving, "1G") and bitmaps(arriving) == {"since-monday": 2 * 65536}
