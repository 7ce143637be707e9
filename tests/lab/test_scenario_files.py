"""The runner reads every scenario, and names the key of every mistake."""

import copy
import json

import pytest
from bench import limits, void
from bench.scenario import ScenarioError, load
from support import ROOT

SCENARIOS = ROOT / "lab/scenarios"
GOOD = {
    "link": {},
    "vms": [{"memory": "8MiB", "page_size": "2MiB", "groups": [{"vcpus": 1, "ops_per_s": 5}]}],
    "events": [{"at": "start", "do": "reset"}],
}


@pytest.fixture
def load_with(tmp_path):
    def load_changed(place, changes):
        content = copy.deepcopy(GOOD)
        limits.look_up(content, place).update(changes)
        (tmp_path / "scenario.json").write_text(json.dumps(content))
        return load(tmp_path / "scenario.json")

    return load_changed


def test_all_our_scenarios_load():
    files = sorted(SCENARIOS.glob("*.json"))
    assert files
    for file in files:
        assert load(file)["name"] == file.stem


@pytest.mark.parametrize(
    "place, changes, key",
    [
        ("", {"colour": "red"}, "colour"),
        ("", {"seed": "7"}, "seed"),
        ("", {"vms": []}, "vms"),
        ("", {"sources": 0}, "sources"),
        ("", {"must": {"link.speed": "> 1"}}, "must.link.speed"),
        ("", {"aim": {"link.bytes": "small"}}, "aim.link.bytes"),
        ("", {"host": {"agent_cores": 0}}, "host.agent_cores"),
        ("", {"host": {"daemons": 1}}, "host.daemons"),
        ("vms[0]", {"ballast": "3MiB"}, "vms[0].ballast"),
        ("vms[0]", {"ballast": "4MiB", "page_size": "4KiB"}, "vms[0].ballast"),
        ("vms[0]", {"trap_us": -1}, "vms[0].trap_us"),
        ("link", {"gbit": 0}, "link.gbit"),
        ("link", {"delay_us": True}, "link.delay_us"),
        ("vms[0]", {"memory": 4096}, "vms[0].memory"),
        ("vms[0]", {"memory": "3MiB"}, "vms[0].memory"),
        ("vms[0]", {"page_size": "8KiB"}, "vms[0].page_size"),
        ("vms[0]", {"precopy_passes": 1.5}, "vms[0].precopy_passes"),
        ("vms[0]", {"dirty_log": 1}, "vms[0].dirty_log"),
        ("vms[0]", {"aim": {"groups.other.late_s": "< 1"}}, "vms[0].aim.groups.other.late_s"),
        ("vms[0]", {"groups": [{}]}, "vms[0].groups[0].vcpus"),
        ("vms[0]", {"must": {"outcome": "< 3"}}, "vms[0].must.outcome"),
        ("vms[0].groups[0]", {"vcpu": 1}, "vms[0].groups[0].vcpu"),
        ("vms[0].groups[0]", {"record": "3KiB"}, "vms[0].groups[0].record"),
        ("vms[0].groups[0]", {"range": [0.5, 0.25]}, "vms[0].groups[0].range"),
        ("vms[0].groups[0]", {"theta": 1}, "vms[0].groups[0].theta"),
        ("vms[0].groups[0]", {"burst_every_ms": 5}, "vms[0].groups[0].burst_every_ms"),
        ("events[0]", {"do": "explode"}, "events[0].do"),
        ("events[0]", {"do": "throttle"}, "events[0].gbit"),
        ("events[0]", {"do": "kill_agent"}, "events[0].host"),
        ("events[0]", {"vm": 1}, "events[0].vm"),
        ("events[0]", {"times": 2}, "events[0].every_ms"),
    ],
)
def test_a_mistake_is_an_error_that_names_the_key(load_with, place, changes, key):
    with pytest.raises(ScenarioError) as error:
        load_with(place, changes)
    assert str(error.value).startswith(f"{key}: ")


@pytest.mark.parametrize(
    "place, changes, met",
    [
        ("", {}, [True, False]),
        ("vms[0]", {"stall_s": 5}, [False, False]),
        ("vms[0]", {"outcome": "cancelled"}, [True, True]),
        ("", {"void": "steal"}, [None, False]),
        ("", {"tls": False}, [False, False]),
        ("vms[0]", {"backing": "shmem"}, [False, False]),
        ("events[0]", {"fired": False}, [False, False]),
    ],
)
def test_a_limit_is_met_only_with_tls_hugetlb_and_every_event(load_with, place, changes, met):
    scenario = load_with("vms[0]", {"must": {"stall_s": "< 5"}, "aim": {"outcome": "== cancelled"}})
    vm = dict(name="vm0", backing="hugetlb", stall_s=4.9, outcome="completed")
    report = dict(tls=True, void=None, vms=[vm], events=[{"fired": True}])
    limits.look_up(report, place).update(changes)
    assert [verdict["met"] for verdict in limits.judge(scenario, report)] == met


@pytest.mark.parametrize("reconnects, met", [(0, True), (1, False)])
def test_with_no_event_a_dropped_lane_is_a_miss_even_in_a_void_run(load_with, reconnects, met):
    vms = [dict(name="vm0", backing="hugetlb", reconnects=reconnects)]
    report = dict(tls=True, void="steal", vms=vms, events=[])
    (verdict,) = limits.judge(load_with("", {"events": []}), report)
    assert (verdict["kind"], verdict["field"], verdict["met"]) == ("must", "vms[0].reconnects", met)
    assert not limits.judge(load_with("", {}), report)


def test_no_limit_is_met_if_the_agents_could_not_have_their_cores(load_with):
    scenario = load_with("", {"host": {"agent_cores": 4}, "must": {"link.bytes": "> 0"}})
    vms = [dict(name="vm0", backing="hugetlb")]
    report = dict(tls=True, void=None, vms=vms, events=[], link={"bytes": 1})
    for had in (True, False):
        report["machine"] = {"agents_have_own_cores": had}
        assert [verdict["met"] for verdict in limits.judge(scenario, report)] == [had]


@pytest.mark.parametrize(
    "steal, late_us, own_cores, reason",
    [
        (0.01, 250, True, None),
        (0.011, 0, False, "steal took 1.1% of all cores' time"),
        (0, 251, True, "the emulator was 251 µs late at p99"),
        (0, 9000, False, None),
    ],
)
def test_only_steal_or_a_late_link_on_its_own_cores_voids_a_run(steal, late_us, own_cores, reason):
    machine = dict(steal_share=steal, link_has_own_cores=own_cores)
    assert void.reason(machine, {"late_p99_us": late_us}) == reason


@pytest.mark.parametrize("own_cores", [True, False])
def test_a_link_that_cannot_carry_its_rate_here_voids_a_run(own_cores):
    machine = dict(steal_share=0, link_has_own_cores=own_cores)
    assert not void.reason(machine, dict(late_p99_us=0, proved_share=0.98))
    assert "only 65% of the rate" in void.reason(machine, dict(late_p99_us=0, proved_share=0.65))
