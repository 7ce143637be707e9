"""A VM that is booted afresh does not pass for the one that a drain has lost."""

import time

import pytest
from fleets import fail_over, start_fleet
from rig import wait_until

pytestmark = [pytest.mark.heavy, pytest.mark.usefixtures("grpc_over_tls")]


def is_open(case):
    reason = "a loss remembers its hosts' boots, and not the VMMs that the move had"
    return pytest.param(case, marks=pytest.mark.xfail(reason=reason))


def boot_afresh(machine, *others):
    command = machine.vmms.command[2].replace('/"$PAGEFERRY_VM"', '/"$PAGEFERRY_VM"-2')
    for each in (machine, *others):
        each.vmms.command[2] = command
    machine.vmms.boot("db", "16MiB")


def crash(machine):
    """Its agent and its VMMs, but not its kernel."""
    machine.host.kill(), machine.host.kill_keepers(), machine.vmms.end_all()
    wait_until(lambda: not machine.vmms.needed(), "the VMM to go")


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


@pytest.mark.parametrize("afresh", [False, is_open(True)])
def test_a_source_whose_destination_was_called_dead_boots_it_afresh(rig, afresh):
    plane, a, b, c, *_ = drain_into(rig, "postcopy")
    crash(a), crash(b)
    fail_over(plane)
    plane.ask("uncordon", "b", "--dead")
    plane.ask("uncordon", "c")
    if afresh:
        boot_afresh(a, c)
    a.host.start()
    time.sleep(4)
    assert drain(plane) == 13


@pytest.mark.parametrize("at", [None, is_open("a"), is_open("b")])
def test_the_agents_are_back_before_it_is_booted_afresh(rig, at):
    plane, a, b, *_ = drain_into(rig, "postcopy")
    b.host.kill(), crash(a), crash(b)
    a.host.start(), b.host.start()
    time.sleep(6)
    if at:
        boot_afresh(*((a, b) if at == "a" else (b, a)))
    time.sleep(3)
    assert drain(plane) == 13
