"""What test_fence_waits.py shares with other tests."""


from rig import wait_until


def await_hang(switch):
    wait_until(switch.with_suffix(".met").exists, "a VMM to wait for its storage")
