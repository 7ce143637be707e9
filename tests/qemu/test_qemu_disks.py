"""What the guest has flushed is there after a move, and only the host that owns the VM takes its
disks. What would break that is refused with its reason, and the VM runs on."""

import contextlib
import os
import subprocess

import pytest
from rig import RigError, wait_until
from rig.units import MiB
from support.counting import Counting
from support.images import (
    REFUSAL,
    drive,
    finish,
    holds_the_write,
    image,
    in_precopy,
    move,
    when_allowed,
    write,
)
from support.qemu.disks import add_node, assert_refuses, await_jobs, without_locks
from support.qemu.settings import held_before_the_handover
from support.relay import Relay
from support.wire import Stage

pytestmark = pytest.mark.heavy

ENDLESS = 1_000_000_000


def add_an_overlay(rig, vm):
    overlay = rig.directory / "overlay.qcow2"
    vm.monitor.execute("blockdev-snapshot-sync", {"device": "disk", "snapshot-file": str(overlay)})
    return overlay


def test_a_vm_whose_disk_has_got_an_overlay_moves_only_where_that_is_known(rig, a, b, qemu):
    """A live backup starts so. It comes in precopy, when the destination has opened its disk."""
    old = drive(image(rig))
    vm, refusing = Counting(rig, a, qemu, *old), Counting(rig, b, qemu, *old, incoming=True)
    in_precopy(a, b)
    new = drive(add_an_overlay(rig, vm))
    write(vm)
    a.switch_over("db1")
    assert finish(a, b) == "failed"
    assert "overlay.qcow2 over" in refusing.log.read_text()
    vm.await_counting()

    vm = Counting(rig, b, qemu, *new, incoming=True)
    assert move(a, b) == "completed" and holds_the_write(vm)

    Counting(rig, a, qemu, *old, incoming=True)
    back = b.wait(b.migrate("db1", a).id)
    assert back.outcome == "failed" and "overlay.qcow2 over" in back.reason
    assert holds_the_write(vm)


def test_a_device_that_was_plugged_in_is_not_left_behind(rig, a, b, qemu):
    """It has no state, so QEMU's stream would not tell."""
    vm, refusing = Counting(rig, a, qemu), Counting(rig, b, qemu, incoming=True)
    in_precopy(a, b)
    vm.monitor.execute("device_add", {"driver": "pci-testdev", "addr": "5"})
    a.switch_over("db1")
    assert finish(a, b) == "failed" and "pci-testdev" in refusing.log.read_text()
    vm = Counting(rig, b, qemu, "-device", "pci-testdev,addr=5", incoming=True)
    assert move(a, b) == "completed"
    vm.await_counting()


@pytest.mark.parametrize("passes", [1, 0], ids=["log", "no-log"])
def test_a_destination_with_other_backends_gets_no_vm(rig, a, b, qemu, passes):
    """By the order of their names, the two DIMMs would change places."""

    def dimms(*names):
        options = ["-m", "slots=2,maxmem=1G"]
        for name in names:
            options += ["-object", f"memory-backend-memfd,id={name},size=4M,share=on"]
            options += ["-device", f"pc-dimm,memdev={name}"]
        return options

    vm = Counting(rig, a, qemu, *dimms("mem8", "mem9"))
    for names in (("mem9", "mem10"), ("mem9", "mem8")):
        Counting(rig, b, qemu, *dimms(*names), incoming=True)
        a.migrate("db1", b, precopy_passes=passes)
        assert finish(a, b) == "failed"
        wait_until(lambda: vm.status() == "running", "the VM to run")


