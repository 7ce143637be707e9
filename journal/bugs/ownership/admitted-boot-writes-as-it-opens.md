# A boot that never runs damages a paused VM's images as it opens them

**Fixed.** That holds with a fence directory. Cost: such a VM cannot be booted beside a stopped copy until that VMM has ended. Its first stop opens the fence's file once more.

Found by an independent tester. A `virsh start` on a third host got in during a blackout, and its `cont` was refused. The moved domain's checkpoint was then inconsistent.

**Cause.** The VM's lock is free while the guest stands still. But QEMU flags each stored bitmap as it opens a qcow2, and "repairs" lazy refcounts.

**Fix.** A QEMU whose images have either keeps a second, shared lock from its first stop on, which refuses a boot before `main()`. QEMU's own locks do as much for a stopped guest where there are any.
Other VMs may still be booted beside a stopped copy, as failover software did under 17adea34. To make that copy stale at the opening would have let a refused boot destroy it.

**Limits.** A destination does not know the bitmaps until it takes the disks, so only a living source guards those. A bitmap that was added outside a `transaction` counts from the next `cont` or move.

**Tests.** `test_no_boot_opens_them_beside_a_stopped_guest` and `test_nor_in_a_blackout` in [test_fence_exits.py](../../../tests/fence/test_fence_exits.py).
