"""What test_release_qemu.py shares with other tests."""

from libvirt.host import LibvirtHost
from support.released import taken_from


def start_hosts(rig, cloud, programs):
    """One of the release, and one of today."""
    addresses = {"alpha": "10.1.0.1", "beta": "10.1.0.2"}
    for name, age in zip(addresses, ("released", "today")):
        with taken_from(rig, programs[age]):
            cloud.members.append(LibvirtHost(cloud, name, addresses, None))
            cloud.members[-1].start()
    return cloud.members
