"""What test_qemu_images.py shares with other tests."""

import subprocess

from support.images import drive, image

REPLACED = "was replaced after the VM had opened it"
NO_COPY = "is neither the VM's file nor an exact copy"


def run(*command):
    subprocess.run(command, check=True, capture_output=True)


def overlay(rig, base, name="disk"):
    return image(rig, "-b", base, "-F", "qcow2", name=name)


def on_base(top, base):
    return drive(f"{top},backing.driver=qcow2,backing.file.filename={base}")
