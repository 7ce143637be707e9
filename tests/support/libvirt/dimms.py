"""What test_libvirt_dimms.py shares with other tests."""

import contextlib

from libvirt import LoadedDomain

DIMM = "<memory model='dimm'><target><size unit='MiB'>128</size><node>0</node></target></memory>"
PRIVATE_DIMM = DIMM.replace("'dimm'", "'dimm' access='private'")
CELL = "<numa><cell id='0' cpus='0-1' memory='256' unit='MiB' memAccess='shared'/></numa>"
SLOTS = "<maxMemory slots='4' unit='GiB'>2</maxMemory>"


def with_slots(cloud, host, devices, **options):
    """Boots such a domain, and returns the XML of a DIMM."""
    domain = LoadedDomain(cloud, memory="small", devices=devices, **options)
    domain.fields["backing"] += "<allocation mode='immediate'/>"
    text = domain.template.read_text().replace("</model></cpu>", f"</model>{CELL}</cpu>")
    domain.template = cloud.storage / "template.xml"
    domain.template.write_text(text.replace("<memory unit='MiB'>$mib</memory>", SLOTS))
    domain.boot(host)
    (dimm := cloud.storage / "dimm.xml").write_text(DIMM)
    return dimm


@contextlib.contextmanager
def paused(host):
    """Under TCG, with or without pageferry, a `device_add` can hang QEMU 7.2 while a vCPU runs."""
    host.virsh("suspend", "db1")
    yield
    host.virsh("resume", "db1")
