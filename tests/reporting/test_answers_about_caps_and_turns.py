"""What a move says of its cap on postcopy, and of a wait for its turn."""

import json

from support import QUERIES, spec

IDLE = [dict(QUERIES, write_fraction=0)]
CRAWLS = {"link.max_rate": "1Mbit", "link.silence": "10s"}
OBSTACLE, CAP_NOT_MET = 16, 10


def ready(rig, a, b, memory="8MiB", flags=(), **more):
    vm = rig.vm(spec(memory, "4KiB", IDLE, **more), flags=list(flags))
    vm.boot(a), vm.expect(b)
    return vm.name


def in_line(rig):
    """Returns a source, and the last of three VMs that leave it, which waits for the others."""
    a, b = rig.host("a", CRAWLS), rig.host("b", CRAWLS)
    for _ in range(2):
        ahead = a.migrate(ready(rig, a, b, "128MiB"), b)
        a.wait(ahead.id, lambda move: move.transferred_bytes > 0)
    a.migrate(name := ready(rig, a, b, dirty_log=True), b)
    a.wait(name, lambda move: move.awaits_turn)
    return a, name


def test_a_cap_of_zero_keeps_a_vm_without_a_dirty_log_from_postcopy(rig, b):
    a = rig.host("a", {"migration.max_blackout": "10s"})
    name = ready(rig, a, b, flags=["--untracked-writes"])
    order = ["migrate", name, *b.endpoint.cli_flags(), "--max-postcopy", "0s"]
    order += ["--give-up-after", "2s"]
    assert a.cli(*order).returncode == CAP_NOT_MET
    foretold = a.cli(*order[:-2], "--dry-run", "--sample-time", "200ms")
    assert foretold.returncode == OBSTACLE
    assert "all memory has to be compared" in " ".join(foretold.stdout.split())


def test_a_dry_run_names_a_deadline_that_ends_the_first_pass(rig, a, b):
    order = ["migrate", ready(rig, a, b, dirty_log=True), *b.endpoint.cli_flags()]
    order += ["--max-rate", "1Mbit", "--max-postcopy", "1h", "--give-up-after", "1s"]
    foretold = a.cli(*order, "--dry-run", "--sample-time", "200ms")
    assert a.cli(*order).returncode == CAP_NOT_MET
    assert foretold.returncode == OBSTACLE, foretold.stdout


def test_explain_names_a_wait_for_the_turn(rig):
    a, name = in_line(rig)
    a.wait(name, lambda move: move.turn_wait_s > 0.25)
    a.set_max_rate(0)
    assert a.wait(name).outcome == "completed"
    text = " ".join(a.cli("explain", name).stdout.split())
    assert "waited its turn, after other VMs" in text
    use = json.loads(a.cli("--json", "explain", name).stdout)["link_before_pause"]
    assert "in_line" in [part["cause"] for part in use["parts"]]


def test_a_move_in_line_says_when_its_dirty_log_comes_on(rig):
    a, name = in_line(rig)
    assert "when the move has its turn" in a.status(name).tracking_note
    a.set_max_rate(0)
    move = a.wait(name)
    assert (move.outcome, move.tracking, move.tracking_note) == ("completed", "log", "")


def test_a_wait_in_line_outlives_the_agent_and_counts_in_no_rate(rig):
    a, name = in_line(rig)
    waited = a.wait(name, lambda move: move.turn_wait_s > 1).turn_wait_s
    a.kill()
    a.start()
    assert a.wait(name, lambda move: move.phase == "precopy").turn_wait_s >= waited
    a.set_max_rate(0)
    move = a.wait(name)
    assert move.outcome == "completed"
    assert move.transferred_bytes * 8 / (move.rate_gbit * 1e9) <= move.total_s - move.turn_wait_s
