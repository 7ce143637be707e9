# A paused copy runs on a disk that was written without a mark

**Partly fixed.** Cost: each `device_add` lists the disks, and visits the mark of a new one, under QEMU's big lock.

Found by an independent tester of [the fence](../../decisions/fence.md). While a move was paused, its image was written in five ways, and a cancel then ran the old copy: by a plain QEMU, by one with the released adapter,
by a boot under another name, by a boot that got the image by hot-plug, and by a QEMU that reverted to a snapshot and never ran.

**Cause.** A mark is left by a start of a VM of that name, under today's library, on the disks that it has then. QEMU's image locks are released in the pause, and so stop none of these.

**Fix,** for the hot-plug. The adapter lists the disks again after each `device_add`. A new one is marked at once if the guest runs, and otherwise at its next start, so a QEMU that only opens the image costs the paused copy nothing.
A plug is never refused: QEMU has the image's locks by then. An image that comes by a change of medium, a mirror or a snapshot is noticed only at the next plug or move.

**Why the rest is left.** A writer that does not know of the fence leaves only the image's mtime and size. The mark could hold those as of the save, and refuse a copy when they differ. But they also change where the copy is sound:
by a `touch` or a backup tool, on a disk that several VMs share, when a destination takes a qcow2 and gives it back, and on NFS by a write-back that lands late. No rule on them can refuse the one and allow the other, and to refuse a rightful resume stops a VM that nothing is wrong with. It was not tried.
The revert could be marked by the adapter, as it takes an image. Then a QEMU that only opens the images, and never runs, would cost the paused copy its life.

**Tests.** `test_a_disk_that_is_plugged_in_is_marked_once_the_guest_runs` has the fix. `test_no_copy_runs_after_a_boot_without_the_adapter` in [test_qemu_fence.py](../../../tests/test_qemu_fence.py) is expected to fail.
