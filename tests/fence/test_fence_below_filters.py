"""No boot opens a stopped guest's image if to open it is to write it, however that is set up."""

import subprocess

import pytest
from support.counting import Counting
from support.fenced import refusal_of_a_boot

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("why", ["bitmap", "lazy refcounts", "lazy refcounts by an option"])
def test_a_boot_is_refused_and_writes_nothing(rig, a, b, qemu, why):
    image = rig.directory / "disk.qcow2"
    in_header = ["-olazy_refcounts=on"] * (why == "lazy refcounts")
    subprocess.run(["qemu-img", "create", "-qfqcow2", *in_header, image, "64M"], check=True)
    if why == "bitmap":
        subprocess.run(["qemu-img", "bitmap", "--add", image, "backup"], check=True)
    options = (
        f"-blockdev file,node-name=file,filename={image},locking=off "
        f"-blockdev qcow2,node-name=format,file=file{',lazy-refcounts=on' * ('option' in why)} "
        "-blockdev copy-on-read,node-name=top,file=format "
        "-device virtio-blk-pci,id=disk,drive=top"
    ).split()
    (vm := Counting(rig, a, qemu, *options)).await_counting()
    if "option" in why:
        assert vm.human('qemu-io -d disk/virtio-backend "write -q 0 1M"') == ""
    vm.monitor.execute("stop")
    before = image.read_bytes()
    assert "would run twice" in refusal_of_a_boot(rig, b, qemu, *options, "-S")
    assert image.read_bytes() == before
    vm.monitor.execute("cont")
    vm.await_counting()
