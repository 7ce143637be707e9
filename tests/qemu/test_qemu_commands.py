"""Nothing that a monitor, a guest or a second QEMU does gets past the checks of a move."""

import contextlib
import json
import os
import signal
import socket
import subprocess
import threading
import time
from pathlib import Path

import pytest
from qemu.monitor import Monitor
from rig import RigError, procfs, wait_until
from rig.process import Process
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
from support.libvirt.handover import callbacks_held
from support.qemu.disks import add_node, assert_refuses, await_jobs, without_locks
from support.qemu.intruders import Stops, setting
from support.qemu.settings import held_before_the_handover

pytestmark = pytest.mark.heavy


def test_only_what_is_known_to_be_harmless_gets_into_a_switchover(rig, a, b, qemu):
    options = drive(image(rig))
    leaving = Counting(rig, a, qemu, *options)
    arriving = Counting(rig, b, qemu, *options, incoming=True)
    bitmap = {"node": "disk", "name": "new"}

    def assert_is_held(vm):
        assert_refuses(vm, "block-dirty-bitmap-add", bitmap)
        assert_refuses(vm, "system_powerdown")
        assert_refuses(vm, "migrate-incoming", {"uri": "exec:true"})
        for line in ('qemu-io disk "flush"', "qom-set /machine usb on", "o 0x80 1", "nmi"):
            assert REFUSAL in vm.human(line)
        assert vm.monitor.execute("query-block") and "disk.qcow2" in vm.human("info block")

    assert_is_held(arriving)
    with held_before_the_handover(a, b):
        assert_is_held(leaving)
        assert_is_held(arriving)
    wait_until(lambda: arriving.status() == "running", "the VM to run")
    arriving.monitor.execute("block-dirty-bitmap-add", bitmap)
    write(arriving)


def test_an_export_at_a_destination_that_is_starting_loses_no_write(rig, a, b, qemu):
    """QEMU would read the image's tables for the export, and never again. The commands lie in the
    monitor's socket before QEMU has built its machine."""
    options = drive(without_locks(rig, image(rig)))
    leaving = Counting(rig, a, qemu, *options)
    early, address = rig.directory / "early", {"path": str(rig.directory / "early.nbd")}

    def export():
        with contextlib.closing(Monitor(early)) as monitor, contextlib.suppress(RigError):
            monitor.execute("nbd-server-start", {"addr": {"type": "unix", "data": address}})
            try:
                monitor.execute("nbd-server-add", {"device": "disk"})
            finally:
                monitor.execute("nbd-server-stop")

    tool = threading.Thread(target=export)
    tool.start()
    waits = ["-qmp", f"unix:{early},server=on,wait=on"]
    arriving = Counting(rig, b, qemu, *options, *waits, incoming=True)
    tool.join()
    write(leaving, "1G")
    assert move(a, b) == "completed"
    assert holds_the_write(arriving, "1G")


def test_a_destination_that_has_loaded_the_vm_keeps_its_capabilities(rig, a, b, qemu):
    """Without this one, QEMU takes the disks at the end of its load."""
    Counting(rig, a, qemu)
    arriving = Counting(rig, b, qemu, incoming=True)
    change = setting("late-block-activate", False)
    arriving.monitor.execute("migrate-set-capabilities", change)
    with held_before_the_handover(a, b):
        assert arriving.settings()["late-block-activate"]
        assert_refuses(arriving, "migrate-set-capabilities", change)
    when_allowed(arriving, "migrate-set-capabilities", change)


