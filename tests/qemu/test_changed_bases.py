"""A read-only image is written, touched or taken away while the adapter has a hash of it."""

import contextlib
import mmap
import os
import shutil
import subprocess

import pytest
from qemu.versions import QEMU
from rig import procfs, wait_until
from rig.units import MiB
from support.counting import Counting
from support.images import drive, finish, holds_the_write, image, in_precopy
from support.known import known_issue, the_known_issue
from support.shims import preloading

pytestmark = pytest.mark.heavy


def is_reading(vm):
    tasks = f"/proc/{vm.process.pid}/task"
    for task in os.listdir(tasks):
        with contextlib.suppress(OSError), open(f"{tasks}/{task}/comm") as name:
            if name.read() == "pf-base\n":
                return True
    return False


def in_precopy_on_own_bases(rig, a, b):
    """Returns both QEMUs, and the destination's base."""
    (base := rig.directory / "base").write_bytes(b"\x5A" * (16 * MiB))
    own, top = shutil.copy(base, rig.directory / "own"), image(rig, "-b", base, "-Fraw")
    leaving = Counting(rig, a, QEMU, *drive(top))
    on_own = drive(f"{top},backing.driver=raw,backing.file.filename={own}")
    arriving = Counting(rig, b, QEMU, *on_own, incoming=True)
    in_precopy(a, b)
    return leaving, arriving, own


@pytest.mark.parametrize("writer", ["has closed it", "still maps it"])
def test_a_base_that_is_written_through_a_mapping_and_touched_is_refused(rig, a, b, writer):
    leaving, _, own = in_precopy_on_own_bases(rig, a, b)
    with open(own, "r+b") as file:
        mapping = mmap.mmap(file.fileno(), 0)
    mapping[100 << 10] = 1  # No sample has this byte.
    if writer == "has closed it":
        mapping.close()
    os.utime(own)
    a.switch_over("db1")
    assert finish(a, b) == "failed"
    leaving.await_counting()


@pytest.mark.parametrize("writer", ["has closed it", "keeps it open"])
def test_a_base_that_is_opened_for_a_touch_is_read_again_before_the_pause(rig, a, b, writer):
    """While it is open QEMU gets no lease on it, just as on a file that QEMU does not own."""
    switch = rig.directory / "slow"
    b.wrapper = preloading(rig, "hold_reading_of_bases.c", HOLD_WHILE=switch)
    _, arriving, own = in_precopy_on_own_bases(rig, a, b)
    wait_until(lambda: not is_reading(arriving), "the base to be read")
    switch.touch()
    with open(own, "a") as file:
        os.utime(own)
        if writer == "has closed it":
            file.close()
        wait_until(lambda: is_reading(arriving), "the base to be read again")
        switch.unlink()
        wait_until(lambda: not is_reading(arriving), "that reading to end")
        a.switch_over("db1")
        assert finish(a, b) == "completed" and holds_the_write(arriving)


@pytest.fixture(params=["on disk", "on tmpfs"])
def folder(rig, request):
    (folder := rig.directory / "bases").mkdir()
    if request.param == "on tmpfs":
        subprocess.run(["mount", "-ttmpfs", "none", folder], check=True)
        request.addfinalizer(lambda: subprocess.run(["umount", "--lazy", folder], check=True))
    return folder


@pytest.mark.parametrize("when", ["before the move", "in precopy"])
def test_a_store_into_a_page_of_a_base_that_was_dirty_already_is_seen(rig, a, b, folder, when):
    (base := folder / "base").write_bytes(b"\x5A" * (16 * MiB))
    own, top = shutil.copy(base, folder / "own"), image(rig, "-b", base, "-Fraw")
    with open(own, "r+b") as file:
        mapping = mmap.mmap(file.fileno(), 0)
    mapping[100 << 10] = 0x5A
    leaving = Counting(rig, a, QEMU, *drive(top))
    on_own = drive(f"{top},backing.driver=raw,backing.file.filename={own}")
    arriving = Counting(rig, b, QEMU, *on_own, incoming=True)
    if when == "in precopy":
        in_precopy(a, b)
    wait_until(lambda: not is_reading(arriving), "the base to be read")
    mapping[100 << 10] = 1
    if when == "in precopy":
        a.switch_over("db1")
    else:
        mapping.close()
        a.migrate("db1", b)
    assert a.wait("db1").outcome == "failed"
    leaving.await_counting()


def on_another_users_base(rig, a, b, folder):
    """Returns both QEMUs, which get no lease on their bases, and the destination's base."""
    (base := folder / "base").write_bytes(b"\x5A" * (16 * MiB))
    own, top = shutil.copy(base, folder / "own"), image(rig, "-b", base, "-Fraw")
    for host, file in (a, base), (b, own):
        os.chown(file, 12345, 12345)
        holding = preloading(rig, "hold_reading_of_bases.c", HOLD_WHILE=rig.directory / "slow")
        host.wrapper = ["setpriv", "--bounding-set=-lease", *holding]
    on_own = drive(f"{top},backing.driver=raw,backing.file.filename={own}")
    return Counting(rig, a, QEMU, *drive(top)), Counting(rig, b, QEMU, *on_own, incoming=True), own


@pytest.mark.parametrize("folder", ["on tmpfs"], indirect=True)
def test_another_users_base_is_not_read_again_in_the_pause(rig, a, b, folder):
    leaving, arriving, _ = on_another_users_base(rig, a, b, folder)
    in_precopy(a, b)
    wait_until(lambda: not is_reading(leaving) and not is_reading(arriving), "the bases to be read")
    (rig.directory / "slow").touch()
    a.switch_over("db1")
    assert finish(a, b) == "completed" and holds_the_write(arriving)


@known_issue("a store into another user's base on tmpfs is not seen while that stays mapped")
@pytest.mark.parametrize("folder", ["on tmpfs"], indirect=True)
def test_a_store_into_another_users_base_is_seen(rig, a, b, folder):
    _, arriving, own = on_another_users_base(rig, a, b, folder)
    with open(own, "r+b") as file:
        mapping = mmap.mmap(file.fileno(), 0)
    mapping[100 << 10] = 0x5A
    in_precopy(a, b)
    wait_until(lambda: not is_reading(arriving), "the base to be read")
    mapping[100 << 10] = 1
    a.switch_over("db1")
    outcome = finish(a, b)
    with the_known_issue():
        assert outcome == "failed"


def test_an_ejected_image_is_closed_before_all_of_it_has_been_read(rig, a):
    """The image is a qcow2 whose table gives each cluster the same data, so it takes hours."""
    file = image(rig, "-ocluster_size=2M")
    write = "qemu-io", "-c", "truncate 512G", "-c", "write 0 2M", file
    subprocess.run(write, check=True, capture_output=True)
    with open(file, "r+b") as tables:

        def entry_at(offset):
            return os.pread(tables.fileno(), 8, offset)

        second = int.from_bytes(entry_at(int.from_bytes(entry_at(40), "big"))[1:], "big")
        os.pwrite(tables.fileno(), entry_at(second) * (2 * MiB // 8), second)
    vm = Counting(rig, a, QEMU, "-drive", f"file={file},format=qcow2,media=cdrom,id=cd")
    wait_until(lambda: is_reading(vm), "the reading to begin")
    vm.monitor.execute("eject", {"device": "cd", "force": True})
    wait_until(lambda: not procfs.descriptors(vm.process.pid, file.name), "the image to be closed")
