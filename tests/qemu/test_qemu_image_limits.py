"""Disks that are hard to compare."""

import os
import random
import shutil
import subprocess

import pytest
from qemu.versions import QEMU
from rig import wait_until
from support import ENDLESS
from support.counting import Counting
from support.images import drive, holds_the_write, image, move
from support.known import known_issue, the_known_issue
from support.qemu.images import NO_COPY, REPLACED, on_base, overlay, run
from support.qemu.machines import assert_moves, assert_stays, pair
from support.shims import preloading

pytestmark = pytest.mark.heavy


def test_disks_without_ids_are_not_told_apart_by_the_order_of_the_options(rig, a, b, qemu):
    disks, other = [], ["-device", "virtio-rng-pci,addr=9"]
    for n in range(2):
        file = image(rig, name=f"disk{n}")
        disks += ["-blockdev", f"qcow2,node-name=n{n},file.driver=file,file.filename={file}"]
        disks += ["-device", f"ide-hd,drive=n{n},bus=ide.{n}"]
    _, arriving = pair(rig, a, b, qemu, disks + other, other + disks)
    assert_moves(a, b, arriving)


def large_base(rig):
    """It has more clusters than are sampled, and they are out of order in its file."""
    base = image(rig, name="base")
    run("qemu-io", "-c", "write 1G 16M", "-c", "write -P 0x5A 0 64k", base)
    return base


REMAKES = {
    "copied": ["cp"],
    "converted": "qemu-img convert -O qcow2".split(),
    "with other clusters": "qemu-img convert -O qcow2 -o cluster_size=4k".split(),
    "preallocated": "qemu-img convert -O qcow2 -o preallocation=metadata".split(),
    "compressed": "qemu-img convert -c -O qcow2".split(),
}


@pytest.mark.parametrize("is_published", [False, True], ids=["a host's own", "published again"])
@pytest.mark.parametrize("how", REMAKES)
def test_a_vm_moves_onto_a_base_with_the_same_data(rig, a, b, how, is_published):
    top, other = overlay(rig, base := large_base(rig)), rig.directory / "other"
    os.utime(base, (1, 1))
    Counting(rig, a, QEMU, *drive(top))
    run(*REMAKES[how], base, other)
    if is_published:
        other = other.replace(base)
    arriving = Counting(rig, b, QEMU, *on_base(top, other), incoming=True)
    assert_moves(a, b, arriving)
    assert holds_the_write(arriving)


@pytest.mark.parametrize(
    "change, why",
    [("write -P 1 1048640k 1", REPLACED), ("write 1536M 1", NO_COPY), ("write 0 1", NO_COPY)],
    ids=["published with a byte between the samples", "a further cluster", "another byte"],
)
def test_but_not_onto_one_that_is_nearly_the_same(rig, a, b, change, why):
    top, other = overlay(rig, base := large_base(rig)), rig.directory / "other"
    leaving = Counting(rig, a, QEMU, *drive(top))
    run("qemu-io", "-c", change, shutil.copy(base, other))
    if why == REPLACED:
        other = other.replace(base)
    Counting(rig, b, QEMU, *on_base(top, other), incoming=True)
    assert_stays(a, b, leaving, why)


@pytest.mark.parametrize("kind", ["qcow2", "raw"])
@pytest.mark.parametrize("time", [1, 2], ids=["the same time", "another"])
def test_nor_onto_a_hosts_own_that_differs_in_any_one_byte(rig, a, b, kind, time):
    top, options = overlay(rig, master := large_base(rig)), []
    for base in rig.directory / "one", (other := rig.directory / "other"):
        run("qemu-img", "convert", "-O", kind, master, base)
        os.utime(base, (1, 1))
        options.append(drive(f"{top},backing.driver={kind},backing.file.filename={base}"))
    run("qemu-io", "-f", kind, "-c", "write -P 1 1048640k 1", other)
    os.utime(other, (time, time))
    leaving, _ = pair(rig, a, b, QEMU, *options)
    assert_stays(a, b, leaving, NO_COPY)


