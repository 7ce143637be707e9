"""The scenario runner, as ./dev bench starts it."""

import contextlib
import json
import os
import signal
from collections import Counter
from pathlib import Path

import pytest
import support.lab.bench
from bench import limits
from bench.scenario import load
from rig import PROGRAMS, hugepages, procfs, wait_until
from rig.link import Link, PacketLink
from support import ENDLESS, QUERIES, spec
from support.lab.bench import report_of

bench = support.lab.bench.bench


def with_guest(tmp_path, script):
    """Makes a folder of the programs, in which a shell script stands for the guest."""
    programs = tmp_path / "bin"
    programs.mkdir()
    for name in ("pageferry", "pageferry-agent", "pageferry-link"):
        (programs / name).symlink_to(PROGRAMS / name)
    (programs / "pageferry-guest").write_text(f"#!/bin/sh\n{script}\n")
    (programs / "pageferry-guest").chmod(0o755)
    return programs


def test_a_run_reports_every_field_and_a_missed_limit_does_not_fail_it(bench):
    vms = [
        spec(precopy_passes=0, must={"faults.count": "> 0"}, aim={"total_s": "< 0"}),
        spec("16MiB", "4KiB", start_after_ms=50),
    ]
    events = [
        {"at": "switchover", "do": "throttle", "gbit": 0.5, "for_ms": 20},
        {"at": "switchover", "do": "cancel"},
        {"at": "start", "after_ms": 600_000, "do": "reset"},
    ]
    runner = bench(seed=7, link={"gbit": 1}, vms=vms, events=events)
    assert runner.wait() == 0

    report = report_of(runner)
    for field in limits.fields_of(load(runner.log.with_name("scenario.json"))):
        assert limits.look_up(report, field) is not None
    assert (report["seed"], report["tls"]) == (7, True)
    assert [event["fired"] for event in report["events"]] == [True, True, False]
    assert "refused" in report["events"][1]
    assert [(vm["outcome"], vm["identical"]) for vm in report["vms"]] == [("completed", True)] * 2
    assert report["link"]["bytes"] > 80 << 20
    assert 0 < report["link"]["postcopy_busy_share"] <= 1
    assert min(report["agents"].values()) > 0
    assert f"{'void  ' if report['void'] else 'missed'} vms[0].total_s" in runner.log.read_text()


def test_a_missed_must_is_explained_by_what_bears_on_it(bench):
    vms = [spec(precopy_passes=0, must={"faults.count": "< 0"}), spec("16MiB", "4KiB")]
    runner = bench(link={"gbit": 0.25}, vms=vms)
    assert runner.wait() == 0
    assert report_of(runner)["vms"][1]["explanation"]["blackout"]["parts"]
    assert "missed vms[0].faults.count" in runner.log.read_text()
    why = [line for line in runner.log.read_text().splitlines() if line.startswith("why")]
    assert why[0].startswith("why  vm0: slowest fault")
    assert not any("vm1" in line or "blackout," in line for line in why)


def test_vms_are_dealt_out_among_sources_and_queries_held_up_by_one_are_late(bench, tmp_path):
    groups = [{**QUERIES, "name": "a.b-c", "ops_per_s": 1000}, {"vcpus": 1, "burst_every_ms": 50}]
    aim = {"groups.a.b-c.late_s": ">= 0.3", "groups.group1.late_s": ">= 0.3"}
    vms = [spec(precopy_passes=0, groups=groups, aim=aim), spec("16MiB"), spec("16MiB")]
    events = [{"at": "switchover", "do": "pause_agent", "host": "source", "for_ms": 700}]
    runner = bench(link={"gbit": 0.5}, sources=2, vms=vms, events=events)
    assert runner.wait() == 0

    logs = {log.stem for log in tmp_path.glob("vm*-on-source*.log")}
    assert logs == {"vm0-on-source", "vm1-on-source1", "vm2-on-source"}
    report = report_of(runner)
    late = [verdict["value"] for verdict in report["limits"]]
    # Whatever the runner was late in stopping the agent, memory went on arriving.
    assert min(late) >= 0.3 - report["events"][0]["late_max_ms"] / 1000
    vm = report["vms"][0]
    assert max(late) == vm["late_s"]
    # Only what fell due from the move's start on is late, and it counts at its group's own rate.
    late_ops = [vm["groups"][name]["late_ops"] for name in ("a.b-c", "group1")]
    assert late == pytest.approx([late_ops[0] / 4000, late_ops[1] / 20])
    assert sum(late_ops) <= sum(
        vm["ops"][phase]["due"] for phase in ("precopy", "postcopy", "after")
    )
    assert 0 < report["link"]["mover_gbit"] <= 0.5


