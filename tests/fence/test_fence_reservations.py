"""A source that lives keeps every boot off, however long its pause lasts."""

import pytest
from qemu.versions import QEMU
from rig import RigError
from support.counting import Counting
from support.fenced import end, loaded, refusal_of_a_boot

pytestmark = pytest.mark.heavy


@pytest.fixture
def options(rig):
    (image := rig.directory / "disk").write_bytes(bytes(1 << 20))
    return "-drive", f"file={image},format=raw,if=virtio,file.locking=off"


def test_the_vm_outlives_a_boot_in_a_long_blackout(rig, a, b, options):
    with loaded(rig, a, b, QEMU, options) as (_, arriving, move, relay):
        assert "Let its move end" in refusal_of_a_boot(rig, rig.host("c"), QEMU, *options)
        relay.release()
        assert b.wait(move).outcome == "completed"
    arriving.await_counting()


def test_a_boot_gets_in_once_the_source_has_died(rig, a, b, options):
    with loaded(rig, a, b, QEMU, options) as (leaving, *_):
        end(leaving)
        Counting(rig, rig.host("c"), QEMU, *options).await_counting()


def test_a_boot_gets_in_beside_a_stopped_guest_whose_move_has_ended(rig, a, b, options):
    with loaded(rig, a, b, QEMU, options, is_stopped=True) as (leaving, _, move, _):
        a.cli("cancel", move)
        assert a.wait(move).outcome == "cancelled"
    Counting(rig, rig.host("c"), QEMU, *options).await_counting()
    with pytest.raises(RigError, match="would run twice"):
        leaving.monitor.execute("cont")