@pytest.mark.parametrize("known", [False, True], ids=["old-script", "new-script"])
def test_disks_that_have_changed_places_move_only_where_that_is_known(rig, a, b, qemu, known):
    files = [image(rig, name="one"), image(rig, name="two")]

    def device(file, place):
        return {"driver": "scsi-hd", "id": f"d{file.stem}", "drive": file.stem, "scsi-id": place}

    def options(*places):
        words = ["-device", "virtio-scsi"]
        for file, place in zip(files, places):
            words += ["-blockdev", f"qcow2,node-name={file.stem},file.driver=file"]
            words[-1] += f",file.filename={file}"
            words += ["-device", json.dumps(device(file, place))]
        return words

    vm = Counting(rig, a, qemu, *options(0, 1))
    vm.monitor.execute("stop")  # With this guest running, QEMU does not finish an unplug.
    for file in files:
        vm.monitor.execute("device_del", {"id": f"d{file.stem}"})
    wait_until(lambda: not vm.monitor.execute("query-block"), "the disks to go")
    for file, place in zip(files, (1, 0)):
        vm.monitor.execute("device_add", device(file, place))
    arriving = Counting(rig, b, qemu, *(options(1, 0) if known else options(0, 1)), incoming=True)
    assert move(a, b) == ("completed" if known else "failed")
    assert known or "address of the disk" in arriving.log.read_text()


def test_no_vm_moves_onto_a_file_that_was_reopened_back(rig, a, b, qemu):
    one, two = image(rig, name="one"), image(rig, name="two")

    def options(backing):
        words = []
        for file in (one, two):
            words += ["-blockdev", f"qcow2,node-name={file.stem},file.driver=file"]
            words[-1] += f",file.filename={file},read-only=on"
        top = f"file={rig.directory}/disk.qcow2,if=virtio,id=disk,backing={backing.stem}"
        return [*words, "-drive", top]

    image(rig)
    vm = Counting(rig, a, qemu, *options(one))

    def reopen(backing):
        assert vm.human(f'qemu-io disk "reopen -o backing={add_node(vm, backing)}"') == ""
        assert backing.name in str(vm.monitor.execute("query-block"))

    reopen(two)
    arriving = Counting(rig, b, qemu, *options(two), incoming=True)
    reopen(one)
    assert move(a, b) == "failed" and "one.qcow2 at the source" in arriving.log.read_text()


def test_a_disk_that_the_guest_ejects_in_its_last_moment_does_not_come_back(
    rig, a, b, qemu, monkeypatch
):
    slot, eject_port = 5, 0xAE08
    options = ["-drive", f"file={image(rig)},if=none,id=disk"]
    options += ["-device", f"virtio-blk,drive=disk,addr={slot}"]
    arriving = Counting(rig, b, qemu, *options, incoming=True)
    stops = Stops(rig, monkeypatch)
    vm = Counting(rig, a, qemu, *options)
    stops.arm()
    a.migrate("db1", b)
    for step, _ in enumerate(stops.of(vm)):
        if step == 0:  # QEMU may finish an eject this long after the guest has asked for it.
            vm.qtest("outl", eject_port, 1 << slot)
            wait_until(lambda: "qdev" not in str(vm.monitor.execute("query-block")), "the eject")
    assert finish(a, b) == "failed" and "at the source" in arriving.log.read_text()
    vm.await_counting()


@pytest.mark.parametrize("spelling", ["keys", "json", "readconfig"])
def test_a_second_qemu_writes_nothing_into_a_memory_file_that_is_in_use(rig, a, qemu, spelling):
    spot, rom = 8 * MiB, rig.directory / "rom"
    rom.write_bytes(b"lost")
    file = f"/dev/shm/pageferry-test,{os.getpid()}"
    backend = {"qom-type": "memory-backend-file", "id": "ram", "size": 16 * MiB, "share": True}
    config = rig.directory / "qemu.cfg"
    config.write_text(
        '[object "ram"]\n qom-type = "memory-backend-file"\n size = "16M"\n share = "on"\n'
        f' mem-path = "{file}"\n'
    )
    keys = f"memory-backend-file,id=ram,size=16M,share=on,mem-path={file.replace(',', ',,')}"
    memory = {
        "keys": ["-object", keys],
        "json": ["-object", json.dumps(backend | {"mem-path": file})],
        "readconfig": ["-readconfig", config],
    }[spelling]
    line = [qemu, "-m", "16M", "-nodefaults", "-display", "none", "-S", *memory]
    line += ["-machine", "memory-backend=ram"]
    variables = {**os.environ, "PAGEFERRY_VMM_SOCKET": a.vmm_socket}
    with contextlib.ExitStack() as stack:
        first = stack.enter_context(open(file, "w+b", 0))
        stack.callback(os.unlink, file)
        command = a.cli_command("run", "--name", "db1", "--", *line)
        rig.adopt(Process(command, rig.directory / "first.log", env=variables))
        wait_until(a.vms, "QEMU to attach")
        os.pwrite(first.fileno(), b"kept", spot)
        line += ["-device", f"loader,file={rom},addr={spot},force-raw=on"]
        command = [str(word) for word in a.cli_command("run", "--name", "db2", "--", *line)]
        second = subprocess.run(command, env=variables, capture_output=True, text=True, timeout=120)
        assert second.returncode == 5 and "in use by another VM" in second.stderr
        assert os.pread(first.fileno(), 4, spot) == b"kept"


