"""What test_qemu_fence_boots.py shares with other tests."""

import subprocess

DIRTY_BYTE = 79  # Of a qcow2's header. With lazy refcounts it is set while the image is in use.


def make_look_in_use(image):
    with open(image, "r+b") as file:
        file.seek(DIRTY_BYTE)
        file.write(b"\1")
    return image.read_bytes()


def create(image):
    subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", image, "1M"], check=True)
    return image


WAYS = {
    "drive": "-drive file={},format=qcow2,if=virtio,file.locking=off",
    "as libvirt does": "-blockdev file,node-name=f,filename={},locking=off,auto-read-only=on "
    "-blockdev qcow2,node-name=d,file=f -device virtio-blk-pci,drive=d",
}
