"""./dev bench all, scorecard and --against."""

import itertools
import json
import subprocess
import sys

import pytest
from bench import against, batch, suite
from conftest import PATIENT_AGENT
from rig import PROGRAMS, hugepages
from rig.units import MiB
from support import ENDLESS, ROOT, spec

LAB = ROOT / "lab"


def report(p99=2.0, faults=500, total_s=10.0, void=None, problems=(), met=True):
    times = dict(count=faults, p50_ms=1.0, p99_ms=p99, max_ms=p99)
    vm = dict(name="vm0", faults=times, local_faults=times, late_s=0.25, blackout_ms=30.0)
    vm |= dict(stall_s=1.0, postcopy_s=1.0, total_s=total_s)
    must = dict(kind="must", field="vms[0].faults.p99_ms", limit="< 5", value=p99)
    aim = dict(kind="aim", field="link.mover_gbit", limit="> 1", value=200 / total_s, met=False)
    return dict(
        seed=1,
        void=void,
        machine=dict(cores=32),
        link=dict(bytes=1, bulk_ahead_p99_kib=1, mover_gbit=200 / total_s),
        agents=dict(source_cpu_s=1, destination_cpu_s=1, extra_memory_mib=1),
        vms=[vm],
        limits=[dict(must, met=None if void and met else met and p99 < 5), aim],
        problems=list(problems),
        settings={},
    )


VOID = report(p99=90, void="steal")


@pytest.fixture
def script(monkeypatch):
    """Each run's report is the next in this dictionary's list for its scenario."""
    reports = {}

    def run(_, file, programs, label):
        return {**reports[file.stem].pop(0), "scenario": file.stem}

    monkeypatch.setattr(batch.Batch, "run", run)
    return reports


def row_of(name, output):
    (line,) = (line for line in output.splitlines() if line.startswith(f"| {name} |"))
    return [cell.strip() for cell in line.split("|")[2:-1]]


def test_five_void_runs_are_replaced_and_a_sixth_leaves_the_scenario_not_shown(script, capsys):
    script["busy-2m"] = [report(2), *[VOID] * 5, report(4, faults=20)]
    script["storm-2m"] = [report(), *[VOID] * 6]
    script["cancel"] = [VOID] * 6
    assert suite.main([*script, "--runs=2", "--markdown"]) == 0
    output = capsys.readouterr().out
    assert not any(script.values())
    figures = ["3 (4)", "260 (20)", "0.25 (0.25)", "30 (30)"]
    assert row_of("busy-2m", output)[:6] == ["met", "2/0/5", *figures]
    assert row_of("storm-2m", output)[:2] == ["not shown", "1/0/6"]
    assert row_of("cancel *", output)[:3] == ["not shown", "0/0/6", "90 (90)"]
    assert output.count("void: steal; vm0 had a p99 of 90 ms of 500 faults, late 0.25 s") == 17


def test_a_miss_or_a_wrong_answer_is_never_replaced(script, capsys):
    script["busy-2m"] = [report(p99=7), report(p99=0, faults=0)]
    script["cancel"] = [report(void="steal", met=False), report()]
    script["storm-2m"] = [report(void="steal", problems=["vm0 has bad_reads = 1"]), report()]
    assert suite.main([*script, "--runs=2", "--markdown"]) == 1
    output = capsys.readouterr().out
    assert row_of("busy-2m", output)[:4] == ["missed", "1/1/0", "7", "250 (0)"]
    assert "p99_ms was 7, not < 5 (of 500 faults, late 0.25 s, blackout 30 ms)" in output
    assert row_of("cancel", output)[:2] == ["missed", "1/1/0"]
    assert row_of("storm-2m", output)[:2] == ["failed", "1/0/0, 1 failed"]


def test_a_batch_that_broke_off_is_resumed_and_reports_are_joined(script, capsys, tmp_path):
    first, second = str(tmp_path / "first.json"), str(tmp_path / "second.json")
    script["busy-2m"] = [report(), *[VOID] * 5]
    with pytest.raises(IndexError):
        suite.main(["busy-2m", "--runs=2", "--report", first])
    suite.print_scorecard([first, "--markdown"])
    assert row_of("busy-2m", capsys.readouterr().out)[:2] == ["unfinished", "1/0/5"]

    script |= {"busy-2m": [VOID], "cancel": [report()]}
    suite.main(["busy-2m", "--runs=2", "--report", first, "--resume"])
    suite.main(["cancel", "--runs=1", "--report", second])
    suite.print_scorecard([first, second, "--markdown"])
    output = capsys.readouterr().out
    assert row_of("busy-2m", output)[:2] == ["not shown", "1/0/6"]
    assert row_of("cancel", output)[:2] == ["met", "1/0/0"]


def test_without_names_every_scenario_runs(script):
    script |= {file.stem: [report()] for file in (LAB / "scenarios").glob("*.json")}
    assert suite.main(["--runs=1"]) == 0
    assert len(script) > 30 and not any(script.values())


