"""What test_qemu_fence_stops.py shares with other tests."""

import subprocess
import uuid

import pytest
from libvirt import LoadedDomain
from rig import RigError
from support.counting import Counting


@pytest.fixture
def directory(rig, monkeypatch):
    (folder := rig.directory / "fence").mkdir()
    monkeypatch.setenv("PAGEFERRY_FENCE", str(folder))
    return folder


def stopped(rig, host, qemu, *options):
    (vm := Counting(rig, host, qemu, *options)).await_counting()
    vm.monitor.execute("stop")
    return vm


def assert_is_stale(vm):
    with pytest.raises(RigError, match="this copy is stale"):
        vm.monitor.execute("cont")
    assert vm.status() != "running"


def domain_with_a_directory(rig, cloud):
    """Returns it, and a copy of its disk. That stands for storage on which QEMU locks nothing."""
    (folder := cloud.storage / "fence").mkdir()
    folder.chmod(0o777)
    domain = LoadedDomain(cloud, memory="small")
    text = domain.template.read_text().replace("</name>", f"</name><uuid>{uuid.uuid4()}</uuid>")
    variable = f"<qemu:env name='PAGEFERRY_FENCE' value='{folder}'/></qemu:commandline>"
    domain.template = rig.directory / "domain.xml"
    domain.template.write_text(text.replace("</qemu:commandline>", variable))
    subprocess.run(["cp", "-a", domain.disk, twin := domain.disk.with_name("twin")], check=True)
    return domain, twin
