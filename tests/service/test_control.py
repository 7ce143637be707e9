"""The CLI and the gRPC API."""

import contextlib
import json
import signal
import subprocess
import threading

import pytest
from rig import wait_until
from rig.api import ApiError
from rig.process import JsonProcess
from support import AWAITS_VMMS, ENDLESS, QUERIES, REWRITER, assert_moved, slow_link, spec

PHASES = ["prepare", "precopy", "handover", "postcopy", "ended"]


def last_json(result):
    return json.loads(result.stdout.splitlines()[-1])


def test_migrate_follows_the_vm_to_the_end(rig, a, b):
    vm = rig.vm(spec())
    leaving, arriving = vm.boot(a), vm.expect(b)
    result = a.cli("migrate", vm.name, *b.endpoint.cli_flags())
    assert result.returncode == 0
    assert "Moved vm0 to b" in result.stdout
    assert_moved(vm, a, b, leaving, arriving)


def test_a_detached_migration_can_be_listed_watched_and_cancelled(rig, a, b):
    vm = rig.vm(spec())
    vm.boot(a), vm.expect(b)
    flags = [*b.endpoint.cli_flags(), "--precopy-passes", str(ENDLESS), "--detach"]
    started = last_json(a.cli("--json", "migrate", vm.name, *flags))
    assert started["outcome"] == "OUTCOME_UNSPECIFIED"

    assert [m["id"] for m in last_json(a.cli("--json", "list"))["migrations"]] == [started["id"]]
    listed = last_json(a.cli("--json", "list", "--vms"))["vms"]
    assert [(entry["name"], entry["state"]) for entry in listed] == [(vm.name, "STATE_LEAVING")]
    assert started["id"] in a.cli("list").stdout
    assert last_json(a.cli("--json", "status", vm.name))["id"] == started["id"]

    assert a.cli("cancel", started["id"]).returncode == 0
    watched = a.cli("--json", "status", "--watch", vm.name)
    assert (watched.returncode, last_json(watched)["outcome"]) == (11, "OUTCOME_CANCELLED")


def test_ctrl_c_stops_the_watch_and_not_the_migration(rig, a, b):
    vm = rig.vm(spec())
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b, ENDLESS)
    command = a.cli_command("--json", "status", "--watch", vm.name)
    watch = JsonProcess(command, rig.directory / "watch.log")
    assert watch.receive()["vm"] == vm.name
    watch.signal(signal.SIGINT)
    assert watch.wait() == 130
    a.switch_over(vm.name)
    assert_moved(vm, a, b, leaving, arriving)


def test_progress_never_runs_backwards_though_memory_gets_dirty_again(rig, a, b):
    link = slow_link(rig, a, b, gbit=0.5)
    vm = rig.vm(spec("32MiB", groups=[QUERIES, REWRITER]))
    leaving, _ = vm.boot(a), vm.expect(b)
    leaving.hold("pause")
    a.migrate(vm.name, link, precopy_passes=2, max_rate_gbit=0.005)
    watch, updates = a.watch(vm.name), []

    def watch_until(condition):
        while not (updates and condition(updates[-1])):
            updates.append(next(watch))

    # A cap keeps precopy going until it has been sampled, and postcopy until there is a fault.
    watch_until(lambda now: 0 < now.progress < 1 and now.rate_gbit > 0 and now.time_left_s > 0)
    a.set_max_rate(0, vm.name)
    watch_until(lambda now: now.phase != "precopy")
    leaving.wait("held")
    a.set_max_rate(0.005, vm.name)
    leaving.release()
    watch_until(lambda now: now.faults and now.faults.count > 0)
    with contextlib.suppress(ApiError):  # Faults alone may have ended it.
        a.set_max_rate(0, vm.name)
    updates += watch

    for figure in ("progress", "passes", "transferred_bytes", "total_s"):
        values = [getattr(update, figure) for update in updates]
        assert values == sorted(values), figure
    phases = [update.phase for update in updates]
    assert phases == sorted(phases, key=PHASES.index)
    assert (updates[-1].outcome, updates[-1].progress) == ("completed", 1)
    assert updates[-1].faults.count > 0


def test_a_vm_leaves_the_list_when_its_vmm_exits(rig, a):
    vm = rig.vm(spec())
    guest = vm.boot(a)
    listed = a.vms()[vm.name]
    assert (listed.state, listed.pid) == ("running", guest.process.pid)
    guest.ask("quit")
    wait_until(lambda: not a.vms(), "the VM to leave the list")


# Debian has no stubs for the next two services, and their messages are small enough to spell out.
def test_the_health_service_says_serving(a):
    serving = b"\x08\x01"
    assert a.api.channel.unary_unary("/grpc.health.v1.Health/Check")(b"") == serving


def test_reflection_lists_the_agent_service(a):
    list_services = b"\x3a\x00"
    method = "/grpc.reflection.v1alpha.ServerReflection/ServerReflectionInfo"
    (reply,) = a.api.channel.stream_stream(method)(iter([list_services]))
    assert b"pageferry.v1.Agent" in reply


def test_every_line_of_the_log_is_json(rig, a, b):
    vm = rig.vm(spec())
    vm.boot(a), vm.expect(b)
    migration = a.migrate(vm.name, b)
    a.wait(vm.name)
    a.stop()
    entries = [json.loads(line) for line in a.log.read_text().splitlines()]
    assert any(migration.id in entry.values() for entry in entries)


def test_the_cli_says_when_there_is_no_agent(rig):
    result = subprocess.run(rig.host("a", start=False).cli_command("list"), capture_output=True)
    assert result.returncode == 3
    assert b"start pageferry-agent" in result.stderr


@pytest.mark.heavy
def test_a_restarted_agent_shows_no_less_than_the_last(rig, a, b):
    vm = rig.vm(spec())
    guests = {a: vm.boot(a), b: vm.expect(b)}
    a.migrate(vm.name, b, precopy_passes=ENDLESS)
    a.wait(vm.name, lambda migration: migration.passes > 0)
    before = {host: host.wait(vm.name, lambda m: m.progress > 0.5) for host in guests}
    for host in guests:
        host.kill()

    for host, guest in guests.items():
        # The VMM comes back a little late, so the first question finds only what is on the disk.
        guest.process.signal(signal.SIGSTOP)
        host.config |= AWAITS_VMMS
        host.start()
        threading.Timer(0.05, guest.process.signal, [signal.SIGCONT]).start()
        after = host.status(vm.name)
        assert after.phase == "precopy" and after.progress >= before[host].progress
        host.kill()
