"""A cancel before the handover leaves the VM at the source, and one after it is refused."""

import pytest
from rig import ApiError
from support import ENDLESS, assert_moved, assert_runs_on, spec
from support.relay import nothing
from support.staging import Staged


def test_a_cancelled_vm_runs_on_and_can_move_later(rig, a, b):
    vm = rig.vm(spec())
    leaving, discarded = vm.boot(a), vm.expect(b)
    first = a.migrate(vm.name, b, ENDLESS)
    a.wait(vm.name, lambda migration: migration.passes >= 1)
    a.cancel(vm.name)

    assert a.wait(first.id).outcome == b.wait(first.id).outcome == "cancelled"
    assert (leaving.ending(), discarded.ending()) == ("stayed", "discarded")
    assert not leaving.events("paused")
    assert_runs_on(leaving)

    discarded.process.wait()
    arriving = vm.expect(b)
    a.migrate(vm.name, b, precopy_passes=1)
    assert_moved(vm, a, b, leaving, arriving)


def test_a_cancel_resumes_a_vm_that_is_paused_but_not_handed_over(rig, a, b):
    vm = rig.vm(spec())
    leaving, discarded = vm.boot(a), vm.expect(b)
    leaving.hold("save")
    a.migrate(vm.name, b, precopy_passes=1)
    leaving.wait("held")
    a.cancel(vm.name)
    leaving.release()

    assert a.wait(vm.name).outcome == "cancelled"
    assert (leaving.ending(), discarded.ending()) == ("stayed", "discarded")
    assert not discarded.events("resumed")
    assert_runs_on(leaving)


def test_a_cancel_after_the_handover_is_refused(rig, a, b):
    vm = rig.vm(spec())
    leaving, arriving = vm.boot(a), vm.expect(b)
    arriving.hold("resumed")
    a.migrate(vm.name, b, precopy_passes=0)
    arriving.wait("held")
    with pytest.raises(ApiError) as refusal:
        a.cancel(vm.name)
    assert refusal.value.code == "FAILED_PRECONDITION"
    arriving.release()
    assert_moved(vm, a, b, leaving, arriving)


def test_a_cancel_of_a_migration_that_has_failed_says_so(rig, b):
    a = rig.host("a", {"migration.pause_timeout": "100ms"})
    with Staged(rig, a, b) as move:
        move.reach("precopy").leaving.hold("save")
        # The destination's ending goes unheard, so the source still has the migration under way.
        move.relay.hold(nothing)
        move.leaving.wait("held")
        assert not b.wait(move.id, lambda now: now.outcome or now.kept_in).outcome
        move.leaving.release()
        for host in (a, b):
            if host is b:
                move.relay.release()
                assert b.wait(move.id).outcome == "failed"
            said = host.cli("cancel", move.id)
            assert (said.returncode, said.stdout) == (5, "") and "already failed" in said.stderr
