"""QEMU's own postcopy of a fenced domain, which a cut must not end."""

import os
from types import SimpleNamespace

import pytest
import suites
from libvirt import Cloud, Move
from libvirt.domain import EMULATOR
from rig import wait_until
from rig.units import MiB
from support.fence.basics import ATTRIBUTE
from support.known import KnownIssue, the_known_issue
from support.qemu.survives import BARE

pytestmark = pytest.mark.heavy

DISK = """<disk type='file'><source file='{}'><seclabel model='dac' relabel='no'/></source>
<target dev='vda' bus='virtio'/></disk></devices>"""


@pytest.mark.xfail(
    suites.OWN.libvirt == 11,
    reason="libvirtd 11.3 crashes when it is to resume a postcopy, also without pageferry",
    raises=KnownIssue,
    strict=True,
)
def test_a_postcopy_that_was_cut_is_resumed_though_its_source_is_stale(rig):
    cloud = Cloud(rig, qemu_user="root")  # QEMU 7.2's own postcopy needs that.
    alpha, beta = cloud.hosts("alpha", "beta")
    (noise := cloud.storage / "noise").write_bytes(os.urandom(32 * MiB))
    (disk := cloud.storage / "disk").write_bytes(bytes(MiB))
    # A QEMU whose device waits for a page cannot recover, so this guest only halts.
    (firmware := cloud.storage / "firmware").write_bytes(bytes.fromhex("f4ebfd90") * 0x4000)
    text = BARE.format(EMULATOR, noise).replace("</devices>", DISK.format(disk))
    text = text.replace("</os>", f"<loader type='rom'>{firmware}</loader></os>")
    (xml := cloud.storage / "db1.xml").write_text(text)
    alpha.virsh("create", xml)
    domain, flags = SimpleNamespace(cloud=cloud, name="db1"), ("--p2p", "--postcopy")
    move = Move(domain, alpha, beta, *flags, "--bandwidth", 1, "--postcopy-bandwidth", 1)
    move.await_progress()
    before = os.getxattr(disk, ATTRIBUTE)
    alpha.virsh("migrate-postcopy", "db1")
    wait_until(lambda: os.getxattr(disk, ATTRIBUTE) != before, "the mark to change")
    wait_until(lambda: beta.state("db1") == "running (post-copy)", "postcopy")
    alpha.virsh("domjobabort", "db1", "--postcopy")  # It only breaks the stream.
    assert move.process.wait() != 0
    for host in alpha, beta:
        wait_until(lambda: "post-copy failed" in host.state("db1"), "libvirt to notice")
        wait_until(lambda: "postcopy-paused" in move.dialogue(host), "QEMU to notice")
    flags += "--postcopy-resume", "--postcopy-bandwidth", 10000
    resumed = Move(domain, alpha, beta, *flags)
    if resumed.process.wait() != 0:
        wait_until(lambda: not beta.signal_libvirtd(0), "the crash that explains the failure")
    with the_known_issue():
        assert resumed.process.wait() == 0, resumed.said()
    resumed.succeed()
    assert beta.state("db1") == "running (migrated)"
    assert "has a key from the agents" in beta.domain_log("db1")
