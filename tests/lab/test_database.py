"""SQLite on real KVM vCPUs, moved under faults, and the benchmark that measures it."""

import json
import os
import subprocess
import sys

import pytest
from database import Database, Shape, WrongData, figures, image
from database.guest import Timeline
from qemu import FAULTS, Shuttle, Site
from rig import wait_until
from rig.units import SMALL_PAGE, MiB

pytestmark = pytest.mark.heavy

SMALL = Shape(memory=128 * MiB, page_bytes=SMALL_PAGE, data=48 * MiB, vcpus=2)


@pytest.fixture
def site(kvm, rig):
    return Site(rig, linux=False)


def await_transactions(guest):
    """Returns once every vCPU has done some more."""
    with guest.memory() as memory:
        goals = [arena.transactions + 5000 for arena in memory.arenas]
        wait_until(
            lambda: all(arena.transactions > goal for arena, goal in zip(memory.arenas, goals)),
            "more transactions",
        )


@pytest.mark.parametrize("page_bytes", [SMALL_PAGE, 2 * MiB], ids=["4KiB", "2MiB"])
def test_every_row_survives_cancels_cuts_and_killed_agents(site, page_bytes):
    shape = SMALL._replace(page_bytes=page_bytes, skewed=page_bytes == SMALL_PAGE)
    if page_bytes > SMALL_PAGE and not site.rig.reserve(page_bytes, 2 * shape.memory):
        pytest.skip("this machine has too few huge pages")
    guest = Database(site, shape)
    shuttle = Shuttle(site, guest, gbit=2)
    guest.boot(shuttle.source)
    troubles = [
        ("cancel", "precopy"),
        ("cut both channels", "precopy"),
        ("kill the source's agent", "precopy"),
        ("kill the destination's agent", "precopy"),
        ("cut the urgent channel", "postcopy"),
        ("cut both channels", "postcopy"),
        ("kill both agents", "postcopy"),
    ]
    for fault, phase in troubles:
        guest.run()
        # The link is too slow for the phase to end before its fault.
        shuttle.link.fault("throttle", gbit=0.05, for_ms=600_000)
        shuttle.begin(passes=2 if phase == "precopy" else 0)
        assert shuttle.await_phase(phase) == phase
        carried = shuttle.link.stats()["bytes"]
        wait_until(
            lambda: shuttle.link.stats()["bytes"] > carried + 3 * MiB, "some memory to cross"
        )
        assert shuttle.await_phase(phase) == phase
        outcome = FAULTS[fault](shuttle) or "completed"
        shuttle.link.fault("throttle", gbit=2, for_ms=1)
        assert shuttle.finish(outcome).outcome == (
            "cancelled" if fault == "cancel" else "completed"
        )
        guest.follow(shuttle.source.vms()[guest.name].pid)
        await_transactions(guest)
        guest.check()


def leaf_of_accounts(memory):
    """The offset of a leaf of SQLite's tree, in the second piece of the first vCPU's slice."""
    piece = image.pieces(SMALL)[1]
    blocks = range(piece, piece + image.PIECE, SMALL_PAGE)
    return next(block for block in blocks if memory.bytes[block] == 0x0D)


def change_a_letter(guest, memory, block):
    first_cell = int.from_bytes(memory.bytes[block + 8 : block + 10], "big")
    # Every row has its note at this offset.
    memory.bytes[block + first_cell + 130] ^= 0x20


def miscount_free_bytes(guest, memory, block):
    memory.bytes[block + 7] ^= 1


def put_back_an_old_block(guest, memory, block):
    old = memory.bytes[block : block + SMALL_PAGE]
    guest.run()
    wait_until(lambda: memory.bytes[block : block + SMALL_PAGE] != old, "a write", every=0)
    guest.check()
    memory.bytes[block : block + SMALL_PAGE] = old


