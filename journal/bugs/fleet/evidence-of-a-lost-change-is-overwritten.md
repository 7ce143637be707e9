# A planner overwrites the only evidence of a lost change

**Fixed.** It costs nothing.

Found by an independent tester. etcd is restored from before a confirmed cordon while its witnesses are away, and the operator says `accept-intent`. The witnesses return just as etcd takes no write.
The planner sees the loss and cannot store it. The next planner has no doubt, and a drain sends a VM to the host that had been cordoned.

**Cause.** `Cell::tend_copies` offers the last stored intent, which lacks `lost_changes`, to the very host that has shown the loss.

**Fix.** A planner that has found a loss gives no host a copy until etcd has the version that records it.

**Tests.** `test_a_lost_cordon_stops_the_cell_though_etcd_takes_no_write_just_then`. The tester killed etcd, so the hosts had to return before the lease ran out. The test raises etcd's alarm for a full disk instead, which refuses writes and keeps the lease until one is due.
