"""The guest that runs a scenario's load on real vCPUs, and the benchmark that moves it."""

import json
import os
import signal
import subprocess
import sys
import time

import pytest
from bare import KVM, WrongData
from bench.scenario import load as load_scenario
from libvirt.cloud import PATIENCE
from qemu import versions
from qemu.monitor import Monitor, monitor_options
from rig import PROGRAMS, RigError, wait_until
from rig.process import Process
from rig.units import MiB
from storm import board, report
from storm.guest import Storm
from storm.load import load_of
from support import ROOT, is_stopped

SCENARIOS = ROOT / "lab/scenarios"
MEMORY = 64 * MiB


def vm_of(name):
    return load_scenario(SCENARIOS / f"{name}.json")["vms"][0]


@pytest.fixture
def boot(kvm, rig):
    """Boots a gentle copy of thin-storm under QEMU alone. Returns the guest and its monitor."""

    def start(fault_s=1):
        load = load_of(vm_of("thin-storm"), MEMORY, most_vcpus=5)
        for group in load.groups:
            group["ops_per_s"] = 500
        guest, qmp = Storm(load, 1, rig.directory, fault_s), rig.directory / "qmp"
        backend = f"memory-backend-file,id=ram,size={MEMORY},mem-path={rig.truths},share=on"
        command = [versions.QEMU, *KVM, "-smp", load.vcpus, "-m", f"{MEMORY // MiB}M"]
        command += ["-object", backend, "-machine", "q35,smm=off,memory-backend=ram"]
        command += ["-kernel", guest.image, *monitor_options(qmp)]
        guest.await_load(rig.adopt(Process(command, rig.directory / "qemu.log")).pid)
        return guest, Monitor(qmp)

    return start


def operations(guest):
    """By vCPU, but for the first."""
    with guest.memory() as memory:
        return [arena.operations for arena in memory.arenas[1:]]


def test_groups_take_over_from_each_other_at_a_pause_and_faults_count_from_then_on(boot):
    guest, monitor = boot(fault_s=0)
    guest.run()
    guest.watch()
    wait_until(lambda: min(operations(guest)[:2]) > 100, "the writers")
    with guest.memory() as memory:
        assert operations(guest)[2:] == [0, 0] and memory.control.faults == 0
    monitor.execute("stop")
    time.sleep(0.2)
    monitor.execute("cont")
    wait_until(lambda: min(operations(guest)[2:]) > 10, "the transactions")
    written = operations(guest)[:2]
    wait_until(lambda: min(operations(guest)[2:]) > 100, "more transactions")
    seen = guest.finish()
    assert seen.still_s > 0.19
    assert all(now - then <= 1 for now, then in zip(operations(guest), written))
    # With no threshold, each of the four touches of a transaction is a sample.
    assert 0 <= len(seen.faults_ms) - 4 * sum(operations(guest)[2:]) <= 2


def test_the_operations_that_fall_due_while_vcpus_are_held_up_are_late(boot):
    guest, _ = boot()
    guest.run()
    guest.watch()
    # A vCPU's operations fall due only once it has begun them.
    wait_until(lambda: min(operations(guest)[:2]) > 0, "the writers")
    os.kill(guest.pid, signal.SIGSTOP)
    wait_until(lambda: is_stopped(guest), "QEMU to stop")
    time.sleep(0.5)
    os.kill(guest.pid, signal.SIGCONT)
    late_s = guest.finish().late_s
    assert late_s["writers"] > 0.35 and late_s["transactions"] == 0


def unit_at(guest, number):
    start = guest.load.data_offset + number * board.UNIT_BYTES
    return slice(start, start + board.UNIT_BYTES)


def zero(guest, memory):
    memory.bytes[unit_at(guest, 7)] = bytes(board.UNIT_BYTES)


def misplace(guest, memory):
    memory.bytes[unit_at(guest, 7)] = memory.bytes[unit_at(guest, 8)]


def flip_the_last_bit(guest, memory):
    memory.bytes[MEMORY - 1] ^= 0x80


def go_back(guest, memory, since):
    old = memory.bytes[since:]
    guest.run()
    guest.watch()
    wait_until(lambda: min(operations(guest)[:2]) > 10, "some writes")
    guest.finish()
    memory.bytes[since:] = old


