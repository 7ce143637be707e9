"""What the stations of a run under libvirt share: a domain with PostgreSQL, and its network."""

import base64
import os
import re
import shutil
import struct
import subprocess
import uuid
from collections.abc import Iterable
from pathlib import Path

from ceph import POOL, Ceph
from libvirt.cloud import Cloud
from libvirt.postgres import PostgresDomain
from rig import Rig, network

DOMAIN = "db1"
ROWS = 200_000
GUEST_ADDRESS, CLIENT_ADDRESS = "172.31.0.2", "172.31.0.1"
BRIDGE = "pf-guests"
LIBVIRT_PORT = 7509
# Where each host has a copy that QEMU's user can read.
ON_A_HOST = Path("/run/kit")

_DISK = f"""<disk type='network'><driver name='qemu' type='raw' cache='none'/>
      <source protocol='rbd' name='{POOL}/{DOMAIN}'><config file='{ON_A_HOST}/ceph.conf'/></source>
      <target dev='vda' bus='virtio'/></disk>"""


def make(folder: Path, memory: str) -> None:
    """Writes the guest's kernel, its disk, its XML and its key for Ceph."""
    folder.mkdir(parents=True, exist_ok=True)
    with Rig() as rig:
        Ceph(rig)  # Its packages are then unpacked beside the programs.
        cloud = Cloud(rig)
        domain = PostgresDomain(cloud, ROWS // 100_000, 256, name=DOMAIN, memory=memory, vcpus=1)
        shutil.copy(domain.disk, folder / "disk.qcow2")
        for name in ("kernel", "initramfs"):
            shutil.copyfile(domain.fields[name], folder / name)
            domain.fields[name] = ON_A_HOST / name
        xml = domain.xml().read_text().replace(domain.address, GUEST_ADDRESS)
    xml = re.sub(r"<disk .*</disk>", _DISK, xml, flags=re.S)
    xml = xml.replace("</name>", f"</name><uuid>{uuid.uuid4()}</uuid>")
    xml = xml.replace("bridge='br0'/>", f"bridge='{BRIDGE}'/><mac address='52:54:00:00:00:02'/>")
    (folder / "domain.xml").write_text(xml)
    # A key of Ceph's is its type, a time, a length, and that many bytes.
    key = struct.pack("<hiih", 1, 0, 0, 16) + os.urandom(16)
    (folder / "key").write_bytes(base64.b64encode(key))


def install(folder: Path, ceph_address: str) -> None:
    ON_A_HOST.mkdir()
    for name in ("kernel", "initramfs"):
        shutil.copyfile(folder / name, ON_A_HOST / name)
    (ON_A_HOST / "keyring").write_text(f"[client.admin]\nkey = {(folder / 'key').read_text()}\n")
    (ON_A_HOST / "ceph.conf").write_text(
        f"[global]\nmon host = {ceph_address}\nkeyring = {ON_A_HOST}/keyring\n"
    )


def join_guests_network(address: str, peers: Iterable[str]) -> None:
    """Makes the bridge anew, with a tunnel that sends each of its frames to all `peers`."""
    tunnel = "pf-tunnel"
    for link in (BRIDGE, tunnel):
        subprocess.run(["ip", "link", "delete", link], stderr=subprocess.DEVNULL)
    network.ip(
        f"link add name {BRIDGE} up type bridge",
        f"link add name {tunnel} up master {BRIDGE}"
        f" type vxlan id 77 local {address} dstport 4789 nolearning",
    )
    for peer in peers:
        flood = ["bridge", "fdb", "append", "00:00:00:00:00:00", "dev", tunnel, "dst", peer]
        subprocess.run(flood, check=True)
