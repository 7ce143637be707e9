"""A figure that a host has shown does not fall when its agent restarts."""

import shutil
import time

import pytest
from rig import wait_until
from support import ENDLESS, assert_moved, spec
from support.handover.basics import fill
from support.handover.orders import await_rest
from support.handover.second_attempt import await_the_failure, await_the_question, kill, kill_both
from support.relay import nothing
from support.reporting.explain import explain
from support.staging import Staged

pytestmark = pytest.mark.heavy


def test_a_restarted_destination_still_counts_the_passes(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("postcopy")
        b.wait(move.id, lambda now: now.passes == 1)
        move.cut_off()
        b.stop(), b.start()
        passes = b.wait(move.id, lambda now: now.phase == "postcopy").passes
        move.assert_moves()
    assert passes == 1


def test_a_move_whose_ending_the_disk_has_missed_keeps_its_progress(rig, a, b):
    c = rig.host("c")
    with Staged(rig, a, b) as move:
        move.reach("prepare")
        wait_until(lambda: list(a.config["state_dir"].glob("*.migration")), "the first record")
        fill(a.config["state_dir"], None)
        move.reach("loaded")
        a.cancel(move.id)
        move.go_on()
        shown = a.wait(move.id).progress
        await_rest(a, move.vm)
        move.vm.expect(c)
        a.wait(a.migrate(move.vm.name, c, ENDLESS).id, lambda now: now.phase == "precopy")
        a.kill()
        a.start()
        assert a.wait(move.id).progress >= shown


@pytest.mark.parametrize("reboots", [False, True])
def test_a_figure_that_has_gone_with_its_vmm_is_kept_or_called_unknown(rig, a, b, reboots):
    with Staged(rig, a, b) as move:
        move.reach("loaded")
        before = b.wait(move.id, lambda now: now.progress and now.passes)
        wait_until(lambda: list(b.config["state_dir"].glob("*.migration")), "the first record")
        b.kill()
        move.arriving.process.kill()
        if reboots:
            shutil.rmtree(f"{b.config['local.vmm_socket']}.shown")
        b.start()
        after = b.status(move.id)
        assert after.progress_is_unknown == reboots
        assert ("%" in b.cli("list").stdout) != reboots
        assert reboots or (after.progress >= before.progress and after.passes >= before.passes)
        if reboots:
            b.abandon(move.id)
            b.stop(), b.start()
            assert b.status(move.id).progress_is_unknown


def test_a_second_attempt_shows_no_less_than_the_first_though_the_disk_is_empty(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("loaded").relay.hold(nothing)
        before = b.wait(move.id, lambda now: now.progress == 1 and now.passes)
        kill(move.leaving, a)
        kill(move.arriving, b)
        move.go_on()
        await_the_question(move)
        b.kill()
        shutil.rmtree(b.config["state_dir"])
        b.start()
        a.set_max_rate(0.001)  # So the second attempt cannot catch up.
        (second := move.vm.expect(b)).hold("load")
        a.retry(move.id)
        second.wait("held")
        after = b.status(move.id)
        assert (after.progress, after.progress_is_unknown) == (1, False)
        assert after.passes >= before.passes


def test_a_source_that_has_died_in_the_pause_gives_no_short_blackout(rig, a):
    b = rig.host("b", {"migration.peer_timeout": "2s"})
    with Staged(rig, a, b) as move:
        move.reach("loaded").relay.hold(nothing)
        b.wait(move.id, lambda now: now.remaining_bytes == 0)
        wait_until(lambda: list(a.config["state_dir"].glob("*.migration")), "the first record")
        move.cut_off()
        a.kill(), a.kill_keepers(), move.leaving.process.kill()
        order = "take-over", move.id, "--source-is-powered-off"
        wait_until(lambda: b.cli(*order).returncode == 0, "the take-over", every=0.2)
        b.wait(move.id)
        a.start()
        move.go_on()
        ended = a.wait(move.id)
        assert ended.blackout_ms > 1000 or (ended.blackout_is_unknown and not ended.blackout_ms)
        assert "not known here" in a.cli("status", move.id).stdout
        assert not explain(a, move.id).get("blackout", {}).get("total_ms")


def test_a_source_that_has_lost_its_count_of_passes_gets_it_from_the_destination(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("prepare")
        (file,) = wait_until(lambda: list(a.config["state_dir"].glob("*.migration")), "a record")
        old = file.read_bytes()
        move.assert_moves()
        assert a.wait(move.id).passes == 1
        move.leaving.process.kill()
        a.kill(), a.kill_keepers()
        file.write_bytes(old)
        shutil.rmtree(f"{a.config['local.vmm_socket']}.shown")
        a.start()
        # The outcome shows a moment before the record that has the figures.
        wait_until(lambda: "no record of the end" in a.status(move.id).reason, "it to have asked")
        ended = a.wait(move.id)
    assert (ended.outcome, ended.passes, ended.progress_is_unknown) == ("completed", 1, False)


def test_a_destination_that_completes_at_once_counts_a_slow_save_as_blackout(rig, a, b):
    vm = rig.vm(spec("16MiB", "4KiB"), flags=["--on", "save=700ms"])
    leaving, arriving = vm.boot(a), vm.expect(b)
    move = a.migrate(vm.name, b)
    assert_moved(vm, a, b, leaving, arriving)
    assert b.wait(move.id).blackout_ms > 600


@pytest.mark.parametrize("restarts", ["source", "destination"])
def test_explain_has_the_whole_blackout_though_a_disk_has_lost_its_steps(rig, a, b, restarts):
    host = a if restarts == "source" else b
    with Staged(rig, a, b) as move:
        move.reach("pause")
        time.sleep(1)
        move.reach("postcopy")
        host.wait(move.id, lambda now: now.phase == "postcopy" and now.blackout_ms)
        other = b if host is a else a
        other.wait(move.id, lambda now: now.phase == "postcopy" and now.blackout_ms)
        host.kill()
        shutil.rmtree(host.config["state_dir"])
        host.start()
        move.assert_moves()
        for each in (a, b):
            assert each.wait(move.id).blackout_ms > 1000
            assert explain(each, move.id)["blackout"]["total_ms"] > 980


def test_a_destination_does_not_give_the_blackout_of_a_failed_attempt_as_the_whole(rig, a, b):
    with Staged(rig, a, b) as move:
        kill_both(move.reach("loaded"))
        await_the_failure(move)
        b.abandon(move.id)
        ended = b.wait(move.id)
    assert (ended.outcome, ended.blackout_ms, ended.blackout_is_unknown) == ("unknown", 0, True)
