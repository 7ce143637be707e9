# On RBD, the lost host's entry in the blocklist ended after an hour

**Fixed.** Cost: each crash leaves an entry in Ceph's map for each of the VM's images, until an operator [removes it](../../../docs/fence.md#on-rbd).

Found by an independent test. A host that came back after the entry had ended landed its queued write over the new copy's.

**Cause.** The adapter passed an expiry of 0, which means Ceph's default of an hour. A client that is cut off keeps its writes for any time.

**Fix.** The entry lasts ten years. The adapter also breaks RBD's exclusive lock if that client has it. Otherwise librbd would break it at the new guest's first write, and for that blocklist the client again with the default expiry.

**Test.** `test_a_lost_host_is_blocklisted_for_years_even_after_a_start_that_failed` in [test_rbd_holders.py](../../../tests/fence/test_rbd_holders.py) reads the entry after that write. [The model](../../../lab/model/rbd.pml) finds `BUG_BLOCKLIST_EXPIRES`.

**Not built.** Setting `rbd_blocklist_expire_seconds` in QEMU. That changes what librbd does to other clients, and misses an `rbd` command that breaks the lock first.
