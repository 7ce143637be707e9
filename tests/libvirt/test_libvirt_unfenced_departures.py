"""A host takes no silence for a denial, if a domain that has left it has a disk and no fence."""

import uuid

import pytest
from libvirt import Cloud, Move, VirshError
from libvirt.domain import EMULATOR
from rig import wait_until
from rig.process import Process
from rig.units import MiB

pytestmark = pytest.mark.heavy

XML = """<domain type='qemu'><name>db1</name><uuid>{uuid}</uuid><memory unit='MiB'>64</memory>
<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>
<os><type machine='pc-q35-7.2'>hvm</type></os><devices><emulator>{emulator}</emulator>
{disk}<driver name='qemu' type='raw'/><target dev='vda' bus='virtio'/></disk></devices></domain>"""


class Departed:
    """A domain has moved from alpha to beta. Like iSCSI, a disk on the "network" keeps no mark."""

    def __init__(self, rig, storage):
        self.cloud, self.name, self._uuid = Cloud(rig), "db1", uuid.uuid4()
        self.alpha, self.beta = self.cloud.hosts("alpha", "beta")
        (image := self.cloud.storage / "disk").write_bytes(bytes(MiB))
        image.chmod(0o666)
        self._disk = self._serve(image) if storage == "network" else self._file(image)
        self.alpha.keep_log("db1"), self.beta.keep_log("db1")
        self.start_on_alpha()
        wait_until(self.alpha.agent.vms, "the domain to attach")
        (move := Move(self, self.alpha, self.beta)).succeed()
        move.by_pageferry()

    def _file(self, image):
        label = "<seclabel model='dac' relabel='no'/>"
        return f"<disk type='file'><source file='{image}'>{label}</source>"

    def _serve(self, image):
        rig, socket = self.cloud.rig, self.cloud.storage / "disk.sock"
        server = ["qemu-nbd", "-f", "raw", "--shared", 8, "--persistent", "-k", socket, image]
        rig.adopt(Process(server, rig.directory / "storage.log"))
        wait_until(socket.exists, "the storage")
        socket.chmod(0o666)
        host = f"<host transport='unix' socket='{socket}'/>"
        return f"<disk type='network'><source protocol='nbd'>{host}</source>"

    def start_on_alpha(self, as_namesake=False):
        identity = uuid.uuid4() if as_namesake else self._uuid
        text = XML.format(uuid=identity, emulator=EMULATOR, disk=self._disk)
        (xml := self.cloud.storage / "db1.xml").write_text(text)
        self.alpha.virsh("create", xml)

    def assert_is_refused(self, why):
        with pytest.raises(VirshError, match=why):
            self.start_on_alpha()


def test_it_is_not_started_while_an_agent_is_down(rig):
    vm = Departed(rig, "network")
    vm.beta.agent.kill()
    vm.assert_is_refused("was sent to beta, which has not ruled that out")
    vm.alpha.agent.kill()
    vm.assert_is_refused("no agent is here to ask")
    vm.start_on_alpha(as_namesake=True)
    vm.alpha.virsh("destroy", "db1")

    # The refusals do not stand once beta can answer.
    vm.beta.virsh("destroy", "db1")
    vm.alpha.agent.start(), vm.beta.agent.start()
    vm.start_on_alpha()


@pytest.mark.parametrize("storage", ["file", "network"])
def test_only_a_failover_without_a_fence_needs_an_operators_word(rig, storage):
    vm = Departed(rig, storage)
    vm.beta.agent.kill(), vm.beta.virsh("destroy", "db1")
    if storage == "network":
        vm.assert_is_refused("abandon db1 --not-running-elsewhere")
        assert vm.alpha.agent.cli("abandon", "db1", "--not-running-elsewhere").returncode == 0
    vm.start_on_alpha()


def test_a_return_by_qemus_own_migration_counts(rig):
    vm = Departed(rig, "network")
    vm.beta.agent.kill()
    vm.alpha.allow_cleartext_fallback(), vm.beta.allow_cleartext_fallback()
    wait_until(lambda: not vm.alpha.agent.vms(), "the source's QEMU to go")
    (move := Move(vm, vm.beta, vm.alpha)).succeed()
    assert move.why_native()
    wait_until(vm.alpha.agent.vms, "the domain to attach")
    vm.alpha.virsh("destroy", "db1")
    vm.start_on_alpha()