def test_huge_pages_are_held_from_run_to_run_and_then_given_back(monkeypatch):
    claims = []
    claim = batch.Janitor.claim
    monkeypatch.setattr(batch.Janitor, "claim", lambda *c: claims.append(c) or claim(*c))
    pages = batch.HeldPages()
    held = [pages.hold(batch.Counter({2 * MiB: mib * MiB})) for mib in (8, 8, 4, 20)]
    owner = claims[0][0]._popen.pid
    pages.hold(batch.Counter())
    if not all(held):
        pytest.skip("this machine cannot give pages of 2MiB")
    assert [count for *_, count in claims] == [4, 6]
    assert not any(each["pages"] for each in hugepages.claims() if each["owner"][0] == owner)


def bench(tmp_path, *words, **scenarios):
    """Runs real scenarios. Returns the exit code, the output and the report."""
    for name, vm in scenarios.items():
        (tmp_path / f"{name}.json").write_text(json.dumps({"seed": 1, "vms": [vm]}))
    command = [sys.executable, "-m", "bench", *words, "--report", tmp_path / "report.json"]
    command += [tmp_path / f"{name}.json" for name in scenarios]
    command += [f"--set={key}={json.dumps(value)}" for key, value in PATIENT_AGENT.items()]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True, cwd=LAB)
    print(done.stdout)
    return done.returncode, done.stdout, json.loads((tmp_path / "report.json").read_text())


def test_a_batch_goes_on_after_a_run_that_breaks_down(tmp_path):
    # The second misses a limit that is not on time, so it runs just once even on a busy machine.
    vms = dict(huge=spec("8TiB", "4KiB"), fine=spec(must={"bad_reads": "> 0"}))
    code, output, record = bench(tmp_path, "all", "--runs=1", "--markdown", **vms)
    assert code == 1 and [run["scenario"] for run in record["runs"]] == ["huge", "fine"]
    assert row_of("huge", output)[0] == "failed" and "this machine lacks the 16TiB" in output
    fine = "fine *" if record["runs"][1]["void"] else "fine"
    assert row_of(fine, output)[:2] == ["missed", "0/1/0"] and "bad_reads was 0" in output


def test_a_batch_gives_up_on_a_run_that_hangs(tmp_path):
    code, _, record = bench(
        tmp_path, "all", "--runs=2", "--give-up=2", a=spec(precopy_passes=ENDLESS)
    )
    assert code == 1
    assert [run["problems"] for run in record["runs"]] == [["the run did not end within 2 s"]] * 2


@pytest.fixture
def other(tmp_path):
    """Another checkout, built. Its programs are ours, and it has none for ballast."""
    programs = tmp_path / "other/build/release/bin"
    programs.mkdir(parents=True)
    for name in ("pageferry", "pageferry-agent", "pageferry-guest", "pageferry-link"):
        (programs / name).symlink_to(PROGRAMS / name)
    return programs


def test_two_builds_take_turns_and_each_figure_gets_a_verdict(other, monkeypatch, capsys):
    turns, noise = [], itertools.cycle([1, 1.01, 0.99])

    def run(_, file, programs, label):
        is_other = (programs / "pageferry-agent").readlink().parent == other
        if file.stem == "handshake":
            return report()
        turns.append("ab"[not is_other])
        if len(turns) == 3:
            return VOID
        return report(p99=next(noise) * (4 if is_other else 2), total_s=10 if is_other else 11)

    monkeypatch.setattr(batch.Batch, "run", run)
    assert against.main(["--against", str(other.parents[2]), "busy-2m", "--runs=5"]) == 0
    assert "".join(turns) == "abbaabbaabb"
    output = capsys.readouterr().out
    verdicts = {line.split()[0]: line.split("  ")[-1] for line in output.splitlines() if line}
    assert verdicts["vms[0].total_s"] == verdicts["link.mover_gbit"] == "worse"
    assert verdicts["vms[0].faults.p99_ms"] == "better"
    assert verdicts["vms[0].blackout_ms"] == "not shown"
    assert "vms[0].faults.count" in verdicts and "beside 1 void" in output


@pytest.mark.parametrize("fits", [True, False], ids=["same lab", "its own lab"])
def test_the_other_commit_runs_on_this_lab_if_it_can(tmp_path, other, fits):
    if not fits:
        # Our guest cannot load this library, and its own guest does without.
        (other.parent / "lib").mkdir()
        (other.parent / "lib/libpageferry.so.0").write_text("of another version")
        guest = other / "pageferry-guest"
        guest.unlink()
        guest.write_text(f'#!/bin/sh\nLD_LIBRARY_PATH= exec {PROGRAMS}/pageferry-guest "$@"\n')
        guest.chmod(0o755)
    code, output, _ = bench(tmp_path, "--against", other.parents[2], big=spec(ballast="1GiB"))
    assert code == 0 and "big: not shown: the other commit has no ballast" in output
    assert ("this tree's guest" in output, "NOT THE SAME LAB" in output) == (fits, not fits)
