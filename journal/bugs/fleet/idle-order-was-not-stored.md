# An order that changed nothing was unknown to the next planner

**Fixed.** Cost: such an order writes to etcd even while witnesses are lacking.

Suspected by an independent tester of the fleet's fixes, by reading.

**How it showed.** While too few witnesses reported, a host in service was uncordoned, and the answer was lost. The planner died, and somebody cordoned the host. The command then tried again, and undid that.

**Cause.** So that it need not wait for witnesses, such an order was [noted](../service/retried-order-obeyed-twice.md) only with the next change.

**Fix.** It is stored at once, and its answer waits only for the changes before it.

**Tests.** `test_an_uncordon_that_changed_nothing_is_known_to_the_next_planner_too`. `Drain.AnOrderThatChangesNothingIsStoredButNeedsNoWitness` shows what is waited for.

**What stays.** If the note is lost with etcd, or before it is stored, the order counts as a try that never arrived. It has changed nothing, so it still takes effect only once.