@pytest.mark.parametrize("link", [{}, {"packets": {}}], ids=["proxy", "packets"])
def test_bulk_ahead_is_sampled_from_a_pause_on_and_not_before(bench, tmp_path, link):
    cancel = {"at": "start", "after_ms": 500, "do": "cancel"}
    runner = bench(link={**link, "gbit": 1}, vms=[spec(precopy_passes=ENDLESS)], events=[cancel])
    assert runner.wait() == 0
    assert report_of(runner)["link"]["bulk_ahead_samples"] == 0

    # This guest sends its state and then refuses to load it, so no vCPU resumes at the destination.
    programs = with_guest(tmp_path, f'exec {PROGRAMS}/pageferry-guest "$@" --on load=fail')
    runner = bench("--bin", programs, link={**link, "gbit": 1}, vms=[spec(precopy_passes=1)])
    assert runner.wait() == 1
    report = report_of(runner)
    assert report["vms"][0]["postcopy_s"] == 0 and report["link"]["bulk_ahead_samples"] > 0


def test_a_vm_with_ballast_is_moved_whole_and_its_zeros_stay_off_the_link(bench):
    runner = bench(vms=[spec(ballast="1GiB", dirty_log=True, trap_us=0.5, precopy_passes=2)])
    assert runner.wait() == 0
    assert report_of(runner)["link"]["bytes"] < 512 << 20


def test_agents_share_their_cores_with_their_spinners_and_nothing_else(bench):
    runner = bench(host={"agent_cores": 1, "spinners": 2}, vms=[spec(precopy_passes=ENDLESS)])

    def cores_of(word):
        named = (pid for pid in procfs.children(runner.pid) if word == command_of(pid))
        return [frozenset(os.sched_getaffinity(pid)) for pid in named]

    def command_of(pid):
        with contextlib.suppress(OSError):
            return Path(f"/proc/{pid}/cmdline").read_text().split("\0")[0].rpartition("/")[2]
        return ""

    wait_until(lambda: len(cores_of("pageferry-guest")) == 2, "both guests")
    agents = cores_of("pageferry-agent")
    assert Counter(cores_of("sh")) == Counter(agents * 2)
    if len(os.sched_getaffinity(0)) > 2:
        assert [len(cores) for cores in set(agents)] == [1, 1]
        for cores in cores_of("pageferry-guest") + cores_of("pageferry-link"):
            assert all(cores.isdisjoint(own) for own in agents)


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 16, reason="no cores are set aside")
@pytest.mark.parametrize(
    ("link", "kind"), [({}, Link), ({"packets": {"tenant_flows": 1}}, PacketLink)]
)
def test_each_thread_of_the_link_that_spins_has_a_core_to_itself(bench, link, kind):
    runner = bench(link={**link, "gbit": 1}, vms=[spec(precopy_passes=ENDLESS)])

    def threads_once_moving():
        """The name and the cores of each thread, but for the janitor's, which only waits."""
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            threads = [
                (name, os.sched_getaffinity(thread))
                for pid in procfs.children(runner.pid)
                for thread, name in procfs.threads(pid, "comm").items()
                if not name.startswith("python")
            ]
            return any(name.startswith("receive-") for name, _ in threads) and threads

    threads = wait_until(threads_once_moving, "the move to begin")
    cores = sorted(os.sched_getaffinity(0))[-kind.CORES :]
    if os.getenv("SANITIZE") == "thread":  # It has a thread of its own, which mostly sleeps.
        threads.remove(next(t for t in threads if t[0] == "pageferry-link" and len(t[1]) > 1))
    for core in cores:
        assert [thread for thread in threads if core in thread[1]] == [("pageferry-link", {core})]


