# A planner overwrites the only evidence of a lost change

**Open.** No fix was tried, for lack of time.

Found by an independent tester. etcd is restored from before a confirmed cordon while its witnesses are away, and the operator says `accept-intent`. The witnesses return just as etcd takes no write.
The planner sees the loss and cannot store it. The next planner has no doubt, and a drain sends a VM to the host that had been cordoned.

**Cause.** `Cell::tend_copies` offers the last stored intent, which lacks `lost_changes`, to the very host that has shown the loss.

**A likely cure.** Replace such a copy only with a version that records the loss.

**Test.** `test_a_lost_cordon_stops_the_cell_though_etcd_takes_no_write_just_then` is expected to fail. The tester killed etcd, so the hosts had to return before the lease ran out. The test raises etcd's alarm for a full disk instead, which refuses writes and keeps the lease.
