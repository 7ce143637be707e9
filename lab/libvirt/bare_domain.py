"""A domain around a guest without a kernel; see lab/bare/README.md."""

import os
from pathlib import Path

from bare import BareGuest
from rig import RigError
from rig.units import MiB

from .cloud import Cloud
from .domain import Domain
from .host import LibvirtHost


def boot_bare(
    cloud: Cloud, host: LibvirtHost, guest: BareGuest, image: Path, memory: int, emulator: str
) -> Domain:
    """Returns once the guest, which is on pages of 2 MiB, has filled its memory."""
    domain = Domain(cloud, mib=memory // MiB, vcpus=guest.vcpus, emulator=emulator)
    if domain.memory != "huge":
        raise RigError("this machine has too few huge pages")
    domain.template = Path(__file__).with_suffix(".xml")
    domain.fields["kernel"] = cloud.store(image)
    # Otherwise libvirt gives QEMU all of the machine's cores, the link's among them.
    domain.fields["cores"] = ",".join(map(str, os.sched_getaffinity(0)))
    host.virsh("create", domain.xml())
    guest.await_load(host.qemu(domain.name))
    return domain
