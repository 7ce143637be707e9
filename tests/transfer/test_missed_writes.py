"""A write that tracking misses is sent all the same where it can be foreseen, and told if not."""

import http.client
import json
import mmap
import os

import pytest
from qemu.versions import QEMU
from rig import wait_until
from rig.units import MiB
from support import ENDLESS, QUERIES, need_hugetlb, spec
from support.counting import Counting
from support.staging import Staged

# No vCPU writes here.
QUIET = 12 * MiB


def logged(page_size):
    groups = [{**QUERIES, "range": [0, 0.5]}]
    return spec("16MiB", page_size, groups=groups, dirty_log=True, log_starts_empty=True)


def make_passes(host, move):
    goal = host.status(move).passes + 3
    return host.wait(move, lambda now: now.passes >= goal)


def metrics_of(host):
    connection = http.client.HTTPConnection(host.endpoint.address, 7422)
    connection.request("GET", "/metrics")
    return connection.getresponse().read().decode().splitlines()


@pytest.mark.parametrize("page_size, missed", [("4KiB", 0), ("4KiB", 1), ("2MiB", 2)])
def test_the_audit_tells_whether_the_vm_has_stale_memory(rig, b, page_size, missed):
    a = rig.host("a", start=False)
    a.config["metrics.listen"] = a.endpoint.address
    a.start()
    wait_until(lambda: '"ready"' in a.log.read_text(), "the agent to be ready")
    vm = rig.vm(logged(page_size))
    if page_size != "4KiB":
        need_hugetlb(vm)
    leaving, _ = vm.boot(a), vm.expect(b)
    move = a.migrate(vm.name, b, precopy_passes=1000 * ENDLESS).id
    a.wait(move, lambda now: now.tracking == "log")
    make_passes(a, move)
    for index in range(missed):
        leaving.ask("miss", offset=QUIET + index * MiB, admit="never")
    a.switch_over(move)

    watch = a.cli("status", "--watch", move)
    assert (watch.returncode, "STALE MEMORY" in watch.stdout) == (18 if missed else 0, missed > 0)
    verdict = "stale" if missed else "clean"
    counted = f'pageferry_audits_total{{result="{verdict}"}} 1'
    wait_until(lambda: counted in metrics_of(a), "the audit to be counted")
    assert f"pageferry_missed_blocks_total {missed}" in metrics_of(a)
    a.kill()
    a.start()
    shown = json.loads(a.cli("status", move, "--json").stdout)
    assert (shown["audit"], int(shown["stale_blocks"])) == (f"AUDIT_{verdict.upper()}", missed)


def test_an_agent_that_took_over_in_postcopy_calls_the_audit_unknown(rig, a, b):
    with Staged(rig, a, b) as move:
        move.reach("postcopy")
        a.kill()
        a.start()
        move.assert_moves()
        assert a.wait(move.id).audit == "unknown"
        assert "unknown, since it could not be finished" in a.cli("status", move.id).stdout


@pytest.mark.heavy
def test_qemus_log_is_not_believed_while_another_process_can_write_the_memory(rig, a, b):
    leaving, arriving = Counting(rig, a, QEMU), Counting(rig, b, QEMU, incoming=True)
    with mmap.mmap(leaving.memory.fileno(), 0) as memory:
        memory[QUIET] = 1
        move = a.migrate("db1", b, precopy_passes=1000 * ENDLESS).id
        wait_until(lambda: arriving.read(QUIET, 1) == b"\1", "the first copy")
        make_passes(a, move)
        memory[QUIET] = 2
        a.switch_over(move)
        ended = a.wait(move)
    assert (ended.outcome, ended.tracking, ended.audit) == ("completed", "comparing", "clean")
    assert arriving.read(QUIET, 1) == b"\2"
    assert f"process {os.getpid()} has mapped guest memory" in leaving.log.read_text()


@pytest.mark.heavy
def test_qemus_log_is_kept_beside_a_process_that_only_reads_the_memory(rig, a, b):
    leaving, _ = Counting(rig, a, QEMU), Counting(rig, b, QEMU, incoming=True)
    with mmap.mmap(leaving.memory.fileno(), 0, prot=mmap.PROT_READ):
        ended = a.wait(a.migrate("db1", b, precopy_passes=3).id)
    assert (ended.outcome, ended.tracking, ended.audit) == ("completed", "log", "clean")
