"""A destination counts the room that a thin VM will take, keeps it, and waits if it runs out."""

import contextlib
import os
import random
import re
import time
from pathlib import Path

import pytest
from fake_vmm import RESUME, FakeVmm, memfd
from rig import shortage, wait_until
from rig.units import MiB
from support import AWAITS_VMMS, ENDLESS, own_tmpfs
from support.relay import Relay
from support.service.shortage import unsanitized
from support.wire import BLOCK, CHUNK, LANES_PER_CHANNEL, Chunk

SIZE = 32 * MiB
SCATTERED = [(offset, BLOCK) for offset in range(0, SIZE, 4 * CHUNK)]


def vmm_with(extents, name="fake", file=None):
    """It has the first SIZE bytes of its file, and waits for a VM if `extents` is None."""
    file = file or memfd(b"")
    file.truncate(max(SIZE, os.fstat(file.fileno()).st_size))
    for offset, size in extents or []:
        os.pwrite(file.fileno(), random.Random(offset).randbytes(size), offset)
    return FakeVmm(bytes(SIZE), name, incoming=extents is None, file=file)


def waiting_in(folder, name="fake"):
    return vmm_with(None, name, open(folder / name, "w+b", buffering=0))


def beside_a_full_neighbour(file):
    os.pwrite(file.fileno(), b"\1" * SIZE, SIZE)
    return file


def allocated(vmm):
    return os.fstat(vmm.memory.fileno()).st_blocks * 512


@contextlib.contextmanager
def held_in_postcopy(a, b, name="fake"):
    """The VM runs at `b`, and none of its memory has come."""
    with contextlib.closing(Relay(a, b)) as relay:
        relay.hold(lambda frame: isinstance(frame, Chunk))
        a.migrate(name, relay, precopy_passes=0)
        relay.wait_for_held(Chunk)
        b.wait(name, lambda migration: migration.phase == "postcopy")
        yield relay


def test_a_thin_vm_takes_only_its_own_room_in_a_shared_file(rig, a, b):
    folder = own_tmpfs(rig, SIZE + MiB)
    there = beside_a_full_neighbour(open(folder / "memory", "w+b", buffering=0))
    leaving = vmm_with(SCATTERED, file=beside_a_full_neighbour(memfd(b"")))
    arriving = vmm_with(None, file=there)
    assert leaving.attach(a) and arriving.attach(b)
    assert a.wait(a.migrate("fake", b, precopy_passes=0).id).outcome == "completed"
    assert arriving.read() == leaving.read()
    assert allocated(arriving) == allocated(leaving)


@unsanitized
def test_zeros_that_cannot_be_punched_fill_no_hole(rig, a, b):
    leaving, arriving = vmm_with(SCATTERED), waiting_in(own_tmpfs(rig, MiB))
    assert leaving.attach(a) and arriving.attach(b)
    with contextlib.closing(Relay(a, b)) as relay:
        a.migrate("fake", relay, precopy_passes=ENDLESS * 1000)
        wait_until(lambda: arriving.read() == leaving.read(), "the first pass")
        before = allocated(arriving)
        relay.hold(lambda frame: True)
        leaving.mapping[:] = bytes(SIZE)
        with shortage.descriptors(b.process):
            relay.release()
            wait_until(
                lambda: arriving.read() == bytes(SIZE) or a.status("fake").outcome, "the zeros"
            )
        assert allocated(arriving) <= before
        a.switch_over("fake")
        assert a.wait("fake").outcome == "completed"
    assert arriving.read() == bytes(SIZE)


@pytest.mark.parametrize("first_back", ["first", "second"])
def test_a_restarted_destination_keeps_the_room_that_it_has_promised(rig, a, first_back):
    b = rig.host("b", AWAITS_VMMS)
    folder = own_tmpfs(rig, 3 * MiB)
    leaving, arriving = vmm_with([(0, 2 * MiB)], "first"), waiting_in(folder, "first")
    rival, rivals_vmm = vmm_with([(0, 2 * MiB)], "second"), waiting_in(folder, "second")
    assert leaving.attach(a) and rival.attach(a) and arriving.attach(b)
    with held_in_postcopy(a, b, "first") as relay:
        b.kill()
        b.start()
        if first_back == "first":
            assert arriving.attach(b)
        assert rivals_vmm.attach(b)
        a.migrate("second", b, precopy_passes=0)
        if first_back == "second":
            wait_until(lambda: rivals_vmm.ledger, "the second move to begin")
            time.sleep(0.2)  # It must not be admitted meanwhile.
            assert arriving.attach(b)
        refused = a.wait("second")
        assert refused.outcome == "failed" and "no room for 2.00 MiB" in refused.reason
        relay.release()
        assert a.wait("first").outcome == "completed"
    assert arriving.read() == leaving.read()


@pytest.mark.parametrize("restarts", [False, True])
def test_scattered_blocks_take_no_huge_pages(rig, a, b, restarts):
    leaving = vmm_with([(offset, BLOCK) for offset in range(0, SIZE, 2 * MiB)])
    arriving = waiting_in(own_tmpfs(rig, f"{2 * SIZE},huge=always"))
    assert leaving.attach(a) and arriving.attach(b)
    with held_in_postcopy(a, b) as relay:
        if restarts:
            b.kill()
            b.start()
            assert arriving.attach(b)
        relay.release()
        assert a.wait("fake").outcome == "completed"
    assert allocated(arriving) == allocated(leaving)
    assert arriving.read() == leaving.read()


@pytest.mark.heavy
def test_blocks_that_are_scattered_during_the_move_take_no_huge_pages(rig, a, b):
    leaving, arriving = vmm_with([(0, 4 * MiB)]), waiting_in(own_tmpfs(rig, "64m,huge=always"))
    arriving.hangs_at = RESUME  # The agent then keeps its mappings.
    assert leaving.attach(a) and arriving.attach(b)
    move = a.migrate("fake", b, 1000 * ENDLESS).id
    a.wait(move, lambda now: now.passes > 0)
    for offset in range(4 * MiB, SIZE, 2 * MiB):
        leaving.mapping[offset] = 1
    a.switch_over(move)
    b.wait(move, lambda now: now.phase == "postcopy" and now.remaining_bytes == 0)
    assert arriving.read() == leaving.read()
    mappings = Path(f"/proc/{b.process.pid}/smaps").read_text()
    flags = re.findall(r"/fake(?: \(deleted\))?\n.*?VmFlags:(.*?)\n", mappings, re.S)
    assert flags
    assert allocated(arriving) <= 2 * allocated(leaving)
    # A host that has no huge page free passes that by chance. "nh" is MADV_NOHUGEPAGE.
    assert any("nh" in words.split() for words in flags)


def test_a_frame_waits_for_room_on_its_lane(rig, a, b):
    folder = own_tmpfs(rig, 4 * MiB)
    leaving, arriving = vmm_with([(0, 4 * MiB)]), waiting_in(folder)
    assert leaving.attach(a) and arriving.attach(b)
    with held_in_postcopy(a, b) as relay:
        (folder / "filler").write_bytes(bytes(4 * MiB))
        began, calls = time.monotonic(), len(relay.connections)
        relay.release()
        b.wait("fake", lambda migration: "no room" in migration.waiting_for)
        time.sleep(0.5)
        # A lane is dropped once a second at most, however slowly the test has run.
        most = 2 * LANES_PER_CHANNEL * (time.monotonic() - began)
        assert len(relay.connections) - calls <= most
        (folder / "filler").unlink()
        assert a.wait("fake").outcome == "completed"
    assert arriving.read() == leaving.read()
