"""A domain has not moved until its destination has passed the fence."""

import pytest
from fleets import happens
from libvirt import Cloud, LoadedDomain, Move
from shims import library
from test_fence_waits import await_hang
from test_libvirt import A_MINUTE_MS, FLAT_OUT

pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("then", ["it is flushed", "QEMU is killed"])
def test_a_move_waits_for_the_flush_of_the_mark(rig, then):
    alpha, beta = (cloud := Cloud(rig)).hosts("alpha", "beta")
    domain, switch = LoadedDomain(cloud, memory="small"), cloud.storage / "switches" / "trouble"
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
    switch.touch()
    move = Move(domain, alpha, beta, "--bandwidth", FLAT_OUT)
    await_hang(switch)
    id = beta.agent.status("db1").id
    assert not happens(lambda: beta.agent.status(id).outcome, 1)
    if then == "QEMU is killed":
        beta.kill_qemu("db1")
        assert alpha.agent.wait(id, lambda now: now.outcome or now.reason).outcome != "completed"
        assert beta.agent.wait(id).outcome == "failed" and alpha.qemu("db1")
    else:
        switch.unlink()
        move.succeed()
        assert beta.agent.wait(id).blackout_ms >= 1000
        assert beta.virsh("domstate", "db1") == "running"
