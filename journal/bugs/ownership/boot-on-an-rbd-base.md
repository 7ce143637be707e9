# A boot on the RBD image below an overlay got in

**Fixed.** Cost: a VM reads each RBD base every 2 s, and a move writes once more to a base that has the VM's mark.

Found by an independent test. After an external snapshot, another host started the domain from its old definition. If the VM had moved, both copies ran on. If not, the sound guest was paused as stale.

**Cause.** A backing image is never locked, since QEMU's own lock refuses a writer. QEMU has no such lock on RBD. And a renewal read the bases only if a top image lacked QEMU's lock.

**Fix.** A copy reserves each RBD base that has the VM's mark, until it is stale or closes the image. A boot is refused once QEMU has built its machine, if it would write such an image. Each renewal also reads every RBD base.

**Test.** `test_no_boot_writes_the_base_of_a_vm_that_has_a_snapshot` in [test_rbd_holders.py](../../../tests/fence/test_rbd_holders.py), and `ARenewalFindsARunOnTheBase`.

**The second fix,** for a find of the first's tester. A base that the VM had never run on under pageferry had no mark, and was not reserved. Nor was one that it had run on under another name.
Each base that QEMU opens as an image, and not as a snapshot, now gets a record of its own, which has only the reservation. A domain's goes by its UUID. Its two keys are removed as QEMU closes the image, so a golden image does not fill up, and the adapter of fa98b1fa does not read them. Such a VM lists the image's watchers only if another client is in its record, since a thousand VMs would each list all the others every 2 s.
It costs each VM above an RBD base one more read every 2 s and one more write in its pause, and a boot three reads for each RBD disk. `test_no_boot_writes_a_base_that_the_vm_has_never_run_on` and `ABaseWithoutAMarkIsReservedForADomainUnderAnyName` show it.

**What is left.** A Ceph user that may only read the base reserves nothing. A boot by that user cannot write the base either. A QEMU that is killed leaves its two keys until that VM's next run there.

**Not built.** Keeping the lock, or an ordinary reservation, on the base. Both act as QEMU opens the image, when nothing tells a base from a top image, so they would refuse a clone of the same name on its own overlay. The adapter of fa98b1fa does see an ordinary reservation, and refuses both.
