# A copy that has never run writes its images, and outdates no other boot

**Open.** No cure has been tried yet.

Found by an independent tester of [the cure for stale QEMUs](stale-qemu-writes-as-it-exits.md), in every run. It takes `locking=off`, and no fault.

| what happens | cause |
| --- | --- |
| A boot that waits with `-S` takes a snapshot and quits. Another then runs on its old tables, and writes into the snapshot's clusters. The same with a VM that has arrived stopped no longer shows | `RunFence` outdates others only once its guest has run |
| A boot gets in beside the writable export of a QEMU that waits with `-S` | The fence reserves only for a copy that has an entry in the mark |

That cure also brought a wait: a stopped guest's `savevm` now takes the fence, and so waits for a directory that hangs, even where QEMU's locks guard the image. No test shows that.

**Tests.** The first two of [test_unlocked_images.py](../../../tests/test_unlocked_images.py) are expected to fail.
