"""A domain without a guest, for tests of where it may be started."""

import contextlib
import subprocess
import uuid

import pytest
from libvirt import Move, VirshError
from libvirt.domain import EMULATOR
from rig import wait_until
from rig.process import Process

SHARED = "<source type='memfd'/><access mode='shared'/>"
PRIVATE = "<access mode='private'/>"
_XML = """<domain type='qemu'><name>{name}</name><uuid>{uuid}</uuid><memory unit='MiB'>64</memory>
<memoryBacking>{backing}</memoryBacking><os><type machine='pc-q35-7.2'>hvm</type></os>
<devices><emulator>{emulator}</emulator>{disk}</devices></domain>"""


def create_image(image, format="raw"):
    subprocess.run(["qemu-img", "create", "-qf", format, image, "1M"], check=True)
    image.chmod(0o666)
    return image


def file_disk(image, format="raw"):
    source = f"<source file='{image}'><seclabel model='dac' relabel='no'/></source>"
    driver = f"<driver name='qemu' type='{format}'/>"
    return f"<disk type='file'>{driver}{source}<target dev='vda' bus='virtio'/></disk>"


def network_disk(cloud):
    """Like iSCSI, it keeps no mark."""
    image, socket = create_image(cloud.storage / "volume"), cloud.storage / "volume.sock"
    server = ["qemu-nbd", "-f", "raw", "--shared", 8, "--persistent", "-k", socket, image]
    cloud.rig.adopt(Process(server, cloud.rig.directory / "storage.log"))
    wait_until(socket.exists, "the storage")
    socket.chmod(0o666)
    source = f"<source protocol='nbd'><host transport='unix' socket='{socket}'/></source>"
    driver = "<driver name='qemu' type='raw'/>"
    return f"<disk type='network'>{driver}{source}<target dev='vda' bus='virtio'/></disk>"


class BareDomain:
    def __init__(self, cloud, disk, backing=SHARED, name="db1"):
        self.cloud, self.name = cloud, name
        self.fields = dict(uuid=uuid.uuid4(), disk=disk, backing=backing, emulator=EMULATOR)
        for host in cloud.members:
            with contextlib.suppress(FileExistsError):  # A namesake's.
                host.keep_log(name)

    def xml(self, **changes):
        file = self.cloud.storage / f"{uuid.uuid4()}.xml"
        file.write_text(_XML.format(**self.fields | {"name": self.name} | changes))
        return file

    def start(self, host, **changes):
        host.virsh("create", self.xml(**changes))
        return self

    def assert_is_refused(self, host, why, **changes):
        with pytest.raises(VirshError, match=why):
            self.start(host, **changes)

    def move(self, source, destination, *flags):
        """Returns once the source's agent has noted the departure."""
        if self.fields["backing"] == SHARED:
            wait_until(lambda: source.agent.vms()[self.name].presence_id, "the domain to attach")
        (move := Move(self, source, destination, *flags)).succeed()
        wait_until(lambda: record_of(source, self.name), "the record of the departure")
        return move


def record_of(host, name):
    link = host.folder / "vmm.sock.left" / name
    return link.is_symlink() and str(link.readlink())
