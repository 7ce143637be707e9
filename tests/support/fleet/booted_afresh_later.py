"""What test_booted_afresh_later.py shares with other tests."""


from rig import wait_until


def crash(machine):
    """Its agent and its VMMs, but not its kernel."""
    machine.host.kill(), machine.host.kill_keepers(), machine.vmms.end_all()
    wait_until(lambda: not machine.vmms.needed(), "the VMM to go")
