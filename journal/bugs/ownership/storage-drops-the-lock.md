# A lock that the storage has dropped is never taken again

**Partly fixed.** Cost: a thread in each VMM that holds such a lock, which asks for it and reads the mark every 2 s. And each boot but the first takes 3 s longer, unless only QEMU's own locks guard the VM.

Found by an independent tester. After a restart of a GlusterFS server, or a cut that outlasted an NFS lease, a second boot was admitted beside the running VM.

**Cause.** An open descriptor was taken for a held lock.

**Fix.** While the VM runs, its VMM asks for the lock again and reads the mark, through a new descriptor if the old one fails. If the mark shows that a boot was quicker, QEMU stops its guest, and `cont` is refused. For any other VMM the library calls `pause`.
The old descriptor is tried first, since to close one drops the `lockf()` locks that a VMM has on that image.

**The second fix.** Where QEMU's own locks were dropped, both guests ran for good. Those cannot be renewed, and to hold ours beside them would keep an unplugged image open. So QEMU now reads each image's mark every 2 s, by its path. Only if that shows a later run does it list its disks, look again, and stop its guest. That costs a thread in every QEMU with a disk.
A tester then had a sound guest stopped by the mark of a backup that was copied in place. So it now also has to find its own lock gone.

**The third.** A supervisor that kept trying was always quicker than the renewal. So a boot that finds no lock, but a fresh copy in the mark, lets go and gives that copy 3 s. With a boot every 100 ms across a restart of a GlusterFS server, a second guest ran in 4 of 4 trials before, and in 0 of 8 after.
To spare a boot after a clean shutdown, a VMM would have to write the mark as it exits, and so wait for storage that hangs.

**What is left.** A boot gets in if the first VMM cannot take the lock in that time, as when it is cut off or frozen. Both copies then run until the first can read the mark. No fix is possible on the storage: it holds just what a crash leaves, so to refuse this boot is to refuse every failover. Only cutting that host's power or disks helps.
The listing is still as of the latest move. It was not tried on NFS.

**Tests.** `test_a_lock_that_the_storage_drops_is_taken_again`, `test_qemu_stops_its_guest_if_a_boot_was_quicker` with the one after it, and `test_a_vmm_on_the_c_api_is_paused_if_a_boot_was_quicker` in [test_fence_locks.py](../../../tests/fence/test_fence_locks.py), and the last of [test_fence_blackouts.py](../../../tests/fence/test_fence_blackouts.py). `test_no_boot_gets_in_while_the_lock_is_gone` in [test_fence_gaps.py](../../../tests/fence/test_fence_gaps.py) is expected to fail.
