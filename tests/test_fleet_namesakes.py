"""A drain knows its VM's move by the destination's word, though no planner has heard its id."""

import shutil

import pytest
from fleets import fail_over, start_fleet
from rig import wait_until
from test_booted_afresh_later import crash

pytestmark = [pytest.mark.heavy, pytest.mark.usefixtures("grpc_over_tls")]


@pytest.mark.parametrize("is_a_namesake", [False, True])
def test_only_the_vms_own_arrival_lets_a_drain_succeed(rig, is_a_namesake):
    plane, a, b, *others = start_fleet(rig, dict(a=["db"], b=[], c=[], d=[], e=[]))
    for other in others:
        plane.ask("cordon", other.name)
    a.host.set_max_rate(0.001)
    plane.ask("drain", "a", "--detach")
    wait_until(a.host.migrations, "the drain's move")
    planners = a.host.config["fleet.planners"]

    def cut_the_source_off():
        a.host.cancel("db")
        a.host.wait("db")
        a.host.kill()
        a.host.config["fleet.planners"] = [a.place.address]
        a.host.start()
        if is_a_namesake:
            a.vmms.end_all()
            wait_until(lambda: not a.vmms.needed() and not a.host.vms(), "its VMM to go")
            a.vmms.boot("db", "16MiB")

    fail_over(plane, cut_the_source_off)
    wait_until(a.host.vms, "the VMM to attach")
    move = "migrate", "db", *b.host.endpoint.cli_flags()
    wait_until(lambda: a.host.cli(*move).returncode == 0, "the move by hand", every=0.5)
    crash(a)
    shutil.rmtree(a.host.config["state_dir"])
    shutil.rmtree(f"{a.host.config['local.vmm_socket']}.shown", ignore_errors=True)
    a.host.config["fleet.planners"] = planners
    a.host.start()
    said = plane.cli("drain", "a")
    assert said.returncode == (13 if is_a_namesake else 0), said.stdout
