# A reader's lock on the whole file voids the VM's lock for good

**Fixed.** Cost: while such a reader holds its lock, a VM that has run before cannot be booted.

Found by two independent testers. A backup had a shared lock on the image, or on the fence's file, as the VM resumed. The VMM went without its lock from then on, and a second boot ran beside it.

**Cause.** Any lock that began below ours was taken for the VMM's own.

**Fix.** Only a writer's lock on an image is. Beside a reader, a copy that the mark calls fresh takes a shared lock on the VM's byte, which keeps boots off once the reader has gone. Until then the reader's lock hides it, so a boot is refused.
To wait for the reader would have let any user who may read the file hold a VM in its blackout. Two fresh copies [take turns](two-starts-beside-a-reader.md).

**Tests.** `test_a_readers_lock_holds_up_no_move_and_admits_no_second_boot` in [test_fence_locks.py](../../../tests/fence/test_fence_locks.py).
