"""Metrics, as a real Prometheus sees them, and the alerts that rest on them."""

import re
import socket
import subprocess

import pytest
from fleet.control_plane import ControlPlane
from fleet.machine import Machine
from rig import wait_until
from support import ENDLESS, REWRITER, ROOT, move, spec
from support.reporting.metrics import (
    AGENT_PORT,
    ALERTS,
    PLANNER_PORT,
    Prometheus,
    get,
    scrape,
    scraped_host,
)
from support.staging import SMALL_STORM, Staged


@pytest.fixture
def a(rig):
    return scraped_host(rig, "a")


@pytest.fixture
def b(rig):
    return scraped_host(rig, "b")


def test_the_alerts_pass_their_tests_and_each_has_one_and_a_runbook_entry():
    tests = ALERTS.with_name("alerts_test.yml")
    subprocess.run(["promtool", "check", "rules", ALERTS], check=True)
    subprocess.run(["promtool", "test", "rules", tests], check=True)
    alerts = set(re.findall(r"- alert: (\w+)", ALERTS.read_text()))
    assert alerts == set(re.findall(r"- alertname: (\w+)", tests.read_text()))
    assert alerts == set(re.findall(r"### (Pageferry\w+)", (ROOT / "docs/runbook.md").read_text()))
    for name in re.findall(r"\bpageferry_\w+", ALERTS.read_text()):
        family = re.sub("_(bucket|count)$", "", name)
        assert f"`{family}`" in (ROOT / "docs/metrics.md").read_text()


def test_prometheus_sees_a_stalled_vm_and_then_its_arrival(rig, a, b):
    prometheus = Prometheus(rig, [a, b])
    with Staged(rig, a, b, SMALL_STORM) as staged:
        staged.reach("postcopy")
        prometheus.wait_for('count(pageferry_migrations_in_progress{phase="postcopy"} == 1) == 2')
        prometheus.wait_for('pageferry_migration_remaining_bytes{instance="b"} > 0')
        prometheus.wait_for('rate(pageferry_vcpu_stall_seconds_total{instance="b"}[1m]) > 0')
        (alert,) = prometheus.wait_for('ALERTS{alertname="PageferryVmStalled"}')
        assert (alert["instance"], alert["peer"], alert["id"]) == ("b", "a", staged.id)
        assert scrape(b.endpoint.address)
        staged.relay.cut()
        staged.assert_moves()

    received = b.status(staged.id)
    for query in (
        'count(pageferry_migrations_total{result="completed"} == 1) == 2',
        f'sum(pageferry_fault_duration_seconds_count{{page="4KiB"}}) == {received.faults.count}',
        'pageferry_fault_duration_seconds_count - ignoring(le) {le="10",page="4KiB"} > 0',
        f'pageferry_transferred_bytes_total{{instance="b"}} == {received.transferred_bytes}',
        'pageferry_blackout_duration_seconds_count{instance="a"} == 1',
        'pageferry_reconnects_total{instance="a",role="source"} > 0',
        "absent(pageferry_migration_remaining_bytes)",
        'absent(ALERTS{alertname="PageferryVmStalled"})',
        "round((pageferry_certificate_expiry_timestamp_seconds - time()) / 86400) == 730",
    ):
        prometheus.wait_for(query)


def test_the_dirty_rate_shows_while_precopy_lasts(rig, a, b):
    vm = rig.vm(spec("16MiB", groups=[REWRITER]))
    vm.boot(a).ask("start"), vm.expect(b)
    migration = a.migrate(vm.name, b, ENDLESS)
    labels = f'id="{migration.id}",peer="b",role="source",vm="{vm.name}"'
    series = f"pageferry_migration_dirty_bytes_per_second{{{labels}}}"
    wait_until(lambda: scrape(a.endpoint.address).get(series, 0) > 0, "a dirty rate")
    a.cancel(vm.name), a.wait(vm.name)
    after = scrape(a.endpoint.address)
    assert series not in after
    assert after['pageferry_migrations_total{result="cancelled",role="source"}'] == 1


def test_the_forecast_a_throttle_deltas_and_missed_writes_are_counted(rig, a, b):
    a.stop()
    a.config["migration.max_blackout"] = "0ms"  # So no pass meets a cap of 0.
    a.start()
    rows = dict(vcpus=1, record="64B", write_fraction=1, ops_per_s=2000, range=[0, 0.5])
    vm = rig.vm(spec("16MiB", "4KiB", [rows], dirty_log=True))
    leaving = vm.boot(a)
    vm.expect(b)

    def total(name):
        return sum(v for series, v in scrape(a.endpoint.address).items() if series.startswith(name))

    a.migrate(vm.name, b, cap=dict(max_postcopy_s=0, deadline_s=3600))
    wait_until(lambda: total("pageferry_throttled_seconds_total"), "a throttle")
    wait_until(lambda: total("pageferry_migration_throttled") == 1, "its gauge")
    assert total("pageferry_migration_postcopy_forecast_seconds") > 0
    wait_until(lambda: total("pageferry_delta_saved_bytes_total"), "deltas")
    assert "saved" in a.cli("status", vm.name).stdout
    a.cli("report", vm.name, "-o", page := rig.directory / "report.html")
    assert "Deltas saved" in page.read_text()
    a.cancel(vm.name), a.wait(vm.name), vm.guests[1].process.wait()

    vm.expect(b)
    a.migrate(vm.name, b, ENDLESS, verify=True)
    a.wait(vm.name, lambda migration: migration.passes > 1)
    leaving.ask("miss", offset=12 << 20, admit="never")
    a.switch_over(vm.name), a.wait(vm.name)
    wait_until(lambda: total("pageferry_missed_blocks_total") == 1, "the missed block")


