"""A VM that stands still for its last memory is not kept waiting by another VM's faults."""

import pytest
from rig import wait_until
from rig.network import loopback_address
from support import QUERIES, REWRITER, spec

SCANNERS = dict(vcpus=16, record="4KiB", write_fraction=0, phase="after_switchover")


@pytest.mark.heavy
@pytest.mark.parametrize("faults", [True, False], ids=["storm", "control"])
@pytest.mark.parametrize("load_faults", [False, True], ids=["plain", "load_faults"])
def test_the_pause_of_a_managed_vm_does_not_wait_for_anothers_postcopy(rig, faults, load_faults):
    """The limit of 3 s for this pause is on virtual time, in lab/sim/limits_test.cc."""
    a = rig.host("a", {"link.rate": "500Mbit"})
    address = loopback_address()
    b = rig.host(address)
    link = rig.link(b, gbit=0.5, listen=address)
    idlers = {**SCANNERS, "range": [0, 1 / 256], "ops_per_s": 10}
    other = rig.vm(spec("512MiB", "2MiB", [SCANNERS if faults else idlers]))
    other.boot(a)
    faulting = other.expect(b)
    # For the load to fault, the page that it reads must have changed since it was sent.
    load = [{**QUERIES, "ops_per_s": 100}] + [REWRITER] * load_faults
    flags = ("--ticket", "7", "--load-touches", str(int(load_faults)))
    vm = rig.vm(spec("16MiB", "2MiB", load), flags=flags)
    leaving, arriving = vm.boot(a), vm.expect(b)

    # The hold only makes sure that the pause falls into the other VM's postcopy.
    leaving.hold("pause")
    arriving.ask("steer", flags=0)
    leaving.ask("steer", request=1, destination=address, max_downtime_ms=300)
    leaving.wait("held")
    a.migrate(other.name, link, precopy_passes=0)
    faulting.wait("resumed")
    leaving.release()

    def verdict():
        return [e for e in leaving.events("progress") if e["phase"] not in ("copying",)][-1:]

    paused = leaving.wait("paused")
    (event,) = wait_until(lambda: [e for e in verdict() if e["at_ns"] > paused["at_ns"]], "news")
    assert event["phase"] == "offered", event
    # A pause that waited for the storm would have ended only with the storm's last pages.
    assert b.status(other.name).remaining_bytes > vm.memory