@pytest.mark.parametrize("job", ["block-stream", "drive-mirror"])
def test_a_vm_stays_during_a_block_job_and_moves_after_it(rig, a, b, qemu, job):
    base = image(rig, name="base")
    subprocess.run(["qemu-io", "-c", "write -P 0x5A 0 8M", base], check=True, capture_output=True)
    file = image(rig, "-b", base, "-F", "qcow2")
    vm = Counting(rig, a, qemu, *drive(file))
    Counting(rig, b, qemu, *drive(file), incoming=True)
    in_precopy(a, b)
    mirror = {"target": f"{file}.copy", "sync": "full"} if job == "drive-mirror" else {}
    vm.monitor.execute(job, {"device": "disk", "speed": 1, **mirror})
    a.switch_over("db1")
    assert finish(a, b) == "failed" and "job disk is under way" in vm.log.read_text()
    vm.await_counting()

    if mirror:
        vm.monitor.execute("block-job-cancel", {"device": "disk", "force": True})
    else:
        vm.monitor.execute("block-job-set-speed", {"device": "disk", "speed": 0})
    wait_until(lambda: not vm.monitor.execute("query-jobs"), "the job to end")
    vm = Counting(rig, b, qemu, *drive(file), incoming=True)
    assert move(a, b) == "completed"
    assert all(holds_the_write(vm, f"{at}M") for at in range(8))


def test_no_job_overlay_or_device_gets_into_a_switchover(rig, a, b, qemu):
    options = drive(image(rig))
    leaving = Counting(rig, a, qemu, *options)
    arriving = Counting(rig, b, qemu, *options, incoming=True)
    overlay = {"device": "disk", "snapshot-file": str(rig.directory / "overlay")}

    def assert_refuses_all(vm):
        assert_refuses(vm, "block-stream", {"device": "disk"})
        assert_refuses(vm, "blockdev-snapshot-sync", overlay)
        assert_refuses(
            vm, "blockdev-snapshot-delete-internal-sync", {"device": "disk", "name": "x"}
        )
        assert_refuses(vm, "transaction", {"actions": []})
        assert_refuses(vm, "device_add", {"driver": "pci-testdev"})
        for line in ("block_stream disk", "commit all", "device_add pci-testdev"):
            assert REFUSAL in vm.human(line)

    assert_refuses_all(arriving)
    with held_before_the_handover(a, b):
        assert_refuses_all(leaving)
        assert_refuses_all(arriving)
        a.cancel("db1")
    when_allowed(leaving, "device_add", {"driver": "pci-testdev"})
    when_allowed(leaving, "blockdev-snapshot-sync", overlay)


def test_no_device_is_plugged_in_until_all_memory_has_arrived(rig, a, b, qemu):
    """A vhost-user disk would save zeros for a page that is still on its way."""
    leaving, arriving = Counting(rig, a, qemu), Counting(rig, b, qemu, incoming=True)
    os.pwrite(leaving.memory.fileno(), os.urandom(15 * MiB), MiB)
    a.migrate("db1", b, precopy_passes=0, max_rate_gbit=0.001)
    wait_until(lambda: arriving.status() == "running", "the VM to run")
    for vm in (leaving, arriving):
        assert_refuses(vm, "device_add", {"driver": "pci-testdev"})
    a.set_max_rate(0, "db1")
    assert finish(a, b) == "completed"
    when_allowed(arriving, "device_add", {"driver": "pci-testdev"})


@pytest.fixture(params=["qmp", "human"])
def give_cont(request):
    def give(vm):
        vm.await_end_of_save()
        if request.param == "qmp":
            vm.monitor.send("cont")
        else:
            vm.monitor.send("human-monitor-command", {"command-line": "cont"})
        wait_until(lambda: "waits until" in vm.log.read_text(), "QEMU to take the command")

    return give


def test_a_cont_takes_no_disk_before_its_host_owns_the_vm(rig, a, b, qemu, give_cont):
    file = image(rig)
    leaving = Counting(rig, a, qemu, *drive(file))
    arriving = Counting(rig, b, qemu, *drive(file), incoming=True)
    leaving.await_counting()
    with held_before_the_handover(a, b):
        for vm in (leaving, arriving):
            give_cont(vm)
            # It takes the lock for writing, as the QEMU that gets the VM will have to.
            subprocess.run(["qemu-io", "-c", "flush", file], check=True)
    arriving.await_counting()