def test_a_run_on_a_link_that_no_machine_carries_is_void(bench):
    runner = bench(link={"gbit": 9000}, vms=[spec(precopy_passes=0, must={"total_s": "> 0"})])
    assert runner.wait() == 0
    report = report_of(runner)
    assert 0 < report["link"]["proved_share"] < 0.9 and "can carry only" in report["void"]
    assert report["limits"][0]["met"] is None


def test_on_bare_loopback_a_run_has_a_cost_and_meets_no_limit(bench, tmp_path):
    vms = [spec("64MiB", precopy_passes=0, must={"faults.count": ">= 0"})]
    runner = bench("--bare", vms=vms, must={"link.postcopy_busy_share": ">= 0"})
    assert runner.wait() == 0
    report = report_of(runner)
    assert report["vms"][0]["identical"] and not (tmp_path / "link.log").exists()
    assert 64 << 20 <= report["link"]["bytes"] < 128 << 20 and report["link"]["mover_gbit"] > 0
    assert report["disqualified"] and not any(verdict["met"] for verdict in report["limits"])
    assert "s of CPU a GB" in runner.log.read_text()

    runner = bench("--bare", vms=vms, events=[{"at": "start", "do": "reset"}])
    assert runner.wait() == 2 and "events[0].do: needs a link" in runner.log.read_text()


def test_a_cancelled_migration_ends_as_it_should(bench):
    events = [{"at": "start", "after_ms": 100, "do": "cancel"}]
    runner = bench(vms=[spec(precopy_passes=ENDLESS)], events=events)
    assert runner.wait() == 0
    (vm,) = report_of(runner)["vms"]
    assert (vm["outcome"], vm["identical"]) == ("cancelled", True)


def test_a_migration_that_fails_fails_the_run(bench):
    events = [{"at": "start", "do": "blackhole", "for_ms": 600_000}]
    vms = [spec(precopy_passes=ENDLESS)]
    settings = ["--set=migration.peer_timeout=500ms", "--set=link.silence=250ms"]
    runner = bench(*settings, vms=vms, events=events)
    assert runner.wait() == 1
    assert report_of(runner)["vms"][0]["outcome"] == "failed"


def test_a_wrong_answer_fails_the_run(bench, tmp_path):
    # This guest damages its memory just before it is compared. The extra answer is dropped.
    plant = json.dumps({"do": "plant", "damage": "torn", "offset": 60 << 20})
    programs = with_guest(
        tmp_path,
        f"sed -u '/verify/i {plant}' | {PROGRAMS}/pageferry-guest \"$@\" |\n"
        """sed -u '/"arrived"/{n;d}'""",
    )
    runner = bench("--bin", programs, vms=[spec(groups=[{**QUERIES, "range": [0, 0.5]}])])
    assert runner.wait() == 1
    (vm,) = report_of(runner)["vms"]
    assert (vm["outcome"], vm["identical"]) == ("completed", False)


def test_a_bad_file_is_refused_by_its_key(bench):
    runner = bench(vms=[spec(colour="red")])
    assert runner.wait() == 2
    assert "vms[0].colour: unknown key" in runner.log.read_text()


@pytest.mark.parametrize("how", [signal.SIGINT, signal.SIGKILL], ids=["ctrl-c", "sigkill"])
def test_an_interrupted_run_leaves_nothing_behind(bench, how):
    runner = bench(vms=[spec(precopy_passes=ENDLESS)])
    # The janitor, two agents, the link and two guests.
    children = wait_until(lambda: (c := procfs.children(runner.pid))[5:] and c, "all to be started")
    words = [Path(f"/proc/{pid}/cmdline").read_text().split("\0") for pid in children]
    directory = next(Path(w[w.index("--config") + 1]) for w in words if "--config" in w).parents[1]
    assert directory.exists()

    runner.signal(how)
    runner.wait()
    wait_until(lambda: not any(map(procfs.identity, children)), "all processes to be gone")
    assert not directory.exists()
    # What an ended claim added may stay only while another claim, of pages of that size, stands.
    claims = hugepages.claims()
    needed = {claim["page_bytes"] for claim in claims if claim["pages"]}
    for claim in claims:
        if claim["owner"][0] in children:
            assert not claim["pages"] and claim["page_bytes"] in needed
