"""`uncordon` ends a drain's watch, though a turn or a grant keeps the host's state as it was."""

import signal

import pytest
from rig import wait_until
from rig.process import Process
from support.fleets import ROLLOUT, await_grant, patch, start_fleet

pytestmark = [pytest.mark.heavy, pytest.mark.usefixtures("grpc_over_tls")]


def watched_and_uncordoned(rig, plane):
    log = rig.directory / "drain.log"
    drain = rig.adopt(Process(plane.cli_command("drain", "a"), log))
    wait_until(lambda: "a is" in log.read_text(), "the drain to be watched", every=0.1)
    plane.ask("uncordon", "a")
    return drain


def test_it_does_not_succeed_when_a_rollout_empties_the_host(rig):
    """Nothing would have told it of a loss."""
    plane, a, b, c = start_fleet(rig, dict(a=["db"], b=[], c=["web"]))
    plane.ask("cordon", "c")
    a.host.set_max_rate(0.001)
    plane.ask(*ROLLOUT, "--detach", "--max-out-per-cell", 1)
    patch(b)
    wait_until(a.host.migrations, "its turn")
    drain = watched_and_uncordoned(rig, plane)
    a.host.set_max_rate(0)
    assert drain.wait() == 13


def test_it_does_not_wait_for_a_host_that_is_rebooting(rig):
    plane, a, *_ = start_fleet(rig, dict(a=[], b=[], c=[]))
    await_grant(a)
    a.host.kill()
    wait_until(lambda: plane.hosts()["a"]["silent"], "a to be off", every=0.2)
    assert watched_and_uncordoned(rig, plane).wait() == 13


def test_it_does_not_take_a_later_drain_for_its_own(rig):
    plane, a = start_fleet(rig, dict(a=["db"]))
    log = rig.directory / "drain.log"
    drain = rig.adopt(Process(plane.cli_command("drain", "a"), log))
    wait_until(lambda: "a is" in log.read_text(), "the drain to be watched", every=0.1)
    drain.signal(signal.SIGSTOP)
    plane.ask("uncordon", "a")
    a.vmms.end_all()
    plane.ask("drain", "a")
    drain.signal(signal.SIGCONT)
    assert drain.wait() == 13
