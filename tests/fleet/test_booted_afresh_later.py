"""A VM that is booted afresh does not pass for the one that a drain has lost."""

import shutil
import time
from pathlib import Path

import pytest
from rig import wait_until
from support.fleet.booted_afresh_later import crash
from support.fleets import fail_over, start_fleet

pytestmark = [pytest.mark.heavy, pytest.mark.usefixtures("grpc_over_tls")]


def boot_afresh(machine, *others):
    command = machine.vmms.command[2].replace('/"$PAGEFERRY_VM"', '/"$PAGEFERRY_VM"-2')
    for each in (machine, *others):
        each.vmms.command[2] = command
    machine.vmms.boot("db", "16MiB")


def drain_into(rig, phase):
    plane, a, b, *rest = start_fleet(rig, dict(a=["db"], b=[], c=[], d=[], e=[]))
    a.host.set_max_rate(0.001)
    for name in "cde":
        plane.ask("cordon", name)
    plane.ask("drain", "a", "--detach")
    wait_until(lambda: [m for m in a.host.migrations() if m.phase == "precopy"], "the move")
    if phase == "postcopy":
        a.host.switch_over("db")
        wait_until(b.vmms.needed, "postcopy")
    time.sleep(2)
    return plane, a, b, *rest


def drain(plane):
    return plane.cli("drain", "a", "--deadline", "10s").returncode


@pytest.mark.parametrize("afresh", [False, True])
def test_a_source_whose_destination_was_called_dead_boots_it_afresh(rig, afresh):
    plane, a, b, c, *_ = drain_into(rig, "postcopy")
    crash(a), crash(b)
    fail_over(plane)
    plane.ask("uncordon", "b", "--dead")
    plane.ask("uncordon", "c")
    if afresh:  # Only a VMM that misses the move's notice and record does so.
        Path(f"{a.host.vmm_socket}.left/db").unlink()
        notices = Path(f"{a.host.vmm_socket}.moves")
        aside = notices.rename(rig.directory / "notices")
        boot_afresh(a, c)
        aside.rename(notices)
    a.host.start()
    time.sleep(4)
    assert drain(plane) == 13


@pytest.mark.parametrize("at", [None, "a", "b", "c"])
def test_the_agents_are_back_before_it_is_booted_afresh(rig, at):
    plane, a, b, c, *_ = drain_into(rig, "postcopy")
    b.host.kill(), crash(a), crash(b)
    a.host.start(), b.host.start()
    time.sleep(6)
    if at:
        boot_afresh(*dict(a=(a, b), b=(b, a), c=(c, a))[at])
    time.sleep(3)
    assert drain(plane) == 13


@pytest.mark.parametrize("is_lost", [False, True])
def test_a_move_that_no_planner_saw_arrive_is_known_by_its_destinations_word(rig, is_lost):
    plane, a, b, *_ = start_fleet(rig, dict(a=["db"], b=[], c=[], d=[], e=[]))
    a.host.set_max_rate(0.001)
    for name in "cde":
        plane.ask("cordon", name)
    launcher = b.vmms.command[2]
    b.vmms.command[2] = "sleep 3; " + launcher
    plane.ask("drain", "a", "--detach")
    wait_until(a.host.migrations, "the move")

    def end_unseen():
        b.vmms.command[2] = launcher
        wait_until(lambda: a.host.status("db").phase == "precopy", "precopy")
        a.host.switch_over("db")
        wait_until(b.vmms.needed, "postcopy")
        if is_lost:
            b.host.kill(), crash(a), crash(b), b.host.start()
            boot_afresh(b, a)
        else:
            a.host.set_max_rate(0)
            assert a.host.wait("db").outcome == b.host.wait("db").outcome == "completed"
            crash(a)
        shutil.rmtree(a.host.config["state_dir"])
        a.host.start()

    fail_over(plane, end_unseen)
    plane.await_hosts(5)
    assert drain(plane) == (13 if is_lost else 0)


def test_a_drain_answers_for_a_move_that_calls_its_destination_by_another_name(rig):
    rig.authority().issue("host", "b", ["b.east.example"])
    plane, a, b, *_ = start_fleet(rig, dict(a=["db"], b=[], c=[]))
    a.host.set_max_rate(0.001)
    route = "--to", b.place.address, "--destination-name", "b.east.example"
    assert a.host.cli("migrate", "db", *route, "--precopy-passes", "0", "--detach").returncode == 0
    wait_until(b.vmms.needed, "postcopy")
    plane.ask("drain", "a", "--detach")
    time.sleep(2)
    a.reboot()
    assert drain(plane) == 13
