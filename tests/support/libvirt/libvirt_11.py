"""What test_libvirt_11.py shares with other tests."""


import pytest
from libvirt import Cloud
from qemu import versions


@pytest.fixture
def cloud(rig):
    try:
        return Cloud(rig, packages=versions.newer_libvirt(rig.programs))
    except versions.NoSuchQemu as error:
        pytest.skip(str(error))
