"""A domain around a guest without a kernel; see lab/bare/README.md."""

import os
import shutil
import subprocess
from collections.abc import Mapping
from pathlib import Path
from string import ascii_lowercase

from bare import BareGuest
from ceph import POOL, Ceph
from rig import RigError
from rig.units import MiB

from .cloud import Cloud
from .domain import Domain
from .host import QEMU_UID, LibvirtHost

DISK_KINDS = "qcow2", "raw", "rbd"

_DISK = """<disk type='{type}' device='disk'><driver name='qemu' type='{format}' cache='none'/>
{source}<target dev='sd{letters}' bus='scsi'/>
<address type='drive' controller='0' bus='0' target='0' unit='{index}'/></disk>"""


def _make_file(cloud: Cloud, name: str, format: str) -> dict[str, str]:
    file = cloud.storage / f"{name}.{format}"
    subprocess.run(["qemu-img", "create", "-q", "-f", format, file, "32M"], check=True)
    shutil.chown(file, QEMU_UID)
    source = f"<source file='{file}'><seclabel model='dac' relabel='no'/></source>"
    return dict(type="file", format=format, source=source)


def _make_rbd_image(ceph: Ceph, name: str) -> dict[str, str]:
    ceph.create_image(name)
    source = f"<source protocol='rbd' name='{POOL}/{name}'><config file='{ceph.conf}'/></source>"
    return dict(type="network", format="raw", source=source)


def idle_disks(cloud: Cloud, count: int, kind: str = "qcow2") -> str:
    """Makes that many images of one of DISK_KINDS, and returns the XML of their devices."""
    ceph = Ceph(cloud.rig, **vars(cloud.place())) if kind == "rbd" and count else None
    devices = "<controller type='scsi' model='virtio-scsi'><driver queues='1'/></controller>"
    for index in range(count):
        name = f"disk-{index}"
        image = _make_rbd_image(ceph, name) if ceph else _make_file(cloud, name, kind)
        letters = "".join(ascii_lowercase[digit] for digit in divmod(index, 26))
        devices += _DISK.format(letters=letters, index=index, **image)
    return devices if count else ""


def slow_down_disks(cloud: Cloud, environment: Mapping[str, str], delay_us: int) -> dict[str, str]:
    """Adds to QEMU's environment what makes each of its calls on those files take that long."""
    if not delay_us:
        return dict(environment)
    library, source = cloud.storage / "slow_disks.so", Path(__file__).with_name("slow_disks.c")
    subprocess.run(["gcc", "-O2", "-shared", "-fPIC", source, "-o", library], check=True)
    preloaded = f"{environment.get('LD_PRELOAD', '')} {library}".strip()
    return {**environment, "LD_PRELOAD": preloaded, "DISK_DELAY_US": str(delay_us)}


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
