# A boot that has waited runs on a qcow2's old tables

**Fixed.** Cost: one more write of the mark as a QEMU boots on images with tables. A stopped guest's next `cont` then writes it too. Such a standby has to be started afresh once the VM has run.

Found by an independent tester, with a fence directory and qcow2 on storage where QEMU locks nothing. While the guest was stopped, a boot with `-S` was admitted elsewhere. The guest went on, wrote, flushed and ended. The other's `cont` then succeeded, and read those rows as zeros.

**Cause.** That QEMU read the tables as it opened the image. It lets go of the lock once its machine is built, and had no entry until it ran, so no run made it stale.

**Fix.** Before it lets go, it takes an entry, and so it does for an image that is plugged in as it waits. All boots that wait share one, which stands for the disks as they are. Any run makes that stale, also one under 17adea34. A standby on raw disks keeps nothing of them, and takes none.

**What was rejected.** An entry for each boot: a supervisor's refused boots would push out the only copy, as in [an earlier design](half-a-mark.md). To compare marks is no cure, since a plain `cont` writes none.
A shared entry on the image below a snapshot would have passed for [a run there](boot-below-a-snapshot.md), so that look leaves it out.

**A limit.** Without a directory the images are known only once they are open. With `locking=off`, a run that ends in the moment between the two is missed.

**Tests.** [test_fence_waiting_boots.py](../../../tests/fence/test_fence_waiting_boots.py), `ABootThatHasOpenedItsDisksIsStaleAfterAnyRun` and `BootsThatNeverRunShareOneEntry`.
