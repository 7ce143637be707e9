"""What test_outdated_words.py shares with other tests."""


from rig import wait_until
from support.fleets import happens


def await_vmm(host):
    wait_until(lambda: [vm for vm in host.vms().values() if vm.state == "running"], "the VMM")


def leave_paused(move):
    move.reach("loaded").cut_off()
    move.leaving.ask("on", point="resume", action="fail")
    move.a.cancel(move.id)
    wait_until(lambda: move.a.status(move.id).still_paused, "the agent to give up")
    await_vmm(move.a)
    move.leaving.ask("on", point="resume", action="none")


def assert_is_said_to_run(move):
    move.leaving.wait("resumed")
    assert happens(lambda: not move.a.status(move.id).still_paused, 5), "it is STILL PAUSED"