def on_own_bases(rig, a, b):
    """Returns both QEMUs, their bases, and a file that holds up the reading of those."""
    top, switch = overlay(rig, base := large_base(rig)), rig.directory / "slow"
    other = shutil.copy(base, rig.directory / "other")
    a.wrapper = b.wrapper = preloading(rig, "hold_reading_of_bases.c", HOLD_WHILE=switch)
    both = pair(rig, a, b, QEMU, drive(top), on_base(top, other))
    wait_until(lambda: not any(map(reads_a_base, both)), "the bases to be read")
    return *both, (base, other), switch


def reads_a_base(vm):
    return "pf-base" in subprocess.check_output(
        ["ps", "-Lo", "comm", f"{vm.process.pid}"], text=True
    )


def test_bases_that_are_touched_in_precopy_hold_no_move_up(rig, a, b):
    _, arriving, bases, switch = on_own_bases(rig, a, b)
    begun = a.migrate("db1", b, ENDLESS).id
    a.wait(begun, lambda now: now.phase == "precopy")
    switch.touch()
    for base in bases:
        os.utime(base)
    a.switch_over(begun)
    assert a.wait(begun).outcome == "completed" and holds_the_write(arriving)


@known_issue("the kernel reports a change of that time alone as a write")
def test_nor_does_one_that_gets_only_a_new_time_of_change(rig, a, b):
    _, _, (base, _), switch = on_own_bases(rig, a, b)
    begun = a.migrate("db1", b, ENDLESS).id
    a.wait(begun, lambda now: now.phase == "precopy")
    switch.touch()
    run("touch", "-m", base)
    a.switch_over(begun)
    outcome = a.wait(begun).outcome
    with the_known_issue():
        assert outcome == "completed"


def test_a_move_waits_for_a_touched_base_whose_samples_are_slow(rig, a, b):
    top, switch = overlay(rig, base := large_base(rig)), rig.directory / "slow"
    held = {"HOLD_WHILE": switch, "HOLD_SAMPLES": 1}
    a.wrapper = preloading(rig, "hold_reading_of_bases.c", **held)
    own = on_base(top, shutil.copy(base, rig.directory / "other"))
    leaving, arriving = pair(rig, a, b, QEMU, drive(top), own)
    wait_until(lambda: not reads_a_base(leaving), "the base to be read")
    switch.touch()
    os.utime(base)
    begun = a.migrate("db1", b, ENDLESS).id
    now = a.wait(begun, lambda now: now.phase != "prepare" or "reading" in now.waiting_for)
    assert now.phase == "prepare"
    switch.unlink()
    a.wait(begun, lambda now: now.phase == "precopy")
    a.switch_over(begun)
    assert a.wait(begun).outcome == "completed" and holds_the_write(arriving)


def test_touches_while_a_base_is_looked_at_hold_no_move_up(rig, a, b):
    top, switch = overlay(rig, base := large_base(rig)), rig.directory / "slow"
    a.wrapper = preloading(rig, "touch_while_sampling.c", BASE=base, TOUCH_WHILE=switch)
    own = on_base(top, shutil.copy(base, rig.directory / "other"))
    _, arriving = pair(rig, a, b, QEMU, drive(top), own)
    begun = a.migrate("db1", b, ENDLESS).id
    a.wait(begun, lambda now: now.phase == "precopy")
    switch.touch()
    os.utime(base)  # So the samples are read again in the pause.
    a.switch_over(begun)
    assert a.wait(begun).outcome == "completed" and holds_the_write(arriving)


