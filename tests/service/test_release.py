"""Today's agent with the last release's: as its peer, as its successor, and with its library."""

import json
import subprocess
from pathlib import Path

import pytest
from google.protobuf.descriptor_pb2 import FileDescriptorSet
from rig import procfs, wait_until
from support import ENDLESS, QUERIES, assert_healthy, assert_moved, assert_runs_on, spec
from support.handover.second_attempt import await_the_question, kill
from support.released import BOTH_WAYS, ROOT, assert_holds, install, taken_from
from support.reporting.explain import debrief_of
from support.staging import restart

# So slow that memory is still missing after the handover.
CRAWL_GBIT = 0.005
IDLE = spec("32MiB", "4KiB", [QUERIES | {"ops_per_s": 20}])


def start_hosts(rig, programs, ages):
    def start(name, age):
        with taken_from(rig, programs[age]):
            return rig.host(name)

    return map(start, "ab", ages)


def link_with(vm, folder):
    """The VM's next guests are those of `folder`, and so have its library."""
    vm.command[vm.command.index("--vm") - 1] = folder / "pageferry-guest"
    return vm


class Held:
    """A move of a VM with the library of that age, which waits at `point` until go_on().

    The guests hold it there, since the relay reads only today's frames.
    """

    def __init__(self, rig, programs, a, b, point, library="released"):
        self.a, self.b, self.point = a, b, point
        self.vm = link_with(rig.vm(IDLE), programs[library])
        self.leaving = self.vm.boot(a)
        holds = ["--on", f"{point}=hold"] if point in ("load", "resume") else []
        self.arriving = self.vm.expect(b, *holds)
        passes = {"precopy": ENDLESS, "postcopy": 0}.get(point, 1)
        rate = CRAWL_GBIT if point == "postcopy" else 0
        self.id = a.migrate(self.vm.name, b, passes, max_rate_gbit=rate).id
        if point == "precopy":
            a.wait(self.id, lambda now: now.passes > 1)
        else:
            self.arriving.wait("held" if holds else "resumed")

    def go_on(self):
        if self.point == "precopy":
            self.a.switch_over(self.id)
        elif self.point == "postcopy":
            self.a.set_max_rate(0, self.id)
        else:
            self.arriving.release()


def replace_agent(host, folder):
    install(host, folder)
    restart(host)


# Peers.


@BOTH_WAYS
@pytest.mark.parametrize("kind", ["logged", "huge", "small", "lent"])
def test_a_vm_moves_and_both_hosts_can_explain_it(rig, programs, ages, kind):
    a, b = start_hosts(rig, programs, ages)
    vm = rig.vm(spec("32MiB", "4KiB" if kind == "small" else "2MiB", dirty_log=kind == "logged"))
    leaving = link_with(vm, programs["released"]).boot(a)
    arriving = link_with(vm, b.programs).expect(b)
    leaving.ask("start")
    move = a.migrate(vm.name, b, 0 if kind == "lent" else 2, lend_pages=kind == "lent").id
    assert_moved(vm, a, b, leaving, arriving)
    for host in (a, b):
        assert debrief_of(host, move).error == ""
        host.cli("explain", move).check_returncode()


@BOTH_WAYS
def test_a_dry_run_is_answered(rig, programs, ages):
    a, b = start_hosts(rig, programs, ages)
    vm = link_with(rig.vm(IDLE), a.programs)
    vm.boot(a)
    dry_run = ["migrate", vm.name, "--dry-run", "--sample-time", "200ms", *b.endpoint.cli_flags()]
    assert a.cli(*dry_run).returncode == 16
    link_with(vm, b.programs).expect(b)
    a.cli(*dry_run).check_returncode()
    assert not b.migrations()