def test_a_cont_at_a_waiting_destination_loses_no_write(rig, a, b, qemu):
    """QEMU 7.2 would read the image's tables at that `cont`, and never again."""
    options = drive(without_locks(rig, image(rig)))
    leaving = Counting(rig, a, qemu, *options)
    arriving = Counting(rig, b, qemu, *options, incoming=True)
    arriving.monitor.execute("cont")
    assert arriving.human("cont") == ""
    write(leaving, "1G")
    assert move(a, b) == "completed"
    arriving.await_counting()
    assert holds_the_write(arriving, "1G")


def test_a_cont_at_the_source_does_not_write_the_image_after_the_handover(
    rig, a, b, qemu, give_cont
):
    """The source would take the destination's image for one that needs repair."""
    file = image(rig, "-o", "lazy_refcounts=on")
    options = drive(without_locks(rig, file))
    leaving = Counting(rig, a, qemu, *options)
    arriving = Counting(rig, b, qemu, *options, incoming=True)
    leaving.await_counting()
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.PAUSED)  # It has handed the VM over, and hears of no ending.
        a.migrate("db1", relay, precopy_passes=1)
        wait_until(lambda: arriving.status() == "running", "the VM to run at the destination")
        write(arriving, "1G")
        before = file.read_bytes()
        give_cont(leaving)
        has_changed = file.read_bytes() != before
        relay.release()
        assert a.wait("db1").outcome == "completed"
    assert not has_changed


@pytest.mark.parametrize("next_backup", [False, True], ids=["ended", "begun-anew"])
def test_no_vm_moves_onto_an_overlay_that_was_committed_in_precopy(rig, a, b, qemu, next_backup):
    """The destination's command line was right when it started."""
    vm = Counting(rig, a, qemu, *drive(image(rig)))
    overlay = add_an_overlay(rig, vm)
    Counting(rig, b, qemu, *drive(overlay), incoming=True)
    in_precopy(a, b)
    vm.monitor.execute("block-commit", {"device": "disk"})
    wait_until(lambda: vm.monitor.execute("query-jobs")[0]["status"] == "ready", "the commit")
    vm.monitor.execute("block-job-complete", {"device": "disk"})
    await_jobs(vm)
    if next_backup:
        overlay.unlink()
        add_an_overlay(rig, vm)
    write(vm)
    a.switch_over("db1")
    assert finish(a, b) == "failed" and holds_the_write(vm)


def test_a_vm_moves_after_a_job_on_images_with_relative_backing_names(rig, a, b, qemu):
    base = image(rig, name="base")
    middle = image(rig, "-b", base.name, "-F", "qcow2", name="middle")
    options = drive(image(rig, "-b", middle.name, "-F", "qcow2"))
    vm = Counting(rig, a, qemu, *options)
    job = {"device": "disk", "base": str(base), "backing-file": base.name}
    vm.monitor.execute("block-stream", job)
    await_jobs(vm)
    write(vm)
    vm = Counting(rig, b, qemu, *options, incoming=True)
    assert move(a, b) == "completed" and holds_the_write(vm)


def test_a_reset_at_a_waiting_destination_changes_no_memory(rig, a, b, qemu):
    """This device writes four bytes at each reset."""
    spot = 12 * MiB
    options = ["-device", f"loader,addr={spot},data=1,data-len=4"]
    leaving = Counting(rig, a, qemu, *options)
    arriving = Counting(rig, b, qemu, *options, incoming=True)
    leaving.await_counting()
    os.pwrite(leaving.memory.fileno(), b"kept", spot)
    in_precopy(a, b)
    wait_until(lambda: arriving.read(spot, 4) == b"kept", "the page")
    arriving.monitor.execute("system_reset")
    assert arriving.human("system_reset") == ""
    a.switch_over("db1")
    assert finish(a, b) == "completed" and arriving.read(spot, 4) == b"kept"


def floppy(file=None):
    medium = f"file={file},format=qcow2," if file else ""
    return ["-drive", f"{medium}if=none,id=disk", "-device", "floppy,drive=disk,id=floppy"]