def test_strangers_hold_up_neither_scrapes_nor_migrations(rig, a, b):
    address = (a.endpoint.address, AGENT_PORT)
    with socket.create_connection(address), socket.create_connection(address) as endless:
        endless.sendall(b"GET /metrics " + b"x" * 16384)
        move(rig.vm(spec("16MiB")), a, b)
        assert scrape(a.endpoint.address)
    with pytest.raises(OSError, match="404"):
        get(f"http://{a.endpoint.address}:{AGENT_PORT}/")


def test_an_agent_serves_its_guests_though_its_metrics_port_is_taken(rig, a):
    b = rig.host("b", {"metrics.listen": a.endpoint.address})
    move(rig.vm(spec("16MiB")), a, b)
    assert b.stop() == 0 and "cannot serve metrics" in b.log.read_text()


def test_a_revocation_list_that_has_expired_is_used_and_shown(rig, a):
    series = "pageferry_revocation_list_expiry_timestamp_seconds"
    assert series not in scrape(a.endpoint.address)
    ca = rig.authority().folder
    (ca / "index").touch()
    (ca / "ca.cnf").write_text("[ca]\ndefault_ca=own\n[own]\ndatabase=index\ndefault_md=default\n")
    command = "openssl ca -config ca.cnf -cert ca.crt -keyfile ca.key -gencrl -out old.crl"
    dates = "-crl_lastupdate 19700101000000Z -crl_nextupdate 19700102000000Z"
    subprocess.run(f"{command} {dates}".split(), cwd=ca, check=True)
    a.stop()
    a.config["tls.crl"] = ca / "old.crl"
    a.start()
    assert scrape(a.endpoint.address)[series] == 86400


@pytest.mark.usefixtures("grpc_over_tls")
def test_the_active_planner_tells_of_a_drain_that_is_stuck(rig):
    plane = ControlPlane(rig, ["east"], 1, etcd_folder=rig.truths)
    for planner in plane.planners["east"]:
        planner.kill()
        with open(planner.config_file, "a") as config:
            config.write(f'metrics.listen = "{planner.address}"\n')
        planner.start()
    machine = Machine(rig, "a", "east", "rack", plane.addresses("east"), "64MiB", {})
    machine.vmms.boot("db", "16MiB")
    active = plane.active_planner("east")
    assert scrape(active.address, PLANNER_PORT)['pageferry_planner_stopped{cell="east"}'] == 1
    plane.await_hosts(1)
    plane.ask("rollout", "start", "--detach")
    plane.ask("rollout", "pause")
    plane.ask("drain", "a", "--detach")

    expected = {
        'pageferry_planner_active{cell="east"}': 1,
        'pageferry_planner_hosts{cell="east",state="draining"}': 1,
        'pageferry_planner_stuck_vms{cell="east"}': 1,
        'pageferry_planner_stopped{cell="east"}': 0,
        'pageferry_planner_unaccounted_hosts{cell="east"}': 0,
        'pageferry_planner_rollout_state{cell="east",state="paused"}': 1,
        'pageferry_planner_unpatched_hosts{cell="east"}': 1,
    }
    wait_until(lambda: expected.items() <= scrape(active.address, PLANNER_PORT).items(), expected)
    (standby,) = set(plane.planners["east"]) - {active}
    assert scrape(standby.address, PLANNER_PORT)['pageferry_planner_active{cell="east"}'] == 0


def test_every_program_and_the_metrics_give_the_version_that_the_build_was_given(rig, a):
    """The package's own build checks the same of the version that it passes."""
    built = (rig.programs.parent / "build.ninja").read_text()
    (version,) = set(re.findall(r'-DPAGEFERRY_VERSION=\\"(.*?)\\"', built))
    assert re.fullmatch(r"[\d.]+\+\w+", version)
    for program in ("pageferry", "pageferry-agent", "pageferry-planner"):
        said = subprocess.check_output([rig.programs / program, "--version"], text=True)
        assert said.splitlines()[0] == f"{program} {version}"
    assert scrape(a.endpoint.address)[f'pageferry_build_info{{version="{version}"}}'] == 1