@pytest.mark.parametrize(
    "damage, complaint",
    [
        (change_a_letter, "an account is wrong"),
        (put_back_an_old_block, "an account is wrong|malformed"),
        (miscount_free_bytes, "integrity_check: .*Fragmentation"),
    ],
)
def test_the_check_finds_damage(site, damage, complaint):
    guest = Database(site, SMALL)
    guest.await_boot(guest.start_alone())
    assert guest.check()["rows"] > 150_000
    with guest.memory() as memory:
        damage(guest, memory, leaf_of_accounts(memory))
    with pytest.raises(WrongData, match=f"(?s){complaint}"):
        guest.check()


def bench(tmp_path, *arguments):
    """Runs one mover once. Returns the exit code, the output and the one case of the report."""
    file = tmp_path / "report.json"
    command = [sys.executable, "-m", "database", "--thin", "--report", file]
    command += ["--memory", "128MiB", "--data", "48MiB", "--vcpus", "2"]
    command += ["--set", "threads.realtime=false", "--set", "link.silence=5s", *arguments]
    variables = {**os.environ, "PYTHONPATH": os.pathsep.join(sys.path)}
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True, env=variables)
    print(done.stdout)
    (case,) = json.loads(file.read_text())["cases"]
    return done.returncode, done.stdout, case


@pytest.mark.parametrize("mover", ["pageferry", "qemu_postcopy", "qemu_auto_converge"])
def test_the_benchmark_reports_and_draws_each_mover(kvm, tmp_path, mover):
    memory = "16GiB" if mover == "pageferry" else "128MiB"
    code, _, case = bench(tmp_path, "--mover", mover, "--memory", memory)
    medians = case[mover]
    assert code == 0 and medians["correct"]
    names = "outage_s slow_s lost_s slowest_ms blackout_ms postcopy_s total_s link_gb precopy_share"
    assert set(medians) >= set(names.split() + ["fault_p99_ms"] * (mover == "pageferry"))
    assert medians["link_gb"] > 0.048
    # Holes stay holes on both hosts.
    assert all(0.045 < medians[f"{host}_gib"] < 0.2 for host in ("source", "destination"))
    # The guest has felt the pause that QEMU reports, whose two events lie within the guest's stall.
    # Its clock misses a part of that and sees the rest, and `slowest_ms` is at least the larger.
    assert medians["slowest_ms"] > 0.5 * medians["blackout_ms"] > 0
    assert f"thin: {mover}" in (tmp_path / "report.svg").read_text()


def test_in_the_control_the_database_stays_and_an_idle_vm_of_its_size_moves(kvm, tmp_path):
    code, output, case = bench(tmp_path, "--mover", "idle_neighbour")
    medians = case["idle_neighbour"]
    assert code == 0 and medians["correct"] and "\nneighbour " in output
    assert 48 << 20 < medians["link_gb"] * 1e9 < 96 << 20
    assert "lost_s" in medians and "blackout_ms" not in medians


def test_the_benchmark_gives_up_on_a_move_that_does_not_finish(kvm, tmp_path):
    code, output, case = bench(tmp_path, "--set", "link.rate=10Mbit", "--give-up", "0.5")
    assert code == 1 and "1 unfinished" in output and "MISSED" in output
    assert not case["pageferry"]["correct"] and "total_s" not in case["pageferry"]


@pytest.mark.parametrize("clock_stops", [False, True])
def test_the_figures_count_the_pause_whether_or_not_the_guests_clock_stops(clock_stops):
    # The move begins at 3 s, pauses from 4 s to 4.2 s, and ends at 5 s.
    pause = [] if clock_stops else [0] * 20
    counts = [500] * 100 + [1000] * 200 + [800] * 101 + pause + [50] * 30 + [400] * 49
    counts += [1000] * 300 + [0] * 50
    slowest_s = [0.001] * len(counts)
    if not clock_stops:
        slowest_s[421] = 0.2
    timeline = Timeline(-0.001, counts, slowest_s, hidden_s=0.2 * clock_stops)
    seen, _ = figures.work_out(timeline, began=3, stopped=4, ended=5)
    expected = dict(outage_s=0.5, slow_s=0.99, lost_s=0.202 + 0.2 + 0.285 + 0.294)
    assert seen == pytest.approx(dict(expected, slowest_ms=200, normal_tps=1e5, precopy_share=0.8))
