"""A mark on RBD and a saved domain open whole, whichever release's adapter wrote them.

Each folder in `stored` is from that commit: see stored/record.py.
"""

import json
import lzma

import pytest
from ceph import POOL, Ceph
from libvirt import Cloud
from qemu.versions import QEMU
from rig import procfs, wait_until
from stored.record import LIBVIRTS_FILES, MEMORY, MEMORY_AT, header_keys, put_guests_files, recorded
from support.counting import Counting
from support.marks import staleness

pytestmark = pytest.mark.heavy

MARK_BYTES = 776  # The holder of the lock follows.


@recorded("rbd.json")
def test_a_boot_keeps_the_entries_of_a_mark_on_rbd_and_blocklists_its_holder(rig, a, file):
    kept = json.loads(file.read_text())
    (ceph := Ceph(rig)).create_image("disk")
    for key, value in kept["omap"].items():
        (raw := rig.directory / "value").write_bytes(bytes.fromhex(value))
        ceph.run(
            "rados", "-p", POOL, "setomapval", ceph.header_of("disk"), key, "--input-file", raw
        )
    (key,) = (key for key in kept["omap"] if key.startswith("pageferry.fence."))

    def entries():
        return staleness(header_keys(ceph, "disk")[key][:MARK_BYTES])

    assert (before := entries())
    Counting(rig, a, QEMU, *ceph.drive("disk")).await_counting()
    assert list(ceph.blocklist()) == [kept["holder"]]
    wait_until(lambda: all(map(entries().get, before)), "the old entries to be stale")


@recorded("*.saved.xz")
def test_a_saved_domain_is_restored_whether_or_not_the_host_shares_small_pages(rig, file):
    (host,) = Cloud(rig).hosts("alpha")
    folder = host.folder / "lib/qemu"
    put_guests_files(host, bytes(len(MEMORY)))
    (folder / "db1.saved").write_bytes(lzma.decompress(file.read_bytes()))
    for is_shared in False, True:
        if is_shared:
            host.share_small_pages()
        host.virsh("restore", f"{LIBVIRTS_FILES}/db1.saved")
        assert host.state("db1").startswith("running")
        assert bool(procfs.descriptors(host.qemu("db1"), "qemu_back_mem")) == is_shared
        dump = f'pmemsave {MEMORY_AT} {len(MEMORY)} "{LIBVIRTS_FILES}/memory"'
        host.virsh("qemu-monitor-command", "db1", "--hmp", dump)
        assert (folder / "memory").read_bytes() == MEMORY
        (folder / "memory").unlink()
        host.virsh("destroy", "db1")
