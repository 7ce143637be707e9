# A thread that touched a punched huge page waited until postcopy ended

**Fixed.** Cost: such a fault takes a millisecond more than the zeroing of its page.

Found by the audit, and admitted in docs/vmm.md before. A VMM that punched a hole in a page that had arrived, as a balloon does, and touched it again, waited for the end of the move. The status counted no waiting vCPU.

**Cause.** Only a small hole was filled. For a huge one mapping failed, and [nobody was woken](one-failed-userfaultfd-call-froze-a-vm.md).

**Fix.** Once mapping a sealed huge page has failed, the agent has it allocated, and the thread faults again. It uses `MADV_POPULATE_READ`: a touch would break
the agent's mapping if no page is free, and `fallocate` takes a lock that the VMM can hold.

**Test.** `test_a_hole_that_is_punched_in_postcopy_reads_as_zeros` in [test_failed_placing.py](../../../tests/transfer/test_failed_placing.py).
