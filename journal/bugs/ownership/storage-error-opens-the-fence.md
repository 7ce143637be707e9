# One passing error of the storage opens the fence for good

**Fixed.** Cost: availability. While a mark cannot be read, a boot, a `cont`, a pause and a load fail, and a resume waits. So a fence that fails also stops a drain. The way out is to mend that storage, or unmount it.

Found by an independent tester, from a lead in a review. The storage gave `EIO` just as the destination resumed. The guest ran unmarked, and a later `take-back` ran the source's stale copy.

**Cause.** Every error counted as "there is no mark". [That was chosen](../../decisions/fence.md#storage-that-fails) so that a directory that has gone would strand no VM.

**Fix.** An error has three meanings. A missing file, one that is not plain, and storage without attributes, room or locks keep no mark, and hold nobody up. Any other error is unknown, and stops the step. So does any failed write that would have made another copy stale, or given a named copy its digest.
A denied `open` counts as no mark, since QEMU may have dropped its rights to an image, except at a directory that has named this copy.

**Tests.** [test_fence_errors.py](../../../tests/fence/test_fence_errors.py).
