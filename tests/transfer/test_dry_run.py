"""`pageferry migrate --dry-run`."""

import json
import mmap
import os
from concurrent.futures import ThreadPoolExecutor

import pytest
from rig import ApiError, procfs, wait_until
from rig.units import MiB
from support import (
    ENDLESS,
    QUERIES,
    REWRITER,
    assert_moved,
    assert_runs_on,
    need_hugetlb,
    slow_link,
    spec,
)

QUICK = ("--dry-run", "--sample-time", "100ms")


def obstacle(prediction):
    assert not prediction.fits
    (only,) = prediction.obstacles
    return only


def fill_with_dry_runs(threads, vm, source, destination):
    """Starts one long dry run more than the agent takes, and returns those that it has taken."""
    runs = [threads.submit(source.dry_run, vm.name, destination, sample_s=600) for _ in range(5)]
    refused = wait_until(lambda: [run for run in runs if run.done()], "one to be refused")[0]
    assert "dry runs are under way" in refused.exception().message
    return [run for run in runs if run is not refused]


def test_it_changes_nothing_and_the_vm_then_moves(rig, a, b):
    vm = rig.vm(spec())
    leaving, arriving = vm.boot(a), vm.expect(b)
    result = a.cli("migrate", vm.name, *b.endpoint.cli_flags(), *QUICK)
    assert result.returncode == 0
    assert "vm0 would move to b in about" in result.stdout

    assert (a.migrations(), b.migrations()) == ([], [])
    assert (a.vms()[vm.name].state, b.vms()[vm.name].state) == ("running", "waiting")
    assert not leaving.events("paused")
    a.migrate(vm.name, b)
    assert_moved(vm, a, b, leaving, arriving)


def test_it_foretells_the_p99_from_the_vcpus_that_run_and_what_their_pages_lack(rig, a, b):
    vm = rig.vm(spec("64MiB", "2MiB", (QUERIES | {"vcpus": 6},)))
    leaving = vm.boot(a)
    vm.expect(b)
    leaving.ask("start")

    def with_all_vcpus():
        predicted = a.dry_run(vm.name, b, precopy_passes=0)
        return predicted.fault_threads >= 6 and predicted

    predicted = wait_until(with_all_vcpus, "a sample in which all vCPUs have run")
    assert predicted.fault_bytes == pytest.approx(predicted.postcopy_bytes / 32, rel=0.01)
    wire_ms = predicted.fault_threads * predicted.fault_bytes * 8 / predicted.link_gbit / 1e6
    assert predicted.fault_p99_ms > wire_ms > 0
    said = a.cli("migrate", vm.name, *b.endpoint.cli_flags(), *QUICK, "--precopy-passes", "0")
    assert "a p99 of about" in said.stdout


def test_it_predicts_the_bytes_of_an_idle_vm_with_zeros(rig, a, b):
    vm = rig.vm(spec("256MiB", groups=[], zero_fraction=0.5))
    vm.boot(a), vm.expect(b)
    predicted = a.dry_run(vm.name, b)
    assert {change.bytes for change in predicted.changes} == {0}
    a.migrate(vm.name, b)
    real = a.wait(vm.name)
    assert predicted.transferred_bytes == pytest.approx(real.transferred_bytes, rel=0.02)
    assert predicted.zero_bytes + predicted.transferred_bytes == pytest.approx(256 * MiB)


def test_it_finds_the_range_that_is_rewritten_and_honours_the_flags(rig, a, b):
    link = slow_link(rig, a, b, gbit=0.01)
    vm = rig.vm(spec(groups=[dict(REWRITER, range=[0, 0.25])]))
    vm.boot(a), vm.expect(b)
    flags = [*link.endpoint.cli_flags(), "--dry-run", "--precopy-passes", "3", "--lend-pages"]
    predicted = json.loads(a.cli("--json", "migrate", vm.name, *flags).stdout)
    assert int(predicted["changes"][-1]["bytes"]) == 16 * MiB
    assert predicted["passes"] == 3
    assert int(predicted["transferred_bytes"]) == pytest.approx((64 + 3 * 16) * MiB, rel=0.02)
    assert predicted["postcopy_s"] == pytest.approx(16 * MiB * 8 / 0.01e9, rel=0.1)
    lent = predicted["destination"]["pools"][0]
    assert lent["page_bytes"] == "4096" and int(lent["needed_bytes"]) >= 256 * MiB