@pytest.mark.parametrize(
    "change, keeps_time",
    [("1G 16M", False), ("1048640k 1", False), ("1048640k 1", True)],
    ids=["widely", "between the samples", "and given its old time"],
)
def test_a_base_that_is_overwritten_in_precopy_is_not_taken_for_touched(
    rig, a, b, change, keeps_time
):
    leaving, _, (_, other), switch = on_own_bases(rig, a, b)
    new = shutil.copy(other, rig.directory / "new")
    run("qemu-io", "-c", f"write -P 1 {change}", new)
    shutil.copystat(other, new)
    begun = a.migrate("db1", b, ENDLESS).id
    a.wait(begun, lambda now: now.phase == "precopy")
    switch.touch()
    (shutil.copy2 if keeps_time else shutil.copy)(new, other)
    a.switch_over(begun)
    assert a.wait(begun).outcome == "failed"
    leaving.await_counting()


def test_a_guest_is_not_stopped_until_a_base_has_been_read_after_a_commit(rig, a, b):
    leaving, _, _, switch = on_own_bases(rig, a, b)
    begun = a.migrate("db1", b, ENDLESS).id
    a.wait(begun, lambda now: now.phase == "precopy")
    switch.touch()
    (disk,) = leaving.monitor.execute("query-block")
    for command in f'qemu-io {disk["device"]} "write -P 1 1048640k 1"', "commit all":
        assert leaving.human(command) == ""
    leaving.monitor._events.clear()
    before = a.status(begun).precopy_s
    a.switch_over(begun)
    failed = a.wait(begun)
    assert failed.outcome == "failed" and "still reading the base" in leaving.log.read_text()
    assert leaving.status() == "running" and "STOP" not in str(leaving.monitor._events)
    assert failed.precopy_s >= before + 1, "the guest ran while QEMU waited for the base"


def test_nor_onto_a_middle_image_that_hides_the_end_of_its_base(rig, a, b):
    base, middle, other = large_base(rig), rig.directory / "middle", rig.directory / "other"
    for file, size in (middle, "2G"), (other, "1G"):
        run("qemu-img", "create", "-fqcow2", "-Fqcow2", "-b", base, file, size)
    leaving, _ = pair(rig, a, b, QEMU, drive(top := overlay(rig, middle)), on_base(top, other))
    assert_stays(a, b, leaving, NO_COPY)


def test_nor_onto_another_build_of_a_compressed_base(rig, a, b):
    master, base, other = large_base(rig), rig.directory / "one", rig.directory / "other"
    run(*REMAKES["compressed"], master, base)
    (noise := rig.directory / "noise").write_bytes(random.Random(1).randbytes(1 << 16))
    run("qemu-io", "-c", f"write -s {noise} 1048640k 64k", master)  # Between the samples.
    run(*REMAKES["compressed"], master, other)
    leaving, _ = pair(rig, a, b, QEMU, drive(top := overlay(rig, base)), on_base(top, other))
    assert_stays(a, b, leaving, NO_COPY)


@pytest.mark.parametrize("of", ["the base", "the disk"])
def test_a_vm_stays_while_the_name_of_a_data_file_stands_for_another(rig, a, b, qemu, of):
    data, aside = rig.directory / "data", rig.directory / "aside"
    file = image(rig, "-o", f"data_file={data},data_file_raw=on", name="tables")
    top = overlay(rig, file) if of == "the base" else file
    run("qemu-io", "-c", "write -P 0x5A 0 64k", file)
    leaving = Counting(rig, a, qemu, *drive(top))
    data.rename(aside)
    run("truncate", "-s", "2G", data)
    refusing = Counting(rig, b, qemu, *drive(top), incoming=True)
    assert_stays(a, b, leaving, REPLACED)

    refusing.process.kill()
    wait_until(lambda: not b.vms(), "that QEMU to go")
    aside.replace(data)
    arriving = Counting(rig, b, qemu, *drive(top), incoming=True)
    assert move(a, b) == "completed" and holds_the_write(arriving)


def test_a_vm_moves_onto_a_raw_conversion_of_its_base(rig, a, b):
    top, other = overlay(rig, base := large_base(rig)), rig.directory / "other"
    run("qemu-img", "convert", "-O", "raw", base, other)
    pair(
        rig,
        a,
        b,
        QEMU,
        drive(top),
        drive(f"{top},backing.driver=raw,backing.file.filename={other}"),
    )
    assert move(a, b) == "completed"


