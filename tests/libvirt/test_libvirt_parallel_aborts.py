"""QEMU's own migration over several channels ends cleanly under the agents' key."""

import os
import signal

import pytest
from libvirt import Cloud
from qemu import versions
from rig import procfs, wait_until
from rig.units import MiB
from support.libvirt import kinds
from support.libvirt.kinds import Kind, assert_is_whole, moving, start

pytestmark = pytest.mark.heavy

SENDMSG = "46"


def threads_in_sendmsg(process):
    return sum(call.split()[0] == SENDMSG for call in procfs.threads(process, "syscall").values())


@pytest.mark.parametrize("libvirt", [9, 11])
def test_an_abort_ends_a_move_whose_channels_nobody_reads(rig, libvirt):
    try:
        packages = versions.newer_libvirt(rig.programs) if libvirt == 11 else ""
    except versions.NoSuchQemu as error:
        pytest.skip(str(error))
    alpha, beta = kinds.with_default_settings(cloud := Cloud(rig, packages=packages))
    (noise := cloud.storage / "noise").write_bytes(os.urandom(120 * MiB))
    options = f"-device loader,file={noise},addr={4 * MiB},force-raw=on"
    size = "<memory unit='MiB'>128</memory>"
    kind = Kind("qemu", backing="<source type='file'/>", size=size, options=options)
    domain = start(cloud, alpha, "db1", kind)

    flags = "--p2p", "--parallel", "--parallel-connections", 2
    move = moving(domain, alpha, beta, *flags, "--bandwidth", 1, downtime_ms=1)
    move.await_progress(lambda job: job.get("memory_processed", 0) > MiB)
    beta.signal_libvirtd(signal.SIGSTOP)  # It would end that QEMU, and so reset the channels.
    os.kill(beta.qemu("db1"), signal.SIGSTOP)
    alpha.virsh("migrate-setspeed", "db1", 100_000)
    wait_until(lambda: threads_in_sendmsg(alpha.qemu("db1")), "a channel to be full")
    move.abort()
    wait_until(lambda: '"status": "cancelled"' in move.dialogue(alpha), "QEMU to give up")
    beta.kill_qemu("db1")
    beta.signal_libvirtd(signal.SIGCONT)
    move.fail()
    assert_is_whole(domain, alpha)

    alpha.virsh("migrate-setspeed", "db1", 100_000)
    moving(domain, alpha, beta, *flags).succeed()
    assert_is_whole(domain, beta)
    assert "has a key from the agents" in alpha.domain_log("db1")
    # QEMU 10 says the first if it tries to end a broken session, and the second if a whole one
    # is not ended.
    assert "Failed to terminate TLS" not in alpha.domain_log("db1")
    assert "properly terminated" not in beta.domain_log("db1")
