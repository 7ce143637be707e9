# A source that heard that the VM had arrived went on saying LOST

**Fixed.** Cost: none.

Found by the audit. After an `abandon` during a cut, the farewell heard `Completed`, and a watch still exited with 12.

**Cause.** The answer was used only to find a double run.

**Fix.** A source that has sent everything now [says `unknown`](moved-on-vm-called-lost.md), and the farewell adds to the reason that the destination has the VM. At first it changed the outcome to `completed`, which the check of the promises found to break another: that an ending never changes.

**Test.** `test_a_source_that_hears_that_the_vm_has_arrived_stops_calling_it_lost`.
