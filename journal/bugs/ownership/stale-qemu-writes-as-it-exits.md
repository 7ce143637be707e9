# A stale QEMU overwrites the true VM's data as it exits

**Fixed.** Cost: a QEMU whose guest stands still reads the mark as it exits. If it may not run, or the fence fails, it ends as if killed, and leaves its persistent bitmaps inconsistent. No boot is admitted beside a stopped guest that has a block job or an export.

Found by an independent tester, with a fence directory and a qcow2 on storage without locks. `virsh destroy` of the refused copy, as the manual advises, stored its bitmap over clusters that the true VM had flushed.

**Cause.** The fence stood only ahead of starts. QEMU also writes as it closes an image, by tables that were old.

**Fix.** At a request to shut down, a QEMU that holds such images asks the fence as for a `cont`, and exits at once if that fails. A source that has moved its VM holds none, and cleans up as usual.

**A bug that this caused.** An independent tester ended the only copy while the directory failed, and lost its bitmaps. The directory is no longer asked if QEMU's own locks guard every image. Without those, a fence that cannot be read still costs the bitmaps, since the other choice may cost data.

**More of it.** The same tester lost data by `drive_del` on a stale QEMU. The commands that are known to write or close an image now ask the same question, and fail if the copy is stale.
`block_resize` runs in a coroutine, where QEMU 10 aborted at the question for its disks. So it goes by the disks that the fence knows.

**The cause of the rest.** The fence took a guest that stands still for a QEMU that writes nothing. But a job or an export goes on, and a `savevm` takes its time.
- While one of those lasts, a stopped copy reserves the VM's images and directory, so no boot can make it stale.
- A boot by 17adea34 heeds no reservation, and storage may drop one. So such a copy also reads the mark every 2 s. Once stale, it pauses its jobs and closes its exports. Until then both write, as [after a dropped lock](storage-drops-the-lock.md).
- A command that changes the tables counts as a run. A boot that waited with `-S` used to start with the tables from before a resize.

**Backups and mirrors** were left off the list, as jobs that only read. With `copy-on-read=on` they write the image, and a stale copy's backup destroyed what the true VM had flushed. They now ask the fence, count as a run, and are paused with the other jobs. [test_fence_and_jobs.py](../../../tests/fence/test_fence_and_jobs.py) has that.

A QEMU that itself waits with `-S` had no copy, which was [another bug](copy-that-never-ran-writes.md).

We thought of clearing QEMU's flag for writing on every node, which fails any write in any driver. By its source, QEMU would abort when a job's end then changes permissions, so that was not built.

**Tests.** [test_fence_exits.py](../../../tests/fence/test_fence_exits.py).
