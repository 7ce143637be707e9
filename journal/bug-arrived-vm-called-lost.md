# A source that heard that the VM had arrived went on saying LOST

**Fixed.** Cost: none.

Found by the audit. After an `abandon` during a cut, the farewell heard `Completed`, and a watch still exited with 12.

**Cause.** The answer was used only to find a double run.

**Fix.** The history then says `completed`.

**Test.** `test_a_source_that_hears_that_the_vm_has_arrived_stops_calling_it_lost`.
