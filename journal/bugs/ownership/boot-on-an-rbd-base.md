# A boot on the RBD image below an overlay got in

**Partly fixed.** Cost: a VM reads each RBD base every 2 s, and a move writes once more to a base that has the VM's mark.

Found by an independent test. After an external snapshot, another host started the domain from its old definition. If the VM had moved, both copies ran on. If not, the sound guest was paused as stale.

**Cause.** A backing image is never locked, since QEMU's own lock refuses a writer. QEMU has no such lock on RBD. And a renewal read the bases only if a top image lacked QEMU's lock.

**Fix.** A copy reserves each RBD base that has the VM's mark, until it is stale or closes the image. A boot is refused once QEMU has built its machine, if it would write such an image. Each renewal also reads every RBD base.

**Test.** `test_no_boot_writes_the_base_of_a_vm_that_has_a_snapshot` in [test_rbd_holders.py](../../../tests/fence/test_rbd_holders.py), and `ARenewalFindsARunOnTheBase`.

**What is left,** as the fix's tester showed. A base that the VM has never run on under pageferry has no mark, and is not reserved. A boot on it gets in, and the sound guest is then paused as stale. To reserve every base would write a key for each VM into a golden image, which most users may only read. That was not tried. `test_nor_one_that_the_vm_has_never_run_on` is expected to fail.

**Not built.** Keeping the lock, or an ordinary reservation, on the base. Both act as QEMU opens the image, when nothing tells a base from a top image, so they would refuse a clone of the same name on its own overlay. The adapter of fa98b1fa does see an ordinary reservation, and refuses both.
