"""The kinds of domain in docs/compatibility.md. Their guests only halt, so they start at once."""

import json
import re
import subprocess
import uuid
from dataclasses import dataclass
from types import SimpleNamespace

from libvirt import EMULATOR, Move
from rig import wait_until
from rig.process import Process

SECRET = b"Linux version ".ljust(512, b".") * 128  # The wiretap knows these words.
SECRET_AT = 0x300000

XML = """<domain type='qemu' xmlns:qemu='http://libvirt.org/schemas/domain/qemu/1.0'>
<name>{name}</name><uuid>{uuid}</uuid>{k.size}<memoryBacking>{k.backing}</memoryBacking>
<os><type machine='{k.machine}'>hvm</type><loader type='rom'>{firmware}</loader></os>
<features><acpi/></features>
<devices><emulator>{emulator}</emulator>{k.devices}{disk}</devices>
<qemu:commandline>{options}</qemu:commandline></domain>"""
DISK = """<disk type='file'><driver name='qemu' type='qcow2'/><target dev='vda' bus='virtio'/>
<source file='{}'><seclabel model='dac' relabel='no'/></source></disk>"""
SHARED = "<source type='memfd'/><access mode='shared'/>"
HUGE = "<hugepages><page size='2' unit='MiB'/></hugepages>"
SLOTS = """<maxMemory slots='4' unit='GiB'>2</maxMemory>
<cpu><numa><cell id='0' cpus='0' memory='16' unit='MiB'/></numa></cpu>"""
DIMM = "<memory model='dimm'><target><size unit='MiB'>8</size><node>0</node></target></memory>"
MEGASAS = "<controller type='scsi' model='lsisas1078'/>"
ON_LSI = """<controller type='scsi' model='lsilogic'/>
<disk type='file' device='cdrom'><target dev='sda' bus='scsi'/></disk>"""
VHOST_USER = """<disk type='vhostuser'><driver name='qemu' type='raw'/>
<source type='unix' path='/run/pageferry/disk.sock'/><target dev='vda' bus='virtio'/></disk>"""


@dataclass
class Kind:
    """`mover` is for a move whose `flags` or disk overrule the domain's verdict."""

    verdict: str
    because: str = ""
    backing: str = SHARED
    size: str = "<memory unit='MiB'>16</memory>"
    machine: str = "pc-q35-7.2"
    devices: str = ""
    options: str = ""
    plugged: str = ""
    has_local_disk: bool = False
    has_checkpoint: bool = False
    flags: str = ""
    mover: str = ""


def new_image(domain, host):
    image = domain.cloud.storage / f"{domain.name}-on-{host.name}.qcow2"
    subprocess.run(["qemu-img", "create", "-qf", "qcow2", image, "1M"], check=True)
    image.chmod(0o666)
    return image


def start(cloud, host, name, kind, emulator=EMULATOR):
    domain = SimpleNamespace(cloud=cloud, name=name, kind=kind)
    firmware, secret = cloud.storage / f"{name}.rom", cloud.storage / f"{name}.secret"
    firmware.write_bytes(bytes.fromhex("f4ebfd90") * 0x4000)
    secret.write_bytes(SECRET)
    disk = ""
    if kind.has_local_disk:
        image = new_image(domain, host)
        fill = ["qemu-io", "-c", f"write -q -s {secret} 0 {len(SECRET)}", image]
        subprocess.run(fill, check=True)
        disk = DISK.format(image)
    words = f"-device loader,file={secret},addr={SECRET_AT},force-raw=on {kind.options}".split()
    options = "".join(f"<qemu:arg value='{word}'/>" for word in words)
    fields = dict(firmware=firmware, emulator=emulator, disk=disk, options=options)
    xml = cloud.storage / f"{name}.xml"
    xml.write_text(XML.format(name=name, uuid=uuid.uuid4(), k=kind, **fields))
    for each in cloud.members:
        each.keep_log(name)
    host.virsh("create", xml)
    secret.write_bytes(bytes(len(SECRET)))  # So no later QEMU has it unless it has moved.
    return domain


def plug(domain, host, device):
    (xml := domain.cloud.storage / f"{domain.name}-device.xml").write_text(device)
    # Under TCG, a `device_add` can hang QEMU 7.2 while a vCPU runs.
    host.virsh(f"suspend {domain.name}; attach-device {domain.name} {xml}; resume {domain.name}")


def moving(domain, source, destination, *flags, emulator=None, downtime_ms=60_000):
    """With `emulator`, the destination stands for a host that is adopted, or is not."""
    text = source.virsh("dumpxml", "--migratable", domain.name)
    if emulator:
        text = re.sub("<emulator>.*<", f"<emulator>{emulator}<", text)
    if domain.kind.has_local_disk:
        new_image(domain, destination)
        text = text.replace(f"-on-{source.name}", f"-on-{destination.name}")
        flags += ("--copy-storage-all",)
    (xml := domain.cloud.storage / f"{domain.name}.xml").write_text(text)
    source.virsh("migrate-setmaxdowntime", domain.name, downtime_ms)
    return Move(domain, source, destination, "--xml", xml, *flags)


def assert_is_whole(domain, host):
    assert host.state(domain.name).startswith("running")
    said = host.virsh("qemu-monitor-command", domain.name, "--hmp", f"xp /1gx {SECRET_AT}")
    assert int(said.split()[-1], 16) == int.from_bytes(SECRET[:8], "little")
    if domain.kind.has_local_disk:
        image = domain.cloud.storage / f"{domain.name}-on-{host.name}.qcow2"
        assert SECRET in image.read_bytes()


def await_verdict(host, name, word):
    def poll():
        vms = json.loads(host.agent.cli("--json", "list", "--vms").stdout)["vms"]
        (verdict,) = (vm.get("verdict", {}) for vm in vms if vm["name"] == name)
        return verdict.get("kind") == f"KIND_{word.upper()}" and verdict

    return wait_until(poll, f"{name} to get the verdict {word}", every=0.05)


def serve_a_disk(cloud, host):
    """For VHOST_USER."""
    socket = host.folder / "disk.sock"
    export = f"vhost-user-blk,id=e,node-name=d,writable=on,addr.type=unix,addr.path={socket}"
    command = ["qemu-storage-daemon", "--blockdev", "null-co,node-name=d", "--export", export]
    cloud.rig.adopt(Process(command, cloud.rig.directory / f"{host.name}-disk.log"))
    wait_until(socket.exists, "the disk's server")
    socket.chmod(0o666)


def with_default_settings(cloud, **options):
    """Two hosts that permit no clear text, as the packages leave them."""
    hosts = cloud.hosts("alpha", "beta", **options)
    for host in hosts:
        host.cleartext_for_unsupported.unlink()
        host.share_small_pages()
    return hosts
