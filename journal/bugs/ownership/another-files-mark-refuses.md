# The mark of another file refuses the only copy

**Partly fixed.** Cost: a `stat` of each image whenever a running VM's disks are listed, and one more read of an overlay's mark as a VMM attaches.

Found by an independent tester, in two forms.
1. A backup of a data disk was tried out under the VM's name, and then plugged in in the original's place. The next `cont` was refused as stale.
2. Each host had its own base, and only the one that the VM was installed on had a mark. Every move back to that host failed.

**Cause.** What was known of one file was held against another: in the first by its path, and in the second by [the count that a save leaves](boot-below-a-snapshot.md) for a VMM that starts later.

**Fix.** A running VM whose image has another inode begins anew there. And a destination that read its backing images before the save ignores the count, since it sees any later boot for itself.

**The second fix.** A VMM that is started for a `retry` still went by the count. It now passes over a base on a local file system whose ctime is from before [the move began](mark-forgets-a-state.md), since any mark changes that.
Inode numbers were weighed, but the mark has no room for those of a chain, and some storage gives each host its own.

**What is left.** It still goes by the count if that base is on a network file system, whose clock is not this host's, or has been touched or relabelled since. Remove the mark of that base.

**Tests.** `test_a_backup_that_was_tried_out_can_be_plugged_in` and the one before it in [test_fence_changes.py](../../../tests/fence/test_fence_changes.py).
