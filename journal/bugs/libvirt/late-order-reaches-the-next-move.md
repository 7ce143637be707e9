# A late order of postcopy reached the domain's next move

**Partly fixed.** It still can if libvirtd sits on the order, or the whole unit is frozen, for the end of one move and the start of the next, or if `pageferry` does not find the agent. libvirt's order names no job, so nothing outside it can close that gap. Cost: three more short commands for each order.

Found by reading, and shown by an independent tester under a real systemd.

**How it showed.** The unit of `pageferry postcopy` was held up, the move was aborted, and another began. The old unit put that into postcopy in its first pass.

**Cause.** The agent kills only the `systemctl` that waits for the unit, and the unit knows only the domain's UUID.

**Fix.** Just before it gives the order, `order-postcopy` asks the agent whether postcopy is due for the domain's present move. `status` now also says that it is once somebody has asked for it.
While its `virsh` runs, it keeps asking, and kills that once the order is no longer wanted.

**What was weighed.** The move's id as a further argument would change what a site's own command gets. To stop the unit, the agent would need one more right from polkit, and would have to be running.

**An attempt at the rest.** We gave `virsh` a lease by `alarm()`, which ends even a frozen process before its next instruction. With one second the order still got through in 3 of 3 runs, since one move can end and the next begin in 0.7 s.
A lease that is surely shorter would keep any order from a busy host. The unit's own timeout bounds it to 10 s.

**Test.** `test_a_late_order_does_not_reach_the_domains_next_move` and `test_a_virsh_that_is_held_up_ends_with_its_move`. [test_libvirt_late_orders.py](../../../tests/libvirt/test_libvirt_late_orders.py) freezes the whole order, and is expected to fail.
