"""A planner's two ports serve the same hosts, under the same names, and for that planner alone."""

import socket
import subprocess

import pytest
from fleet.control_plane import ControlPlane
from fleet.machine import FLEETLOCK_PORT, Machine
from fleet.places import Loopback
from rig import wait_until
from rig.network import Namespace
from support.fleets import CELL, await_grant

pytestmark = pytest.mark.heavy


def test_by_default_both_of_a_planners_ports_hear_both_families(rig):
    (network := Namespace(rig)).ip("link set lo up")

    class Apart(Loopback):
        wrapper = network.wrapper

    plane = ControlPlane(rig, [CELL], 1, etcd_folder=rig.truths, place=Apart)
    planner = plane.planners[CELL][0]
    for each in plane.planners[CELL]:
        each.kill()
    lines = planner.config_file.read_text().splitlines()
    planner.config_file.write_text("\n".join(it for it in lines if not it.startswith("listen")))
    planner.start()

    def hears(address, port):
        command = [*network.wrapper, "bash", "-c", f": </dev/tcp/{address}/{port}"]
        return subprocess.run(command, capture_output=True).returncode == 0

    for port in (7430, FLEETLOCK_PORT):
        wait_until(lambda: hears("127.0.0.1", port), "the planner", every=0.1)
        assert hears("::1", port)


def test_both_ports_go_by_a_certificates_first_dns_name_and_are_not_shared(rig):
    plane = ControlPlane(rig, [CELL], 1, etcd_folder=rig.truths)
    command = "openssl req -x509 -config /dev/null -nodes -days 30 -subj /CN=a".split()
    command += "-newkey ec -pkeyopt ec_paramgen_curve:P-256 -keyout a.key -out a.crt".split()
    command += ["-CA", "ca.crt", "-CAkey", "ca.key", "-addext"]
    command += ["subjectAltName=email:ops@example.org,URI:urn:host:a,DNS:a"]
    subprocess.run(command, cwd=plane.authority.folder, check=True, capture_output=True)
    a = Machine(rig, "a", CELL, "rack", plane.addresses(CELL), "64MiB")
    plane.await_hosts(1)
    assert list(plane.hosts()) == ["a"]
    await_grant(a)

    # Nor can a second planner on that address take a share of the requests.
    with socket.socket() as rival, pytest.raises(OSError, match="in use"):
        rival.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
        rival.bind((plane.active_planner(CELL).address, FLEETLOCK_PORT))
