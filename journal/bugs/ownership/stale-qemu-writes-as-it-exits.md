# A stale QEMU overwrites the true VM's data as it exits

**Partly fixed.** Cost: a QEMU whose guest stands still reads the mark as it exits. If it may not run, or the fence fails, it ends as if killed, and leaves its persistent bitmaps inconsistent.

Found by an independent tester, with a fence directory and a qcow2 on storage without locks. `virsh destroy` of the refused copy, as the manual advises, stored its bitmap over clusters that the true VM had flushed.

**Cause.** The fence stood only ahead of starts. QEMU also writes as it closes an image, by tables that were old.

**Fix.** At a request to shut down, a QEMU that holds such images asks the fence as for a `cont`, and exits at once if that fails. A source that has moved its VM holds none, and cleans up as usual.

**A bug that this caused.** An independent tester ended the only copy while the directory failed, and lost its bitmaps. The directory is no longer asked if QEMU's own locks guard every image. Without those, a fence that cannot be read still costs the bitmaps, since the other choice may cost data.

**More of it.** The same tester lost data by `drive_del` on a stale QEMU. The commands that are known to write or close an image now ask the same question, and fail if the copy is stale. A block job or an export that is already running is not stopped. Nor is `block_resize`: we tried, but it runs in a coroutine, where QEMU 10 aborted at the question for its disks. `test_nor_at_a_resize` is expected to fail.

**Tests.** `test_a_stale_copy_does_not_close_them`, `test_nor_write_them_at_a_command`, `test_one_that_has_locked_them_needs_no_directory_for_that` and `test_a_fresh_one_does` in [test_fence_exits.py](../../../tests/test_fence_exits.py).
