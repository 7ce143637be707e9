"""Each query of the Grafana dashboard, against a real Prometheus."""

import json
import re

import pytest
from fleet.control_plane import ControlPlane
from fleet.machine import Machine
from support.reporting.metrics import ALERTS, Prometheus, scraped_host
from support.staging import SMALL_STORM, Staged

pytestmark = pytest.mark.heavy

DASHBOARD = ALERTS.with_name("drain-dashboard.json")


def start_a_stuck_drain(rig):
    """Returns the planners of a cell of one host."""
    plane = ControlPlane(rig, ["east"], 1, etcd_folder=rig.truths)
    for planner in plane.planners["east"]:
        planner.kill()
        with open(planner.config_file, "a") as config:
            config.write(f'metrics.listen = "{planner.address}"\n')
        planner.start()
    Machine(rig, "c", "east", "rack", plane.addresses("east"), "64MiB").vmms.boot("db", "16MiB")
    plane.await_hosts(1)
    plane.ask("drain", "c", "--detach")
    plane.ask("rollout", "start", "--detach")
    plane.ask("rollout", "pause")
    return plane.planners["east"]


def test_the_panels_fill_the_grid_and_none_covers_another():
    panels = json.loads(DASHBOARD.read_text())["panels"]
    assert len({panel["id"] for panel in panels}) == len(panels)
    cells = [
        (y, x)
        for at in (panel["gridPos"] for panel in panels)
        for y in range(at["y"], at["y"] + at["h"])
        for x in range(at["x"], at["x"] + at["w"])
    ]
    assert sorted(cells) == [divmod(number, 24) for number in range(len(cells))]


def test_every_panel_shows_a_drain_and_a_move(rig):
    dashboard = re.sub(r"\$__(rate_interval|range)", "10m", DASHBOARD.read_text())
    panels = json.loads(dashboard.replace("$host", "a"))["panels"]
    targets = {panel["title"]: panel["targets"][0] for panel in panels}
    a, b = scraped_host(rig, "a"), scraped_host(rig, "b")
    prometheus = Prometheus(rig, [a, b], start_a_stuck_drain(rig))

    def shown(title):
        """The panel's legends."""
        target = targets.pop(title)
        legend = target["legendFormat"].replace("{{", "{").replace("}}", "}")
        return [legend.format(**labels) for labels in prometheus.wait_for(target["expr"])]

    # A rate needs a sample from before.
    prometheus.wait_for('count(pageferry_build_info{job="pageferry-agent"}) == 2')
    prometheus.wait_for('pageferry_planner_rollout_state{state="paused"}')
    assert shown("Hosts by state") == ["draining"]
    assert shown("Hosts left to reboot") == ["east: paused"]
    assert shown("VMs that are stuck") == ["east"]
    with Staged(rig, a, b, SMALL_STORM) as staged:
        staged.reach("postcopy")
        prometheus.wait_for('count(pageferry_migrations_in_progress{phase="postcopy"} == 1) == 2')
        assert shown("VMs by state") == ["leaving"]
        assert shown("VMs by verdict") == ["pageferry"]
        assert shown("VMs by fence") == ["no fence"]
        assert shown("Memory left") == [f"{staged.vm.name} to b"]
        assert shown("Time in the present phase") == [f"{staged.vm.name}: postcopy"]
        assert shown("Alerts")
        staged.relay.cut()
        staged.assert_moves()
    assert shown("Moves by result") == ["completed"]
    assert shown("Sent") == ["a"]
    assert shown("Waiting vCPUs") == ["b"]
    assert shown("Fault p99") == ["4KiB"]
    for title in list(targets):
        assert shown(title)
