"""QEMU names an image on a long chain by the options of that chain, and cuts the name off."""

import contextlib

import pytest
from rig import RigError, wait_until
from support.counting import Counting
from support.fenced import drop_reservations
from support.images import long_chain
from support.relay import Relay
from support.wire import Stage

pytestmark = pytest.mark.heavy


def test_a_copy_on_a_long_chain_is_stale_after_a_boot_on_a_third_host(rig, a, b, qemu):
    options = *long_chain(rig), "-device", "virtio-blk-pci,drive=level24"
    leaving = Counting(rig, a, qemu, *options)
    (disk,) = leaving.monitor.execute("query-block")
    assert len(disk["inserted"]["image"]["filename"]) == 4095
    Counting(rig, b, qemu, *options, incoming=True)
    with contextlib.closing(Relay(a, b)) as relay:
        relay.let_hear(source=Stage.COPYING, destination=Stage.PAUSED)
        move = a.migrate("db1", relay, precopy_passes=1).id
        wait_until(lambda: relay.destination_stage == Stage.PAUSED, "the VM to be loaded")
        a.wait(move, lambda now: now.remaining_bytes == 0)
        drop_reservations()
        fresh = Counting(rig, rig.host("c"), qemu, *options)
        fresh.await_counting()
        fresh.process.signal(15)
        fresh.process.wait()
        a.cli("cancel", move)
        wait_until(
            lambda: "this copy is stale" in leaving.log.read_text()
            or leaving.status() == "running",
            "the source to try its guest",
        )
        with pytest.raises(RigError, match="this copy is stale"):
            leaving.monitor.execute("cont")
