"""Certificates are replaced while agents and planners run."""

import shutil
import time

import pytest
from fleet.control_plane import ControlPlane
from fleet.machine import Machine, fleetlock
from rig import wait_until
from support import ENDLESS, REFUSED, TAKEN, assert_moved, move, reload, spec
from support.fleets import SlowToConnect


def overwrite(old, new):
    for key, file in new.items():
        shutil.copy(file, old[key])


def test_a_migration_goes_on_under_a_new_authority(rig, a, b):
    vm, link = rig.vm(spec()), rig.link(b, gbit=2)
    leaving, arriving = vm.boot(a), vm.expect(b)
    leaving.ask("start")
    a.migrate(vm.name, link, ENDLESS)
    a.wait(vm.name, lambda migration: migration.passes > 0)

    # Once b has only the new CA, no lane can come back until a has the new files too.
    overwrite(b.config, rig.certificate("b", "new-ca"))
    assert reload(b)["event"] == TAKEN
    passes = a.status(vm.name).passes
    assert a.wait(vm.name, lambda migration: migration.passes > passes + 1).reconnects == 0
    link.fault("reset")
    wait_until(lambda: "turned a connection away" in b.log.read_text(), "a's lanes to fail")

    overwrite(a.config, rig.certificate("a", "new-ca"))
    assert reload(a)["event"] == TAKEN
    a.wait(vm.name, lambda migration: migration.reconnects > 0)
    a.switch_over(vm.name)
    assert_moved(vm, a, b, leaving, arriving)


def test_bad_files_are_refused_and_the_old_ones_kept(rig, a, b):
    foreign = rig.certificate("a", "new-ca")
    other = rig.certificate("c")
    del other["tls.ca"]
    (empty := rig.directory / "empty").touch()
    for files, complaint in (
        ({"tls.key": foreign["tls.key"]}, "does not match"),
        ({"tls.certificate": foreign["tls.certificate"]}, "not valid under the CA"),
        (other, "is for c, not a"),
        ({"tls.ca": empty}, "holds no certificate"),
    ):
        overwrite(a.config, files)
        verdict = reload(a)
        assert verdict["event"] == REFUSED and complaint in verdict["error"]
    move(rig.vm(spec()), a, b)


@pytest.mark.usefixtures("grpc_over_tls")
def test_a_fleet_changes_its_authority_without_an_election(rig):
    plane = ControlPlane(rig, ["east"], 1, etcd_folder=rig.truths)
    addresses = plane.addresses("east")
    a, b = (Machine(rig, name, "east", "r1", addresses, "64MiB") for name in "ab")
    a.vmms.boot("db", "16MiB")
    plane.await_hosts(2)
    active = plane.active_planner("east")

    old, new = plane.authority, rig.authority("new-ca")
    in_use, fresh = (ca.issue("planner", "east", addresses) for ca in (old, new))
    overwrite(in_use, {"tls.key": fresh["tls.key"]})
    assert reload(active)["event"] == REFUSED
    assert len(plane.hosts()) == 2

    for issue in (("planner", "east"), ("operator", "alex"), ("host", "a"), ("host", "b")):
        overwrite(old.issue(*issue), new.issue(*issue))
    for daemon in (a.host, b.host, *plane.planners["east"]):
        assert reload(daemon)["event"] == TAKEN
    plane.await_hosts(2)
    plane.ask("drain", "a")
    assert list(b.host.vms()) == ["db"]
    assert fleetlock(active.address, b.host.config, "steady-state")[0] == 200
    assert [entry["event"] for entry in active.events()].count("elected") == 1
    assert active.is_active()


@pytest.mark.heavy
@pytest.mark.usefixtures("grpc_over_tls")
def test_a_planner_keeps_its_lease_through_a_reload_though_etcd_is_slow_to_connect_to(rig):
    plane = ControlPlane(rig, ["east"], 1, etcd_folder=rig.truths)
    way = SlowToConnect(plane.etcd[0].address, 2379)
    active, other = plane.planners["east"]
    active.kill(), other.kill()
    config = active.config_file.read_text()
    active.config_file.write_text(config.replace(f'"{plane.etcd[0].address}"', f'"{way.address}"'))
    active.log.write_text("")
    active.start()
    plane.active_planner("east")

    way.delay_s, earlier = 5, set(way.open)
    assert reload(active)["event"] == TAKEN
    wait_until(lambda: not earlier & way.open, "the old certificate to go out of use")
    time.sleep(6)
    assert "out of office" not in [entry["event"] for entry in active.events()]
    assert active.is_active()
