# A drain called a VM lost that had been taken over

**Fixed.** Cost: none.

Found by an independent tester of the operator's side.

**How it showed.** After an `abandon`, an operator took the VM over at a former destination. The source changed its `lost` to `completed`, but `hosts` and `drain` went on saying `was LOST`.

**Cause.** An agent told of each ending once, and a planner kept nothing by which a sure loss could be disproved.

**Fix.** The agent tells of that change. A loss that the source has told of goes when the source says that this very move has completed.

**Tests.** `Fate.ALossIsTakenBackOnceItsSourceSaysThatItWasTakenOver`, and `test_a_drain_calls_no_vm_lost_that_both_hosts_say_has_arrived` in [test_outdated_fates.py](../../../tests/reporting/test_outdated_fates.py).