@pytest.mark.parametrize(
    "worn, ms, bad_byte",
    [("own", 30, -1), ("base", 12, (196 << 20) + 200_000)],
    ids=["slow at the destination", "a bad sector at the source"],
)
def test_a_worn_disk_under_a_base_keeps_no_vm_from_moving(
    rig, a, b, monkeypatch, worn, ms, bad_byte
):
    (base := rig.directory / "base").write_bytes(b"Z" * (200 << 20))
    own, top = shutil.copy2(base, rig.directory / "own"), rig.directory / "top"
    run("qemu-img", "create", "-fqcow2", "-Fraw", "-b", base, top, "2G")
    fault = dict(WORN=rig.directory / worn, WORN_MS=ms, WORN_AT=bad_byte)
    with monkeypatch.context() as patch:
        for setting in preloading(rig, "worn_disk.c", **fault)[1:]:
            patch.setenv(*setting.split("=", 1))
        on_own = drive(f"{top},backing.driver=raw,backing.file.filename={own}")
        leaving = Counting(rig, a, QEMU, *drive(top))
        wait_until(lambda: not reads_a_base(leaving), "the source to have read its base")
        arriving = Counting(rig, b, QEMU, *on_own, incoming=True)
    assert a.wait(a.migrate("db1", b).id).outcome == "completed"
    arriving.await_counting()


def with_an_unread_base(rig, a, b, reader, other=None):
    """That host's QEMU makes no way with its base while the file that this returns exists."""
    top, switch = overlay(rig, base := large_base(rig)), rig.directory / "slow"
    switch.touch()
    reader.wrapper = preloading(rig, "hold_reading_of_bases.c", HOLD_WHILE=switch)
    other = other or shutil.copy(base, rig.directory / "other")
    return *pair(rig, a, b, QEMU, drive(top), on_base(top, other)), switch


@pytest.mark.parametrize("reader", [0, 1], ids=["the source", "the destination"])
def test_a_dry_run_promises_nothing_of_a_base_that_it_cannot_compare(rig, a, b, reader):
    *_, switch = with_an_unread_base(rig, a, b, (a, b)[reader], image(rig, name="empty"))
    answer = a.dry_run("db1", b)
    assert not answer.fits and "has yet to finish reading the base" in answer.obstacles[0]
    switch.unlink()
    wait_until(lambda: NO_COPY in a.dry_run("db1", b).obstacles[0], "the bases to be compared")


def test_nor_of_a_replaced_base_that_is_still_being_compared(rig, a, b):
    top, switch = overlay(rig, base := large_base(rig)), rig.directory / "slow"
    a.wrapper = preloading(rig, "hold_reading_of_bases.c", HOLD_WHILE=switch, HOLD_SURVEY=1)
    leaving = Counting(rig, a, QEMU, *drive(top))
    wait_until(lambda: not reads_a_base(leaving), "the base to be read")
    run("qemu-io", "-c", "write -P 1 1048640k 1", shutil.copy(base, other := rig.directory / "new"))
    switch.touch()
    other.replace(base)
    Counting(rig, b, QEMU, *drive(top), incoming=True)
    answer = a.dry_run("db1", b)
    assert not answer.fits and "has yet to finish reading the base" in answer.obstacles[0]
    switch.unlink()
    assert_stays(a, b, leaving, REPLACED)


def test_a_move_waits_until_its_source_has_read_the_base(rig, b):
    a = rig.host("a", {"migration.peer_timeout": "3s"})
    leaving, arriving, switch = with_an_unread_base(rig, a, b, a)
    begun = a.migrate("db1", b).id
    now = a.wait(begun, lambda now: now.outcome or now.total_s > 5)
    assert now.phase == "prepare" and "finish reading the base" in now.waiting_for
    a.cancel(begun)
    assert a.wait(begun).blackout_ms == 0 and "STOP" not in str(leaving.monitor._events)

    begun = a.migrate("db1", b).id
    a.wait(begun, lambda now: "finish reading the base" in now.waiting_for)
    switch.unlink()
    assert a.wait(begun).outcome == "completed" and holds_the_write(arriving)


