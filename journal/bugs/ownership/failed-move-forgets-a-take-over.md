# A source that could not resume its VM forgets where it may be

**Fixed.** Cost: after such a move, a VM without a fence boots at its source only once the destination has denied it, or on an operator's word. That holds also if a later `cancel` has resumed it.

Found by an independent tester. A source was cut off, failed the move, and could not resume the VM. It was powered off, and the destination rightly took the VM over. Back up, the source booted it without asking.

**Cause.** The record of the departure went as soon as the move had failed.

**Fix.** After a pause it goes only at the ending, and stays if the resume was given up or the VMM died first.

**Test.** `test_a_vm_that_its_source_could_not_resume_may_have_been_taken_over` in [test_departures.py](../../../tests/boot_guard/test_departures.py).
