"""A copy that the fence has found stale stays so, and one that it has not is never called so."""

import contextlib
import os
import resource

import pytest
import support.fence.basics
from rig import wait_until
from support.boot_guard.stale_copies import load_all_unheard
from support.fence.basics import ATTRIBUTE, assert_never_runs, boot
from support.fenced import end
from support.fleets import happens
from support.relay import Relay
from support.shims import c_vmm
from support.staging import Staged
from support.wire import Stage

pytestmark = pytest.mark.heavy
impatient, storage = support.fence.basics.impatient, support.fence.basics.storage


def test_a_refused_copy_does_not_run_when_it_cannot_look(rig, storage, a, b):
    with Staged(rig, a, b) as move:
        load_all_unheard(move)
        boot(rig, move, rig.host("c"))
        move.go_on()
        b.wait(move.id, lambda now: "this copy is stale" in now.waiting_for)
        resource.prlimit(move.arriving.process.pid, resource.RLIMIT_NOFILE, (3, 1024))
        assert not happens(lambda: move.arriving.events("resumed"), 3)


def test_nor_when_the_vm_saves_the_same_state_again(rig, a, b, monkeypatch):
    monkeypatch.setenv("PAGEFERRY_FENCE", str(rig.directory))
    c, start = rig.host("c"), c_vmm(rig, "small_vmm.c")
    start(a.vmm_socket, "boot").wait("ready")
    stale, latest = start(b.vmm_socket, "incoming"), start(c.vmm_socket, "incoming")
    wait_until(lambda: b.vms() and c.vms(), "the VMMs to attach")

    def load_at(to, relay):
        relay.let_hear(source=Stage.COPYING)
        move = a.migrate("small", relay, 1).id
        wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the load")
        to.wait(move, lambda now: now.remaining_bytes == 0)
        return move

    with contextlib.closing(Relay(a, b)) as relay:
        first = load_at(b, relay)
    a.cancel(first)
    assert a.wait(first).outcome == "cancelled"
    words = "take-over", first, "--source-is-powered-off"
    wait_until(lambda: b.cli(*words).returncode == 0, "the take-over", every=0.3)
    b.wait(first, lambda now: "this copy is stale" in now.waiting_for)
    with contextlib.closing(Relay(a, c)) as relay:
        load_at(c, relay)
        assert not happens(lambda: stale.events("resumed"), 3)
        relay.release()
        latest.wait("resumed")


def test_data_that_a_cache_has_kept_hides_no_run(rig, a, b, monkeypatch):
    """GlusterFS serves a file's old data for a second, even under a lock."""
    monkeypatch.setenv("PAGEFERRY_FENCE", str(rig.directory))
    with Staged(rig, a, b) as move:
        load_all_unheard(move)
        cached = (file := rig.directory / move.vm.name).read_bytes()
        end(boot(rig, move, rig.host("c")))
        file.write_bytes(cached)
        move.go_on()
        assert_never_runs(move, b, move.arriving)


def test_a_full_mark_that_comes_back_old_refuses_nothing(rig, storage, a, b):
    with Staged(rig, a, b) as move:
        (file,) = storage.iterdir()

        def put(mark):
            os.setxattr(file, ATTRIBUTE, mark)
            if file.name != "disk":
                file.write_bytes(mark)

        move.reach("state")
        mark = os.getxattr(file, ATTRIBUTE) if file.name == "disk" else file.read_bytes()
        head, own, vm = mark[:8], mark[8:32], mark[24:28]
        earlier = [bytes([2 * n + 1]) * 16 + vm + b"\1\0\0\0" for n in range(32)]
        put(b"".join([head, own, *earlier[:31]]))
        move.reach("loaded")
        put(b"".join([head, *earlier]))
        move.assert_moves()
