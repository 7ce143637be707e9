"""A managed VM whose source VMM has died before the offer waits for its manager's claim."""

import signal

import pytest
from rig import wait_until
from rig.network import loopback_address
from support import is_stopped, spec

WANT_VM = 1


@pytest.mark.heavy
def test_a_move_that_waits_for_a_claim_is_not_said_to_finish_by_itself(rig, a):
    address = loopback_address()
    b = rig.host(address, {"link.listen": address})
    vm = rig.vm(spec("16MiB", "4KiB"), flags=["--ticket", "7"])
    leaving, arriving = vm.boot(a), vm.expect(b)
    leaving.ask("steer", request=1, destination=b.name, max_downtime_ms=0)
    move = wait_until(a.migrations, "the move to begin")[0].id
    a.wait(move, lambda now: now.passes > 2)

    arriving.process.signal(signal.SIGSTOP)  # It cannot load, so there is no offer.
    wait_until(lambda: is_stopped(arriving.process), "the VMM to stop")
    leaving.ask("steer", request=1, destination=b.name, max_downtime_ms=60_000)
    a.wait(move, lambda now: "to load the VM" in now.waiting_for)
    leaving.process.kill()
    a.wait(move, lambda _: vm.name not in a.vms())
    arriving.process.signal(signal.SIGCONT)
    a.wait(move, lambda now: "manager" in now.waiting_for)
    refusal = a.cli("abandon", move, "--yes").stderr
    at_destination = b.cli("abandon", move, "--yes").stderr

    def claim():
        arriving.ask("steer", flags=WANT_VM)
        return b.status(move).outcome

    assert wait_until(claim, "the VM to arrive", every=0.05) == "completed"
    assert "finish by itself" not in refusal
    assert "manager" in refusal and "manager" in at_destination
