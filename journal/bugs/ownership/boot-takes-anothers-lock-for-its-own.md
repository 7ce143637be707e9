# A boot takes the running VMM's lock for its own

**Fixed.** Cost: a boot that meets such a lock lists `/proc/self/fd`. One more bit of each entry's number is taken.

Found by an independent tester, in two forms. Beside a VMM that locks its whole image, `pageferry_attach()` of a second boot succeeded. And a QEMU with `locking=off` ran beside one that has QEMU's usual locks.

**Cause.** In both the running VMM holds another lock in place of the VM's, and `F_OFD_GETLK` does not say whose that is.

**Fix.** A boot is refused by such a lock if its own process does not hold it.

**A wrong guess.** That any foreign lock on a whole image could refuse. A process that serves the disk may hold one. So a whole lock refuses only if the VM's latest entry says that a VMM has seen one as its own.

**The second fix.** The first read `/proc/self/fdinfo`, which shows no locks on FUSE, and on GlusterFS the second QEMU still ran. But a lock is never in the way of its holder. So the boot asks the storage through each of its own descriptors of that file.

**Tests.** `test_a_vmm_may_lock_its_whole_image_as_it_resumes` and `test_so_may_a_process_that_serves_the_disk` in [test_fence_locks.py](../../../tests/fence/test_fence_locks.py), and `test_a_boot_that_locks_nothing_heeds_the_locks_of_another_qemu` in [test_fence_changes.py](../../../tests/fence/test_fence_changes.py). The last of [test_fence_on_gluster.py](../../../tests/fence/test_fence_on_gluster.py) has both forms.
