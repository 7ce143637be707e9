"""How a host follows a VM that has left it, before it boots that VM again."""

import concurrent.futures
from pathlib import Path

import pytest
from rig import RigError, wait_until
from support import assert_runs_on
from support.boots import assert_no_boot, boot
from support.hostile import fake_destination
from support.staging import SMALL, Staged, restart
from support.wire import Hello, Lane, Prospect, Purpose, Reject, Where, Whereabouts, hello_for

pytestmark = pytest.mark.heavy

MOVE = "0123456789abcdef"


def plant_record(host, name, to, refuses, move=MOVE):
    (link := Path(f"{host.vmm_socket}.left/{name}")).parent.mkdir(exist_ok=True)
    link.symlink_to(f"0 {to.address}:{to.urgent_port} {to.name}\n{refuses} {move}")


def shut_down(vmm):
    vmm.process.kill()
    vmm.process.wait()


@pytest.mark.parametrize("version", [9, 10])
def test_a_vm_is_followed_over_forty_hosts(rig, a, version):
    b, vm = rig.host("b", start=False), rig.vm(SMALL)
    with fake_destination() as (server, there), concurrent.futures.ThreadPoolExecutor() as pool:
        plant_record(a, vm.name, there, "ask")
        booted = pool.submit(vm.boot, a)
        server.settimeout(0.1)
        address = f"{there.address}:{there.urgent_port}".encode()
        hops = [b"%d" % hop for hop in range(40)]
        if version == 9:
            answers = [Reject(True, b"sent-on %s #%s b" % (address, hop)) for hop in hops]
            answers.append(Prospect())
        else:
            answers = [Whereabouts(Where.SENT_ON, b"", hop, b"b", address) for hop in hops]
            answers.append(Whereabouts(Where.NOT_HERE))
        while answers and not booted.done():
            try:
                lane = Lane(server.accept()[0], b.config, server=True)
            except TimeoutError:
                continue
            lane.expect(Hello)
            lane.send(answers.pop(0))
            lane.drain()
        assert_runs_on(booted.result())
        assert not answers


@pytest.mark.parametrize("refuses, leads_to", [("firm", b"b"), ("ask", b"c")])
@pytest.mark.parametrize("version", [9, 10])
def test_a_claim_of_a_circle_turns_no_firm_record(rig, a, b, refuses, leads_to, version):
    c, vm = rig.host("c", start=False), rig.vm(SMALL)
    plant_record(a, vm.name, b.endpoint, refuses)

    def ask(traits):
        question = hello_for(vm, id=1, epoch=2**64 - 1, only_asks=True, purpose=Purpose.DRY_RUN)
        question = question._replace(lane=0, may_begin=False, traits=traits.encode())
        lane = Lane.dial(a, c.config, question._replace(version=version))
        if version == 9:
            return lane.expect(Reject).reason.split()[-1]
        return lane.expect(Whereabouts).peer

    ask(f"=circle=#{MOVE}\n=asker=1 127.0.0.1")
    assert ask("") == leads_to


def test_the_other_hosts_on_a_circle_with_a_firm_record_learn_of_a_boot(rig, a, b):
    c, vm = rig.host("c"), rig.vm(SMALL)
    plant_record(a, vm.name, b.endpoint, "ask", "a")
    plant_record(b, vm.name, c.endpoint, "firm", "b")
    plant_record(c, vm.name, b.endpoint, "ask", "c")
    vm.boot(a)
    with pytest.raises(RigError, match="has moved to a and runs there"):
        rig.vm(SMALL, name=vm.name).boot(c)


@pytest.mark.parametrize("is_fenced", [True, False])
def test_a_restart_in_the_pause_keeps_what_the_vmm_told_of_its_fence(rig, monkeypatch, is_fenced):
    monkeypatch.setenv("PAGEFERRY_FENCE", str(fence := rig.directory / "fence"))
    if is_fenced:
        fence.mkdir()
    with Staged(rig, a := rig.host("a"), b := rig.host("b")) as move:
        move.reach("pause")
        a.kill(), restart(a)
        # The VMM is still in its save, and so answers no question about its fence.
        a.wait(move.id, lambda now: "to pause" in now.waiting_for)
        move.assert_moves()
        wait_until(lambda: not list(a.directory.glob("*.moves/*")), "the notice to go")
        b.kill(), shut_down(move.arriving)
        if is_fenced:
            assert_runs_on(boot(rig, move, a))
        else:
            assert_no_boot(rig, move, a, "has not ruled that out")
