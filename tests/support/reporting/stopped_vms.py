"""What test_stopped_vms.py shares with other tests."""


from rig import wait_until
from rig.process import Process


def lock(rig, file):
    command = ["stdbuf", "-oL", "qemu-io", "-c", "read 0 512", "-c", "sleep 600000", file]
    holder = rig.adopt(Process(command, log := rig.directory / "holder.out"))
    wait_until(lambda: "read 512" in log.read_text(), "another to lock the disk")
    return holder
