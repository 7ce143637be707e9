"""A domain has not moved until its destination has passed the fence."""

import os
import signal

import pytest
from libvirt import Cloud, LoadedDomain, Move
from rig import wait_until
from support.fence.waits import await_hang
from support.fleets import happens
from support.libvirt.basics import A_MINUTE_MS, FLAT_OUT
from support.libvirt.disks import create, execute
from support.shims import library

pytestmark = pytest.mark.heavy


def assert_keeps_its_checkpoint(host):
    wait_until(lambda: host.state("db1").startswith("running"), "the domain to run")
    write = 'qemu-io -d /machine/peripheral/virtio-disk1/virtio-backend "write 0 64k"'
    execute(host, "human-monitor-command", {"command-line": write})
    disks = execute(host, "query-block")
    (bitmap,) = (it for disk in disks for it in disk["inserted"].get("dirty-bitmaps", []))
    assert "inconsistent" not in bitmap and bitmap["count"] == 64 << 10


@pytest.mark.parametrize("then", ["it is flushed", "QEMU is killed", "QEMU is told to exit"])
def test_a_move_waits_for_the_flush_of_the_mark(rig, then):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    data = create(cloud.storage / "data")
    source = f"<source file='{data}'><seclabel model='dac' relabel='no'/></source>"
    disk = f"<disk><driver type='qcow2'/>{source}<target dev='vdb'/></disk>"
    domain = LoadedDomain(cloud, memory="small", devices=disk)
    switch = cloud.storage / "switches" / "trouble"
    switch.parent.mkdir()
    switch.parent.chmod(0o777)
    trouble = {"STORAGE": domain.disk, "TROUBLE": "slow to flush", "TROUBLE_WHILE": switch}
    trouble["LD_PRELOAD"] = library(rig, "troubled_storage.c")
    variables = "".join(f"<qemu:env name='{key}' value='{it}'/>" for key, it in trouble.items())
    text, end = domain.template.read_text(), "</qemu:commandline>"
    domain.template = rig.directory / "domain.xml"
    domain.template.write_text(text.replace(end, variables + end))
    alpha.virsh("create", domain.xml())
    alpha.virsh("migrate-setmaxdowntime", "db1", A_MINUTE_MS)
    alpha.virsh("checkpoint-create-as", "db1", "monday", "--diskspec", "vdb,checkpoint=bitmap")
    switch.touch()
    move = Move(domain, alpha, beta, "--bandwidth", FLAT_OUT)
    await_hang(switch)
    id = beta.agent.status("db1").id
    assert not happens(lambda: beta.agent.status(id).outcome, 1)
    if then == "QEMU is killed":
        beta.kill_qemu("db1")
        assert alpha.agent.wait(id, lambda now: now.outcome or now.reason).outcome != "completed"
        assert beta.agent.wait(id).outcome == "failed" and alpha.qemu("db1")
        switch.unlink()
        assert_keeps_its_checkpoint(alpha)
    elif then == "QEMU is told to exit":
        os.kill(beta.qemu("db1"), signal.SIGTERM)
        wait_until(lambda: "terminating on signal" in beta.domain_log("db1"), "QEMU to hear it")
        assert not happens(lambda: beta.agent.status(id).outcome == "completed", 1)
        switch.unlink()
        assert alpha.agent.wait(id).outcome == "failed"
        assert_keeps_its_checkpoint(alpha)
    else:
        switch.unlink()
        move.succeed()
        assert beta.agent.wait(id).blackout_ms >= 1000
        assert beta.virsh("domstate", "db1") == "running"
        assert_keeps_its_checkpoint(beta)
