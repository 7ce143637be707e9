"""Memory that is plugged into a domain, or out of it, while it runs."""

import random

import pytest
import support.libvirt.basics
import support.libvirt.libvirt_11
from libvirt import NATIVE, LoadedDomain, Move, VirshError
from rig import procfs, wait_until
from rig.units import MiB
from support.libvirt.dimms import DIMM, PRIVATE_DIMM, SLOTS, paused, with_slots

cloud, newer_cloud = support.libvirt.basics.cloud, support.libvirt.libvirt_11.cloud
pytestmark = pytest.mark.heavy


def test_an_unplugged_dimm_is_freed(cloud):
    (alpha,) = cloud.hosts("alpha")
    alpha.virsh("detach-device", "db1", with_slots(cloud, alpha, DIMM))
    wait_until(lambda: "dimm" not in alpha.virsh("dumpxml", "db1"), "the guest", every=0.2)

    def held_mib():
        files = procfs.descriptors(alpha.qemu("db1"), "memory-backend-memfd")
        return sum({file.stat().st_ino: file.stat().st_blocks for file in files}.values()) >> 11

    wait_until(lambda: held_mib() <= 256, "the DIMM to be freed", timeout=10, every=0.1)


@pytest.mark.parametrize("version", ["cloud", "newer_cloud"], ids=["libvirt 9", "libvirt 11"])
def test_a_domain_moves_with_a_dimm_that_was_plugged_in_and_without_it(request, version):
    alpha, beta = (cloud := request.getfixturevalue(version)).hosts("alpha", "beta")
    dimm = with_slots(cloud, alpha, "")
    with paused(alpha):
        alpha.virsh("attach-device", "db1", dimm)

    def dimm_of(host):
        files = procfs.descriptors(host.qemu("db1"), "memory-backend-memfd")
        return next(file for file in files if file.stat().st_size == 128 * MiB)

    with open(dimm_of(alpha), "r+b") as memory:  # More than the devices' state could carry.
        memory.write(mark := random.Random(1).randbytes(80 * MiB))
    support.libvirt.basics.moved(cloud.domains[0], alpha, beta).by_pageferry()
    assert dimm_of(beta).read_bytes().startswith(mark)
    beta.virsh("detach-device", "db1", dimm)
    wait_until(lambda: "dimm" not in beta.virsh("dumpxml", "db1"), "the guest", every=0.2)
    support.libvirt.basics.moved(cloud.domains[0], beta, alpha).by_pageferry()
    cloud.domains[0].audit()


def test_a_domain_moves_once_a_dimm_that_was_plugged_in_is_out_again(cloud):
    alpha, beta = cloud.hosts("alpha", "beta")
    dimm = with_slots(cloud, alpha, "")
    alpha.virsh("attach-device", "db1", dimm)
    alpha.virsh("detach-device", "db1", dimm)
    wait_until(lambda: "dimm" not in alpha.virsh("dumpxml", "db1"), "the guest", every=0.2)
    support.libvirt.basics.moved(cloud.domains[0], alpha, beta).by_pageferry()
    cloud.domains[0].audit()


def test_or_after_qemu_has_refused_one(cloud):
    """libvirt adds the backend, and deletes it again while the adapter looks."""
    alpha, beta = cloud.hosts("alpha", "beta")
    dimm = with_slots(cloud, alpha, "")
    bad = "<address type='dimm' slot='0' base='0x1000'/>"
    dimm.write_text(DIMM.replace("</target>", f"</target>{bad}"))
    with paused(alpha):
        for _ in range(20):
            with pytest.raises(VirshError, match="device_add"):
                alpha.virsh("attach-device", "db1", dimm)
    support.libvirt.basics.moved(cloud.domains[0], alpha, beta).by_pageferry()


def test_a_domain_whose_memory_cannot_be_followed_is_still_paused_and_resumed(cloud):
    """Each disk makes QEMU use memory that the library has freed."""
    alpha, beta = cloud.hosts("alpha", "beta")
    xml = with_slots(cloud, alpha, "<controller type='scsi' model='virtio-scsi'/>" + DIMM)
    support.libvirt.basics.moved(cloud.domains[0], alpha, beta).by_pageferry()
    xml.write_text(PRIVATE_DIMM)
    with paused(beta):
        beta.virsh("attach-device", "db1", xml)
    beta.virsh("detach-device-alias", "db1", "dimm0")
    wait_until(lambda: "dimm0" not in beta.virsh("dumpxml", "db1"), "the guest", every=0.2)
    for name in ("sda", "sdb", "sdc", "sdd"):
        (disk := cloud.storage / name).write_bytes(bytes(1 << 20))
        disk.chmod(0o666)
        with paused(beta):
            beta.virsh(f"attach-disk db1 {disk} {name} --targetbus scsi --subdriver raw")
    cloud.domains[0].audit()


