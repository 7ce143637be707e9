# A source that had crashed did not say that its VM had arrived stopped

**Fixed.** Cost: none.

Found by an independent tester of the operator's side.

**How it showed.** The source rebooted before it heard of the arrival. It then said `Moved`, and a watch exited with 0. After a change of planner the drain succeeded, and otherwise it named the VM twice.

**Cause.** When a source asked the destination afterwards, it took only the stage from the answer.

**Fix.** It takes that word too, in all four such calls. The planner heeds it, and names a VM once.

**Test.** `test_a_source_that_has_crashed_still_says_that_its_vm_has_arrived_stopped` in [test_outdated_fates.py](../../../tests/reporting/test_outdated_fates.py).