def test_a_destination_needs_a_fitting_vmm_or_a_launcher_which_is_not_run(rig, a, b):
    vm = rig.vm(spec())
    vm.boot(a)
    result = a.cli("migrate", vm.name, *b.endpoint.cli_flags(), *QUICK)
    assert result.returncode == 16
    assert "would NOT move" in result.stdout and "no VMM is waiting" in result.stdout

    rig.vm(spec("32MiB"), name=vm.name).expect(b)
    assert "restart it to match" in obstacle(a.dry_run(vm.name, b))
    assert "already runs there" in obstacle(a.dry_run(vm.name, a))

    mark = rig.directory / "launched"
    predicted = a.dry_run(vm.name, rig.host("c", {"launcher.command": ["touch", mark]}))
    assert predicted.fits and predicted.destination.launches_vmm and not mark.exists()


def test_a_destination_needs_the_memory(rig, a):
    vm = rig.vm(spec(page_size="4KiB"))
    vm.boot(a)
    b = rig.host("b", {"lending.least_budget": "1024GiB"})
    vm.expect(b)
    assert a.dry_run(vm.name, b).fits
    assert "ordinary memory free" in obstacle(a.dry_run(vm.name, b, lend_pages=True))


def test_huge_pages_that_the_waiting_vmm_has_reserved_or_allocated_count_as_free(rig, a, b):
    vm = rig.vm(spec("256MiB"))
    need_hugetlb(vm)
    vm.boot(a)
    path = procfs.descriptors(vm.expect(b).process.pid, "guest-memory")[0]
    with open(path, "r+b") as file, mmap.mmap(file.fileno(), vm.memory):
        assert a.dry_run(vm.name, b).obstacles == []
        os.posix_fallocate(file.fileno(), 0, vm.memory)
        assert a.dry_run(vm.name, b).obstacles == []


def test_a_destination_needs_both_ports_and_the_right_certificate(rig, a, b):
    vm = rig.vm(spec())
    vm.boot(a), vm.expect(b)
    assert "bulk port" in obstacle(a.dry_run(vm.name, b.endpoint._replace(bulk_port=1)))
    assert "certificate" in obstacle(a.dry_run(vm.name, b.endpoint._replace(name="c")))
    stranger = rig.host("c", rig.certificate("c", authority="other"))
    assert "certificate" in obstacle(a.dry_run(vm.name, stranger))

    b.pause()
    predicted = a.dry_run(vm.name, b)
    b.resume()
    assert "no answer" in obstacle(predicted) and predicted.total_s > 0


def test_it_makes_way_for_a_migration_and_is_refused_during_one(rig, a, b):
    vm = rig.vm(spec(groups=[QUERIES, REWRITER]))
    leaving, arriving = vm.boot(a), vm.expect(b)
    with ThreadPoolExecutor(5) as threads:
        runs = fill_with_dry_runs(threads, vm, a, b)
        a.migrate(vm.name, b, ENDLESS)
        assert all("already being migrated" in run.exception().message for run in runs)
    assert a.cli("migrate", vm.name, *b.endpoint.cli_flags(), *QUICK).returncode == 5
    a.switch_over(vm.name)
    assert_moved(vm, a, b, leaving, arriving)


def test_it_holds_up_neither_the_agents_exit_nor_the_vm(rig, a, b):
    vm = rig.vm(spec())
    guest = vm.boot(a)
    with ThreadPoolExecutor(5) as threads:
        fill_with_dry_runs(threads, vm, a, b)
        assert a.stop() == 0
    assert_runs_on(guest)


def test_it_ends_when_the_vmm_dies(rig, a, b):
    vm = rig.vm(spec())
    guest = vm.boot(a)
    with ThreadPoolExecutor(5) as threads:
        runs = fill_with_dry_runs(threads, vm, a, b)
        guest.process.kill()
        assert {run.exception().code for run in runs} == {"NOT_FOUND"}


@pytest.mark.parametrize("sample_s", [0, 601, float("nan")])
def test_a_sample_time_out_of_range_is_refused(a, b, sample_s):
    with pytest.raises(ApiError, match="INVALID_ARGUMENT"):
        a.dry_run("vm0", b, sample_s=sample_s)
