"""What test_library_contract.py shares with other tests."""


from support import shims


def host_that_holds(rig, name, variable):
    """Returns it, and the file for that variable of hold_a_thread.c."""
    host, hold = rig.host(name, start=False), rig.directory / "hold"
    host.agent_wrapper = shims.preloading(rig, "hold_a_thread.c", **{variable: hold})
    host.start()
    return host, hold
