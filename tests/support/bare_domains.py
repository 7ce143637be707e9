"""Domains that start at once, since they run only their firmware."""

from libvirt import Domain

WITHOUT_A_GUEST = """<domain type='qemu'><name>$name</name><memory unit='MiB'>$mib</memory>
<memoryBacking>$backing</memoryBacking><os><type machine='pc-q35-7.2'>hvm</type></os>
<devices><emulator>$emulator</emulator>$devices</devices></domain>"""


def firmware_only(cloud, more_backing="", **options):
    domain = Domain(cloud, **options)
    domain.fields["backing"] += more_backing
    domain.template = cloud.storage / "template"
    domain.template.write_text(WITHOUT_A_GUEST)
    cloud.members[0].virsh("create", domain.xml())
    return domain
