"""What test_boot_guard.py shares with other tests."""


from rig import wait_until


def await_no_notice(host):
    wait_until(lambda: not list(host.directory.glob("*.moves/*")), "the notice to go")
