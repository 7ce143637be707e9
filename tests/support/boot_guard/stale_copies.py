"""What test_stale_copies.py shares with other tests."""

import os
from types import SimpleNamespace

import pytest
from rig import RigError
from support import assert_runs_on
from support.handover.orders import await_rest
from support.relay import nothing
from support.staging import SMALL
from support.wire import Stage


def power_off(host, *vmms):
    host.kill()
    host.kill_keepers()
    for vmm in vmms:
        vmm.process.kill()
        vmm.process.wait()


def load_all_unheard(move):
    move.reach("loaded").relay.hold(nothing)
    move.a.wait(move.id, lambda now: now.remaining_bytes == 0)
    move.cut_off()


def strand_at_the_destination(move):
    load_all_unheard(move)
    move.a.cancel(move.id)
    await_rest(move.a, move.vm)
    assert_runs_on(move.leaving)


def strand_at_the_source(move):
    move.reach("given-up").relay.hold(nothing)
    move.relay.let_hear(source=Stage.PAUSED, destination=Stage.LOST)
    assert move.b.wait(move.id).outcome == "completed"
    move.cut_off()
    await_rest(move.b, move.vm)


def send(vm, source, to):
    there, move = vm.expect(to), source.migrate(vm.name, to, 1).id
    assert source.wait(move).outcome == to.wait(move).outcome == "completed"
    return there


def run_a_twin(rig, move, host):
    """Beside the move's own VMM, and without an agent. The library refuses that, so this one is out
    of its sight, and gets the note that libvirt's hook leaves for a domain."""
    with pytest.raises(RigError, match="still holds"):
        rig.vm(SMALL, name=move.vm.name).boot(host)
    unseen = SimpleNamespace(name=host.name, vmm_socket=rig.directory / "unseen.sock", wrapper=[])
    twin = rig.vm(SMALL, name=move.vm.name).boot(unseen)
    os.symlink("-", f"{host.vmm_socket}.moves/{move.id}.booted")
    twin.process.kill()
    twin.process.wait()
