"""Agents of different versions: one after the other on a host, and at the two ends of a link."""

import re
import shutil
import struct

import pytest
from rig import wait_until
from support import assert_moved, assert_runs_on, move, wire
from support.handover.take_over import take_back
from support.staging import SMALL, SMALL_STORM, Staged, restart


def install(host, ledger=None):
    """Stops the agent, and gives the host another binary. With `ledger`, it has another magic."""
    assert host.stop() == 0
    program = (host.programs / "pageferry-agent").read_bytes()
    if ledger:
        program, count = re.subn(rb"PLEDGER\d", b"PLEDGER%d" % ledger, program)
        assert count > 0
    host.agent = host.directory / f"agent-{host.process.pid}"
    host.agent.write_bytes(program)
    shutil.copymode(host.programs / "pageferry-agent", host.agent)


@pytest.mark.parametrize("point", ["precopy", "loaded", "postcopy"])
def test_an_agent_leaves_alone_a_ledger_that_it_cannot_read(rig, a, b, point):
    with Staged(rig, a, b, SMALL_STORM) as staged:
        staged.reach(point)
        for host in (a, b):
            install(host, ledger=9)
            host.start()
            wait_until(lambda: "go back to the last agent" in host.log.read_text(), "a refusal")
            assert not host.vms()
            install(host)
            restart(host)
        staged.assert_moves()


def test_a_vm_that_has_moved_before_is_taken_on_by_an_agent_with_other_ledgers(rig, a, b):
    vm = rig.vm(SMALL)
    move(vm, a, b)
    # The destination's threads end once the source has hung up.
    wait_until(lambda: "tasks" not in b.threads().values(), "the migration to be over")
    for host in (a, b):
        install(host, ledger=9)
        host.start()
    wait_until(b.vms, "the VMM to attach")
    leaving, arriving = vm.guests[-1], vm.expect(a)
    b.migrate(vm.name, a)
    assert_moved(vm, b, a, leaving, arriving)


def test_a_peer_of_the_next_version_is_spoken_to_in_this_one(rig, a, b):
    def as_next_version(frame):
        if isinstance(frame, (wire.Hello, wire.Status)):
            frame = frame._replace(version=wire.VERSION + 1)
        return wire.encode(frame, added=b"a field that is yet to be invented")

    with Staged(rig, a, b, SMALL_STORM) as staged:
        staged.relay.encode = as_next_version
        staged.reach("postcopy")
        staged.assert_moves()


@pytest.mark.parametrize("version", [1, wire.OLDEST_VERSION - 1, wire.VERSION + 1])
def test_a_peer_of_another_protocol_is_refused_before_anything_moves(rig, a, b, version):
    def as_that_version(frame):
        if not isinstance(frame, wire.Hello):
            return wire.encode(frame)
        return wire.wrap(0, struct.pack("<HH", version, version) + b"laid out otherwise")

    with Staged(rig, a, b) as staged:
        staged.relay.encode = as_that_version
        result = a.cli("migrate", staged.vm.name, *staged.relay.endpoint.cli_flags())
        assert result.returncode == 10
        older = "source" if version < wire.VERSION else "destination"
        step = f"the source {version} to {version}; upgrade the older, which is the {older}"
        assert step in result.stdout + result.stderr
        assert a.status(staged.vm.name).transferred_bytes == 0
        assert not b.migrations() and b.vms()[staged.vm.name].state == "waiting"
        staged.leaving.ask("start")
        assert_runs_on(staged.leaving)


def test_an_upgrade_takes_on_a_vm_that_stayed_though_its_destination_has_not_heard(rig, a, b):
    with Staged(rig, a, b) as staged:
        staged.reach("loaded").cut_off()
        a.cancel(staged.id)
        # This is all that the package asks before an upgrade.
        wait_until(lambda: a.vms()[staged.vm.name].state == "running", "the VM to be free")
        install(a, ledger=9)
        a.start()
        wait_until(lambda: a.vms() or "go back to" in a.log.read_text(), "the VMM to call")
        assert a.vms()
        staged.go_on()
        assert b.wait(staged.id).outcome == "cancelled"


@pytest.mark.parametrize("point", ["postcopy", "given-up"])
def test_restarted_agents_remember_whether_the_destination_has_run_the_vm(rig, a, b, point):
    with Staged(rig, a, b) as staged:
        staged.reach(point)
        b.kill()
        staged.arriving.process.kill()
        a.kill()
        for _ in range(2):
            restart(a)
            a.wait(staged.id, lambda now: now.phase)
            a.kill()
        restart(a)
        a.wait(staged.id, lambda now: now.phase)
        said = take_back(staged)
        if point == "postcopy":
            assert said.returncode == 5 and "is stale" in said.stderr
            assert not staged.leaving.events("resumed")
        else:
            assert said.returncode == 0 and staged.leaving.ending() == "stayed"