@BOTH_WAYS
@pytest.mark.parametrize("at", "ab")
@pytest.mark.parametrize("point", ["precopy", "load"])
def test_a_cancel_ends_on_both_hosts(rig, programs, ages, at, point):
    a, b = start_hosts(rig, programs, ages)
    move = Held(rig, programs, a, b, point)
    (a if at == "a" else b).cli("cancel", move.id).check_returncode()
    assert a.wait(move.id).outcome == b.wait(move.id).outcome == "cancelled"
    assert_runs_on(move.leaving)
    assert not move.arriving.events("resumed")


@BOTH_WAYS
def test_a_vm_stays_if_its_new_vmm_dies(rig, programs, ages):
    a, b = start_hosts(rig, programs, ages)
    move = Held(rig, programs, a, b, "load")
    move.arriving.process.kill()
    assert a.wait(move.id).outcome == b.wait(move.id).outcome == "failed"
    assert_runs_on(move.leaving)


@BOTH_WAYS
def test_a_destination_that_was_away_is_told_the_ending(rig, programs, ages):
    a, b = start_hosts(rig, programs, ages)
    move = Held(rig, programs, a, b, "load")
    b.kill()
    a.cancel(move.id)
    assert a.wait(move.id).outcome == "cancelled"
    assert_runs_on(move.leaving)
    # The source is left with nothing but its history.
    a.kill()
    move.leaving.process.kill()
    a.kill_keepers()
    move.arriving.release()
    restart(b)
    restart(a)
    assert b.wait(move.id).outcome == "cancelled"
    assert not move.arriving.events("resumed")


@BOTH_WAYS
def test_a_second_attempt_saves_a_vm_whose_vmms_have_both_died(rig, programs, ages):
    a, b = start_hosts(rig, programs, ages)
    move = Held(rig, programs, a, b, "load")
    kill(move.leaving, a)
    kill(move.arriving, b)
    await_the_question(move)
    arriving = link_with(move.vm, b.programs).expect(b)
    a.retry(move.id)
    assert a.wait(move.id).outcome == "completed" and arriving.ending() == "arrived"
    assert_healthy(arriving)


# Successors. The agent that stays is of the age that both had at first.


@BOTH_WAYS
@pytest.mark.parametrize("at", "ab")
@pytest.mark.parametrize("point", ["precopy", "load", "resume", "postcopy"])
def test_an_agent_is_replaced_in_mid_move(rig, programs, ages, at, point):
    before, after = ages
    a, b = start_hosts(rig, programs, (before, before))
    move = Held(rig, programs, a, b, point)
    replace_agent(a if at == "a" else b, programs[after])
    move.go_on()
    assert_moved(move.vm, a, b, move.leaving, move.arriving)
    wait_until(lambda: not a.keepers(), "the keepers to leave")


@BOTH_WAYS
@pytest.mark.parametrize("point", ["precopy", "load", "resume", "postcopy"])
def test_todays_library_outlasts_an_agent_of_another_age_in_mid_move(
    rig, wire_9_programs, ages, point
):
    """The library has sixteen userfaultfds for stripes only if it began with today's agent."""
    programs, (before, after) = wire_9_programs, ages
    a, b = start_hosts(rig, programs, (before, before))
    move = Held(rig, programs, a, b, point, library="today")
    queues = procfs.descriptors(move.arriving.process.pid, "userfaultfd")
    replace_agent(b, programs[after])
    move.go_on()
    assert_moved(move.vm, a, b, move.leaving, move.arriving)
    closed = len(queues) - len(procfs.descriptors(move.arriving.process.pid, "userfaultfd"))
    assert closed == (16 if before == "today" else 0)


def test_a_released_keeper_gives_todays_agent_the_vm_whose_vmm_has_died(rig, programs):
    a, b = start_hosts(rig, programs, ("released", "released"))
    move = Held(rig, programs, a, b, "postcopy")
    install(a, programs["today"])
    move.leaving.process.kill()
    restart(a)
    move.go_on()
    assert a.wait(move.id).outcome == "completed" and move.arriving.ending() == "arrived"
    assert_healthy(move.arriving)
    wait_until(lambda: not a.keepers(), "the keepers to leave")


