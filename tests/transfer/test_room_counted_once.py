"""A destination counts its room once, and so does a source what its VM has allocated."""

import pytest
from fake_vmm import FakeVmm, memfd
from rig.units import MiB
from support import ENDLESS, own_tmpfs
from support.shims import preloading
from support.wire import Chunk

SIZE = 8 * MiB


def in_two_regions(vmm):
    half = vmm.size // 2
    vmm.regions = [(vmm.address + offset, half, offset) for offset in (0, half)]
    vmm.files *= 2
    return vmm


def pair(a, b, name, folder):
    (file := open(folder / name, "w+b", buffering=0)).truncate(SIZE)
    leaving = in_two_regions(FakeVmm(b"x" * SIZE, name))
    arriving = in_two_regions(FakeVmm(bytes(SIZE), name, incoming=True, file=file))
    assert leaving.attach(a) and arriving.attach(b)
    return leaving, arriving


def assert_is_refused(a, b, name):
    a.migrate(name, b, precopy_passes=0)
    ended = a.wait(name, lambda now: now.outcome or now.transferred_bytes)
    assert ended.outcome == "failed" and not ended.transferred_bytes
    assert "no room for 8.00 MiB" in ended.reason


@pytest.mark.parametrize("room", [SIZE * 3 // 4, SIZE])
def test_the_regions_of_a_vm_share_the_room_of_their_tmpfs(rig, a, b, room):
    leaving, arriving = pair(a, b, "db", own_tmpfs(rig, room))
    if room < SIZE:
        return assert_is_refused(a, b, "db")
    a.migrate("db", b)
    assert a.wait("db").outcome == "completed" and arriving.read() == leaving.read()


def test_and_so_do_vms_that_arrive_together(rig, a, b, relay):
    folder = own_tmpfs(rig, SIZE * 3 // 2)
    vmms = [pair(a, b, name, folder) for name in ("first", "second")]
    relay.hold(lambda frame: isinstance(frame, Chunk))
    a.migrate("first", relay, ENDLESS)
    a.wait("first", lambda now: now.phase == "precopy")
    assert_is_refused(a, b, "second")
    relay.release()
    a.switch_over("first")
    assert a.wait("first").outcome == "completed" and vmms[0][0].read() == vmms[0][1].read()


def test_pages_that_arrive_during_the_count_are_counted_once(rig, a, b, relay):
    folder, link = own_tmpfs(rig, 2 * SIZE), rig.directory / "fill"
    assert b.stop() == 0
    b.agent_wrapper = preloading(rig, "fill_at_statfs.c", FILL=link)
    b.start()
    vmms = [pair(a, b, name, folder) for name in ("first", "second")]
    relay.hold(lambda frame: isinstance(frame, Chunk))
    a.migrate("first", relay, ENDLESS)
    relay.wait_for_held(Chunk)
    link.symlink_to(folder / "first")
    a.migrate("second", b)
    ended = a.wait("second")
    assert ended.outcome == "completed", ended.reason
    assert vmms[1][0].read() == vmms[1][1].read()


def test_the_holes_of_regions_in_one_file_need_no_room(a, b):
    (file := memfd(b"x" * (SIZE // 2))).truncate(SIZE)
    assert (vmm := in_two_regions(FakeVmm(bytes(SIZE), file=file))).attach(a)
    assert a.vms()[vmm.name].unallocated_bytes == SIZE // 2
    assert a.dry_run(vmm.name, b).destination.pools[0].needed_bytes == SIZE // 2
