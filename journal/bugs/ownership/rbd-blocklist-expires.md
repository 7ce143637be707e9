# On RBD, the lost host's entry in the blocklist ended after an hour

**Fixed.** Cost: each crash leaves an entry in Ceph's map for each of the VM's images, until an operator [removes it](../../../docs/fence.md#on-rbd).

Found by an independent test. A host that came back after the entry had ended landed its queued write over the new copy's.

**Cause.** The adapter passed an expiry of 0, which means Ceph's default of an hour. A client that is cut off keeps its writes for any time.

**Fix.** The entry lasts ten years. But Ceph keeps the end of an entry that is there already. An operator, an `rbd` command or the adapter of fa98b1fa may have made one, and with a journal librbd does at the new QEMU's first read. The client then stays in the image's list, and a renewal adds a long entry once the short one has gone.

**What is left.** After such a short entry, a write lands if the lost host returns in the 2 s between the two entries, or while no QEMU has the VM. `profile rbd` may not remove an entry, so nothing can replace it sooner.

**Tests.** `test_a_lost_host_is_blocklisted_for_years_even_after_a_start_that_failed` and `test_an_entry_that_somebody_else_has_made_is_replaced_as_it_ends` in [test_rbd_holders.py](../../../tests/fence/test_rbd_holders.py). [The model](../../../lab/model/rbd.pml) finds `BUG_BLOCKLIST_EXPIRES`.

**Wrong guess.** That the last entry wins, so that librbd would cut ours to an hour as it broke its own lock. The first version therefore broke that lock itself. The test also passed with that code taken out, and two `ceph osd blocklist add` showed that the first entry wins.

**Failed attempt.** Setting `rbd_blocklist_expire_seconds` in QEMU's connection, so that librbd's own entry would be long. With that, librbd 16 failed each request with EINVAL when it had to break a lock, and the new guest's disk was dead.
