# A paused copy runs on a disk that was written without a mark

**Partly fixed.** Cost: each `device_add` lists the disks, and visits the mark of a new one, under QEMU's big lock.

Found by an independent tester of [the fence](../../decisions/fence.md). While a move was paused, its image was written in five ways, and a cancel then ran the old copy: by a plain QEMU, by one with the released adapter,
by a boot under another name, by a boot that got the image by hot-plug, and by a QEMU that reverted to a snapshot and never ran.

**Cause.** A mark is left by a start of a VM of that name, under today's library, on the disks that it has then. QEMU's image locks are released in the pause, and so stop none of these.

**Fix,** for the hot-plug. The adapter lists the disks again after each `device_add`. A new one is marked at once if the guest runs, and otherwise at its next start, so a QEMU that only opens the image costs the paused copy nothing.
A plug is never refused: QEMU has the image's locks by then. An image that comes by a change of medium, a mirror or a snapshot is noticed only at the next plug or move.

**Fix,** for the others. A writer that does not know of the fence leaves only the image's mtime. As it saves the VM, a QEMU puts the later of the image's mtime and ctime into the mark, with the write that it makes anyway. Until a copy of that state is taken, an mtime over a second later makes it stale. That costs a `stat` of each image at the save, the load and the resume.
We had thought that no rule could tell this from harmless changes. Each of those has an answer:

| the change | |
| --- | --- |
| libvirt's relabelling | It changes only the ctime |
| A write that the storage dates late | The mark was rewritten just before the stop, so the ctime is the pause's time by the storage's own clock. The second is slack on top of that |
| A disk that VMs share | The source notes no time unless QEMU's locks kept others off |
| A destination takes a qcow2 and gives it back | Only bitmaps and lazy refcounts are written then. A VM that has those notes no time |
| A stopped guest's own snapshot after the move | A copy stops looking once it is taken |
| `touch` | It refuses both copies, until the mark is removed |

To compare for equality once a pause had lasted 3 s was weighed. A late date would then strand a VM in each long pause, and a `retry`, whose VMM is new, would never look.
It is tested on ext4 and XFS. How NFS and CephFS date writes is by reading.

**What is left.** Writers that end within that second, runs that write nothing, the images above, disks that are no files, VMMs other than QEMU, and QEMU's own migrations and saves.
The revert could be marked by the adapter, as it takes an image. Then a QEMU that only opens the images, and never runs, would cost the paused copy its life.

**Tests.** `test_a_disk_that_is_plugged_in_is_marked_once_the_guest_runs` has the first fix, and [test_fence_unmarked_writers.py](../../../tests/fence/test_fence_unmarked_writers.py) the second. `test_no_copy_runs_after_a_boot_without_the_adapter` in [test_qemu_fence.py](../../../tests/qemu/test_qemu_fence.py) is expected to fail, since its guest writes nothing.
