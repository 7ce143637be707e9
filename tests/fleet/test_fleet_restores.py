"""A cell after a restore of etcd, or a repair of its hosts' disks."""

import re

import pytest
from fleet.control_plane import ControlPlane
from fleet.machine import Machine
from rig import wait_until
from support.fleets import CELL, SlowToConnect, fail_over, happens, refusal, start_fleet
from support.known import known_issue, the_known_issue

pytestmark = [pytest.mark.heavy, pytest.mark.usefixtures("grpc_over_tls")]


def doubts(plane):
    return str(plane.ask("hosts")[0]["doubts"] or "")


def await_quorum(member):
    wait_until(lambda: member.ctl("get", "x").returncode == 0, "etcd's quorum", every=0.2)


def save(rig, member):
    snapshot = rig.directory / "snapshot.db"
    member.ctl("snapshot", "save", snapshot).check_returncode()
    return snapshot


def copy_of(machine):
    return machine.host.config["state_dir"] / "fleet.intent"


def split_etcd(rig, hosts="a", by_force=False):
    """One member is restored or forced to go on alone. The two others come back with their data."""
    plane = ControlPlane(rig, [CELL], 3, etcd_folder=rig.truths)
    a, *_ = [Machine(rig, it, CELL, it, plane.addresses(CELL), "64MiB") for it in hosts]
    plane.await_hosts(len(hosts))
    (*lost, last), (returning, surviving) = plane.etcd, plane.planners[CELL]
    snapshot = save(rig, last)
    for daemon in plane.daemons():
        daemon.kill()
    if by_force:
        # The others cannot call it, as when its data has gone to another host.
        last.start(flags=["--force-new-cluster", f"--listen-peer-urls=https://{last.address}:2381"])
    else:
        last.restore(snapshot, alone=True)
        last.start()
    # The operator tells the planner that is still there. The other one's host is off.
    settings = surviving.config_file.read_text()
    for member in lost:
        assert f'"{member.address}", ' in settings
        settings = settings.replace(f'"{member.address}", ', "")
    surviving.config_file.write_text(settings)
    surviving.start()
    plane.await_hosts(len(hosts))

    for member in lost:
        member.start()
    await_quorum(lost[0])
    return plane, lost, returning, surviving, a


@pytest.mark.parametrize("by_force", [False, True])
def test_a_cell_has_one_planner_when_old_members_of_etcd_return(rig, by_force):
    plane, lost, returning, surviving, _ = split_etcd(rig, by_force=by_force)
    seen = len(returning.events())
    returning.start()

    def sees_the_split():
        return "etcd is split" in str(returning.events()[seen:])

    wait_until(sees_the_split, "the planner to see both clusters", every=0.2)
    wait_until(lambda: not returning.is_active(), "it to stand back", every=0.2)
    assert not happens(returning.is_active, 12)
    plane.ask("cordon", "a")

    surviving.kill()
    for member in lost:
        member.kill()
    wait_until(returning.is_active, "it to take over once the old members are gone", every=0.2)
    assert plane.hosts()["a"]["cordoned"]


def test_two_planners_do_not_stay_in_office_once_one_sees_both_clusters(rig):
    plane, _, returning, surviving, _ = split_etcd(rig)
    restored = plane.etcd[-1].address
    road = SlowToConnect(restored, 2379)
    road.is_cut = True
    settings = returning.config_file.read_text()
    returning.config_file.write_text(settings.replace(f'"{restored}"', f'"{road.address}"'))
    seen = len(returning.events())
    returning.start()
    wait_until(lambda: returning.events()[seen:], "it to start")
    wait_until(returning.is_active, "the old members to elect it", every=0.2)
    road.is_cut = False
    wait_until(lambda: not returning.is_active(), "it to leave office", every=0.2)
    wait_until(lambda: "etcd is split" in str(returning.events()), "it to say why", every=0.2)
    wait_until(surviving.is_active, "the other to be in office", every=0.2)


def attend_a_second_planner(rig, hosts):
    """It cannot know of the restored member."""
    plane, _, returning, _, a = split_etcd(rig, hosts)
    settings, restored = returning.config_file.read_text(), f', "{plane.etcd[-1].address}"'
    assert restored in settings
    returning.config_file.write_text(settings.replace(restored, ""))
    seen = len(returning.events())
    returning.start()
    wait_until(lambda: returning.events()[seen:], "it to start")
    wait_until(returning.is_active, "the old members to elect it", every=0.2)
    calls = a.host.process.log.read_text().count("attending a planner")
    a.restart_agent()  # It calls that planner first.
    wait_until(
        lambda: a.host.process.log.read_text().count("attending a planner") > calls, "its call"
    )
    return plane, returning, a


def test_no_host_leaves_for_an_earlier_planner_that_has_no_witnesses(rig):
    plane, _, a = attend_a_second_planner(rig, "a")
    plane.ask("cordon", "a")  # By now it has asked the other more than once.
    assert "two planners" not in a.host.process.log.read_text()


def test_a_cordon_holds_beside_a_planner_that_cannot_know_of_the_restored_member(rig):
    plane, returning, a = attend_a_second_planner(rig, "abc")
    only_the_other = rig.directory / "other.toml"
    planners = plane.operator_file.read_text()
    assert f'"{CELL}={returning.address}", ' in planners
    only_the_other.write_text(planners.replace(f'"{CELL}={returning.address}", ', ""))
    cordon = plane.cli("cordon", "a", file=only_the_other)
    assert cordon.returncode == 0, cordon.stderr
    assert "cordoned" in refusal(a)


