# A full mark that comes back old refuses the only copy

**Fixed.** Cost: none.

Found by an independent tester. A VM had been moved 32 times. In its next pause the mark was restored from a backup, and the paused copy was called stale, though nothing had run.

**Cause.** Any full mark without the copy's entry was taken for one that had pushed it out.

**Fix.** An entry's number now has a serial. A copy whose entry has gone is stale only if the VM's latest entry is later than the mark that first named the copy. Entries of 17adea34 have no serial, so a backup of those that is over 32 moves old still refuses.

**What failed.** The design asked only whether that latest entry was in the earlier mark. But a full mark drops the entry of an ended run first, so a backup from the run before looks exactly like a later boot. Only an order tells them apart.

**Tests.** `test_a_full_mark_that_comes_back_old_refuses_nothing` in [test_fence_memory.py](../../../tests/fence/test_fence_memory.py), and `AFullMarkThatComesBackOldRefusesNothing`.
