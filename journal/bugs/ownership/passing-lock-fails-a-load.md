# A lock that passes fails a load

**Fixed.** Cost: none.

Found by an independent tester. A boot that its agent was about to refuse held the fence's lock just as a destination looked. The load failed with `would run twice`, and so did the move.

**Cause.** The look before a load refused a locked mark, and a failed load is never repeated.

**Fix.** A copy that the mark calls fresh is loaded whoever holds the lock. It waits for that at its start.

**Tests.** `test_a_lock_that_passes_fails_no_load` in [test_fence_locks.py](../../../tests/fence/test_fence_locks.py).
