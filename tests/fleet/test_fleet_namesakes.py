"""A drain knows its VM's move by the destination's word, though no planner has heard its id."""

import shutil

import pytest
from rig import wait_until
from support.fleet.booted_afresh_later import crash
from support.fleets import happens, start_fleet
from support.released import install

pytestmark = [pytest.mark.heavy, pytest.mark.usefixtures("grpc_over_tls")]


@pytest.mark.parametrize(
    "is_a_namesake, age",
    [(False, "today"), (True, "today"), (True, "released")],
)
def test_only_the_vms_own_arrival_lets_a_drain_succeed(rig, request, is_a_namesake, age):
    plane, a, b, *others = start_fleet(rig, dict(a=["db"], b=[], c=[], d=[], e=[]))
    if age == "released":
        install(a.host, request.getfixturevalue("programs")[age])
        a.restart_agent()
        wait_until(a.host.vms, "the VMM to attach")
    for other in (b, *others):
        plane.ask("cordon", other.name)
    plane.ask("drain", "a", "--detach")

    def is_claimed_but_never_begun():
        """The planner has to find room before it misses the source."""
        plane.ask("cordon", "b")
        a.host.resume()
        plane.await_hosts(5)
        a.host.pause()
        plane.ask("uncordon", "b")
        wait_until(lambda: plane.hosts()["a"]["silent"], "the planner to miss it", every=0.2)
        return not happens(
            lambda: not any(it["to"] for it in plane.hosts()["a"]["departures"]), 0.5
        )

    wait_until(is_claimed_but_never_begun, "a claim")
    a.host.kill()
    planners, a.host.config["fleet.planners"] = a.host.config["fleet.planners"], [a.place.address]
    a.host.start()
    if is_a_namesake:
        a.vmms.end_all()
        wait_until(lambda: not a.vmms.needed() and not a.host.vms(), "its VMM to go")
        a.vmms.boot("db", "16MiB")
    wait_until(a.host.vms, "the VMM to attach")
    move = "migrate", "db", *b.host.endpoint.cli_flags()
    wait_until(lambda: a.host.cli(*move).returncode == 0, "the move by hand", every=0.5)
    crash(a)
    shutil.rmtree(a.host.config["state_dir"])
    shutil.rmtree(f"{a.host.config['local.vmm_socket']}.shown", ignore_errors=True)
    a.host.config["fleet.planners"] = planners
    a.host.start()
    said = plane.cli("drain", "a")
    assert said.returncode == (13 if is_a_namesake else 0), said.stdout + said.stderr