def change_medium(vm, file, how="qmp"):
    if how == "human":
        assert vm.human(f"change disk {file} qcow2") == ""
    elif how == "qmp":
        medium = {"id": "floppy", "filename": str(file), "format": "qcow2"}
        vm.monitor.execute("blockdev-change-medium", medium)
    else:
        vm.monitor.execute("blockdev-remove-medium", {"id": "floppy"})
        vm.monitor.execute(
            "blockdev-insert-medium", {"id": "floppy", "node-name": add_node(vm, file)}
        )


def assert_moves_only_if_not_undone(a, b, arriving, undo, reason):
    """The destination's command line was right when it started."""
    in_precopy(a, b)
    if undo:
        undo()
    a.switch_over("db1")
    assert finish(a, b) == ("failed" if undo else "completed")
    assert not undo or reason in arriving.log.read_text()


@pytest.mark.parametrize("how", ["qmp", "human", "by-node", "control"])
def test_no_vm_moves_onto_a_medium_that_was_changed_back_in_precopy(rig, a, b, qemu, how):
    one, two = image(rig, name="one"), image(rig, name="two")
    vm = Counting(rig, a, qemu, *floppy(one))
    change_medium(vm, two, how)
    arriving = Counting(rig, b, qemu, *floppy(two), incoming=True)
    undo = how != "control" and (lambda: change_medium(vm, one, how))
    assert_moves_only_if_not_undone(a, b, arriving, undo, "one.qcow2 at the source")
    write(owner := vm if undo else arriving)
    assert holds_the_write(owner)


def test_nor_onto_one_that_was_ejected_again(rig, a, b, qemu):
    vm = Counting(rig, a, qemu, *floppy())
    change_medium(vm, file := image(rig))
    arriving = Counting(rig, b, qemu, *floppy(file), incoming=True)
    assert_moves_only_if_not_undone(
        a, b, arriving, lambda: vm.human("eject disk"), "total of disks"
    )


def scsi_disk(file):
    node = f"driver=qcow2,node-name={file.stem},file.driver=file,file.filename={file}"
    return [
        "-blockdev",
        node,
        "-device",
        "virtio-scsi",
        "-device",
        f"scsi-hd,drive={file.stem},id=d",
    ]


@pytest.mark.parametrize("how", ["unplugging", "qom-set"])
def test_nor_onto_a_disk_that_was_swapped_back(rig, a, b, qemu, how):
    one, two = image(rig, name="one"), image(rig, name="two")
    vm = Counting(rig, a, qemu, *scsi_disk(one))
    vm.monitor.execute("stop")  # With this guest running, QEMU does not finish an unplug.

    def swap(file):
        node = add_node(vm, file)
        if how == "qom-set":
            return vm.monitor.execute("qom-set", {"path": "d", "property": "drive", "value": node})
        vm.monitor.execute("device_del", {"id": "d"})
        wait_until(lambda: "qcow2" not in str(vm.monitor.execute("query-block")), "the disk to go")
        vm.monitor.execute("device_add", {"driver": "scsi-hd", "drive": node, "id": "d"})

    swap(two)
    arriving = Counting(rig, b, qemu, *scsi_disk(two), incoming=True)
    assert_moves_only_if_not_undone(a, b, arriving, lambda: swap(one), "one.qcow2 at the source")


@pytest.mark.parametrize("side", ["source", "destination"])
def test_a_disk_is_not_swapped_once_the_disks_are_to_be_compared(rig, a, b, qemu, side):
    options = [*scsi_disk(image(rig, name="one")), "-blockdev", "driver=null-co,node-name=other"]
    vm, arriving = Counting(rig, a, qemu, *options), Counting(rig, b, qemu, *options, incoming=True)

    def swap(qemu):
        swapping = {"path": "d", "property": "drive", "value": "other"}
        with contextlib.suppress(RigError):
            qemu.monitor.execute("qom-set", swapping)
            return True

    if side == "source":
        with held_before_the_handover(a, b):
            is_swapped = swap(vm)
    else:
        in_precopy(a, b)
        is_swapped = swap(arriving)
        a.switch_over("db1")
    assert not (is_swapped and finish(a, b) == "completed")
