# A boot takes the running VMM's lock for its own

**Fixed.** That holds where the kernel tells whose a lock is. Cost: a boot that meets such a lock reads `/proc/self/fdinfo`. One more bit of each entry's number is taken.

Found by an independent tester, in two forms. Beside a VMM that locks its whole image, `pageferry_attach()` of a second boot succeeded. And a QEMU with `locking=off` ran beside one that has QEMU's usual locks.

**Cause.** In both the running VMM holds another lock in place of the VM's, and `F_OFD_GETLK` does not say whose that is.

**Fix.** `/proc/self/fdinfo` does. A boot is refused by such a lock if its own process does not hold it.

**A wrong guess.** That any foreign lock on a whole image could refuse. A process that serves the disk may hold one, and by reading, a FUSE mount with its own locks shows none there. So a whole lock refuses only if the VM's latest entry says that a VMM has seen one as its own. QEMU's refuse only if the fence's own lock shows. In the other cases the boot is admitted as before, and a fence directory prevents that.

**Tests.** `test_a_vmm_may_lock_its_whole_image_as_it_resumes` and `test_so_may_a_process_that_serves_the_disk` in [test_fence_locks.py](../../../tests/test_fence_locks.py), and `test_a_boot_that_locks_nothing_heeds_the_locks_of_another_qemu` in [test_fence_changes.py](../../../tests/test_fence_changes.py).
