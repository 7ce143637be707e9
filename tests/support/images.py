"""Disk images for a Counting guest, and moves that depend on them."""

import json
import subprocess

from rig import RigError, wait_until

ENDLESS = 1_000_000_000
REFUSAL = "pageferry is moving this VM"
SECRET = "secret,id=key,data=sesame"


def image(rig, *options, name="disk"):
    file = rig.directory / f"{name}.qcow2"
    subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", *options, file, "2G"], check=True)
    return file


def create_with_secret(file, image_format, options, size):
    create = "qemu-img", "create", "-qf", image_format, "--object", SECRET, "-o", options
    # qemu-img gives up if the kernel's count of its CPU time is too coarse to time a key's hash.
    wait_until(lambda: subprocess.call([*create, file, size]) == 0, "qemu-img to make the image")


def drive(file):
    return ["-drive", f"file={file},format=qcow2,if=virtio,id=disk"]


def unfenced_drive(file):
    """Stands for storage without attributes or locks: the fence does not look into a quorum."""
    child = "driver=file", f"filename={file}", "locking=off"
    quorum = ",file.children.0.".join(["file.driver=quorum,file.vote-threshold=1", *child])
    return "-drive", f"format=qcow2,if=virtio,{quorum}"


def long_chain(rig, is_writable=True):
    """QEMU's options for the nodes level0 to level24, as libvirt gives them. Each header names its
    base by a relative path."""
    (folder := rig.directory / ("images" * 25)).mkdir()
    options, below = [], None
    for name in (f"level{level}" for level in range(25)):
        base = ["-b", below, "-Fqcow2"] if below else []
        subprocess.run(
            ["qemu-img", "create", "-qfqcow2", *base, name, "64M"], cwd=folder, check=True
        )
        node = {
            "driver": "qcow2",
            "node-name": name,
            "read-only": name != "level24" or not is_writable,
            "file": {"driver": "file", "filename": str(folder / name)},
            "backing": below,
        }
        options += ["-blockdev", json.dumps(node)]
        below = name
    return options


def write(vm, offset=0):
    assert vm.human(f'qemu-io disk "write -P 0x5A {offset} 64k"') == ""
    assert vm.human('qemu-io disk "flush"') == ""


def when_allowed(vm, command, arguments):
    """The destination may hear of the ending a moment after the source has told of it."""

    def is_accepted():
        try:
            vm.monitor.execute(command, arguments)
        except RigError as error:
            assert REFUSAL in str(error)
            return False
        return True

    wait_until(is_accepted, f"QEMU to accept {command}")


def holds_the_write(vm, offset=0):
    """Asks QEMU for what its guest would read there."""
    socket = vm.log.with_suffix(".nbd")
    address = {"type": "unix", "data": {"path": str(socket)}}
    vm.monitor.execute("nbd-server-start", {"addr": address})
    when_allowed(vm, "nbd-server-add", {"device": "disk"})
    command = ["qemu-io", "-r", "-f", "raw", "-c", f"read -P 0x5A {offset} 64k"]
    read = subprocess.run([*command, f"nbd+unix:///disk?socket={socket}"], capture_output=True)
    vm.monitor.execute("nbd-server-stop")
    assert b"read 65536/65536" in read.stdout
    return read.returncode == 0


def move(source, destination):
    source.migrate("db1", destination)
    return finish(source, destination)


def finish(source, destination):
    outcome = source.wait("db1").outcome
    wait_until(lambda: not (source.vms() and destination.vms()), "one QEMU to exit")
    return outcome


def in_precopy(a, b):
    a.migrate("db1", b, precopy_passes=ENDLESS)
    a.wait("db1", lambda migration: migration.passes >= 2)