@pytest.mark.parametrize("plugged", ["at the start", "later", "privately", "after a failed move"])
def test_the_agent_tells_a_domains_true_size(cloud, plugged):
    """The planner places a domain by this."""
    alpha, beta = cloud.hosts("alpha", "beta")
    dimm = with_slots(cloud, alpha, DIMM * (plugged == "at the start"))
    if plugged == "privately":
        dimm.write_text(PRIVATE_DIMM)
    if plugged == "after a failed move":
        alpha.agent.kill()
        Move(cloud.domains[0], alpha, beta).fail()
        alpha.agent.start()
    if plugged != "at the start":
        alpha.virsh("attach-device", "db1", dimm)

    def listed_mib():
        return sum(region.bytes for region in alpha.agent.vms()["db1"].regions) >> 20

    wait_until(lambda: listed_mib() == 384, "its true size", timeout=10, every=0.1)


def test_so_it_does_of_a_domain_that_is_not_attached(cloud):
    (alpha,) = cloud.hosts("alpha")
    dimm = with_slots(cloud, alpha, DIMM, emulator=NATIVE)

    def listed_mib():
        return sum(region.bytes for region in alpha.agent.vms()["db1"].regions) >> 20

    assert listed_mib() == 384
    for command, mib in (("detach-device", 256), ("attach-device", 384), ("attach-device", 512)):
        alpha.virsh(command, "db1", dimm)
        wait_until(lambda: listed_mib() == mib, "its true size", every=0.1)


def test_and_the_pages_of_a_dimm_that_has_its_own(cloud):
    if not cloud.rig.reserve(2 * MiB, 128 * MiB):
        pytest.skip("this machine has too few huge pages")
    (alpha,) = cloud.hosts("alpha")
    dimm = with_slots(cloud, alpha, "", emulator=NATIVE)
    pages = "<source><pagesize unit='KiB'>2048</pagesize></source>"
    dimm.write_text(DIMM.replace("<target>", f"{pages}<target>"))
    alpha.virsh("attach-device", "db1", dimm)

    def listed():
        return [(region.bytes, region.page_bytes) for region in alpha.agent.vms()["db1"].regions]

    wait_until(lambda: len(listed()) == 2, "the DIMM", every=0.1)
    assert listed() == [(256 * MiB, 4096), (128 * MiB, 2 * MiB)]


def test_or_those_of_its_node(cloud):
    if not cloud.rig.reserve(2 * MiB, 256 * MiB):
        pytest.skip("this machine has too few huge pages")
    (alpha,) = cloud.hosts("alpha")
    domain = LoadedDomain(cloud, memory="small", emulator=NATIVE)
    domain.fields["backing"] += "<hugepages><page size='2' unit='MiB' nodeset='1'/></hugepages>"
    cells = "".join(f"<cell id='{n}' cpus='{n}' memory='128' unit='MiB'/>" for n in range(2))
    text = domain.xml().read_text().replace("</model></cpu>", f"</model><numa>{cells}</numa></cpu>")
    (xml := cloud.storage / "numa.xml").write_text(text.replace("<vcpu>", f"{SLOTS}<vcpu>"))
    alpha.virsh("create", xml, "--paused")
    (dimm := cloud.storage / "dimm.xml").write_text(DIMM.replace(">0<", ">1<"))
    alpha.virsh("attach-device", "db1", dimm)

    def listed():
        return [(region.bytes, region.page_bytes) for region in alpha.agent.vms()["db1"].regions]

    wait_until(lambda: len(listed()) == 3, "the DIMM", every=0.1)
    assert listed() == [(128 * MiB, 4096), (128 * MiB, 2 * MiB), (128 * MiB, 2 * MiB)]


def test_which_no_other_dimm_inherits(cloud):
    if not cloud.rig.reserve(2 * MiB, 128 * MiB):
        pytest.skip("this machine has too few huge pages")
    (alpha,) = cloud.hosts("alpha")
    huge = DIMM.replace("<target>", "<source><pagesize unit='KiB'>2048</pagesize></source><target>")
    with_slots(cloud, alpha, huge + DIMM, emulator=NATIVE)
    alpha.virsh("detach-device-alias", "db1", "dimm0")

    def listed():
        return [(region.bytes, region.page_bytes) for region in alpha.agent.vms()["db1"].regions]

    wait_until(lambda: len(listed()) == 2, "the DIMM to go", every=0.1)
    assert listed() == [(256 * MiB, 4096), (128 * MiB, 4096)]
