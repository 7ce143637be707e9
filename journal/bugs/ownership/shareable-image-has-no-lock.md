# A VM whose image is shareable is listed as fenced, and runs twice

**Fixed.** Cost: such a QEMU lists its disks every 2 s, so that an image that was unplugged is closed.

Found by an independent tester. With `share-rw=on`, a second boot ran beside the first.

**Cause.** On images the fence left it to QEMU's locks to refuse a boot, and those then share writing.

**Fix.** As it notes a run, the fence looks whether QEMU's byte for "nobody else may write" is locked. If not, as also with `locking=off`, it keeps the VM's own lock on that image. VMs of other names can still share it.
The design would only have listed such a VM as unfenced.

**Tests.** `test_an_image_that_qemu_shares_gets_the_vms_lock_while_it_is_plugged_in` in [test_fence_locks.py](../../../tests/fence/test_fence_locks.py).
