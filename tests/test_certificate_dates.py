"""A certificate that is out of date lets its own move end, and is good for nothing else."""

import pytest
import wire
from known import known_issue, the_known_issue
from rig import wait_until
from shims import preloading
from staging import SMALL, SMALL_STORM
from support import TAKEN, assert_moved, reload
from wire import Lane, Reject, Stage, Status

EXPIRED, NOT_YET_VALID = 20_000, -30  # Days. The first outlasts the CA too.


def host_with_a_clock(rig, name):
    host = rig.host(name, start=False)
    step = host.directory / "step"
    host.step_clock, host.mend_clock = lambda days: step.symlink_to(str(days)), step.unlink
    host.agent_wrapper = preloading(rig, "stepped_clock.c", CLOCK_STEP=step)
    return host


@pytest.mark.parametrize("where, days", [("a", EXPIRED), ("b", EXPIRED), ("ab", NOT_YET_VALID)])
def test_a_cut_postcopy_ends_though_its_certificates_are_out_of_date(rig, where, days):
    a, b = hosts = [host_with_a_clock(rig, name) for name in "ab"]
    a.start(), b.start()
    vm, link = rig.vm(SMALL_STORM), rig.link(b)
    leaving, arriving = vm.boot(a), vm.expect(b)
    arriving.hold("resume")
    a.migrate(vm.name, link, precopy_passes=0, max_rate_gbit=0.001)
    arriving.wait("held")
    for host in hosts:
        if host.name in where:
            host.step_clock(days)
    link.fault("reset")
    a.wait(vm.name, lambda now: now.reconnects > 0)
    arriving.release()
    arriving.wait("resumed")
    a.set_max_rate(0, vm.name)
    assert_moved(vm, a, b, leaving, arriving)

    other = rig.vm(SMALL)
    other.boot(a), other.expect(b)
    a.migrate(other.name, b)
    refused = a.wait(other.name)
    assert refused.outcome == "failed" and "clocks" in refused.reason


def test_a_certificate_that_is_out_of_date_is_good_only_for_its_own_move(rig):
    b, certificate = host_with_a_clock(rig, "b"), rig.certificate("c")
    folder, vm, namesake = certificate["tls.ca"].parent, rig.vm(SMALL), dict(certificate)
    for key in ("tls.certificate", "tls.key"):
        namesake[key] = namesake[key].rename(rig.directory / key)
    rig.certificate("c")

    def revoke(name):
        assert b.cli("certs", "revoke", name, "--dir", folder).returncode == 0

    rig.certificate("e"), revoke("e")
    b.config["tls.crl"] = folder / "ca.crl"
    b.start()
    vm.expect(b)
    hello = wire.hello_for(vm, id=7)
    Lane.dial(b, certificate, hello).expect(Status, stage=Stage.COPYING)
    b.step_clock(EXPIRED)

    Lane.dial(b, certificate, hello).expect(Status, stage=Stage.COPYING)
    calls = [hello._replace(purpose=n, may_begin=False) for n in range(1, 6)]
    for other in (hello._replace(id=8), *calls):
        refusal = Lane.dial(b, certificate, other).receive()
        assert isinstance(refusal, Reject) and b"out of date" in refusal.reason
    assert Lane.dial(b, namesake, hello).receive() is None
    assert len(b.migrations()) == 1

    b.mend_clock(), revoke("c")
    assert reload(b)["event"] == TAKEN
    b.step_clock(EXPIRED)
    assert Lane.dial(b, certificate, hello).receive() is None


@known_issue("an agent whose certificate is out of date does not start, and would know no peer")
def test_a_postcopy_ends_though_its_agent_restarts_with_a_certificate_that_is_out_of_date(rig, b):
    (a := host_with_a_clock(rig, "a")).start()
    vm = rig.vm(SMALL)
    leaving, arriving = vm.boot(a), vm.expect(b)
    a.migrate(vm.name, b, precopy_passes=0, max_rate_gbit=0.001)
    arriving.wait("resumed")
    a.step_clock(EXPIRED)
    a.kill()
    a.spawn()
    wait_until(lambda: not a.process.alive or a.log.read_text().count('"ready"') > 1, "the agent")
    if not (has_started := a.process.alive):
        a.mend_clock()
        a.start()
    wait_until(lambda: a.vms() or not leaving.process.alive, "the VMM to attach")
    with the_known_issue():
        assert has_started


@pytest.mark.heavy
@known_issue("the peer has never seen that certificate in date")
def test_a_lane_connects_again_after_a_renewal_and_a_step_of_the_clock(rig, a):
    (b := host_with_a_clock(rig, "b")).start()
    vm, link = rig.vm(SMALL), rig.link(b)
    _, arriving = vm.boot(a), vm.expect(b)
    arriving.hold("resume")
    a.migrate(vm.name, link, precopy_passes=0, max_rate_gbit=0.001)
    arriving.wait("held")
    b.step_clock(NOT_YET_VALID)
    a.config["tls.certificate"].unlink(), a.config["tls.key"].unlink()
    rig.certificate("a")
    assert reload(a)["event"] == TAKEN
    link.fault("reset")

    def is_refused():
        return "not yet valid" in b.log.read_text()

    wait_until(lambda: is_refused() or a.status(vm.name).reconnects > 0, "a lane to call")
    with the_known_issue():
        assert not is_refused()