def cordon_beside_a_stale_planner(rig, leaves_a_behind=False):
    """The planner of the old members stays in office, and cannot know of the restored one."""
    plane = ControlPlane(rig, [CELL], 3, etcd_folder=rig.truths)
    (kept, _, last), (old, new) = plane.etcd, plane.planners[CELL]
    names = "abc" if leaves_a_behind else "a"
    hosts = [Machine(rig, it, CELL, it, [old.address, new.address], "64MiB") for it in names]
    plane.await_hosts(len(hosts))
    snapshot = save(rig, last)
    old.kill(), new.kill(), last.kill()
    last.restore(snapshot, alone=True)
    last.start()
    road = SlowToConnect(kept.address, 2379)
    road.is_cut = True

    def start(planner, members, callers):
        settings, seen = planner.config_file.read_text(), len(planner.events())
        planner.config_file.write_text(re.sub(r"(members = ).*", rf"\1{members}", settings))
        for caller in callers:
            caller.host.kill()
        planner.start()
        for caller in callers:
            caller.host.config["fleet.planners"] = [planner.address]
            caller.host.start()
        wait_until(lambda: planner.events()[seen:] and planner.is_active(), "office", every=0.2)

    start(old, [it.address for it in plane.etcd[:2]], hosts)
    plane.ask("uncordon", "a")
    start(new, [last.address, road.address], hosts[leaves_a_behind:])
    only_new = rig.directory / "new.toml"
    only_new.write_text(plane.operator_file.read_text().replace(f'"{CELL}={old.address}", ', ""))
    if leaves_a_behind:  # The other planner may have begun to replace its witnesses.
        plane.cli("accept-intent", file=only_new).check_returncode()
    assert plane.cli("cordon", "a", file=only_new).returncode == 0
    return plane, old, new, road, *hosts


@pytest.mark.own_cores  # Neither planner may lose its lease.
@known_issue("nothing tells a host that reaches only the old members' planner of the other")
def test_a_cordon_holds_for_a_host_that_reaches_only_a_stale_planner(rig):
    *_, a, b, _ = cordon_beside_a_stale_planner(rig, leaves_a_behind=True)
    b.vmms.boot("db", "16MiB")
    wait_until(b.host.vms, "the VMM to attach")
    outcome = b.host.wait(b.host.migrate("db", a.host).id).outcome
    with the_known_issue():
        assert outcome == "failed"


@pytest.mark.own_cores
def test_a_cordon_outlives_a_planner_that_has_stayed_in_office_with_the_old_members(rig):
    plane, old, new, road, a = cordon_beside_a_stale_planner(rig)
    road.is_cut = False
    wait_until(lambda: "etcd is split" in str(new.events()), "it to see both", every=0.2)
    assert not happens(lambda: not new.is_active(), 15)

    new.kill()
    a.host.config["fleet.planners"] = [old.address]
    a.restart_agent()
    wait_until(lambda: not plane.hosts()["a"]["silent"], "its call", every=0.2)
    assert plane.hosts()["a"]["cordoned"]


def test_a_lost_cordon_stops_the_cell_though_etcd_takes_no_write_just_then(rig):
    plane, a, b, c = start_fleet(rig, dict(a=[], b=[], c=[]))
    etcd = plane.etcd[0]
    snapshot = save(rig, etcd)
    c.host.kill()
    plane.ask("cordon", "a")

    def restore_without_the_witnesses():
        a.host.kill(), b.host.kill()
        etcd.restore(snapshot)
        etcd.start(), c.host.start()

    fail_over(plane, restore_without_the_witnesses)
    plane.await_hosts(1)
    plane.ask("accept-intent")

    def terms_ended():
        events = [it["event"] for planner in plane.planners[CELL] for it in planner.events()]
        return events.count("out of office")

    evidence = {copy: copy.read_bytes() for copy in map(copy_of, (a, b))}
    before = terms_ended()
    etcd.run_out_of_space()
    a.host.start(), b.host.start()
    wait_until(
        lambda: terms_ended() > before
        or all(copy.read_bytes() != old for copy, old in evidence.items()),
        "the planner to replace their copies, or to lose its lease",
    )
    fail_over(plane, lambda: etcd.ctl("alarm", "disarm").check_returncode())
    plane.await_hosts(3)
    is_safe = happens(lambda: doubts(plane) or plane.hosts()["a"]["cordoned"], 3)
    assert is_safe


def test_a_cell_goes_on_once_its_witnesses_disks_are_mended(rig):
    plane, a, b, _ = start_fleet(rig, dict(a=[], b=[], c=[]))
    wait_until(lambda: copy_of(a).exists() and copy_of(b).exists(), "copies of the intent")
    states = {it.host: it.host.config["state_dir"] for it in (a, b)}

    def start_without_their_volumes():
        for host, state in states.items():
            host.kill()
            state.rename(state.with_name("unmounted"))
            state.symlink_to(state.with_name("volume"))
            host.start()

    fail_over(plane, start_without_their_volumes)
    plane.await_hosts(3)
    wait_until(lambda: "too few of the witnesses" in doubts(plane), "the cell to stop", every=0.2)
    for state in states.values():
        state.with_name("unmounted").rename(state.with_name("volume"))
    wait_until(lambda: not doubts(plane), "the cell to go on", every=0.2)
