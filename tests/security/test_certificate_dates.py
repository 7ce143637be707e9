"""A certificate that is out of date lets its own move end, and is good for nothing else."""

import shutil
import time

import pytest
from rig import wait_until
from support import TAKEN, assert_moved, reload, wire
from support.shims import preloading
from support.staging import SMALL, SMALL_STORM, Staged
from support.wire import Lane, Reject, Stage, Status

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
        assert refusal.for_good == (other.id == 8), "only a new move is refused for good"
    assert Lane.dial(b, namesake, hello).receive() is None
    assert len(b.migrations()) == 1

    b.mend_clock(), revoke("c")
    assert reload(b)["event"] == TAKEN
    b.step_clock(EXPIRED)
    assert Lane.dial(b, certificate, hello).receive() is None


@pytest.mark.parametrize("restarts", "ab")
def test_a_postcopy_ends_though_an_agent_restarts_with_certificates_out_of_date(rig, restarts):
    a, b = hosts = [host_with_a_clock(rig, name) for name in "ab"]
    a.start(), b.start()
    with Staged(rig, a, b) as move:
        move.reach("postcopy")
        for host in hosts:
            host.step_clock(EXPIRED)
        (host := getattr(move, restarts)).kill()
        shutil.rmtree(host.config["state_dir"])
        host.start()
        move.assert_moves()
        wait_until(lambda: "no move can begin" in host.log.read_text(), "its complaint")


def test_an_agent_that_has_had_no_move_does_not_start_with_such_a_certificate(rig):
    (a := host_with_a_clock(rig, "a")).step_clock(EXPIRED)
    a.spawn()
    assert a.process.wait() == 2 and "expired" in a.log.read_text()


def test_a_vm_goes_back_if_its_destination_dies_in_a_cut_and_certificates_expire(rig, a):
    (b := host_with_a_clock(rig, "b")).start()
    with Staged(rig, a, b) as move:
        move.reach("given-up")
        b.step_clock(EXPIRED)
        move.cut_off()
        move.arriving.process.kill()
        wait_until(lambda: "migration ended" in b.log.read_text(), "the destination's ending")
        move.go_on()
        move.leaving.wait("resumed")
        assert a.wait(move.id).outcome == "failed"


def test_a_retry_waits_for_a_certificate_that_is_in_date(rig, b):
    (a := host_with_a_clock(rig, "a")).start()
    with Staged(rig, a, b) as move:
        move.reach("given-up")
        move.leaving.process.kill(), move.arriving.process.kill(), move.go_on()
        a.wait(move.id, lambda now: "retry" in now.waiting_for)
        a.step_clock(EXPIRED)
        move.vm.expect(b), a.retry(move.id)
        assert not a.wait(move.id, lambda now: now.outcome or "expired" in now.waiting_for).outcome
        a.mend_clock()
        assert a.wait(move.id).outcome == "completed"


@pytest.mark.parametrize("renews, steps", ["ab", "ba"])
@pytest.mark.parametrize("days", [EXPIRED, NOT_YET_VALID])
def test_a_lane_connects_again_after_a_renewal_and_a_step_of_the_clock(rig, renews, steps, days):
    hosts = {name: host_with_a_clock(rig, name) for name in "ab"}
    issued, (a, b) = int(time.time()), hosts.values()
    a.start(), b.start()
    vm, link = rig.vm(SMALL), rig.link(b)
    leaving, arriving = vm.boot(a), vm.expect(b)
    arriving.hold("resume")
    a.migrate(vm.name, link, precopy_passes=0, max_rate_gbit=0.001)
    arriving.wait("held")
    hosts[steps].step_clock(days)
    wait_until(lambda: time.time() > issued + 1.1, "a later date for the next certificate")
    for key in ("tls.certificate", "tls.key"):
        hosts[renews].config[key].unlink()
    rig.certificate(renews)
    assert reload(hosts[renews])["event"] == TAKEN
    link.fault("reset")
    a.wait(vm.name, lambda now: now.reconnects > 0)
    arriving.release()
    arriving.wait("resumed")
    a.set_max_rate(0, vm.name)
    assert_moved(vm, a, b, leaving, arriving)