def test_a_launched_qemu_that_still_reads_its_base_is_ended_by_a_cancel(rig, a):
    top = overlay(rig, base := large_base(rig))
    Counting(rig, a, QEMU, *drive(top))
    qemu = [shutil.which(QEMU), "-m", "16M", "-nodefaults", "-display", "none"]
    qemu += ["-object", "memory-backend-memfd,id=ram,size=16M,share=on"]
    qemu += ["-machine", "memory-backend=ram", "-bios", a.directory / "firmware"]
    qemu += on_base(top, shutil.copy(base, rig.directory / "other"))
    b = rig.host("b", start=False)
    launch = b.cli_command("run", "--name", "db1", "--incoming", "--", *qemu)
    held = preloading(rig, "hold_reading_of_bases.c", HOLD_WHILE=top)
    b.config["launcher.command"] = [shutil.which(held[0]), *map(str, [*held[1:], *launch])]
    b.start()
    begun = a.migrate("db1", b).id
    wait_until(b.vms, "the launched QEMU")
    a.wait(begun, lambda now: "to prepare a VMM" in now.waiting_for)
    a.cancel(begun)
    wait_until(lambda: not b.vms(), "that QEMU to go")


def reader_of(volume):
    node = f"file,node-name=volume,filename={volume},read-only=on"
    return "-blockdev", node, "-device", "virtio-blk-pci,drive=volume,share-rw=on"


def test_a_vm_moves_while_another_writes_a_volume_that_it_only_reads(rig, a, b):
    (volume := rig.directory / "volume").write_bytes(b"Z" * (1 << 20))
    a.wrapper = b.wrapper = preloading(rig, "hold_reading_of_bases.c", HOLD_WHILE=volume)
    _, arriving = pair(rig, a, b, QEMU, reader_of(volume), reader_of(volume))
    begun = a.migrate("db1", b, ENDLESS).id
    assert a.wait(begun, lambda now: now.phase == "precopy" or now.waiting_for).phase == "precopy"
    with open(volume, "r+b") as file:
        file.write(b"new")
    a.switch_over(begun)
    assert a.wait(begun).outcome == "completed"
    arriving.await_counting()


def test_a_hosts_own_copy_of_such_a_volume_is_still_compared(rig, a, b):
    (volume := rig.directory / "volume").write_bytes(b"Z" * (1 << 20))
    (own := rig.directory / "own").write_bytes(b"Y" * (1 << 20))
    leaving, arriving = pair(rig, a, b, QEMU, reader_of(volume), reader_of(own))
    assert_stays(a, b, leaving, NO_COPY)
    os.utime(shutil.copy(volume, own), (1, 1))
    assert_stays(a, b, leaving, NO_COPY)
    shutil.copystat(volume, own)
    assert_moves(a, b, arriving)


def test_also_between_its_samples(rig, a, b):
    (volume := rig.directory / "volume").write_bytes(b"Z" * (16 << 20))
    with open(own := shutil.copy(volume, rig.directory / "own"), "r+b") as file:
        file.seek(100 << 10)
        file.write(b"Y")
    pair(rig, a, b, QEMU, reader_of(volume), reader_of(own))
    outcome = a.wait(a.migrate("db1", b).id).outcome
    assert outcome == "failed"


@known_issue("the data of a qcow2 with zstd is not read")
def test_a_vm_moves_onto_a_base_with_the_same_data_in_a_rare_format(rig, a, b):
    top, other = overlay(rig, base := large_base(rig)), rig.directory / "other"
    run(*REMAKES["compressed"], "-o", "compression_type=zstd", base, other)
    pair(rig, a, b, QEMU, drive(top), on_base(top, other))
    outcome = a.wait(a.migrate("db1", b).id).outcome
    with the_known_issue():
        assert outcome == "completed"
