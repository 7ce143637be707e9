"""What test_libvirt_disks.py shares with other tests."""

import json
import shutil

from libvirt.host import QEMU_UID
from support.qemu.images import run


def create(file, *options):
    run("qemu-img", "create", "-f", "qcow2", *options, file, "32M")
    shutil.chown(file, QEMU_UID)
    return file


def execute(host, command, arguments={}):
    request = json.dumps({"execute": command, "arguments": arguments})
    return json.loads(host.virsh("qemu-monitor-command", "db1", request))["return"]
