"""A host that does not know an ending says `unknown`. That gives way to knowledge, and no ending
does."""


import pytest
from rig import wait_until
from support.handover.basics import fill
from support.handover.second_attempt import await_the_failure, await_the_question, kill_both
from support.handover.take_over import assert_taken_over, reach_with_all_memory
from support.known import known_issue, the_known_issue
from support.relay import final_memory
from support.reporting.metrics import scrape, scraped_host
from support.reporting.unknown_endings import assert_knows_nothing, reboot
from support.service.packaging import await_waiting, shut_down
from support.staging import SMALL_STORM, Staged

pytestmark = pytest.mark.heavy


def fill_the_disk_in_precopy(move, host):
    move.reach("precopy")
    wait_until(lambda: list(host.config["state_dir"].glob("*.migration")), "the first record")
    fill(host.config["state_dir"], None)


@pytest.mark.parametrize("since", ["an abandon", "a reboot"])
def test_unknown_gives_way_to_another_attempt(rig, a, b, since):
    with Staged(rig, a, b, SMALL_STORM) as move:
        kill_both(move)
        await_the_failure(move)
        if since == "an abandon":
            b.abandon(move.id)
        else:
            wait_until(lambda: "migration ended" in b.log.read_text(), "the record")
            reboot(rig, b)
            b.start()
        assert b.status(move.id).outcome == "unknown"
        second = move.vm.expect(b)
        move.relay.hold(final_memory)
        a.retry(move.id)
        second.wait("resumed")
        now = b.status(move.id)
        assert (now.phase, now.outcome) == ("postcopy", None)
        await_waiting(rig, shutdown := shut_down(rig, b))
        move.go_on()
        assert a.wait(move.id).outcome == b.wait(move.id).outcome == "completed"
        assert shutdown.wait() == 0


@pytest.mark.parametrize("ending", ["completed", "failed"])
def test_a_destination_counts_the_migration_and_not_its_attempts(rig, a, ending):
    def counted():
        series = scrape(b.endpoint.address).items()
        return {key: n for key, n in series if key.startswith("pageferry_migrations_total") and n}

    b = scraped_host(rig, "b")
    with Staged(rig, a, b) as move:
        kill_both(move)
        await_the_failure(move)
        wait_until(lambda: "migration ended" in b.log.read_text(), "the record")
        assert counted() == {}
        if ending == "completed":
            move.vm.expect(b)
            a.retry(move.id)
        else:
            a.abandon(move.id)
        assert b.wait(move.id).outcome == ending
        series = f'pageferry_migrations_total{{result="{ending}",role="destination"}}'
        assert counted() == {series: 1}


def test_a_destination_that_has_rebooted_still_hears_the_sources_ending(rig, a, b):
    with Staged(rig, a, b) as move:
        kill_both(move)
        wait_until(lambda: "migration ended" in b.log.read_text(), "the record")
        reboot(rig, b)
        b.start()
        assert_knows_nothing(b, move)
        await_the_question(move)
        a.abandon(move.id)
        wait_until(lambda: b.status(move.id).outcome == "failed", "b to hear of it")


def test_a_source_that_has_rebooted_still_asks_its_destination(rig, a, b):
    with Staged(rig, a, b) as move:
        fill_the_disk_in_precopy(move, a)
        move.go_on()
        assert a.wait(move.id).outcome == "completed"
        move.cut_off()
        reboot(rig, a, move.leaving)
        a.start()
        assert_knows_nothing(a, move)
        move.go_on()
        wait_until(lambda: a.status(move.id).outcome == "completed", "a to hear of it")


def test_a_move_that_a_reboot_has_cut_short_raises_its_alert_until_it_is_abandoned(rig, a):
    def is_awaited():
        series = scrape(b.endpoint.address).items()
        return any(key.startswith("pageferry_migration_waiting{") and n for key, n in series)

    b = scraped_host(rig, "b")
    with Staged(rig, a, b) as move:
        move.reach("postcopy")
        reboot(rig, b, move.arriving)
        b.start()
        assert_knows_nothing(b, move)
        wait_until(lambda: b.log.read_text().count('"ready"') == 2, "b to serve its metrics")
        assert is_awaited()
        assert b.abandon(move.id).outcome == "unknown"
        assert not is_awaited() and b.cli("abandon", move.id, "--yes").returncode == 5
        move.go_on()
        assert a.wait(move.id).outcome in ("lost", "unknown")


def restart_without_peer_or_vmm(move):
    move.b.kill()
    move.a.kill(), move.a.kill_keepers()
    move.leaving.process.kill()
    move.leaving.process.wait()
    move.a.start()
    return move.a.status(move.id)


def test_a_departure_that_a_full_disk_has_missed_needs_no_word_from_the_peer(rig, a, b):
    c = rig.host("c")
    with Staged(rig, a, b) as move:
        fill_the_disk_in_precopy(move, a)
        kill_both(move)
        move.vm.expect(c)
        a.retry(move.id, c)
        assert a.wait(move.id).outcome == "completed"
        c.kill()
        shown = restart_without_peer_or_vmm(move)
        assert (shown.outcome, shown.peer) == ("completed", "c")


def test_a_vm_that_was_left_paused_is_still_shown_so(rig, a, b):
    with Staged(rig, a, b) as move:
        fill_the_disk_in_precopy(move, a)
        move.reach("loaded").cut_off()
        move.leaving.ask("on", point="resume", action="fail")
        a.cli("cancel", move.id)
        assert a.wait(move.id).still_paused
        shown = restart_without_peer_or_vmm(move)
        assert shown.outcome == "cancelled" and shown.still_paused and shown.vmm_has_gone


def test_and_so_is_one_that_runs_twice(rig, a, b):
    with Staged(rig, a, b) as move:
        reach_with_all_memory(move, "loaded")
        fill(a.config["state_dir"], None)
        move.cut_off()
        a.cancel(move.id)
        assert_taken_over(move)
        move.go_on()
        wait_until(lambda: a.status(move.id).runs_twice, "the source to find out")
        shown = restart_without_peer_or_vmm(move)
        assert shown.outcome == "cancelled" and shown.runs_twice


@known_issue("a source that has sent everything cannot tell that the VM is lost")
def test_a_vm_that_has_died_with_its_destination_is_called_lost(rig):
    rig.config |= {"migration.peer_timeout": "3s"}
    a, b = rig.host("a"), rig.host("b")
    with Staged(rig, a, b) as move:
        reach_with_all_memory(move, "given-up")
        reboot(rig, b, move.arriving)
        wait_until(lambda: a.cli("abandon", move.id, "--yes").returncode == 0, "it", every=0.2)
        outcome = a.wait(move.id).outcome
        with the_known_issue():
            assert outcome == "lost"


@known_issue("an ending that the disk did not take goes with a reboot")
def test_an_ending_outlasts_a_bad_disk_and_a_reboot(rig, a, b):
    with Staged(rig, a, b) as move:
        fill_the_disk_in_precopy(move, b)
        move.assert_moves()
        reboot(rig, b, move.arriving)
        b.start()
        outcome = b.status(move.id).outcome
        with the_known_issue():
            assert outcome == "completed"


@known_issue("without a fence, an operator's false word is believed")
def test_no_false_word_runs_a_vm_twice(rig, a, b):
    with Staged(rig, a, b) as move:
        reach_with_all_memory(move, "loaded")
        move.cut_off()
        a.cancel(move.id)
        move.leaving.wait("resumed")
        assert_taken_over(move)
        with the_known_issue():
            assert not move.arriving.events("resumed")
