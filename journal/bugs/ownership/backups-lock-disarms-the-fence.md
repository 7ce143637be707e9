# A backup's lock passes for QEMU's own

**Fixed.** Cost: one more question for a lock at each start.

Found by an independent tester. A QEMU with `locking=off` started while `qemu-io -r` had the image open. It never took the VM's lock, and a later boot ran beside it.

**Cause.** The fence leaves an image to QEMU's locks if the byte for "nobody else may write" is locked. A reader locks that too.

**Fix.** The byte for "I write" has to be locked as well, and an image that was once found unguarded stays so. Only another writer, with locks and at this QEMU's first start, can still be mistaken.
`/proc/self/fdinfo` would say whose a lock is. But that means reading every descriptor's entry in the blackout.

**Tests.** `test_a_backups_locks_do_not_pass_for_qemus_own` in [test_fence_changes.py](../../../tests/fence/test_fence_changes.py).
