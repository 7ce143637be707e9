# A lock that the storage has dropped is never taken again

**Partly fixed.** Cost: a thread in each VMM that holds such a lock, which asks for it and reads the mark every 2 s.

Found by an independent tester. After a restart of a GlusterFS server, or a cut that outlasted an NFS lease, a second boot was admitted beside the running VM.

**Cause.** An open descriptor was taken for a held lock.

**Fix.** While the VM runs, its VMM asks for the lock again and reads the mark, through a new descriptor if the old one fails. If the mark shows that a boot was quicker, QEMU stops its guest, and `cont` is refused. For any other VMM the library calls `pause`.
The old descriptor is tried first, since to close one drops the `lockf()` locks that a VMM has on that image.

**The second fix.** Where QEMU's own locks were dropped, both guests ran for good. Those cannot be renewed, and to hold ours beside them would keep an unplugged image open. So QEMU now reads each image's mark every 2 s, by its path. Only if that shows a later run does it list its disks, look again, and stop its guest. That costs a thread in every QEMU with a disk.

**What is left.** A boot gets in while the lock is gone: a host that is cut off looks dead, and only cutting its power or disks helps. Both copies then run until the first can read the mark. To refuse a boot until the mark's entry has been withdrawn would refuse every failover after a crash, since the two look alike.
The listing is still as of the latest move. It was not tried on NFS.

**Tests.** `test_a_lock_that_the_storage_drops_is_taken_again`, `test_qemu_stops_its_guest_if_a_boot_was_quicker` with the one after it, and `test_a_vmm_on_the_c_api_is_paused_if_a_boot_was_quicker` in [test_fence_locks.py](../../../tests/test_fence_locks.py). `test_no_boot_gets_in_while_the_lock_is_gone` in [test_fence_gaps.py](../../../tests/test_fence_gaps.py) is expected to fail.