@pytest.mark.parametrize("exists", [True, False], ids=["old-file", "new-file"])
def test_of_two_qemus_that_start_at_once_on_a_file_the_later_is_refused(rig, a, qemu, exists):
    """The first is slow: it waits for a client before it opens its memory."""
    spot, rom, gate = 8 * MiB, rig.directory / "rom", rig.directory / "gate"
    rom.write_bytes(b"slow")
    file = Path(f"/dev/shm/pageferry-test-{os.getpid()}")
    line = [qemu, "-m", "16M", "-nodefaults", "-display", "none", "-S"]
    line += ["-object", f"memory-backend-file,id=ram,size=16M,share=on,mem-path={file}"]
    line += ["-machine", "memory-backend=ram"]
    variables = {**os.environ, "PAGEFERRY_VMM_SOCKET": a.vmm_socket}

    def start(name, *options):
        command = a.cli_command("run", "--name", name, "--", *line, *options)
        return rig.adopt(Process(command, rig.directory / f"{name}.log", env=variables))

    with contextlib.ExitStack() as stack:
        stack.callback(file.unlink, missing_ok=True)
        if exists:
            file.touch()
        loader = ["-device", f"loader,file={rom},addr={spot},force-raw=on"]
        slow = start("slow", "-chardev", f"socket,id=gate,path={gate},server=on", *loader)
        wait_until(gate.exists, "the first QEMU to wait")
        quick = start("quick")
        wait_until(lambda: a.vms() or not quick.alive, "the second to attach or exit")
        client = stack.enter_context(socket.socket(socket.AF_UNIX))
        wait_until(lambda: client.connect_ex(str(gate)) == 0, "the first to listen")
        wait_until(lambda: "slow" in a.vms() or not slow.alive, "the first to attach or exit")
        assert file.read_bytes()[spot : spot + 4] == b"slow"
        assert list(a.vms()) == ["slow"], "it has written into the other's memory"
        assert quick.wait() == 5


@pytest.mark.parametrize("sizes", [[], ["3G"], ["3G", "2G"]], ids=["control", "grown", "and-back"])
def test_a_vm_moves_only_to_a_qemu_that_knows_the_size_of_its_disk(rig, a, b, qemu, sizes):
    """A SCSI disk refuses all that lies beyond the size that it had when QEMU opened it."""
    options = ["-drive", f"file={image(rig)},if=none,id=disk"]
    options += ["-device", "virtio-scsi", "-device", "scsi-hd,drive=disk"]
    vm = Counting(rig, a, qemu, *options)
    for size in sizes[:-1]:
        assert vm.human(f"block_resize disk {size}") == ""
    arriving = Counting(rig, b, qemu, *options, incoming=True)
    in_precopy(a, b)
    for size in sizes[-1:]:
        assert vm.human(f"block_resize disk {size}") == ""
    a.switch_over("db1")
    if sizes:
        assert finish(a, b) == "failed" and "the size of the disk" in arriving.log.read_text()
        Counting(rig, b, qemu, *options, incoming=True)
        a.migrate("db1", b)
    assert finish(a, b) == "completed"


