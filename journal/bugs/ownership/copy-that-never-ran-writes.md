# A copy that has never run writes its images, and outdates no other boot

**Fixed.** Cost: such a write by a boot that waits makes a stopped guest stale, as its `cont` would, and fails while the VM runs elsewhere.

Found by an independent tester of [the cure for stale QEMUs](stale-qemu-writes-as-it-exits.md), in every run. It takes `locking=off`, and no fault.

| what happens | cause |
| --- | --- |
| A boot that waits with `-S` takes a snapshot and quits. Another then runs on its old tables, and writes into the snapshot's clusters. | `RunFence` outdated others only once its guest had run |
| A boot gets in beside the writable export of a QEMU that waits with `-S` | The fence reserved only for a copy that had an entry in the mark |

**Fix.** The first command that is meant to write counts as that boot's first run: it takes the lock, outdates the others and gets an entry, or the command fails. The rules for a stopped guest then cover it.

**What was weighed.** To count every guarded command. But most of those only close an image or let others read it, and a standby's `device_del` or read-only export would have cost the stopped VM its life.

The earlier cure had also made a stopped guest's `savevm` wait for a directory that hangs, where QEMU's locks guard the image. Such a command now leaves the directory alone.

**Tests.** The first four of [test_unlocked_images.py](../../../tests/fence/test_unlocked_images.py), and `test_one_that_has_locked_them_needs_no_directory_for_that` in [test_fence_exits.py](../../../tests/fence/test_fence_exits.py).
