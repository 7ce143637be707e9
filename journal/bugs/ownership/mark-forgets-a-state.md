# A state that the mark no longer names runs

**Open.** Found by reading, and then shown. No cure was built.

A copy was kept for `retry`. The VM was booted afresh, moved 33 times and stopped. A `retry`, on a false word, then ran the old copy.

**Cause.** The mark has 32 entries. A VMM that has seen its entry can tell that it was pushed out, but one that loads the state only later cannot.

**What was weighed.** To refuse a state that a full mark does not name would refuse every VM that comes from a host without that fence. A larger mark only moves the limit. The source could send its entry's number with the machine's traits, but the destination would also have to know that both read the same mark.

`abandon` a kept copy once the VM has run elsewhere.

**Test.** `test_a_stale_state_is_refused_after_more_moves_than_the_mark_holds` in [test_fence_gaps.py](../../../tests/test_fence_gaps.py) is expected to fail.