@pytest.mark.parametrize("stalled", ["all", "callbacks"])
def test_a_stalled_qemu_takes_a_snapshot_once_the_ending_is_told(rig, a, b, qemu, disk, stalled):
    spot = 8 * MiB
    vm = Counting(rig, a, qemu, *disk)
    idle = wait_until(lambda: where_callbacks_wait(vm.process.pid), "the adapter to rest")
    Counting(rig, b, qemu, *disk, incoming=True)
    in_precopy(a, b)
    a.pause()
    assert REFUSAL in vm.human("savevm early")
    with contextlib.ExitStack() as stack:

        def hold_at_rest():
            """Within a callback it may have QEMU's big lock, without which nothing is answered."""
            stack.close()
            time.sleep(0.01)
            stack.enter_context(callbacks_held(vm.process.pid))
            return where_callbacks_wait(vm.process.pid) == idle

        wait_until(hold_at_rest, "the adapter to rest")
        if stalled == "all":
            stack.close()
        os.pwrite(vm.memory.fileno(), b"saved", spot)
        if stalled == "all":
            vm.process.signal(signal.SIGSTOP)
        a.resume()
        a.cancel("db1")
        a.wait("db1")
        vm.monitor.send("human-monitor-command", {"command-line": "savevm one"})
        if stalled == "all":
            vm.process.signal(signal.SIGCONT)
        answer = vm.monitor.answer("savevm")
    assert answer == ""
    os.pwrite(vm.memory.fileno(), b"later", spot)
    assert vm.human("loadvm one") == "" and vm.read(spot, 5) == b"saved"

    wait_until(lambda: not b.vms(), "the other QEMU to exit")
    Counting(rig, b, qemu, *disk, incoming=True)
    a.migrate("db1", b, precopy_passes=2, verify=True)
    moved = a.wait("db1")
    assert (moved.outcome, moved.tracking, moved.missed_blocks) == ("completed", "log", 0)


def where_callbacks_wait(pid):
    """That thread's stack pointer, if it is in futex()."""
    (thread,) = (t for t, comm in procfs.threads(pid, "comm").items() if "pf-callback" in comm)
    call = procfs.threads(pid, "syscall")[thread].split()
    return call[0] == "202" and call[-2]


@pytest.mark.parametrize("overlay_from", ["precopy", "the start"])
def test_nor_to_one_that_has_opened_a_base_before_a_commit_grew_it(rig, a, b, qemu, overlay_from):
    base = rig.directory / "base.qcow2"
    subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", base, "1G"], check=True)
    top = image(rig, "-b", base, "-F", "qcow2")
    vm = Counting(rig, a, qemu, *drive(base if overlay_from == "precopy" else top))
    arriving = Counting(rig, b, qemu, *drive(base), incoming=True)
    if overlay_from == "precopy":
        in_precopy(a, b)
        snapshot = {"device": "disk", "snapshot-file": str(top), "mode": "existing"}
        vm.monitor.execute("blockdev-snapshot-sync", snapshot)
    vm.monitor.execute("block-commit", {"device": "disk"})
    wait_until(lambda: vm.monitor.execute("query-jobs")[0]["status"] == "ready", "the commit")
    vm.monitor.execute("block-job-complete", {"device": "disk"})
    await_jobs(vm)
    if overlay_from == "precopy":
        a.switch_over("db1")
        assert finish(a, b) == "failed" and "the size of the disk" in arriving.log.read_text()
    else:
        refused = a.wait(a.migrate("db1", b).id)
        assert refused.outcome == "failed" and "the size of the disk" in refused.reason
        arriving.process.kill()
        wait_until(lambda: not b.vms(), "that QEMU to go")
    Counting(rig, b, qemu, *drive(base), incoming=True)
    assert move(a, b) == "completed"