def test_a_vm_that_arrived_before_the_upgrade_moves_on_and_its_history_is_whole(rig, programs):
    a, b = start_hosts(rig, programs, ("released", "released"))
    cancelled = Held(rig, programs, a, b, "precopy")
    a.cli("cancel", cancelled.id).check_returncode()
    moved = Held(rig, programs, a, b, "postcopy")
    b.wait(moved.id, lambda now: now.faults and now.faults.count > 2)  # Traces are of faults.
    moved.go_on()
    assert_moved(moved.vm, a, b, moved.leaving, moved.arriving)

    def stored(host, move):
        debrief_of(host, move.id)
        return [host.api.call(what, id_or_vm=move.id) for what in ("GetReport", "GetTraces")]

    for host in (a, b):
        assert host.wait(cancelled.id).outcome == "cancelled"
        # Not all that an agent shows is stored, so compare two that have just started.
        stored(host, moved)
        replace_agent(host, programs["released"])
        before = [stored(host, move) for move in (cancelled, moved)]
        assert before[-1][0].recording.after_pause and before[-1][1].source.events
        replace_agent(host, programs["today"])
        assert_holds([stored(host, move) for move in (cancelled, moved)], before)
        assert "skipped" not in host.log.read_text()

    wait_until(b.vms, "the VMM to attach")
    returning = link_with(moved.vm, programs["today"]).expect(a)
    b.migrate(moved.vm.name, a)
    assert_moved(moved.vm, b, a, moved.arriving, returning)


# What was built on the release.


def test_a_vmm_that_was_built_for_the_release_runs_on_todays_library(rig, programs, a, b):
    library = programs["today"].parent / "lib"
    if b"san.so" in (library / "libpageferry.so.0").read_bytes():
        pytest.skip("a sanitizer cannot be loaded by a program that lacks it")
    vm = link_with(rig.vm(spec("32MiB", dirty_log=True)), programs["released"])
    vm.command[:0] = ["env", f"LD_LIBRARY_PATH={library}"]
    leaving, arriving = vm.boot(a), vm.expect(b)
    assert str(library.resolve()) in Path(f"/proc/{leaving.process.pid}/maps").read_text()
    a.migrate(vm.name, b, 2)
    assert_moved(vm, a, b, leaving, arriving)


def test_the_released_cli_moves_a_vm_with_todays_agents(rig, programs, a, b):
    a.programs = programs["released"]
    vm = rig.vm(IDLE)
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.cli("migrate", vm.name, *b.endpoint.cli_flags()).check_returncode()
    assert_moved(vm, a, b, leaving, arriving)
    assert json.loads(a.cli("--json", "status", vm.name).stdout)["outcome"] == "OUTCOME_COMPLETED"


def names_and_numbers(checkout):
    """Of all calls, fields and values in its protos, which are the API and what is stored."""
    folder = checkout / "proto"
    files = [file.relative_to(folder) for file in folder.rglob("*.proto")]
    command = ["protoc", "--descriptor_set_out=/dev/stdout", *files]
    described = subprocess.run(command, cwd=folder, capture_output=True, check=True).stdout

    def walk(scope, messages, enums):
        for enum in enums:
            yield from ((scope, enum.name, value.name, value.number) for value in enum.value)
        for message in messages:
            name = f"{scope}.{message.name}"
            yield from (
                (name, f.name, f.number, f.label, f.type, f.type_name) for f in message.field
            )
            yield from walk(name, message.nested_type, message.enum_type)

    for file in FileDescriptorSet.FromString(described).file:
        yield from walk(file.package, file.message_type, file.enum_type)
        for service in file.service:
            yield from ((service.name, m.name, m.input_type, m.output_type) for m in service.method)


def test_the_protos_have_only_grown(released):
    assert not set(names_and_numbers(released)) - set(names_and_numbers(ROOT))
