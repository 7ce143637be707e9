# A source's VMM that is killed at the fence, after its save, loses the VM

**Open.**

Found by an independent tester. The VM was paused and saved, and the library waited for hanging storage. The VMM was killed, and the move was `lost`.

**Cause.** `Steps::pause_and_save` leaves the state in the ledger only once the mark has its digest.

**Why the two are not just swapped.** The keeper would send a copy that no mark names, and no boot elsewhere could make that stale. The cure needs a word in the ledger which says that the state is unmarked, and an agent that then waits for `retry`. An agent of 17adea34 would not know that word. It has not been tried.

**Tests.** `test_a_saved_vm_outlives_a_vmm_that_is_killed_at_the_fence` in [test_fence_errors.py](../../../tests/test_fence_errors.py) is expected to fail.