def put_back_old_units(guest, memory):
    go_back(guest, memory, guest.load.data_offset)


def put_back_their_versions_too(guest, memory):
    go_back(guest, memory, board.VERSIONS_ADDRESS)


@pytest.mark.parametrize(
    "damage", [zero, misplace, flip_the_last_bit, put_back_old_units, put_back_their_versions_too]
)
def test_the_check_finds_damage(boot, damage):
    guest, _ = boot()
    with guest.memory() as memory:
        damage(guest, memory)
    with pytest.raises(WrongData, match="wrong data|writes are lost"):
        guest.check()


def test_a_load_keeps_its_small_groups_and_says_what_it_cannot_run():
    load = load_of(vm_of("thin-storm"))
    assert load.vcpus == 255 and [group["vcpus"] for group in load.groups] == [4, 250]
    assert load_of(vm_of("outrun")).vcpus == 37
    for name, reason in (
        ("small-page-storm", "pages of 2 MiB"),
        ("small-updates", "transactions, which has records of less than 4 KiB"),
        ("storm-2m", "a pattern that changes"),
    ):
        with pytest.raises(RigError, match=reason):
            load_of(vm_of(name))


def test_musts_go_by_the_medians_of_runs_that_were_right_and_not_void():
    def run(p99_ms, void=None):
        return dict(p99_ms=p99_ms, late_s=1, pause_ms=30, void=void)

    ours = [run(4), run(20), run(21), run(900, "steal"), run(900, "steal"), dict(problem="lost")]
    verdicts = report.verdicts(dict(pageferry=ours, qemu=[run(100)]))
    assert [verdict["met"] for verdict in verdicts] == [True, False, True]
    verdicts = report.verdicts(dict(pageferry=ours, qemu=[run(100, "steal")]))
    assert [verdict["met"] for verdict in verdicts] == [None] * 3


@pytest.mark.heavy
@pytest.mark.parametrize("scenario, mover", [("thin-storm", "pageferry"), ("outrun", "qemu")])
def test_the_benchmark_moves_a_small_guest_by_postcopy_and_every_read_is_right(
    kvm, tmp_path, scenario, mover
):
    try:
        versions.newer_libvirt(PROGRAMS)
    except versions.NoSuchQemu as error:
        pytest.skip(str(error))
    # On so slow a link, no precopy converges.
    content = json.loads((SCENARIOS / f"{scenario}.json").read_text()) | {"link": {"gbit": 0.5}}
    for group in content["vms"][0]["groups"]:
        group["ops_per_s"] = 200
    (tmp_path / "load.json").write_text(json.dumps(content))
    command = [sys.executable, "-m", "support.lab.gated_storm", tmp_path / "load.json"]
    command += ["--mover", mover, "--runs=1"]
    command += ["--memory=64MiB", "--vcpus=7", "--downtime-ms=1", "--seed=1", "--disks=2"]
    command += [f"--set={key}={json.dumps(value)}" for key, value in PATIENCE.items()]
    command += ["--report", tmp_path / "report.json", "--keep-logs", tmp_path]
    variables = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    done = subprocess.run(command, capture_output=True, text=True, env=variables)
    if "huge pages" in done.stderr:
        pytest.skip(done.stderr)
    assert done.returncode == 0, done.stdout + done.stderr
    (case,) = json.loads((tmp_path / "report.json").read_text())
    (run,) = case["runs"][mover]
    assert case["vcpus"] == 7 and run["operations"] > 0 and run["link_gb"] > 0.056
    assert run["faults"] > 0 and 0.4 <= run["p50_ms"] <= run["p99_ms"] <= run["slowest_ms"]
    assert -1 < run["kvmclock_lost_ms"] < run["pause_ms"]
    assert 0 < run["pause_ms"] < run["whole_pause_ms"] < 1000 * run["total_s"]
    assert min(run["pause_steps_ms"].values()) >= 0
    assert "SET_LAPIC" in next(tmp_path.glob("**/pause.log")).read_text()
    assert run["source_cores"] > 0 and run["destination_cores"] > 0
    assert "must not shown p99_ms" in done.stdout
