"""A domain that starts at once, since its guest only halts."""

import uuid
from types import SimpleNamespace

from libvirt import EMULATOR

SHARED = "<source type='memfd'/><access mode='shared'/>"
DOMAIN = """<domain type='qemu'><name>db1</name><uuid>{uuid}</uuid><memory unit='MiB'>64</memory>
<memoryBacking>{backing}</memoryBacking>
<os><type machine='pc-i440fx-7.2'>hvm</type><loader type='rom'>{firmware}</loader></os>
<devices><emulator>{emulator}</emulator><controller type='usb' model='none'/>{devices}</devices>
</domain>"""
HALT = bytes.fromhex("f4 ebfd")  # hlt; jmp back.


def halted(cloud, host, devices, backing=SHARED, code=HALT):
    """`code` lies at the reset vector."""
    (firmware := cloud.storage / "firmware").write_bytes(bytes(0xFFF0) + code.ljust(16, b"\0"))
    fields = dict(backing=backing, firmware=firmware, emulator=EMULATOR, devices=devices)
    (xml := cloud.storage / "db1.xml").write_text(DOMAIN.format(uuid=uuid.uuid4(), **fields))
    for member in cloud.members:
        member.keep_log("db1")
    host.virsh("create", xml)
    return SimpleNamespace(cloud=cloud, name="db1")
