"""What test_qemu.py shares with other tests."""


import pytest
from qemu import Guest
from qemu.guest import NoHugePages

SMALL = [("192MiB", "4KiB")]


def define(site, memory, **options):
    try:
        return Guest(site, memory, **{"load_mib": 16, **options})
    except NoHugePages as error:
        pytest.skip(str(error))
