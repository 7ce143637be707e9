"""A domain around a guest without a kernel; see lab/bare/README.md."""

import os
import shutil
import subprocess
from collections.abc import Mapping
from pathlib import Path
from string import ascii_lowercase

from bare import BareGuest
from rig import RigError
from rig.units import MiB

from .cloud import Cloud
from .domain import Domain
from .host import QEMU_UID, LibvirtHost

_DISK = """<disk type='file' device='disk'><driver name='qemu' type='qcow2' cache='none'/>
<source file='{file}'><seclabel model='dac' relabel='no'/></source>
<target dev='sd{letters}' bus='scsi'/>
<address type='drive' controller='0' bus='0' target='0' unit='{index}'/></disk>"""


def idle_disks(cloud: Cloud, count: int) -> str:
    """Makes that many images on the shared storage, and returns the XML of their devices."""
    devices = "<controller type='scsi' model='virtio-scsi'><driver queues='1'/></controller>"
    for index in range(count):
        file = cloud.storage / f"disk-{index}.qcow2"
        subprocess.run(["qemu-img", "create", "-q", "-f", "qcow2", file, "32M"], check=True)
        shutil.chown(file, QEMU_UID)
        letters = "".join(ascii_lowercase[digit] for digit in divmod(index, 26))
        devices += _DISK.format(file=file, letters=letters, index=index)
    return devices if count else ""


def boot_bare(
    cloud: Cloud,
    host: LibvirtHost,
    guest: BareGuest,
    image: Path,
    memory: int,
    emulator: str,
    devices: str = "",
    environment: Mapping[str, str] = {},
    is_thin: bool = False,
) -> Domain:
    """Returns once the guest has filled its memory, which is on pages of 2 MiB unless `is_thin`.

    `devices` is more XML, and `environment` is for QEMU.
    """
    kind = "small" if is_thin else "huge"
    domain = Domain(cloud, "db1", memory // MiB, kind, guest.vcpus, emulator, devices)
    if domain.memory != kind:
        raise RigError("this machine has too few huge pages")
    domain.template = Path(__file__).with_suffix(".xml")
    domain.fields["kernel"] = cloud.store(image)
    # Otherwise libvirt gives QEMU all of the machine's cores, the link's among them.
    domain.fields["cores"] = ",".join(map(str, os.sched_getaffinity(0)))
    variables = (f"<qemu:env name='{name}' value='{text}'/>" for name, text in environment.items())
    domain.fields["environment"] = "".join(variables)
    host.virsh("create", domain.xml())
    guest.await_load(host.qemu(domain.name))
    return domain
